"""Turns the result of a replay into a verdict. Only a mismatch that two replays have found convicts."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.corrections import measure_correction_error
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.probes import measure_explained_fraction
from pullpush.algorithm.audit.state import BIAS_COUNT, Audit, AuditState, Status, copy_table, remove_audit, void_audits
from pullpush.algorithm.kernels import Floats

MAX_FAILURE_COUNT = 2
"""At this many missing states, or wrong corrections, a worker loses its index to a spare."""
RESET_ORDER_INTERVAL = 35
"""The fewest rounds between two reset orders to a worker. In rounds of a few steps, honest probes also explain little,
and each reset would cause the next.
"""
SIGNATURE_DECAY = 0.9
"""The decay of `AuditState.signature` per failed audit. In that sum, the failed workers' common direction outgrows
their noise.
"""
DEGRADED_ROUND_COUNT = 50
"""A run is degraded once a shard has had no auditor for this many rounds."""


class Outcome(StrEnum):
    """The outcome that an auditor reports."""

    MATCH = "match"
    """Every replayed round gave the hashes and the header that the worker had committed to."""
    MISMATCH = "mismatch"
    MISSING_STATE = "missing_state"
    """The auditor was reachable, and the worker did not provide a state with the committed hash in time."""
    LOST = "lost"
    """The auditor failed or timed out, which says nothing about the worker."""


@dataclass(frozen=True)
class ReplayResult:
    """The result of replaying an audit's rounds in order, up to the first round that does not match."""

    outcome: Outcome
    mismatched_round: int | None = None
    """Required with MISMATCH."""
    correction_sketches: Floats | None = None
    """Required with MATCH: the tensor sketches of the drift correction with which the last replay ended."""
    cleared_sketch: Floats | None = None
    """With MATCH, for an audit with a probe: the sketch of the last round's update from a cleared state."""
    is_consistent: bool = True
    """With MISMATCH in a second replay: whether both replays have the same result."""


class Finding(StrEnum):
    """What an audit that did not pass shows about its worker. `apply_finding` alone turns it into a status."""

    MISMATCH = "mismatch"
    CONFIRMED = "confirmed"
    """The second replay has the same mismatch."""
    REFUTED = "refuted"
    """The second replay matches."""
    INCONSISTENT = "inconsistent"
    """The second replay differs from both the upload and the first replay."""
    MISSING_STATE = "missing_state"
    WRONG_CORRECTION = "wrong_correction"


class Verdict(StrEnum):
    """The decision of `apply_result`."""

    PASSED = "passed"
    NONE = "none"
    """The audit was lost or void, or its two replays disagree."""
    REPEAT = "repeat"
    SUSPENDED = "suspended"
    """The verdict for a missing state. With SUSPENDED and RESET, the worker is suspended and must reset its state."""
    RESET = "reset"
    """The verdict for a wrong correction."""
    RETIRED = "retired"
    CONVICTED = "convicted"


def _set_status(state: AuditState, worker: int, status: Status) -> AuditState:
    standings = copy_table(state.standings)
    standings.statuses[worker] = status
    return replace(state, standings=standings)


def _raise_alert(state: AuditState, worker: int) -> AuditState:
    """Adds the change of `worker` to the signature, which makes suspects of the workers that resemble it.

    An alert takes back honest progress too, so a worker that has had no weight since its last failure raises none.
    """
    if state.standings.weighted_rounds[worker] <= state.standings.voided_rounds[worker]:
        return state
    change = state.histories.averages[worker] - state.histories.baselines[worker]
    signature = np.float32(SIGNATURE_DECAY) * state.signature + change
    alert_rounds = state.alert_rounds | {worker: state.round_number}
    return replace(state, signature=signature, failure_round=state.round_number, alert_rounds=alert_rounds)


def _gets_margin(state: AuditState, worker: int, policy: AuditPolicy) -> bool:
    """Returns whether `warmup_margin` applies. A large shard is audited often, and could do too much with a margin."""
    evidence = state.newest_evidence
    if evidence is None or state.round_number > policy.warmup_round_count or state.failure_round is not None:
        return False
    return bool(evidence.nominal_weights[evidence.workers == worker].sum() <= policy.always_audited_weight)


