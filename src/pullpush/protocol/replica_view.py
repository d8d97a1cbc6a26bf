"""What the replicas' statuses prove. Majorities are counted over the committed replica set, not a cluster file's."""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import TypeVar

from pullpush.config import Config, ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import NO_RESUMPTION, NO_RETENTION, Record, Retention
from pullpush.protocol.resumptions import choose_resumption, is_unrelated

_Value = TypeVar("_Value")


@dataclass(frozen=True)
class ReplicaSets:
    """One set of replicas, or the old and the new one in a round that changes it.

    That is joint consensus: Ongaro and Ousterhout, "In Search of an Understandable Consensus Algorithm", section 6.
    """

    sets: frozenset[frozenset[str]]

    @classmethod
    def from_names(cls, *name_sets: Collection[str]) -> "ReplicaSets":
        """Returns the sets that are not empty."""
        return cls(frozenset(frozenset(names) for names in name_sets if names))

    @classmethod
    def from_record(cls, record: Record | None, config: Config) -> "ReplicaSets":
        """Returns the sets that store `record`. The cluster file stands in until a record has a membership."""
        if record and record.membership:
            return cls.from_names(record.membership.replicas, record.previous_replicas)
        return cls.from_names([replica.name for replica in config.get_servers("replica")])

    @property
    def names(self) -> frozenset[str]:
        """The replicas of all sets."""
        return frozenset().union(*self.sets)

    def has_majority(self, names: Collection[str]) -> bool:
        """Returns whether `names` include a majority of each set."""
        return all(2 * len(members.intersection(names)) > len(members) for members in self.sets)

    def intersects_every_majority(self, names: Collection[str]) -> bool:
        """Returns whether no set has a majority without one of `names`."""
        return all(2 * len(members.difference(names)) <= len(members) for members in self.sets)


def find_newest_record(records: Iterable[Record | None]) -> Record | None:
    """Returns the record that supersedes the others, or the first of several in that position."""
    return max(filter(None, records), key=lambda record: record.position, default=None)


def _describe_head(status: ReplicaStatus) -> str:
    return f"round {status.head.round} (model {status.head.commit.model_hash[:12]})" if status.head else "no round"


def find_newest_retention(retentions: Iterable[Retention]) -> Retention:
    """Returns the retention that deletes the most."""
    return max(retentions, key=lambda retention: retention.first.round, default=NO_RETENTION)


