"""Assigns audits and applies their results: a pure state machine that takes the time as an argument."""

import dataclasses
import logging

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.corrections import measure_correction_error
from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.picks import assign_audit, list_retained_rounds
from pullpush.algorithm.audit.state import Status, copy_table
from pullpush.algorithm.audit.verdicts import Outcome, ReplayResult, Verdict, apply_result
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE
from pullpush.errors import RefusedError
from pullpush.protocol.audit import AuditEvent, AuditorPoll, AuditReport
from pullpush.protocol.audit_task import AuditTask
from pullpush.protocol.roster import Roster
from pullpush.server.coordinator.audits.auditors import AssignedAudit, AuditorPool
from pullpush.server.coordinator.audits.history import Accusation, AuditHistory
from pullpush.server.coordinator.audits.weighing import POLICY

_MAX_DETAIL_LENGTH = 300
"""Every later record repeats the detail of a conviction."""
_LOST = ReplayResult(Outcome.LOST)

_logger = logging.getLogger(__name__)


class AuditDispatcher:
    """Queues results until `apply_results`, since a sealed attempt replaces `history` when it commits.

    A conviction needs two replays with the same digest. Another auditor runs the second replay if one is listed. That
    auditor must first be a witness: it must have matched another worker's round that is no older than the mismatched
    round. See journal/faulty-auditors.md.
    """

    def __init__(self, history: AuditHistory, secret: bytes, now: float) -> None:
        state = history.state
        for rule_id in history.state.running_audits:  # These audits were assigned by the previous leader.
            state, _ = apply_result(state, rule_id, _LOST, POLICY)
        self.history = AuditHistory(state, history.ledger)
        self.pool = AuditorPool(now)
        self._secret = secret
        self._results: list[tuple[AssignedAudit, ReplayResult, AuditReport | None]] = []
        self._witnesses: dict[int, set[tuple[str, str]]] = {}
        """By accused worker: the names and incarnations of the auditors that have become witnesses since the
        accusation.
        """

    def add_poll(self, name: str, poll: AuditorPoll, now: float) -> None:
        """Records the heartbeat of the auditor `name`, which must be listed."""
        self._results += [(audit, _LOST, None) for audit in self.pool.add_poll(name, poll, now)]

    def list_accused(self) -> list[int]:
        """Returns the workers that await a second replay."""
        workers: list[int] = np.flatnonzero(self.history.state.standings.statuses == Status.MISMATCHED).tolist()
        return workers

    def add_report(self, name: str, report: AuditReport, now: float, *, is_paused: bool) -> bool:
        """Returns whether the audit was running. Raises RefusedError if the report contradicts its task.

        While too many mismatches pause the run, no further worker is accused, so that the others remain as witnesses.
        """
        audit = self.pool.assigned.get(report.audit_id)
        if audit is None or audit.auditor.name != name:
            return False
        result = self._parse_report(audit.task, report)
        if is_paused and result.outcome == Outcome.MISMATCH and audit.task.worker not in self.list_accused():
            result = _LOST
        self.pool.finish_audit(audit, result.outcome, now)
        if result.outcome == Outcome.MISSING_STATE and not audit.is_retry:
            if self.pool.deferred.setdefault(audit.task.worker, (audit, now))[0] is audit:
                return True
            result = _LOST
        self._results.append((audit, result, report))
        return True

    def apply_results(self, now: float) -> list[AuditEvent]:
        """Applies the queued results, and those of absent auditors' audits. Returns the decisions."""
        results = [*self._results, *((audit, _LOST, None) for audit in self.pool.remove_orphans(now))]
        self._results = []
        events = [event for arguments in results if (event := self._apply_result(*arguments))]
        self.pool.refuted_incarnations = self.history.ledger.refuted_auditors
        self.pool.remove_void_audits(self.history.state.running_audits)
        return events

    def assign_task(
        self, name: str, roster: Roster, is_admitted: Mask, now: float, *, is_paused: bool
    ) -> AuditTask | None:
        """Returns the next audit for the auditor `name`, among the workers in `is_admitted`, or None."""
        pool, state = self.pool, self.history.state
        standings = copy_table(state.standings, len(is_admitted))
        is_readable = pool.find_readable(name) & is_admitted
        needs_witness = self._exclude_accused(name, is_readable, is_paused=is_paused)
        pool.uninformed_workers -= state.pins.keys()  # A worker can predict a pin, which would expire in its absence.
        if retry := pool.pop_retry(name, is_readable):
            return pool.add_audit(name, retry.rule_id, retry.task, now, is_retry=True)

        if state.revealable_evidence and not needs_witness:  # Otherwise a paused run would repeat verified rounds.
            is_verified = standings.verified_rounds >= state.revealable_evidence.round_number
            is_verified[list(state.pins)] = False
            is_readable &= ~is_verified
        # Workers without weight have priority, so workers that withhold their states could monopolize an auditor.
        is_control = is_readable & (standings.statuses == Status.ACTIVE)
        is_control[list(pool.deferred)] = False
        for mask in (is_readable,) if pool.is_reachable(name) else (is_control, is_readable):
            state, rule_id = assign_audit(state, mask, POLICY, self._secret)
            if rule_id is not None:
                worker, rounds = state.running_audits[rule_id].worker, state.running_audits[rule_id].rounds
                if worker not in list_retained_rounds(self.history.state):  # It may know of a pin or an earlier pick.
                    pool.uninformed_workers.add(worker)
                self.history = AuditHistory(state, self.history.ledger)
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

    def _exclude_accused(self, name: str, is_readable: Mask, *, is_paused: bool) -> bool:
        """Clears in `is_readable` the accused that `name` must not replay. Returns whether it is not yet a witness."""
        state, pool = self.history.state, self.pool
        evidence, can_witness = state.revealable_evidence, True
        if evidence and not is_paused:  # An auditor of attackers alone would never match a round.
            is_candidate = is_readable & (copy_table(state.standings, len(is_readable)).statuses <= Status.SUSPENDED)
            can_witness = bool(is_candidate[evidence.workers].any())
        needs_witness = False
        for worker in self.list_accused():
            accusation = self.history.ledger.accusations.get(worker)
            if accusation and accusation.auditor == name and pool.has_other_auditor(name, worker):
                is_readable[worker] = False
            elif is_readable[worker] and can_witness and pool.get_identity(name) not in self._witnesses.get(worker, ()):
                is_readable[worker], needs_witness = False, True
        return needs_witness

    def _apply_result(
        self, audit: AssignedAudit, result: ReplayResult, report: AuditReport | None
    ) -> AuditEvent | None:
        task, name, ledger = audit.task, audit.auditor.name, self.history.ledger
        if (running := self.history.state.running_audits.get(audit.rule_id)) is None:
            return None
        detail, digest = (report.detail[:_MAX_DETAIL_LENGTH], report.digest) if report else ("", "")
        rounds = running.rounds if result.mismatched_round is None else (result.mismatched_round,)
        accusation = ledger.accusations.get(task.worker) if running.has_mismatched else None
        if accusation and result.outcome == Outcome.MISMATCH and digest != accusation.digest:
            result = dataclasses.replace(result, is_consistent=False)
            detail = f"the replays of {accusation.auditor} and {name} also differ from each other; {detail}"
        state, verdict = apply_result(self.history.state, audit.rule_id, result, POLICY)
        if result.correction_sketches is not None and verdict in (Verdict.PASSED, Verdict.RESET):
            error = measure_correction_error(running, result.correction_sketches)
            _logger.info("worker %d, round %d: correction error %.3f of the tolerance", task.worker, rounds[-1], error)
        if verdict == Verdict.REPEAT:
            accusation = Accusation(
                auditor=name,
                incarnation=audit.incarnation,
                round=rounds[0],
                digest=digest,
                is_first_round=rounds[0] == running.rounds[0],
            )
            ledger = replace(ledger, accusations=ledger.accusations | {task.worker: accusation})
            self._witnesses.pop(task.worker, None)
        elif result.outcome == Outcome.MATCH:
            for worker in self.list_accused():
                if worker not in ledger.accusations or ledger.accusations[worker].round <= rounds[-1]:
                    self._witnesses.setdefault(worker, set()).add((name, audit.incarnation))
            if accusation and accusation.auditor != name and accusation.is_first_round:
                refuted = ledger.refuted_auditors | {accusation.auditor: accusation.incarnation}
                ledger = replace(ledger, refuted_auditors=refuted)
                detail = (
                    f"the second replay matches, so {accusation.auditor} is faulty and gets no audits until it restarts"
                )
            if accusation and verdict == Verdict.NONE:
                verdict = Verdict.SUSPENDED
        self.history = AuditHistory(state, ledger)
        event = AuditEvent(
            worker=task.worker, host=task.host, verdict="passed", rounds=rounds, auditor=name, detail=detail
        )
        return None if verdict == Verdict.NONE else replace(event, verdict=verdict.value)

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