def _apply_pass(state: AuditState, audit: Audit, cleared_sketch: Floats | None, policy: AuditPolicy) -> AuditState:
    worker = audit.worker
    fraction = measure_explained_fraction(audit.probe, cleared_sketch) if audit.probe else 1.0
    standings = copy_table(state.standings)
    standings.verified_rounds[worker] = max(standings.verified_rounds[worker], audit.rounds[-1])
    if audit.is_suspect:  # A single round also matches if its starting state was forged.
        standings.statuses[worker] = Status.ACTIVE
        biases = fraction * audit.biases
        if _gets_margin(state, worker, policy) and biases[:-1].max() > policy.hold_score:
            biases = np.append(policy.warmup_margin * biases[:-1], max(biases[-1], policy.warmup_margin**2))
        standings.allowances[worker] = np.maximum(standings.allowances[worker], biases - 1)
        standings.cleared_resemblances[worker] = max(standings.cleared_resemblances[worker], audit.resemblance)
        if audit.is_tensor_filtered:
            round_count = int(fraction * policy.tensor_exemption_round_count)
            standings.tensor_exemption_ends[worker] = state.round_number + round_count
    order_round = standings.reset_order_rounds[worker]
    is_due = not order_round or state.round_number >= order_round + RESET_ORDER_INTERVAL
    if is_due and cleared_sketch is not None and fraction < policy.min_explained_fraction:
        standings.has_reset_order[worker], standings.reset_order_rounds[worker] = True, state.round_number
    return replace(state, standings=standings)


def _create_repeat(state: AuditState, worker: int, round_number: int) -> Audit:
    """Returns the audit for a second replay, whose verdict uses no evidence of the round."""
    correction = np.zeros_like(state.histories.corrections[worker])
    return Audit(
        worker=worker,
        rounds=(round_number,),
        is_suspect=True,
        priority=0.0,
        biases=np.zeros(BIAS_COUNT),
        resemblance=0.0,
        is_tensor_filtered=False,
        correction=correction,
        correction_scales=np.zeros(len(correction), np.float32),
        has_mismatched=True,
    )


def _apply_wrong_correction(state: AuditState, worker: int) -> AuditState:
    # An alert slows the run, and without a spare a worker can send any number of wrong corrections.
    if state.standings.correction_failure_counts[worker] < MAX_FAILURE_COUNT:
        state = _raise_alert(state, worker)
    standings = copy_table(state.standings)
    standings.statuses[worker], standings.has_valid_state[worker] = Status.SUSPENDED, False
    standings.voided_rounds[worker] = state.round_number
    standings.correction_failure_counts[worker] += 1
    return replace(state, standings=standings)


def apply_finding(state: AuditState, worker: int, finding: Finding, round_number: int) -> tuple[AuditState, Verdict]:
    """Returns the state after `finding` on the round `round_number` of `worker`.

    It needs no running audit, so a new leader can apply the findings that its stored state lacks.
    """
    if finding == Finding.WRONG_CORRECTION:  # The audits of its other rounds can still find a mismatch.
        return _apply_wrong_correction(state, worker), Verdict.RESET
    if finding in (Finding.CONFIRMED, Finding.REFUTED):
        state = replace(state, pins={index: pin for index, pin in state.pins.items() if index != worker})
        if finding == Finding.REFUTED:  # One of the two auditors is faulty, so a later round decides.
            return _set_status(state, worker, Status.SUSPENDED), Verdict.NONE
        state = replace(state, convicted_workers=tuple(sorted({*state.convicted_workers, worker})))
        return _set_status(state, worker, Status.CONVICTED), Verdict.CONVICTED
    state = void_audits(_raise_alert(state, worker), worker)  # One crash counts once, however many rounds were picked.
    if finding == Finding.MISMATCH:
        state = replace(state, pins=state.pins | {worker: _create_repeat(state, worker, round_number)})
        return _set_status(state, worker, Status.MISMATCHED), Verdict.REPEAT
    standings = copy_table(state.standings)
    standings.has_valid_state[worker] = False  # A withheld state may have been forged, and its successors replay.
    standings.missing_state_counts[worker] += 1
    # An accused worker would otherwise escape its conviction, and attack again.
    is_evasion = finding == Finding.MISSING_STATE and standings.statuses[worker] == Status.MISMATCHED
    is_retired = is_evasion or standings.missing_state_counts[worker] >= MAX_FAILURE_COUNT
    standings.statuses[worker] = Status.RETIRED if is_retired else Status.SUSPENDED
    return replace(state, standings=standings), Verdict.RETIRED if is_retired else Verdict.SUSPENDED


