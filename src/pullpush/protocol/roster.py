"""Which host may use which worker index. The host is the security principal, and an index never shifts."""

from typing import Literal

from msgspec import Struct

HostRole = Literal["worker", "spare", "auditor"]


class RosterHost(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A machine that is not a server. Under `run` and `demo`, each worker process is one."""

    name: str
    site: str
    role: HostRole = "worker"
    indices: tuple[int, ...] = ()
    """The worker indices that its certificate may use. A spare has none until it takes some over."""


class Roster(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The workers' part of a `Membership`."""

    hosts: tuple[RosterHost, ...]
    revoked_hosts: tuple[str, ...] = ()
    drained_indices: tuple[int, ...] = ()
    """Those that the operator has taken out of use. They do not count toward the default quorum."""
    pending_indices: tuple[int, ...] = ()
    """Those that were added after round 0. Each counts toward the default quorum once it has contributed."""