class ReplicaView:
    """The statuses of the replicas that answered one query. `known_head` may name a newer set of replicas."""

    def __init__(self, config: Config, statuses: Mapping[str, ReplicaStatus], known_head: Record | None = None) -> None:
        self._config = config
        self.statuses = dict(statuses)
        resumption = choose_resumption(statuses, self._is_majority)
        self.is_disputed = resumption is None
        """Whether the replicas follow resumptions that cannot be ordered. None of them is valid then."""
        self.resumption = resumption or NO_RESUMPTION
        self.valid = {name: status for name, status in statuses.items() if self._is_valid(status)}
        """Without the replicas that hold rounds which the run does not continue from."""
        if self.resumption.gives_up(known_head) or self.resumption.is_unrelated(known_head):
            known_head = None
        heads = [status.head for status in self.valid.values() if status.head]
        self.replica_sets = ReplicaSets.from_record(find_newest_record([known_head, *heads]), config)
        self.ready = {name: status for name, status in self.valid.items() if self._is_ready(status)}
        newest_heads = self._list_newest_heads(heads, known_head)
        self.newest_head = newest_heads[0] if newest_heads else None
        self.has_rival_heads = any(head != self.newest_head for head in newest_heads)
        """Whether another record has the position of `newest_head`, and either of them may be the committed one."""

    def _is_majority(self, statuses: Mapping[str, ReplicaStatus]) -> bool:
        head = find_newest_record(status.head for status in statuses.values())
        return ReplicaSets.from_record(head, self._config).has_majority(statuses)

    def _is_valid(self, status: ReplicaStatus) -> bool:
        if self.is_disputed or status.is_diverged:
            return False
        return not self.resumption.gives_up(status.head) and not is_unrelated(self.resumption, status)

    def _list_newest_heads(self, heads: list[Record], known_head: Record | None) -> list[Record]:
        """Returns the heads in the newest position: only that of a majority, or else `known_head`, if one is so."""
        newest_position = max((head.position for head in heads), default=None)
        newest_heads = [head for head in heads if head.position == newest_position]
        for head in newest_heads:
            if self.replica_sets.has_majority([name for name, status in self.valid.items() if status.head == head]):
                return [head]
        return [head for head in newest_heads if head == known_head] or newest_heads

    def _is_ready(self, status: ReplicaStatus) -> bool:
        """An empty replica took its proof from its own cluster file, so that has to name the run's replicas."""
        if status.head is None and status.proposed_membership:
            return status.is_ready and self.replica_sets.names <= set(status.proposed_membership.replicas)
        return status.is_ready

    @property
    def listed_names(self) -> frozenset[str]:
        """The run's replicas, and any that a replica's cluster file adds: old disks may predate their addition."""
        proposals = (status.proposed_membership for status in self.statuses.values())
        return self.replica_sets.names.union(*(proposal.replicas for proposal in proposals if proposal))

    @property
    def resumable_round(self) -> int:
        """The round that the operator has to name to go on with these replicas alone."""
        return self.newest_head.round if self.newest_head else 0

    @property
    def is_resumed(self) -> bool:
        """Whether the operator has told a majority of the replicas to go on from their head without the others."""
        return self.has_majority(lambda status: status.is_resumed)

    @property
    def retention(self) -> Retention:
        """The newest retention that some replica has stored."""
        return find_newest_retention(status.retention for status in self.valid.values())

    @property
    def revoked(self) -> frozenset[int]:
        """The workers whose revocation some replica has stored."""
        return frozenset().union(*(status.revoked for status in self.statuses.values()))

    def has_majority(self, predicate: Callable[[ReplicaStatus], object] = lambda status: True) -> bool:
        """Returns whether a majority of the replicas are ready and satisfy `predicate`."""
        return self.replica_sets.has_majority([name for name, status in self.ready.items() if predicate(status)])

    def find_majority_head(self) -> Record | None:
        """Returns the head that a majority of the replicas share."""
        return self._find_majority_value(lambda status: status.head)

    def find_proposed_membership(self) -> Membership | None:
        """Returns the membership that the cluster files of a majority of the replicas agree on."""
        return self._find_majority_value(lambda status: status.proposed_membership)

    def check_address(self, server: ServerSpec) -> None:
        """Raises UnavailableError if the cluster files on other hosts do not confirm the address of `server`.

        A host that was replaced and boots again would otherwise act as a second server of that name.
        """
        confirming_count = 0
        disputing = []
        for name, status in self.statuses.items():
            listed = {spec.name: spec for spec in status.listed_servers}
            if server.name not in listed or name not in listed or listed[name].host == server.host:
                continue
            if (listed[server.name].host, listed[server.name].port) == (server.host, server.port):
                confirming_count += 1
            else:
                disputing.append(name)
        if disputing and len(disputing) >= confirming_count:
            raise UnavailableError(
                f"the cluster file of {', '.join(sorted(disputing))} has another address for {server.name} than "
                f"{server.host}:{server.port}; stop this host if it was replaced, or else copy its file to theirs"
            )

    def list_absent(self) -> list[str]:
        """Returns the listed replicas that have not answered with their disks read."""
        return sorted(self.listed_names - {name for name, status in self.statuses.items() if status.is_loaded})

    def describe_remedy(self) -> str:
        """Returns what the operator can do about the absent replicas."""
        remedy = (
            f"if that is lost for good, `pullpush resume --round {self.resumable_round}` goes on without its rounds"
        )
        if extra_names := set(self.list_absent()) - self.replica_sets.names:
            listing = [
                name
                for name, status in sorted(self.statuses.items())
                if status.proposed_membership and extra_names.intersection(status.proposed_membership.replicas)
            ]
            return (
                f"only the cluster file of {', '.join(listing)} lists {', '.join(sorted(extra_names))}: replace that "
                f"file if it is outdated, or, {remedy}"
            )
        if unlisted := ", ".join(name for name in self.list_absent() if name not in self._config.servers):
            return f"{unlisted} is not in {self._config.path}: list it until the run commits again, or, {remedy}"
        return remedy

    def describe_dispute(self) -> str:
        """Returns the operator's choice if `is_disputed` or `has_rival_heads`."""
        cause = "different uses of `pullpush resume`" if self.is_disputed else "different attempts of one round"
        heads = ", ".join(f"{name} has {_describe_head(status)}" for name, status in sorted(self.statuses.items()))
        return (
            f"the replicas follow {cause}, and nothing shows which is the later: {heads}. Every round is kept. Stop "
            "the replicas whose rounds you give up, then run `pullpush resume --round N` with the round of the others"
        )

    def check_logged_head(self, logged: Record | None) -> None:
        """Raises UnavailableError if the commit log's head follows a resumption that the replicas do not know."""
        if logged and self.resumption.is_unrelated(logged):
            raise UnavailableError(
                f"round {logged.round} in the commit log follows another use of `pullpush resume` than the replicas "
                f"do; start the replica that holds it, or, {self.describe_remedy()}"
            )

    def describe_unready(self) -> str:
        """Returns why each replica that is not ready is so."""
        if self.is_disputed:
            return self.describe_dispute()
        causes = []
        for name in sorted(self.replica_sets.names - self.ready.keys()):
            causes.append(f"{name}: {self.statuses[name].problem if name in self.statuses else 'unreachable'}")
        return "; ".join(causes)

    def _find_majority_value(self, select: Callable[[ReplicaStatus], _Value]) -> _Value | None:
        values = {name: select(status) for name, status in self.ready.items()}
        for value in values.values():
            if self.replica_sets.has_majority([name for name in values if values[name] == value]):
                return value
        return None
