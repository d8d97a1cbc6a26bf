"""Decides which indices spares take over. Replays do not detect absences or resets, so these are counted."""

from enum import IntFlag, StrEnum

import numpy as np
from msgspec.structs import astuple, replace

from pullpush.algorithm.audit.inputs import AuditInputs
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.state import AuditState, Histories, Standings, Status, copy_table, void_audits
from pullpush.algorithm.audit.verdicts import MAX_FAILURE_COUNT
from pullpush.algorithm.kernels import Doubles

AVERAGING_RATE = 0.02
MAX_ABSENCE_RATE = 0.3
"""Limit of a worker's absence rate minus the median worker's. A worker reaches it after 18 missed rounds in a row,
which outlasts a restart.
"""
SPARE_START_ROUND_COUNT = 100
"""A spare does not count as absent for this many rounds, or a slow start would use up one spare after another."""
MAX_RESET_RATE = 0.05
"""Limit of a worker's reset rate. A worker reaches it after 3 resets in a row, or with a reset in every 25 rounds."""
LONG_UPDATE_SPREADS = 10.0
"""A reset is not counted after an update that is this many spreads from the aggregate. A worker must reset once its
offset, a decaying sum of these distances, reaches 30 spreads. The leader does not have that sum, so no exact test
exists. A false update of this length is pinned with the highest priority.
"""


class Irregularity(IntFlag):
    """The bits of `Histories.irregularities`, in the order of the rates that they feed."""

    ABSENT = 1
    RESETS = 2


class ReplacementReason(StrEnum):
    """Why a spare should take over an index. Spares are assigned in the order of these members."""

    CONVICTED = "convicted"
    MISMATCHED = "mismatched"
    """A spare takes over only if no auditor is available for the second replay."""
    MISSING_STATES = "missing_states"
    WRONG_CORRECTIONS = "wrong_corrections"
    RESETS = "resets"
    ABSENT = "absent"


def update_irregularities(histories: Histories, standings: Standings, inputs: AuditInputs) -> None:
    """Advances the rates of absence and resets in `histories`. Call before updating `last_rounds`."""
    sealed = inputs.sealed
    events = np.zeros((2, sealed.worker_count))
    is_starting = (histories.last_rounds == 0) & (standings.voided_rounds > 0)
    is_starting &= inputs.round_number <= standings.voided_rounds + SPARE_START_ROUND_COUNT
    events[0] = inputs.is_in_use & ~is_starting
    events[0, sealed.workers] = 0
    is_ordered = inputs.is_reset & standings.has_reset_order[sealed.workers]
    is_excused = is_ordered | histories.has_long_update[sealed.workers] | (histories.last_rounds[sealed.workers] == 0)
    events[1, sealed.workers] = inputs.is_reset & ~is_excused
    histories.irregularities[:] = (events * np.array(list(Irregularity))[:, None]).sum(axis=0)
    all_rates = histories.absence_rates, histories.reset_rates
    for rates, values in zip(all_rates, events, strict=True):
        rates += AVERAGING_RATE * (values - rates)
    # An ordered reset causes a bias like any other reset, but ordered resets never add up to a loss of weight or a
    # replacement.
    ordered_workers = sealed.workers[is_ordered]
    histories.reset_rates[ordered_workers] = np.maximum(histories.reset_rates[ordered_workers], AVERAGING_RATE)


def list_replacements(
    state: AuditState, shard_sizes: Doubles, policy: AuditPolicy
) -> list[tuple[int, ReplacementReason]]:
    """Returns the workers whose indices spares should take over: by reason, and then the largest shard first."""
    histories, standings = state.histories, state.standings
    masks = {
        ReplacementReason.CONVICTED: standings.statuses == Status.CONVICTED,
        ReplacementReason.MISMATCHED: standings.statuses == Status.MISMATCHED,
        ReplacementReason.MISSING_STATES: standings.statuses == Status.RETIRED,
        ReplacementReason.WRONG_CORRECTIONS: standings.correction_failure_counts >= MAX_FAILURE_COUNT,
    }
    if policy.replaces_at_first_missing_state:
        masks[ReplacementReason.MISSING_STATES] = standings.missing_state_counts > 0
    if policy.replaces_irregular_workers:
        absence_excesses = histories.absence_rates - np.median(histories.absence_rates)
        masks[ReplacementReason.RESETS] = histories.reset_rates > MAX_RESET_RATE
        masks[ReplacementReason.ABSENT] = absence_excesses > MAX_ABSENCE_RATE
    reasons: dict[int, ReplacementReason] = {}
    for reason, mask in masks.items():
        for worker in sorted(np.flatnonzero(mask).tolist(), key=lambda index: -shard_sizes[index]):
            reasons.setdefault(worker, reason)
    return list(reasons.items())


def replace_worker(state: AuditState, *workers: int) -> AuditState:
    """Returns the state once each of `workers` has a new host, which inherits nothing and must start from a reset."""
    # An index that was added after the last round has no row yet.
    indices = [worker for worker in workers if worker < len(state.standings.statuses)]
    histories, standings = copy_table(state.histories), copy_table(state.standings)
    for rows in (*astuple(histories), *astuple(standings)):
        rows[indices] = 0
    standings.unaudited_round_counts[indices] = state.standings.unaudited_round_counts[indices]
    return void_audits(replace(state, histories=histories, standings=standings), *indices)
