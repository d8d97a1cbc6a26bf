"""Chooses the rounds to replay. A round is pinned or picked only once the next round has committed."""

import math

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.corrections import add_aggregate_error
from pullpush.algorithm.audit.inputs import Mask, draw_uniform
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.state import Audit, AuditState, Evidence, Status, copy_table, has_recent_failure

RETAINED_STATE_COUNT = 5
"""The number of its last contributions, including the one in progress, whose starting states a worker keeps. This
covers every round that can be pinned or picked before the worker is notified.
"""
PRIORITY_DECAY = 0.85
"""The factor on a pin's priority in each round."""
MIN_PRIORITY = 0.01
"""A pin is released when its priority falls below this value divided by the number of contributions."""


def _create_audit(evidence: Evidence, index: int, policy: AuditPolicy, *, is_suspect: bool) -> Audit:
    previous_round = int(evidence.previous_rounds[index])
    # A worker that misses the round after a picked round learns of the pick before it commits to its next state.
    is_after_absence = previous_round < evidence.round_number - 1
    has_previous = previous_round > 0 and (is_after_absence or (is_suspect and policy.replays_previous_round))
    error = evidence.aggregate_error
    return Audit(
        worker=int(evidence.workers[index]),
        rounds=(previous_round,) * has_previous + (evidence.round_number,),
        is_suspect=is_suspect,
        priority=float(evidence.priorities[index]),
        biases=evidence.biases[index].copy(),
        resemblance=float(evidence.resemblances[index]),
        is_tensor_filtered=bool(evidence.is_tensor_filtered[index]),
        correction=evidence.corrections[index].copy(),
        correction_scales=evidence.correction_scales[index].copy(),
        aggregate_error=error and replace(error, gains=error.gains[index].copy()),
        probe=evidence.probes.get(int(evidence.workers[index])) if is_suspect else None,
    )


def _find_auditable(state: AuditState, evidence: Evidence) -> Mask:
    """Returns the contributions whose states their workers must have, and whose verdict would decide something."""
    standings = state.standings
    voided_rounds = standings.voided_rounds[evidence.workers]
    is_auditable: Mask = evidence.round_number > voided_rounds
    is_auditable &= (evidence.previous_rounds == 0) | (evidence.previous_rounds > voided_rounds)
    is_auditable &= standings.statuses[evidence.workers] <= Status.SUSPENDED
    return is_auditable


def update_pins(state: AuditState, policy: AuditPolicy) -> AuditState:
    """Decays the pins' priorities, and pins each suspect's revealable round unless its current pin ranks higher."""
    if (evidence := state.revealable_evidence) is None:
        return state
    is_active = state.standings.statuses == Status.ACTIVE
    pins = {
        worker: replace(pin, priority=PRIORITY_DECAY * pin.priority)
        for worker, pin in state.pins.items()
        if PRIORITY_DECAY * pin.priority > MIN_PRIORITY / len(evidence.workers) or not is_active[worker]
    }
    is_suspect = (evidence.priorities > 0) | ~is_active[evidence.workers]
    for index in np.flatnonzero(is_suspect & _find_auditable(state, evidence)).tolist():
        worker = int(evidence.workers[index])
        if worker not in pins or evidence.priorities[index] > pins[worker].priority:
            pins[worker] = _create_audit(evidence, index, policy, is_suspect=True)
    return replace(state, pins=pins)


def update_basis_pins(state: AuditState, policy: AuditPolicy, secret: bytes) -> AuditState:
    """Pins the revealable round of each worker that adopted a rare preconditioner in it, with its previous round.

    Only those two can have forged it. A reset gives an honest pin at will, so a secret draw decides between two pins.
    """
    if (evidence := state.revealable_evidence) is None:
        return state
    has_rare_basis = state.histories.rare_basis_rounds[evidence.workers] == evidence.round_number
    pins = dict(state.basis_pins)
    for index in np.flatnonzero(has_rare_basis & _find_auditable(state, evidence)).tolist():
        worker = int(evidence.workers[index])
        if worker not in pins or draw_uniform(secret, f"basis {state.round_number} {worker}", 1)[0] < 0.5:
            pins[worker] = replace(_create_audit(evidence, index, policy, is_suspect=True), priority=math.inf)
    return replace(state, basis_pins=pins)


