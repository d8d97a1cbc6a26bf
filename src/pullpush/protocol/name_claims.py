"""Which machine holds a replica's name. See journal/machine-identity.md.

Two machines can have one name, one address and copies of one disk. So a replica counts under a claim that it made after
its `pullpush server` started, and that one replica of every majority has confirmed. That replica passes the claim on in
each reply, which invalidates the replies of every earlier holder of the name.
"""

import secrets
import time
from collections.abc import Iterable

from msgspec import Struct


class NameClaim(Struct, frozen=True, order=True):
    """One machine's claim to the server name `name`. The highest claim to a name supersedes the others."""

    name: str
    revision: int
    """The `revision` of the server's entry, so that a host at a former address never supersedes its replacement."""
    sequence: int
    machine_id: str


def merge_claims(claims: Iterable[NameClaim]) -> tuple[NameClaim, ...]:
    """Returns the highest claim to each name, sorted by name."""
    return tuple({claim.name: claim for claim in sorted(claims)}.values())


def is_superseded(claim: NameClaim | None, claims: Iterable[NameClaim]) -> bool:
    """Returns whether `claims` has a higher claim to the name of `claim`."""
    return claim is not None and any(other.name == claim.name and other > claim for other in claims)


def create_claim(name: str, revision: int, claims: Iterable[NameClaim]) -> NameClaim:
    """Returns a claim that supersedes every claim to `name` in `claims`.

    The clock only saves a second claim if an absent replica has one from a dead predecessor. Safety does not need it.
    """
    earlier = [claim for claim in claims if claim.name == name]
    return NameClaim(
        name,
        max([revision, *(claim.revision for claim in earlier)]),
        max([time.time_ns() // 1000, *(claim.sequence + 1 for claim in earlier)]),
        secrets.token_hex(8),
    )
