"""The messages from the leader to an auditor. Workers never see them."""

from msgspec import Struct

from pullpush.protocol.messages import ContributionHeader


class AuditedContribution(Struct, frozen=True, kw_only=True):
    """The claims and hashes of a worker's contribution to one round."""

    header: ContributionHeader
    slice_hashes: tuple[str, ...]
    """By slice index: the aggregator's hash of the payload that it received."""
    gain_factor: float
    """The worker's `Round.gain_factor` in that round."""
    next_state_hash: str | None = None
    """The `state_hash` of the worker's next contribution, unless there is none yet or it is a reset."""
    next_round: int | None = None
    """The round of the contribution that has `next_state_hash`."""


class AuditTask(Struct, frozen=True, kw_only=True):
    """One audit. The auditor replays `contributions` in order, and stops at the first mismatch."""

    audit_id: int
    worker: int
    host: str
    """The only host from which the auditor accepts this audit's states."""
    contributions: tuple[AuditedContribution, ...]
    worker_count: int = 0
    """The committed membership's worker count, which bounds `ReplayClaim.worker_count`."""
    needs_cleared_sketch: bool = False
    """Whether, after a match, the last round is replayed again from a cleared state. See journal/forged-state.md."""
