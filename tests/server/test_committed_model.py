"""A worker derives a sealed attempt's model early, and ends in the same state whichever attempt commits."""

import contextlib
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from pullpush.algorithm.codec import encode
from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.concurrency import LoopThread
from pullpush.errors import IntegrityError
from pullpush.protocol.records import AttemptId, Commit
from pullpush.storage.model_state import ModelState
from pullpush.worker.candidate_model import CandidateModel
from pullpush.worker.committed_model import CommittedModel
from pullpush.worker.downloader import PrefetchedSlice
from tests.server.builders import create_config, create_slicing

SLICING = create_slicing()
COEFFICIENTS = OuterCoefficients(rate=1.3, momentum=0.9)
FIRST_COMMIT = Commit(round=0, attempt="first", parent_hash="", model_hash=ModelState(SLICING).compute_hash())


def create_payload(attempt, index):
    generator = np.random.default_rng([index, *attempt.encode()])
    if SLICING.get_channel(index):
        return generator.integers(64, size=SLICING.get_aggregate_size(index), dtype=np.uint8)
    return encode(generator.standard_normal(SLICING.get_value_count(index), np.float32), 8)


def create_commit():
    state = ModelState(SLICING)
    state.apply_aggregate([create_payload("good", index) for index in SLICING.indices], COEFFICIENTS)
    fields = {"parent_hash": FIRST_COMMIT.model_hash, "parent_attempt": "first", "model_hash": state.compute_hash()}
    return Commit(round=1, attempt="good", outer_rate=1.3, outer_momentum=0.9, spread=1.0, **fields)


class ScriptedRun:
    """The connection and the downloader. Delivers `arrivals` of (attempt, slice index) one by one, then the commit."""

    index = 0

    def __init__(self, arrivals):
        self.announcement_callbacks = []
        self.prefetched_slices = ()
        self._arrivals = list(arrivals)

    async def enable_prefetch(self, round_number):
        pass

    async def wait_for_head(self, min_round, should_stop):
        if should_stop():
            return SimpleNamespace(head=FIRST_COMMIT)
        if not self._arrivals:
            return SimpleNamespace(head=create_commit())
        attempt, index = self._arrivals.pop(0)
        kept = [prefetched for prefetched in self.prefetched_slices if prefetched.attempt_id.attempt == attempt]
        self.prefetched_slices = (*kept, PrefetchedSlice(AttemptId(1, attempt), index, create_payload(attempt, index)))
        return SimpleNamespace(head=FIRST_COMMIT)

    async def download_blob(self, route, commit, index):
        return create_payload(commit.attempt, index)


def run_round(arrivals, predicted_coefficients, is_included, *, has_diverged=False):
    """Returns the arrays with which the worker starts round 2."""
    run = ScriptedRun(arrivals)
    consensus = ConsensusState(SLICING.manifest.get_algorithm(create_config()), SLICING.layout.block_tensors)
    with contextlib.closing(LoopThread()) as thread:
        model = CommittedModel(thread, run, SLICING, consensus)
        model.downloader = run
        model.commit = FIRST_COMMIT

        def train_and_wait():
            consensus.begin_round(model.state.parameters, 0.0)
            consensus.local += 1
            consensus.record_work(np.ones(2, np.float32), 1.0)
            model.wait_for_commit(predicted_coefficients, lambda: False)

        if has_diverged:
            train_and_wait()
            consensus.reset()
        train_and_wait()
        model.state.check_hash(FIRST_COMMIT)
        model.advance_to(create_commit(), is_included)
    model.state.check_hash(create_commit())
    consensus.begin_round(model.state.parameters, 1.0)
    return [consensus.start, consensus.correction, *model.state.optimizer_state.values()]


@pytest.mark.parametrize("is_included", [True, False])
@pytest.mark.parametrize("predicted_coefficients", [COEFFICIENTS, OuterCoefficients(rate=1.0, momentum=0.0)])
@pytest.mark.parametrize(
    "arrivals",
    [
        [("good", 1)],
        [("good", 2), ("good", 1), ("good", 0)],
        [("failed", 0), ("failed", 1), ("failed", 2)],
        [("failed", 0), ("failed", 1), ("failed", 2), ("good", 1)],
        [("good", 0), ("failed", 1), ("good", 2)],
    ],
    ids=str,
)
def test_prefetched_slices_change_no_result(arrivals, predicted_coefficients, is_included):
    expected = run_round([], COEFFICIENTS, is_included)
    np.testing.assert_array_equal(run_round(arrivals, predicted_coefficients, is_included), expected)


def test_round_that_is_trained_again_absorbs_every_slice():
    arrivals = [("good", index) for index in SLICING.indices]
    expected = run_round([], COEFFICIENTS, True)
    np.testing.assert_array_equal(run_round(arrivals, COEFFICIENTS, True, has_diverged=True), expected)


def test_candidate_with_another_hash_is_refused():
    parent = ModelState(SLICING)
    commit = create_commit()
    candidate = CandidateModel(parent)
    candidate.begin_attempt(commit.id, COEFFICIENTS)
    for index in SLICING.indices:
        candidate.apply_slice(index, create_payload("good", index), parent)
    with pytest.raises(IntegrityError, match="expected other"):
        candidate.exchange_state(msgspec.structs.replace(commit, model_hash="other"), parent)
