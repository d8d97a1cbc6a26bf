"""The leader's pure decisions on convictions, replacements and calibration rounds."""

import numpy as np
import pytest
from msgspec.structs import replace

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit.gaps import skip_round
from pullpush.algorithm.audit.verdicts import Verdict
from pullpush.algorithm.consensus import ConsensusState
from pullpush.config import AuditorSpec, Config, SpareSpec, WorkerGroup
from pullpush.errors import RefusedError
from pullpush.protocol import roster_changes
from pullpush.protocol.audit import AuditorPoll, ReplayClaim
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster import Dismissal, Spare
from pullpush.server.coordinator.audits import dismissals
from pullpush.server.coordinator.audits.auditors import AuditorPool
from pullpush.server.coordinator.audits.history import AuditHistory, Ledger
from pullpush.server.coordinator.audits.weighing import SealedAudits
from pullpush.server.coordinator.round_state import Contribution
from tests.server.builders import create_config, create_header

CONVICTION = Dismissal(worker=1, host="first", reason="convicted")


def create_membership(hosts=("first", "second", "third")):
    config = create_config(site_count=1)
    workers = tuple(WorkerGroup(host=host, site="a", count=2) for host in hosts)
    document = replace(config.document, workers=workers, spares=(SpareSpec(host="spare"),))
    return Membership.from_config(Config(document, config.path))


def test_conviction_bars_every_index_of_its_host_until_a_pardon():
    fleet = AuditFleet(6)
    fleet.run_rounds(2)
    convicted = dismissals.add_dismissals(create_membership(), [CONVICTION])
    assert (convicted.roster.find_revoked_indices(), convicted.roster.list_convicted_workers()) == ({0, 1}, [1])
    taken_over = roster_changes.plan_takeovers(convicted, [0, 1], {"first", "spare"})
    assert (taken_over.roster.hosts[:2], taken_over.roster.find_revoked_indices()) == (("spare", "first"), {1})
    assert roster_changes.plan_takeovers(taken_over, [0], {"first"}) == taken_over

    pardoned = dismissals.plan_pardon(taken_over, {1}, fleet.state)
    assert pardoned.roster.find_refusal("first", 1, pardoned.roster.find_revoked_indices()) is None
    assert roster_changes.plan_takeovers(pardoned, [0], {"first"}).roster.hosts[0] == "first"
    state = AuditHistory(fleet.state).follow_roster(pardoned.roster).state
    assert state.standings.has_valid_state.tolist() == [False, False, True, True, True, True]


def test_index_on_which_two_hosts_were_convicted_gets_no_further_spare():
    convicted = dismissals.add_dismissals(create_membership(), [CONVICTION, replace(CONVICTION, host="earlier spare")])
    assert roster_changes.plan_takeovers(convicted, [1], {"spare"}) == convicted
    assert roster_changes.plan_takeovers(convicted, [0], {"spare"}).roster.hosts[0] == "spare"


def test_host_that_the_rule_replaced_never_gets_its_index_back():
    dismissal = Dismissal(worker=0, host="first", reason="resets")
    assert dismissals.plan_replacements(create_membership(), [dismissal], {"first"}) == create_membership()
    replaced = dismissals.plan_replacements(create_membership(), [dismissal], {"first", "spare"})
    assert replaced.roster.hosts[:2] == ("spare", "first")
    assert roster_changes.plan_takeovers(replaced, [0], {"first"}) == replaced
    algorithm = create_config().algorithm
    edited = roster_changes.plan_edit(replaced, create_membership(("other", "second", "third")), algorithm)
    with pytest.raises(RefusedError, match="gives worker 0 to host first, which the audits dismissed"):
        roster_changes.plan_edit(edited, create_membership(), algorithm)


@pytest.mark.parametrize(("failing_count", "expected_count"), [(2, 2), (3, 0)])
def test_wrong_corrections_of_more_than_f_workers_cost_no_index(failing_count, expected_count):
    config = create_config(20)
    fleet = AuditFleet(20)
    for _ in range(2):
        fleet.run_rounds(resets=range(failing_count))
        fleet.run_rounds(2)
        for worker in range(failing_count):
            assert fleet.audit_worker(worker, correction_error=1e6) == Verdict.RESET
    due = dismissals.ReplacementQueue().list_due(fleet.state, Membership.from_config(config).roster, config, 0)
    assert len(due) == expected_count


