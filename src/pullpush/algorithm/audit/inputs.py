"""The audited rule's inputs for one round, beyond the inputs of every rule."""

import hashlib
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Indices
from pullpush.algorithm.rules.interface import RuleInputs

Mask = NDArray[np.bool_]
MIN_SECRET_BYTES = 16


@dataclass(frozen=True, kw_only=True)
class AuditInputs:
    """The sealed set of one round. `max_filtered_count` is not used: a suspended worker never has weight."""

    round_number: int
    sealed: RuleInputs
    rate_sums: Doubles
    """[contribution, tensor]: the learning rate summed over the steps taken, from the header. Finite, not negative."""
    is_reset: Mask
    """Per contribution, from the header: whether it started from the initial state, as a worker's first contribution
    must.
    """
    shard_sizes: Doubles
    """Per worker of the fleet, like `is_in_use` and `has_auditor`."""
    is_in_use: Mask
    """False for an index that the operator has drained."""
    has_auditor: Mask
    """Whether a live auditor can read the worker's shard."""
    gain_factors: Doubles | None = None
    """Per contribution: the factor on the drift gain that its replay uses. None takes it from `shard_sizes`."""
    basis_digests: Indices | None = None
    """Per contribution, from the header: the digest of its preconditioner."""
    overdue_workers: tuple[int, ...] = ()
    """The workers that keep contributing while an auditor awaits their states, whoever is at fault."""
    sites: tuple[str, ...] = ()
    """Per worker of the fleet. Empty if every auditor reads all sites."""
    schedule_round: int
    """The round's position in the schedule, from 1 to `round_count`."""
    round_count: int
    quorum: int = 1
    """The number of contributions that must have weight."""


def draw_uniform(secret: bytes, purpose: str, count: int) -> Doubles:
    """Returns `count` values in [0, 1) that depend on the arguments alone, and reveal nothing about `secret`."""
    if len(secret) < MIN_SECRET_BYTES:
        raise ValueError(f"secret has {len(secret)} bytes; expected at least {MIN_SECRET_BYTES}")
    digest = hashlib.shake_256(secret + purpose.encode()).digest(8 * count)
    values: Doubles = (np.frombuffer(digest, "<u8") >> np.uint64(11)).astype(np.float64) / 2**53
    return values