def _select_audit(state: AuditState, is_readable: Mask, policy: AuditPolicy, secret: bytes) -> Audit | None:
    running_audits = state.running_audits.values()
    busy_workers = {audit.worker for audit in running_audits if audit.is_suspect}
    statuses = state.standings.statuses
    basis_pins = (pin for worker, pin in state.basis_pins.items() if statuses[worker] == Status.ACTIVE)
    pins = [pin for pin in (*state.pins.values(), *basis_pins) if is_readable[pin.worker]]
    pins = [pin for pin in pins if pin.worker not in busy_workers]
    # A worker that is not active has no weight until its verdict, so its pin has priority.
    top_pin = max(pins, key=lambda pin: (statuses[pin.worker], pin.priority, -pin.worker), default=None)
    if (evidence := state.revealable_evidence) is None or (top_pin and statuses[top_pin.worker] != Status.ACTIVE):
        return top_pin

    # Only the audited round is excluded: a worker that is under audit must not be safe in its other rounds.
    audited_workers = [audit.worker for audit in running_audits if evidence.round_number in audit.rounds]
    is_candidate = _find_auditable(state, evidence) & is_readable[evidence.workers]
    is_candidate &= ~np.isin(evidence.workers, audited_workers)
    if not is_candidate.any():
        return top_pin
    skipped_counts = state.standings.skipped_pick_counts[evidence.workers] * is_candidate
    if skipped_counts.max() >= policy.max_skipped_pick_factor * np.count_nonzero(is_readable):
        return _create_audit(evidence, int(skipped_counts.argmax()), policy, is_suspect=False)
    is_alert = has_recent_failure(state, policy.alert_round_count) or state.round_number <= policy.warmup_round_count
    kind_draw, worker_draw, dominant_draw = draw_uniform(secret, f"pick {state.round_number} {state.audit_count}", 3)
    if top_pin and kind_draw < (policy.alert_suspect_share if is_alert else policy.suspect_share):
        return top_pin
    is_dominant = is_candidate & (evidence.nominal_weights > policy.always_audited_weight)
    is_dominant &= dominant_draw < policy.dominant_share
    totals = np.cumsum(evidence.pick_shares * (is_dominant if is_dominant.any() else is_candidate))
    index = int(np.searchsorted(totals / totals[-1], worker_draw, side="right"))
    return _create_audit(evidence, index, policy, is_suspect=False)


def assign_audit(
    state: AuditState, is_readable: Mask, policy: AuditPolicy, secret: bytes
) -> tuple[AuditState, int | None]:
    """Returns the id of the next audit for an idle auditor, a key of `running_audits`, or None if it has no work.

    `is_readable` tells for each worker whether that auditor can read its shard. Workers must not know `secret`.
    """
    if (audit := _select_audit(state, is_readable, policy, secret)) is None:
        return state, None
    pins = {worker: pin for worker, pin in state.pins.items() if pin is not audit}
    basis_pins = {worker: pin for worker, pin in state.basis_pins.items() if pin is not audit}
    audit = replace(
        audit, correction=add_aggregate_error(audit.correction, audit.aggregate_error), aggregate_error=None
    )
    running_audits = state.running_audits | {state.audit_count: audit}
    standings = copy_table(state.standings)
    if evidence := state.revealable_evidence:
        standings.skipped_pick_counts[evidence.workers] += is_readable[evidence.workers]
    standings.skipped_pick_counts[audit.worker] = 0
    next_state = replace(state, standings=standings, pins=pins, basis_pins=basis_pins, running_audits=running_audits)
    return replace(next_state, audit_count=state.audit_count + 1), state.audit_count


def list_retained_rounds(state: AuditState) -> dict[int, set[int]]:
    """Returns by worker the rounds whose starting states it must keep, beyond its last RETAINED_STATE_COUNT."""
    rounds: dict[int, set[int]] = {}
    for audit in (*state.pins.values(), *state.basis_pins.values(), *state.running_audits.values()):
        rounds.setdefault(audit.worker, set()).update(audit.rounds)
    return rounds
