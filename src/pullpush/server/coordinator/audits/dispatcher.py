"""Hands out audits and applies their results: a pure state machine that takes the time as an argument."""

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.picks import assign_audit
from pullpush.algorithm.audit.state import Status, copy_table
from pullpush.algorithm.audit.verdicts import Outcome, ReplayResult, Verdict, apply_result
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE
from pullpush.errors import RefusedError
from pullpush.protocol.audit import AuditEvent, AuditorPoll, AuditReport
from pullpush.protocol.audit_task import AuditTask
from pullpush.protocol.roster import Roster
from pullpush.server.coordinator.audits.auditors import AssignedAudit, AuditorPool
from pullpush.server.coordinator.audits.history import AuditHistory
from pullpush.server.coordinator.audits.weighing import POLICY

_MAX_DETAIL_LENGTH = 300
"""Every later record repeats the detail of a conviction."""
_LOST = ReplayResult(Outcome.LOST)


class AuditDispatcher:
    """Results wait in a queue until `apply_results`, since a sealed attempt replaces `history` when it commits."""

    def __init__(self, history: AuditHistory, secret: bytes, now: float) -> None:
        state = history.state
        for rule_id in history.state.running_audits:  # Their ids and their auditors were the previous leader's.
            state, _ = apply_result(state, rule_id, _LOST, POLICY)
        self.history = AuditHistory(state, history.ledger)
        self.pool = AuditorPool(now)
        self._secret = secret
        self._results: list[tuple[AssignedAudit, ReplayResult, str]] = []

    def add_poll(self, name: str, poll: AuditorPoll, now: float) -> None:
        """Notes the heartbeat of the auditor `name`, which must be listed."""
        self._results += [(audit, _LOST, "") for audit in self.pool.add_poll(name, poll, now)]

    def add_report(self, name: str, report: AuditReport, now: float) -> bool:
        """Returns whether the audit was running. Raises RefusedError if the report contradicts its task."""
        audit = self.pool.assigned.get(report.audit_id)
        if audit is None or audit.auditor.name != name:
            return False
        result = self._parse_report(audit.task, report)
        self.pool.finish_audit(audit, result.outcome, now)
        if result.outcome == Outcome.MISSING_STATE and not audit.is_retry:
            if self.pool.deferred.setdefault(audit.task.worker, (audit, now))[0] is audit:
                return True
            result = _LOST
        self._results.append((audit, result, report.detail[:_MAX_DETAIL_LENGTH]))
        return True

    def apply_results(self, now: float) -> list[AuditEvent]:
        """Applies the queued results, and those of absent auditors' audits. Returns the decisions."""
        results = [*self._results, *((audit, _LOST, "") for audit in self.pool.remove_orphans(now))]
        self._results = []
        events = []
        for audit, result, detail in results:
            task, name, ledger = audit.task, audit.auditor.name, self.history.ledger
            state, verdict = apply_result(self.history.state, audit.rule_id, result, POLICY)
            if verdict == Verdict.REPEAT:
                ledger = replace(ledger, accusers=ledger.accusers | {task.worker: name})
            self.history = AuditHistory(state, ledger)
            if verdict != Verdict.NONE:
                rounds = tuple(contribution.header.round for contribution in task.contributions)
                rounds = rounds if result.mismatched_round is None else (result.mismatched_round,)
                fields = {"rounds": rounds, "auditor": name, "detail": detail, "verdict": verdict.value}
                events.append(replace(AuditEvent(worker=task.worker, host=task.host, verdict="passed"), **fields))
        self.pool.remove_void_audits(self.history.state.running_audits)
        return events

    def assign_task(self, name: str, roster: Roster, is_admitted: Mask, now: float) -> AuditTask | None:
        """Returns the next audit for the auditor `name`, among the workers in `is_admitted`, or None."""
        pool, state = self.pool, self.history.state
        standings = copy_table(state.standings, len(is_admitted))
        is_readable = pool.find_readable(name) & is_admitted
        for worker, accuser in self.history.ledger.accusers.items():
            is_own_mismatch = accuser == name and standings.statuses[worker] == Status.MISMATCHED
            is_readable[worker] &= not (is_own_mismatch and pool.has_other_auditor(name, worker, now))
        if retry := pool.pop_retry(name, is_readable):
            return pool.add_audit(name, retry.rule_id, retry.task, now, is_retry=True)

        if state.revealable_evidence:  # While no round commits, a second replay of a verified one shows nothing.
            is_verified = standings.verified_rounds >= state.revealable_evidence.round_number
            is_verified[list(state.pins)] = False
            is_readable &= ~is_verified
        # Workers without weight go first, and those that withhold their states could keep an auditor to themselves.
        is_control = is_readable & (standings.statuses == Status.ACTIVE)
        is_control[list(pool.deferred)] = False
        for mask in (is_readable,) if pool.is_reachable(name) else (is_control, is_readable):
            state, rule_id = assign_audit(state, mask, POLICY, self._secret)
            if rule_id is not None:
                self.history = AuditHistory(state, self.history.ledger)
                worker, rounds = state.running_audits[rule_id].worker, state.running_audits[rule_id].rounds
                contributions = tuple(self.history.get_contribution(worker, number) for number in rounds)
                task = AuditTask(
                    audit_id=0,
                    worker=worker,
                    host=roster.hosts[worker],
                    contributions=contributions,
                    worker_count=len(roster.hosts),
                    needs_cleared_sketch=state.running_audits[rule_id].probe is not None,
                )
                return pool.add_audit(name, rule_id, task, now, is_retry=False)
        return None

    def _parse_report(self, task: AuditTask, report: AuditReport) -> ReplayResult:
        outcome = Outcome(report.outcome)
        rounds = [contribution.header.round for contribution in task.contributions]
        if outcome == Outcome.MISMATCH:
            if report.mismatched_round not in rounds:
                raise RefusedError("malformed", f"mismatched_round {report.mismatched_round} is not among {rounds}")
            return ReplayResult(outcome, report.mismatched_round)
        if outcome == Outcome.MATCH:
            shape = self.history.state.histories.corrections.shape[1], TENSOR_SKETCH_SIZE
            if len(report.correction_sketches) != 4 * shape[0] * shape[1]:
                raise RefusedError("malformed", f"correction_sketches must be float32 values of the shape {shape}")
            if len(report.cleared_sketch) not in (0, 4 * SKETCH_SIZE):
                raise RefusedError("malformed", f"cleared_sketch must be empty or {SKETCH_SIZE} float32 values")
            correction_sketches = np.frombuffer(report.correction_sketches, "<f4").reshape(shape)
            cleared_sketch = np.frombuffer(report.cleared_sketch, "<f4") if report.cleared_sketch else None
            return ReplayResult(outcome, None, correction_sketches, cleared_sketch)
        return ReplayResult(outcome)
