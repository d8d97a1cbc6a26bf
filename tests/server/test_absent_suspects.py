"""A pick that a worker cannot know of postpones its retry, but never protects a round that is pinned afterwards."""

import numpy as np
import pytest
from msgspec.structs import replace

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.config import AuditorSpec
from pullpush.protocol.audit import AuditorPoll, AuditReport, ReplayClaim, compute_environment_hash
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.membership import Membership
from pullpush.server.coordinator.audits.dispatcher import AuditDispatcher
from pullpush.server.coordinator.audits.history import AuditHistory
from tests.server.builders import create_config, create_header

WORKER_COUNT = 20
ABSENT_WORKER = 0


class AuditedRounds:
    """A dispatcher with one auditor, to which every worker but ABSENT_WORKER sends its states."""

    def __init__(self):
        self.fleet = AuditFleet(WORKER_COUNT)
        self.roster = Membership.from_config(create_config(WORKER_COUNT)).roster
        self.dispatcher = AuditDispatcher(AuditHistory(self.fleet.state), self.fleet.secret)
        auditor = AuditorSpec(name="auditor", host="localhost", port=1)
        self.dispatcher.pool.set_fleet([auditor], ["a"] * WORKER_COUNT, self.dispatcher.history)
        self.now = 0

    def run_round(self, **options):
        fleet, history = self.fleet, self.dispatcher.history
        fleet.state = history.state
        fleet.run_rounds(**options)
        claim = ReplayClaim(state_hash="", batch_count=1, is_reset=False, rate_sums=b"")
        claim = replace(claim, environment_hash=compute_environment_hash({}))
        header = replace(create_header(), round=fleet.state.round_number, replay=claim)
        contribution = AuditedContribution(header=header, slice_hashes=(), gain_factor=1)
        contributions = dict.fromkeys(fleet.state.newest_evidence.workers.tolist(), contribution)
        self.dispatcher.history = AuditHistory(fleet.state, history.ledger).add_contributions(contributions)

    def run_audit(self, is_admitted):
        """Returns the verdicts on ABSENT_WORKER."""
        dispatcher = self.dispatcher
        self.now += 1
        dispatcher.add_poll("auditor", AuditorPoll(incarnation="first", environment={}), self.now)
        task = dispatcher.assign_task("auditor", self.roster, is_admitted, self.now, is_paused=False)
        outcome = "missing_state" if task.worker == ABSENT_WORKER else "match"
        audit = dispatcher.history.state.running_audits[dispatcher.pool.assigned[task.audit_id].rule_id]
        sketches = np.zeros((self.fleet.tensor_count, TENSOR_SKETCH_SIZE), np.float32)
        sketches[:, : audit.correction.shape[1]] = audit.correction
        report = AuditReport(audit_id=task.audit_id, outcome=outcome, correction_sketches=sketches.tobytes())
        dispatcher.add_report("auditor", report, self.now, is_paused=False)
        return [event.verdict for event in dispatcher.apply_results(self.now) if event.worker == ABSENT_WORKER]


@pytest.mark.parametrize(("last_shift", "expected_verdicts"), [(0, []), (5, ["suspended"])])
def test_worker_that_leaves_before_a_pick_is_suspended_only_if_its_last_round_is_pinned(last_shift, expected_verdicts):
    """SECURITY-780: otherwise the pin expires during the absence, and that round is never replayed."""
    rounds, workers = AuditedRounds(), np.arange(WORKER_COUNT)
    for _ in range(10):
        rounds.run_round()
    rounds.run_round(shifts={ABSENT_WORKER: last_shift})
    verdicts = rounds.run_audit(workers == ABSENT_WORKER)
    assert rounds.dispatcher.pool.unannounced_picks.keys() == {ABSENT_WORKER}
    for _ in range(100):
        rounds.run_round(absent=[ABSENT_WORKER])
        verdicts += rounds.run_audit(workers >= 0)
    assert verdicts == expected_verdicts