def judge_result(state: AuditState, audit: Audit, result: ReplayResult) -> Finding | None:
    """Returns what `result` shows, or None if `audit` has passed, was lost or is void."""
    outcome, sketches = result.outcome, result.correction_sketches
    if outcome == Outcome.MISMATCH and result.mismatched_round not in audit.rounds:
        raise ValueError(f"mismatched_round {result.mismatched_round} is not among the rounds {audit.rounds}")
    if outcome == Outcome.LOST:
        return None
    if outcome == Outcome.MISSING_STATE:
        return Finding.MISSING_STATE
    if outcome == Outcome.MISMATCH and audit.has_mismatched:
        return Finding.CONFIRMED if result.is_consistent else Finding.INCONSISTENT
    if outcome == Outcome.MISMATCH:
        return Finding.MISMATCH
    if sketches is None:
        raise ValueError(
            f"the audit of worker {audit.worker} has the outcome {outcome}, but correction_sketches is None"
        )
    if audit.has_mismatched:
        return Finding.REFUTED
    is_valid = _is_void(state, audit) or measure_correction_error(audit, sketches) <= 1
    return None if is_valid else Finding.WRONG_CORRECTION


def _is_void(state: AuditState, audit: Audit) -> bool:
    """Returns whether the worker has been ordered to reset since the audited round."""
    return bool(audit.rounds[-1] <= state.standings.voided_rounds[audit.worker])


def apply_result(
    state: AuditState, audit_id: int, result: ReplayResult, policy: AuditPolicy
) -> tuple[AuditState, Verdict]:
    """Ends the audit `audit_id`. An audit that is not running is ignored, so a result may be delivered twice."""
    if (audit := state.running_audits.get(audit_id)) is None:
        return state, Verdict.NONE
    finding = judge_result(state, audit, result)
    state = remove_audit(state, audit_id)
    if finding:
        return apply_finding(state, audit.worker, finding, result.mismatched_round or audit.rounds[-1])
    if result.outcome == Outcome.LOST:
        pin = state.pins.get(audit.worker)
        if math.isinf(audit.priority):
            state = replace(state, basis_pins=state.basis_pins | {audit.worker: audit})
        elif audit.has_mismatched or (audit.is_suspect and (pin is None or pin.priority < audit.priority)):
            state = replace(state, pins=state.pins | {audit.worker: audit})
        return state, Verdict.NONE
    if _is_void(state, audit):
        return state, Verdict.NONE
    return _apply_pass(state, audit, result.cleared_sketch, policy), Verdict.PASSED


def find_pause_reason(convicted_workers: Sequence[int], byzantine_count: int) -> str | None:
    """Returns why the run must pause until the operator pardons some of the distinct `convicted_workers`, or None."""
    if len(convicted_workers) <= (limit := max(byzantine_count, 1)):
        return None
    return (
        f"workers {list(convicted_workers)} were convicted, which is more than max(f, 1) = {limit}, so the script or "
        "an auditor probably does not replay exactly; correct that, and use `pullpush pardon`"
    )


def list_unaudited_workers(state: AuditState) -> list[int]:
    """Returns the workers whose shards have had no auditor for DEGRADED_ROUND_COUNT rounds or more."""
    workers: list[int] = np.flatnonzero(state.standings.unaudited_round_counts >= DEGRADED_ROUND_COUNT).tolist()
    return workers