class ListedFleet(AuditFleet):
    """20 workers and their replacement queue, with `takeover_seconds` = 60."""

    def __init__(self, **roster_changes):
        super().__init__(20)
        self.config = create_config(20)
        self.roster = replace(Membership.from_config(self.config).roster, **roster_changes)
        self.queue = dismissals.ReplacementQueue()

    def list_due(self, seconds):
        return self.queue.list_due(self.state, self.roster, self.config, seconds)


def test_irregular_worker_is_replaced_only_after_takeover_seconds():
    fleet = ListedFleet()
    fleet.run_rounds(20, absent=[7])
    assert fleet.list_due(30) == []
    fleet.run_rounds(absent=[7])
    assert fleet.list_due(29) == []
    assert fleet.list_due(1) == [Dismissal(worker=7, host="worker-7", reason="absent")]
    fleet.run_rounds(10)
    assert fleet.list_due(1) == []


@pytest.mark.parametrize("behavior", [{"absent": [7]}, {"resets": [7]}])
def test_worker_that_has_recovered_keeps_its_index_even_after_another_irregular_round(behavior):
    """WRONG-1036"""
    fleet = ListedFleet()
    for _ in range(60):
        fleet.run_rounds(**behavior)
        due = fleet.list_due(5)
    assert len(due) == 1
    for options in ({}, {}, behavior, {}):
        fleet.run_rounds(**options)
        assert fleet.list_due(5) == []


def test_three_restarts_cost_no_index_however_long_a_round_takes():
    """WRONG-1036"""
    fleet = ListedFleet()
    for resets in ([], [7], [], [7], [], [7], [], []):
        fleet.run_rounds(resets=resets)
        assert fleet.list_due(100) == []


def test_added_index_that_has_never_contributed_gets_no_spare():
    """WRONG-1036"""
    fleet = ListedFleet(pending_indices=(7,))
    for _ in range(30):
        fleet.run_rounds(absent=[7])
        assert fleet.list_due(100) == []


def test_index_gets_no_second_spare_for_the_reason_of_the_first():
    """WRONG-1043"""
    membership = create_membership()
    spares = (Spare(host="spare"), Spare(host="second-spare"))
    membership = replace(membership, roster=replace(membership.roster, spares=spares))
    hosts = {spare.host for spare in spares}
    first = Dismissal(worker=0, host="first", reason="resets")
    replaced = dismissals.plan_replacements(membership, [first], hosts)
    assert dismissals.plan_replacements(replaced, [replace(first, host="spare")], hosts) == replaced
    absence = replace(first, host="spare", reason="absent")
    assert dismissals.plan_replacements(replaced, [absence], hosts).roster.hosts[0] == "second-spare"


def test_index_that_lost_its_host_for_one_mismatch_counts_toward_the_pause_until_a_pardon():
    replaced = dismissals.add_dismissals(create_membership(), [replace(CONVICTION, reason="mismatched")])
    pardoned, algorithm = dismissals.plan_pardon(replaced, {1}, AuditFleet(6).state), create_config().algorithm
    assert "replays of workers [1, 4] differ" in dismissals.find_pause_reason(replaced.roster, [4], algorithm)
    assert dismissals.find_pause_reason(pardoned.roster, [4], algorithm) is None


def test_no_audit_includes_or_spans_a_calibration_round_and_it_leaves_the_tolerances():
    fleet = AuditFleet(10)
    fleet.run_rounds(3)
    inputs = fleet.create_inputs(resets=[1])
    fleet.state = skip_round(fleet.state, 4, inputs.sealed.workers, inputs.is_reset, 10)
    assert fleet.assign_audit() is None
    assert fleet.state.standings.has_valid_state.tolist() == [index != 1 for index in range(10)]
    fleet.run_rounds(shifts={0: 5})
    assert fleet.assign_audit() is None
    fleet.run_rounds()
    audit_id = fleet.assign_audit(0)
    assert fleet.state.running_audits[audit_id].rounds == (5,)
    assert not fleet.state.histories.correction_uncertainties.any()
    assert not fleet.state.histories.reset_rates.any()


