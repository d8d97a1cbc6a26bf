"""The residuals of aggregators across attempts, rounds and owners."""

import numpy as np
import pytest

from pullpush.algorithm.codec import decode, encode
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import Announcement, Placement, ReducePlan
from pullpush.protocol.records import Commit
from pullpush.server.aggregator.reduction import create_reduction
from pullpush.server.aggregator.state import AggregatorState, JobKey
from tests.server.builders import create_config, create_slicing

VALUE_COUNT = 4096
BITS = 3
SLICING = create_slicing((TensorSpec("weight", "float32", (VALUE_COUNT,)),), 1, BITS)
ALGORITHM = AlgorithmSettings(upload_bits=32, download_bits=BITS)
SETTINGS = SLICING.manifest.get_algorithm(create_config(algorithm=ALGORITHM))
NAMES = ["a", "b", "c"]


class Sites:
    """One aggregator with one contribution in each site."""

    def __init__(self):
        self.states = {name: AggregatorState(name) for name in NAMES}
        self.commit(0, "first")

    def commit(self, round_number, attempt):
        head = Commit(round=round_number, attempt=attempt, parent_hash="", model_hash="")
        for state in self.states.values():
            state.announcement = Announcement(epoch=1, head=head, placement=Placement())
            state.jobs.clear()

    def run_attempt(self, round_number, attempt, updates, owner="a"):
        """Returns the decoded aggregate."""
        fields = {"slice_index": 0, "sources": NAMES, "contributor_count": 3, "byzantine_count": 0, "tokens": [0]}
        plan = ReducePlan(round=round_number, attempt=attempt, owner=owner, weights=np.float32(1).tobytes(), **fields)
        key = JobKey(round_number, attempt, 0)
        reductions = {}
        for (name, state), update in zip(self.states.items(), updates, strict=True):
            payloads = [encode(update.copy(), 32)]
            reductions[name] = create_reduction(SETTINGS, SLICING, plan, payloads, state.open_residuals(key))
            state.jobs[key] = reductions[name]
        site_sums = [reduction.sum_segment(name, 0) for name, reduction in reductions.items()]
        return decode(reductions[owner].combine_segment(0, site_sums), BITS, np.empty(VALUE_COUNT, np.float32))


def draw_updates(seed):
    return np.random.default_rng(seed).standard_normal((len(NAMES), VALUE_COUNT), np.float32)


@pytest.mark.parametrize("owners", [["a"], NAMES], ids=["fixed", "rotating"])
def test_errors_do_not_accumulate_under_any_owner(owners):
    sites = Sites()
    errors = []
    for number in range(1, 101):
        updates = draw_updates(number)
        errors.append(sites.run_attempt(number, "only", updates, owners[number % len(owners)]) - updates.sum(axis=0))
        sites.commit(number, "only")
    assert np.linalg.norm(sum(errors)) < 1.2 * np.linalg.norm(errors[0])


def test_failed_attempts_change_no_aggregate():
    results = []
    for failed_attempts in ([], ["earlier", "later"]):
        sites = Sites()
        for number in range(1, 4):
            for attempt in sorted(["good", *failed_attempts]):
                updates = draw_updates(number if attempt == "good" else 100 + number)
                aggregate = sites.run_attempt(number, attempt, updates)
                if attempt == "good":
                    results.append(aggregate)
            sites.commit(number, "good")
    np.testing.assert_array_equal(results[:3], results[3:])


def test_residual_is_dropped_after_a_round_that_others_committed():
    sites = Sites()
    sites.run_attempt(1, "good", draw_updates(1))
    sites.commit(2, "elsewhere")
    expected = Sites().run_attempt(1, "good", draw_updates(3))
    np.testing.assert_array_equal(sites.run_attempt(3, "good", draw_updates(3)), expected)
