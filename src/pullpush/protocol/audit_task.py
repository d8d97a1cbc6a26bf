"""What the leader sends an auditor. Workers never see these messages."""

from msgspec import Struct

from pullpush.protocol.messages import ContributionHeader


class AuditedContribution(Struct, frozen=True, kw_only=True):
    """What a worker committed to in one round."""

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
    """That of the committed membership, which bounds the one in each claim."""
    needs_cleared_sketch: bool = False
    """Whether a match must be followed by the last round from a cleared state: see journal/forged-state.md."""