@pytest.mark.parametrize(
    ("round_steps", "steps", "gain_factor"),
    [(100, 100, 1), (100, 40, 1), (30, 30, 1), (30, 12, 1), (30, 50, 1), (100, 100, 0.4)],
)
def test_leader_expects_the_drift_gain_of_a_worker_in_a_shortened_round_or_after_an_edit(
    round_steps, steps, gain_factor
):
    """`finish_by` shortens a round. WRONG-1310: a worker keeps its `gain_factor` in a round with new shard sizes."""
    fleet = AuditFleet(1, tensor_count=1)
    rate_sums = np.array([0.1 * steps], np.float32)
    claim = ReplayClaim(state_hash="", batch_count=steps, is_reset=True, rate_sums=rate_sums.tobytes())
    header = replace(create_header(1), steps=steps, replay=replace(claim, gain_factor=gain_factor))
    audits = SealedAudits(
        history=AuditHistory(fleet.state),
        parent_aggregate=np.full((1, 32), np.nan, np.float32),
        round_number=1,
        round_count=1500,
        settings=fleet.settings,
        secret=fleet.secret,
        contributions={0: Contribution(header, [], None, None, None, 0, ())},
        weightless=set(),
        quorum=1,
        step_fraction=round_steps / 100,
        shard_sizes=[1.0],
        is_in_use=np.ones(1, bool),
        has_auditor=np.ones(1, bool),
        has_other_shards=gain_factor != 1,
        events=(),
    )
    weights = audits.weigh_round(fleet.create_inputs(step_fractions={0: steps / 100}).sealed, 1, is_calibration=False)
    worker = ConsensusState(fleet.settings, np.zeros(1, np.int64), gain_factor)
    worker.record_work(rate_sums, min(steps / round_steps, 1))
    assert weights.history.state.histories.last_gains[0] == pytest.approx(worker._block_gains)


@pytest.mark.xfail(strict=True, reason="SECURITY-627: it looks like an auditor with a wrong environment")
def test_attackers_that_hold_all_shards_of_an_auditor_cannot_claim_another_environment():
    claim = ReplayClaim(state_hash="", batch_count=1, is_reset=True, rate_sums=b"", environment_hash="unknown")
    contribution = AuditedContribution(header=replace(create_header(), replay=claim), slice_hashes=(), gain_factor=1)
    history = AuditHistory(AuditFleet(10).state, Ledger(contributions={0: (contribution,)}))
    pool = AuditorPool()
    pool.set_fleet([AuditorSpec(name="auditor", host="localhost", port=1, site="a")], ["a", *"b" * 9], history)
    pool.add_poll("auditor", AuditorPoll(incarnation="first", environment={"device": "cpu"}), now=0)
    assert pool.find_unverifiable({0: claim}) == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1036: an attacker that resets sends the same")
def test_worker_that_restarts_after_three_uploads_keeps_its_weight():
    fleet = AuditFleet(10)
    fleet.run_rounds(40)
    fleet.run_rounds(3, resets=[0])
    assert fleet.run_rounds(3)[0] > 0.9


@pytest.mark.parametrize(
    ("absent", "disconnected", "expected"),
    [([0, 1, 8], set(), []), ([0, 8], set(), [0, 8]), ([0, 1, 8], {8}, [0, 1, 8]), ([0, 1, 2], set(), [0, 1, 2])],
)
def test_more_than_f_connected_workers_that_miss_their_rounds_get_no_spare(absent, disconnected, expected):
    """WRONG-1315. Each host has four workers, and f is 2."""
    config = create_config(site_count=1)
    workers = tuple(WorkerGroup(host=f"host-{number}", site="a", count=4) for number in range(5))
    config = Config(replace(config.document, workers=workers), config.path)
    fleet, queue, roster = AuditFleet(20), dismissals.ReplacementQueue(), Membership.from_config(config).roster
    for _ in range(30):
        fleet.run_rounds(absent=absent)
        due = queue.list_due(fleet.state, roster, config, 10, disconnected=disconnected)
    assert [entry.worker for entry in due] == expected
