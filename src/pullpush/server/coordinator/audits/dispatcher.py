"""Assigns audits and applies their results: a pure state machine that takes the time as an argument."""

import dataclasses
import logging
from collections.abc import Iterable, Set

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.corrections import measure_correction_error
from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.picks import assign_audit
from pullpush.algorithm.audit.state import Audit, AuditState, Status, copy_table, remove_audit
from pullpush.algorithm.audit.verdicts import Finding, Outcome, ReplayResult, Verdict, apply_result, judge_result
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE
from pullpush.errors import RefusedError
from pullpush.protocol.audit import AuditEvent, AuditFinding, AuditorPoll, AuditReport
from pullpush.protocol.audit_task import AuditTask
from pullpush.protocol.roster import Roster
from pullpush.server.coordinator.audits.auditors import AssignedAudit, AuditorPool
from pullpush.server.coordinator.audits.history import AuditHistory
from pullpush.server.coordinator.audits.weighing import POLICY, get_claim

_MAX_DETAIL_LENGTH = 300
"""Every later record repeats the detail of a conviction."""
_LOST = ReplayResult(Outcome.LOST)

_logger = logging.getLogger(__name__)


class AuditDispatcher:
    """Queues results until `apply_results`, since a sealed attempt replaces `history` when it commits.

    A conviction needs two replays with the same digest. Another auditor runs the second replay if one is listed. That
    auditor must first be a witness: it must have matched another worker's round that is no older than the mismatched
    round. See journal/faulty-auditors.md.

    `findings` are those that earlier leaders made after `history` was stored.
    """

    def __init__(self, history: AuditHistory, secret: bytes, findings: Iterable[AuditFinding] = ()) -> None:
        state = history.state
        for rule_id in history.state.running_audits:  # These audits were assigned by the previous leader.
            state, _ = apply_result(state, rule_id, _LOST, POLICY)
        self.history = AuditHistory(state, history.ledger)
        self.findings: list[AuditFinding] = []
        """The findings that the stored history lacks."""
        events = [self._add_finding(finding) for finding in findings]
        self._queued_events = [event for event in events if event.verdict != "convicted"]
        """The next events of `apply_results`. Inherited convictions were committed together with their findings."""
        self.pool = AuditorPool()
        self._secret = secret
        self._results: list[tuple[AssignedAudit, ReplayResult, AuditReport | None]] = []
        self._witnesses: dict[int, set[tuple[str, str]]] = {}
        """By accused worker: the names and incarnations of the auditors that have become witnesses since the
        accusation.
        """

    def adopt_history(self, history: AuditHistory, sealed_workers: Set[int], connected_workers: Set[int]) -> None:
        """Continues from the `history` of a round that has committed."""
        self.history, self.findings = history, []
        self.pool.count_round(sealed_workers, connected_workers)

    def add_poll(self, name: str, poll: AuditorPoll, now: float) -> None:
        """Records the heartbeat of the auditor `name`, which must be listed."""
        self._results += [(audit, _LOST, None) for audit in self.pool.add_poll(name, poll, now)]

    def list_accused(self) -> list[int]:
        """Returns the workers that await a second replay."""
        workers: list[int] = np.flatnonzero(self.history.state.standings.statuses == Status.MISMATCHED).tolist()
        return workers

    def list_undecidable(self, now: float) -> list[int]:
        """Returns the accused workers whose second replay no working auditor may run, or lacks its state."""
        workers = []
        for worker in self.list_accused():
            accusation = self.history.ledger.accusations.get(worker)
            accuser = (
                accusation.auditor if accusation and self.pool.has_other_auditor(accusation.auditor, worker) else ""
            )
            if worker in self.pool.missing_states.misses or not self.pool.find_working(now, accuser)[worker]:
                workers.append(worker)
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
        if outcome := self.pool.finish_audit(audit, result.outcome, report, now):
            self._results.append((audit, _LOST if outcome == Outcome.LOST else result, report))
        return True

    def apply_results(self, now: float) -> list[AuditEvent]:
        """Applies the queued results, and those of absent auditors' audits. Returns the decisions."""
        results = [*self._results, *((audit, _LOST, None) for audit in self.pool.remove_orphans(now))]
        events, self._results, self._queued_events = self._queued_events, [], []
        events += [event for arguments in results if (event := self._apply_result(*arguments))]
        self.pool.refuted_incarnations = self.history.ledger.refuted_auditors
        self.pool.remove_void_audits(self.history.state.running_audits)
        return events

    def assign_task(
        self, name: str, roster: Roster, is_admitted: Mask, now: float, *, is_paused: bool
    ) -> AuditTask | None:
        """Returns the next audit for the auditor `name`, among the workers in `is_admitted`, or None."""
        self._drop_obsolete_audits(roster, now)
        is_readable = self.pool.find_readable(name) & is_admitted
        pool, state = self.pool, self.history.state
        standings = copy_table(state.standings, len(is_admitted))
        needs_witness = self._exclude_accused(name, is_readable, is_paused=is_paused)
        # A worker can predict a pin, which would expire in its absence.
        pool.mark_informed([*state.pins, *state.basis_pins])
        accused = self.list_accused()
        if retry := pool.pop_retry(name, is_readable, accused, now):
            return pool.add_audit(name, retry.rule_id, retry.task, now, is_retry=True)

        is_readable[[worker for worker in pool.list_cut_workers(name, now) if worker not in accused]] = False
        # Workers without weight have priority, so workers that withhold their states could monopolize an auditor.
        is_control = is_readable & (standings.statuses == Status.ACTIVE)
        is_control[[*pool.deferred, *(request.worker for request in pool.missing_states.awaited[name])]] = False
        is_due = is_readable.copy()
        is_due[list(pool.find_withholding(now) - state.pins.keys())] = False  # More uploads would only slow the first.
        if state.revealable_evidence and not needs_witness:  # Otherwise a paused run would repeat verified rounds.
            is_verified = standings.verified_rounds >= state.revealable_evidence.round_number
            is_verified[list(state.pins)] = False
            is_due &= ~is_verified
        # A busy auditor may start only one audit before a retry times out. A verified round is a witness too.
        masks = (
            is_control & pool.find_running_retry_witnesses(name),
            is_control & is_due & pool.needs_witness(name),
            is_due,
            is_control & pool.find_deferred_retry_witnesses(name, is_readable),
        )
        for mask in filter(np.any, masks):
            state, rule_id = self._assign_in_environment(mask, pool.get_environment_hash(name))
            if rule_id is not None:
                worker, rounds = state.running_audits[rule_id].worker, state.running_audits[rule_id].rounds
                if worker not in self.history.state.pins:
                    pool.unannounced_picks.setdefault(worker, set()).add(rule_id)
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

    def _get_environment_hash(self, worker: int, round_number: int) -> str:
        return get_claim(self.history.get_contribution(worker, round_number)).environment_hash

    def _assign_in_environment(self, is_readable: Mask, own_hash: str) -> tuple[AuditState, int | None]:
        """Like `assign_audit`, for the rounds in one environment. A worker can change it, as in an upgrade."""
        state, evidence = self.history.state, self.history.state.revealable_evidence
        moved = [worker for worker in self.pool.moved_workers if is_readable[worker]]
        other_pins, other_basis_pins = (
            {
                worker: pin
                for worker in moved
                if (pin := pins.get(worker)) and self._get_environment_hash(worker, pin.rounds[-1]) != own_hash
            }
            for pins in (state.pins, state.basis_pins)
        )
        state = replace(
            state,
            pins={worker: pin for worker, pin in state.pins.items() if worker not in other_pins},
            basis_pins={worker: pin for worker, pin in state.basis_pins.items() if worker not in other_basis_pins},
        )
        has_other_round, rule_id = np.zeros_like(is_readable), None
        for worker in moved:
            if evidence and worker in evidence.workers:
                entries = self.history.ledger.contributions[worker]
                hashes = {entry.header.round: get_claim(entry).environment_hash for entry in entries}
                has_other_round[worker] = hashes.get(evidence.round_number) != own_hash
        if has_other_round.any():  # Without the evidence, only a pin can be assigned.
            state, rule_id = assign_audit(
                replace(state, revealable_evidence=None), has_other_round, POLICY, self._secret
            )
            state = replace(state, revealable_evidence=evidence)
        if rule_id is None:
            state, rule_id = assign_audit(state, is_readable & ~has_other_round, POLICY, self._secret)
        if rule_id is not None:
            audit = state.running_audits[rule_id]
            if self._get_environment_hash(audit.worker, audit.rounds[0]) != own_hash:  # One round clears no suspect.
                audit = replace(audit, rounds=audit.rounds[-1:], is_suspect=False, probe=None)
                state = replace(state, running_audits=state.running_audits | {rule_id: audit})
        return replace(state, pins=state.pins | other_pins, basis_pins=state.basis_pins | other_basis_pins), rule_id

    def _drop_obsolete_audits(self, roster: Roster, now: float) -> None:
        """Drops the audits of rounds in an environment that no listed auditor has, as after an upgrade.

        An accused worker is then suspended. A suspended one does not wait for an absent auditor, since any later round
        can clear it.
        """
        listed, live = self.pool.list_environment_hashes(now)
        state, accused = self.history.state, self.list_accused()

        def is_obsolete(audit: Audit) -> bool:
            hashes = live if state.standings.statuses[audit.worker] == Status.SUSPENDED else listed
            return self._get_environment_hash(audit.worker, audit.rounds[-1]) not in hashes

        waiting = {entry.rule_id for entry in self.pool.deferred.values()}
        audits = {
            key: audit for key, audit in state.running_audits.items() if key not in waiting or not is_obsolete(audit)
        }
        pins = {worker: pin for worker, pin in state.pins.items() if not is_obsolete(pin)}
        basis_pins = {worker: pin for worker, pin in state.basis_pins.items() if not is_obsolete(pin)}
        if sum(map(len, (pins, basis_pins, audits))) == sum(
            map(len, (state.pins, state.basis_pins, state.running_audits))
        ):
            return
        next_state = replace(state, pins=pins, basis_pins=basis_pins, running_audits=audits)
        self.history = AuditHistory(next_state, self.history.ledger)
        self.pool.remove_void_audits(audits)
        for worker in set(accused) - pins.keys() - {audit.worker for audit in audits.values()}:
            accusation = self.history.ledger.accusations.get(worker)
            finding = AuditFinding(
                kind=Finding.REFUTED.value,
                worker=worker,
                host=roster.hosts[worker],
                rounds=(accusation.round if accusation else state.round_number,),
                auditor=accusation.auditor if accusation else "",
                incarnation="",
                detail="no auditor has the environment for a second replay, so a later round decides",
            )
            self._queued_events.append(self._add_finding(finding))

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
        task, name, state = audit.task, audit.auditor.name, self.history.state
        if (running := state.running_audits.get(audit.rule_id)) is None:
            return None
        accusations = self.history.ledger.accusations
        detail, digest = (report.detail[:_MAX_DETAIL_LENGTH], report.digest) if report else ("", "")
        rounds = running.rounds if result.mismatched_round is None else (result.mismatched_round,)
        if running.has_mismatched and task.worker in accusations:
            result = dataclasses.replace(result, is_consistent=digest == accusations[task.worker].digest)
        if result.correction_sketches is not None:
            for worker in self.list_accused():
                if worker not in accusations or accusations[worker].round <= rounds[-1]:
                    self._witnesses.setdefault(worker, set()).add((name, audit.incarnation))
            if not running.has_mismatched:
                error = measure_correction_error(running, result.correction_sketches)
                _logger.info(
                    "worker %d, round %d: correction error %.3f of the tolerance", task.worker, rounds[-1], error
                )
        if (kind := judge_result(state, running, result)) is None:
            state, verdict = apply_result(state, audit.rule_id, result, POLICY)
            self.history = AuditHistory(state, self.history.ledger)
            event = AuditEvent(
                worker=task.worker, host=task.host, verdict="passed", rounds=rounds, auditor=name, detail=detail
            )
            return event if verdict == Verdict.PASSED else None
        if kind == Finding.MISMATCH:
            self._witnesses.pop(task.worker, None)
        self.history = AuditHistory(remove_audit(state, audit.rule_id), self.history.ledger)
        finding = AuditFinding(
            kind=kind.value,
            worker=task.worker,
            host=task.host,
            rounds=rounds,
            auditor=name,
            incarnation=audit.incarnation,
            detail=detail,
            digest=digest,
            is_first_round=rounds[0] == running.rounds[0],
        )
        return self._add_finding(finding)

    def _add_finding(self, finding: AuditFinding) -> AuditEvent:
        self.history, event = self.history.add_finding(finding)
        self.findings.append(finding)
        return event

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
