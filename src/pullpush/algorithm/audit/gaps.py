"""Handles the rounds that `weigh_round` does not see: calibration rounds, and rounds missing from the stored state."""

from msgspec.structs import replace

from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.state import AuditState, Status, copy_table
from pullpush.algorithm.kernels import Indices


def skip_round(state: AuditState, round_number: int, workers: Indices, is_reset: Mask, worker_count: int) -> AuditState:
    """Returns the state after a calibration round with the sealed `workers`. No audit includes or spans that round."""
    if round_number > state.round_number + 1:  # The next `weigh_round` must still see the earlier gap.
        return state
    histories, standings = copy_table(state.histories, worker_count), copy_table(state.standings, worker_count)
    histories.last_rounds[workers] = 0
    standings.has_valid_state[workers[is_reset]] = False  # Only `weigh_round` applies a reset to the histories.
    state = replace(state, round_number=round_number, histories=histories, standings=standings)
    return replace(state, newest_evidence=None, revealable_evidence=None)


def open_gap(state: AuditState, head_round: int) -> AuditState:
    """Returns a state without evidence, pins or audits, which treats the rounds up to `head_round` as unseen.

    No second replay is possible, so an accused worker is suspended, and the audit of a later round decides.
    """
    standings = copy_table(state.standings)
    standings.statuses[standings.statuses == Status.MISMATCHED] = Status.SUSPENDED
    state = replace(
        state,
        standings=standings,
        newest_evidence=None,
        revealable_evidence=None,
        pins={},
        basis_pins={},
        running_audits={},
    )
    return replace(state, round_number=min(state.round_number, head_round - 1))
