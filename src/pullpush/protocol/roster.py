"""Which host may use which worker index. The host is the security principal, and an index never shifts."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from functools import cached_property
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from pullpush.config import AuditorSpec, Config
from pullpush.errors import RefusedError
from pullpush.protocol.audit import AuditFacts

DEFAULT_TAKEOVER_SECONDS = 60.0
CONVICTION_REASON = "convicted"
_NO_AUDIT_FACTS = AuditFacts()


class Spare(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A host that starts with no index."""

    host: str
    site: str | None = None
    """The site whose shards the spare can read, or None for all sites."""
    count: int = 1
    used_count: int = 0
    """The number of indices taken over. The spare takes another only while this is below `count`."""


class Handover(NamedTuple):
    """A change of one index's host, by the operator's edit or by a takeover."""

    worker: int
    former_host: str
    host: str


class Dismissal(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The audited rule's decision that `host` may not use `worker` again. A conviction covers all its indices."""

    worker: int
    host: str
    reason: str
    """A value of `ReplacementReason`."""
    rounds: tuple[int, ...] = ()
    """`rounds`, `auditor` and `detail` are copied from a conviction's `AuditEvent`."""
    auditor: str = ""
    detail: str = ""
    is_pardoned: bool = False

    @property
    def is_conviction(self) -> bool:
        """Whether two replays have found a mismatch."""
        return self.reason == CONVICTION_REASON


Revocation = str | int | Dismissal
"""A host's name, or a conviction, which the same entry with `is_pardoned` cancels.

Releases up to 0.2.3 stored a worker index, which is revoked for as long as its first host has it.
"""


class Roster(Struct, frozen=True, kw_only=True, omit_defaults=True, dict=True):
    """The workers' part of a `Membership`."""

    listed_hosts: tuple[str, ...]
    """The host of each index in the operator's file, with which the next edit is compared."""
    handovers: tuple[Handover, ...] = ()
    """Every handover since round 0, oldest first."""
    spares: tuple[Spare, ...] = ()
    auditors: tuple[AuditorSpec, ...] = ()
    """The only auditors that get audits, and whose reports the leader accepts."""
    revoked_hosts: tuple[str, ...] = ()
    dismissals: tuple[Dismissal, ...] = ()
    """Every dismissal since round 0, oldest first. Unlike a revocation, a dismissal can be undone by a pardon."""
    drained_indices: tuple[int, ...] = ()
    """The indices that the operator has drained. No host may use them."""
    pending_indices: tuple[int, ...] = ()
    """The indices added after round 0. Each counts toward the default quorum once it has contributed."""
    takeover_seconds: float = DEFAULT_TAKEOVER_SECONDS
    audit_facts: AuditFacts = _NO_AUDIT_FACTS

    @classmethod
    def from_config(cls, config: Config) -> "Roster":
        """Returns the roster of a run that starts from this cluster file."""
        return cls(
            listed_hosts=tuple(config.worker_hosts),
            spares=tuple(Spare(host=spec.host, site=spec.site, count=spec.count) for spec in config.document.spares),
            auditors=config.document.auditors,
            revoked_hosts=tuple(sorted(config.revoked_hosts)),
            takeover_seconds=config.run.takeover_seconds or DEFAULT_TAKEOVER_SECONDS,
        )

    @cached_property
    def hosts(self) -> tuple[str, ...]:
        """For each index, the only host that may use it."""
        hosts = {handover.worker: handover.host for handover in self.handovers}
        return tuple(hosts.get(index, host) for index, host in enumerate(self.listed_hosts))

    @cached_property
    def first_hosts(self) -> tuple[str, ...]:
        """Each index's host before any handover. A certificate that names only an index belongs to that host."""
        hosts = {handover.worker: handover.former_host for handover in reversed(self.handovers)}
        return tuple(hosts.get(index, host) for index, host in enumerate(self.listed_hosts))

    @cached_property
    def host_indices(self) -> dict[str, list[int]]:
        """The indices of each host that has any."""
        return self.group_by_host(range(len(self.hosts)))

    @cached_property
    def all_hosts(self) -> frozenset[str]:
        """Every host that is or was part of the run."""
        former_hosts = (handover.former_host for handover in self.handovers)
        return frozenset((*self.listed_hosts, *self.hosts, *former_hosts, *(spare.host for spare in self.spares)))

    @cached_property
    def convicted_hosts(self) -> frozenset[str]:
        """The hosts that an audit has convicted. They are treated as revoked until a pardon."""
        return find_convicted_hosts(self.dismissals)

    def list_convicted_workers(self) -> list[int]:
        """Returns the indices with an unpardoned conviction, including those that a spare has since taken over."""
        return sorted({entry.worker for entry in self.dismissals if entry.is_conviction and not entry.is_pardoned})

    def is_dismissed(self, host: str, index: int) -> bool:
        """Returns whether the audited rule has barred `host` from `index`."""
        is_replaced = any(
            (entry.worker, entry.host, entry.is_pardoned) == (index, host, False) for entry in self.dismissals
        )
        return is_replaced or host in self.convicted_hosts

    @property
    def counted_indices(self) -> set[int]:
        """The indices in use, which the default quorum follows. Absent and revoked workers are among them."""
        return set(range(len(self.hosts))).difference(self.drained_indices, self.pending_indices)

    def group_by_host(self, indices: Iterable[int]) -> dict[str, list[int]]:
        """Returns `indices` by their host, in ascending order."""
        groups = defaultdict(list)
        for index in sorted(indices):
            groups[self.hosts[index]].append(index)
        return dict(groups)

    def find_revoked_indices(self, revocations: Collection[Revocation] = ()) -> frozenset[int]:
        """Returns the indices whose current host is convicted, or revoked by `revoked_hosts` or by `revocations`."""
        convicted_hosts = find_convicted_hosts((*self.dismissals, *revocations))
        revoked = {*self.revoked_hosts, *convicted_hosts, *revocations}
        return frozenset(
            index
            for index, host in enumerate(self.hosts)
            if host in revoked or (index in revoked and host == self.first_hosts[index])
        )

    def find_revoked_hosts(self, revocations: Collection[Revocation]) -> set[str]:
        """Returns `revoked_hosts` and the hosts that `revocations` name, by name or by an index."""
        indexed_hosts = (host for index, host in enumerate(self.first_hosts) if index in revocations)
        return {*self.revoked_hosts, *indexed_hosts, *select_hosts(revocations)}

    def check_auditor(self, name: str) -> None:
        """Raises RefusedError unless `name` is among `auditors`. A removed auditor still has a valid certificate."""
        if all(spec.name != name for spec in self.auditors):
            raise RefusedError("unknown-auditor", f"the run has no auditor {name}; list it, and run `pullpush init`")

    def find_refusal(self, host: str, index: int, revoked_indices: Collection[int]) -> tuple[str, str] | None:
        """Returns the reason and the detail if `host` may not use `index`. Only `revoked` is a final refusal."""
        if host in self.revoked_hosts:
            return "revoked", f"the operator revoked worker {index} with its host {host}"
        if host in self.convicted_hosts:
            return "revoked", f"an audit convicted host {host}, so it may not run worker {index} until a pardon"
        if index >= len(self.hosts):
            return "unknown-worker", f"the run has {len(self.hosts)} workers, and no worker {index}"
        if host != self.hosts[index]:
            if any(handover[:2] == (index, host) for handover in self.handovers):
                return "revoked", f"worker {index} has moved from host {host} to host {self.hosts[index]}"
            return "unknown-worker", f"worker {index} belongs to host {self.hosts[index]}, not to host {host}"
        if index in self.drained_indices:
            return "revoked", f"the operator drained worker {index}"
        if index in revoked_indices:
            return "revoked", f"the operator revoked worker {index} with its host {host}"
        return None


def select_hosts(revocations: Iterable[Revocation]) -> set[str]:
    """Returns the revocations that are names of hosts."""
    return {revocation for revocation in revocations if isinstance(revocation, str)}


def merge_convictions(dismissals: Sequence[Dismissal], revocations: Iterable[Revocation]) -> list[Dismissal]:
    """Returns `dismissals` with the convictions and the pardons among `revocations`. A pardon takes precedence."""
    added = {entry for entry in revocations if isinstance(entry, Dismissal) and entry.is_conviction}
    pardoned = {replace(entry, is_pardoned=False) for entry in added if entry.is_pardoned}
    known = {replace(entry, is_pardoned=False) for entry in dismissals}
    missing = sorted((added | pardoned) - known, key=lambda entry: (entry.rounds, repr(entry)))
    entries = *dismissals, *(entry for entry in missing if not entry.is_pardoned)
    return [replace(entry, is_pardoned=True) if entry in pardoned else entry for entry in entries]


def find_convicted_hosts(revocations: Iterable[Revocation]) -> frozenset[str]:
    """Returns the hosts that have a conviction among `revocations`, and no pardon of it."""
    return frozenset(entry.host for entry in merge_convictions((), revocations) if not entry.is_pardoned)


def sort_revocations(revocations: Iterable[Revocation]) -> tuple[Revocation, ...]:
    """Returns `revocations` in the order in which they are stored: indices, hosts and then convictions."""

    def get_key(revocation: Revocation) -> tuple[int, str | int]:
        if isinstance(revocation, Dismissal):
            return 2, repr(revocation)
        return isinstance(revocation, str), revocation

    return tuple(sorted(revocations, key=get_key))
