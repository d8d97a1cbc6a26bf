"""What the replicas' statuses prove. Majorities are counted over the committed replica set, not a cluster file's."""

import functools
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import TypeVar

from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.protocol.membership import NO_BALLOT, AcceptedMembership, Ballot, Membership, has_several_replica_hosts
from pullpush.protocol.messages import ReplicaStatus, RunFailure
from pullpush.protocol.name_claims import is_superseded
from pullpush.protocol.records import NO_RESUMPTION, Record, Resumption
from pullpush.protocol.roster import Revocation
from pullpush.protocol.server_list import ServerList

_MOVED_PROBLEM = "answers from an outdated address; stop it there, and start it from its newest bundle"
SUPERSEDED_PROBLEM = (
    "answers from a machine that another has replaced under the same name; stop it, or restart its servers if the "
    "other machine is gone"
)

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
        """Returns the sets that store `record`, or the cluster file's replicas if it has no membership."""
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
    """Returns the record with the highest position. A tie goes to the most frequent attempt."""
    present = list(filter(None, records))
    attempts = [record.commit.attempt for record in present]
    return max(present, key=lambda record: (record.position, attempts.count(record.commit.attempt)), default=None)


def _get_resumption(status: ReplicaStatus, overtaken: Collection[int] = ()) -> Resumption:
    """Returns the resumption that a replica follows, inferred from its head if the replica has not stored it."""
    head = status.head
    stored = NO_RESUMPTION if status.resumption.generation in overtaken else status.resumption
    if head is None or stored.knows_generation(head.generation):
        return stored
    return Resumption(head.generation, head.round, head.generation, frozenset())


def _has_held_head(status: ReplicaStatus, resumption: Resumption) -> bool:
    """Returns whether a replica has kept its hold for `resumption`. Earlier releases stored no holds."""
    return resumption.generation in status.held_generations or (
        resumption.superseded is None and status.resumption == resumption
    )


def _is_overtaken(
    config: Config, statuses: Mapping[str, ReplicaStatus], resumption: Resumption, *, is_certain: bool = True
) -> bool:
    """Returns whether a majority may have committed rounds that `resumption` discards, and no round follows it.

    A replica of that majority must then have lost its hold with its disk. Without `is_certain`, absent replicas count
    as part of the majority. See journal/bugs/loss-20-overtaken-resume.md.
    """
    heads = {name: status.head for name, status in statuses.items() if status.head}
    if any(head.generation == resumption.head_generation for head in heads.values()):
        # A round follows the previous resumption, so the generations that it replaced can never win again.
        heads = {name: head for name, head in heads.items() if head.generation >= resumption.head_generation}
    discarded = {name: head for name, head in heads.items() if resumption.discards_record(head)}
    has_successor = any(head.generation == resumption.generation for head in heads.values())
    if has_successor or all(statuses[name].is_diverged for name in discarded):
        return False
    kept = [head for name, head in heads.items() if name not in discarded]
    replica_sets = ReplicaSets(
        frozenset().union(
            *(
                ReplicaSets.from_record(find_newest_record(records), config).sets
                for records in (discarded.values(), kept or discarded.values())
            )
        )
    )
    loaded_names = {name for name, status in statuses.items() if status.is_loaded}
    if is_certain and not replica_sets.names <= loaded_names:
        return replica_sets.has_majority(discarded)
    held_names = {name for name in loaded_names - discarded.keys() if _has_held_head(statuses[name], resumption)}
    return replica_sets.has_majority(replica_sets.names - held_names)


def _find_resumption(
    config: Config, statuses: Mapping[str, ReplicaStatus], overtaken: Collection[int]
) -> Resumption | None:
    """Returns the resumption that supersedes the others or that a majority of ready replicas follow, or None."""
    followed = {name: _get_resumption(status, overtaken) for name, status in statuses.items()}
    generations = {resumption.generation for resumption in followed.values()}
    all_generations = generations.union(*(resumption.superseded or () for resumption in followed.values()))
    newest = {
        generation for generation in generations if not any(other.supersedes(generation) for other in followed.values())
    }
    for generation in newest:
        holders = [name for name in followed if followed[name].generation == generation]
        resumption = min((followed[name] for name in holders), key=lambda other: other.head_generation)
        heads = [statuses[name].head for name in holders if not resumption.discards_record(statuses[name].head)]
        replica_sets = ReplicaSets.from_record(find_newest_record(heads), config)
        if len(newest) == 1 or replica_sets.has_majority([name for name in holders if statuses[name].is_ready]):
            return resumption.add_superseded(all_generations)
    return None if statuses else NO_RESUMPTION


def _describe_replacement(name: str, status: ReplicaStatus, server_list: ServerList) -> str | None:
    """Returns the problem if replica `name` answered from another address or machine than that in `server_list`."""
    own_entries = (spec for spec in status.listed_servers if spec.name == name)
    if any(spec.address != server_list.resolve_entry(spec).address for spec in own_entries):
        return _MOVED_PROBLEM
    return SUPERSEDED_PROBLEM if is_superseded(status.claim, server_list.claims) else None


def _list_replica_names(status: ReplicaStatus) -> set[str]:
    return {spec.name for spec in status.listed_servers if spec.role == "replica"}


def find_newest_accepted(
    values: Iterable[AcceptedMembership | None], resumption: Resumption
) -> AcceptedMembership | None:
    """Returns the value of the latest leader, as in Paxos. One whose resumption was dropped is ignored."""
    return max(
        (value for value in values if value and resumption.knows_generation(value.generation)),
        key=lambda value: (_rank_generation(value.generation, resumption), value.ballot, value.membership.version),
        default=None,
    )


def _rank_generation(generation: int, resumption: Resumption) -> tuple[bool, int]:
    """Ranks the current generation first, since it can supersede a higher one if neither knew of the other."""
    return generation == resumption.generation, generation


class ReplicaView:
    """The statuses of the replicas that answered one query. `known_head` may name a newer set of replicas."""

    def __init__(self, config: Config, statuses: Mapping[str, ReplicaStatus], known_head: Record | None = None) -> None:
        self._config = config
        self.statuses = dict(statuses)
        lists = [status.server_list for status in statuses.values()] or [ServerList()]
        self.server_list = functools.reduce(ServerList.merge_list, lists)
        problems = {name: _describe_replacement(name, status, self.server_list) for name, status in statuses.items()}
        self._replaced = {name: problem for name, problem in problems.items() if problem}
        """Replicas that answered from a replaced host. They count as absent, as they lack the replacement's rounds."""
        statuses = {name: status for name, status in statuses.items() if name not in self._replaced}
        self.current_statuses = statuses
        stored = {status.resumption for status in statuses.values()} - {NO_RESUMPTION}
        self.overtaken_generations = {other.generation for other in stored if _is_overtaken(config, statuses, other)}
        """The generations of the resumptions that are void, because a majority committed rounds without them."""
        resumption = _find_resumption(config, statuses, self.overtaken_generations)
        self.resumption = resumption or NO_RESUMPTION
        self.valid = {
            name: status
            for name, status in statuses.items()
            if not status.is_diverged and not self.resumption.discards_record(status.head)
        }
        """The statuses, except those of replicas that hold rounds which the run does not continue from."""
        self.newest_head = find_newest_record(status.head for status in self.valid.values())
        if self.resumption.discards_record(known_head):
            known_head = None
        self.replica_sets = ReplicaSets.from_record(find_newest_record([known_head, self.newest_head]), config)
        self.is_disputed = resumption is None or self._has_conflicting_heads(known_head)
        """Whether the replicas hold two histories, and neither is provably the run's. No replica is ready then."""
        self.ready = {
            name: status for name, status in self.valid.items() if self._is_ready(status) and not self.is_disputed
        }

    def _has_conflicting_heads(self, known_head: Record | None) -> bool:
        """Returns whether the newest round has two records, and neither a majority nor `known_head` selects one.

        Sets `newest_head` to the record that `known_head` selects, if no majority has one.
        """
        if (newest := self.newest_head) is None:
            return False
        heads = {name: status.head for name, status in self.valid.items() if status.head}
        conflicts = {head.commit.attempt: head for head in heads.values() if head.position == newest.position}
        if len(conflicts) == 1 or self.replica_sets.has_majority([name for name in heads if heads[name] == newest]):
            return False
        named = known_head and (
            conflicts.get(known_head.commit.attempt) or conflicts.get(known_head.commit.parent_attempt)
        )
        self.newest_head = named or newest
        return named is None

    def is_obsolete(self, logged: Record | None) -> bool:
        """Returns whether the log's head was discarded, or follows a dropped resumption that no replica accepts."""
        if logged is None or self.resumption.knows_generation(logged.generation):
            return self.resumption.discards_record(logged)
        statuses = self.statuses.values()
        return (
            not self.list_absent()
            and any(status.has_dropped(logged.generation) for status in statuses)
            and not any(_get_resumption(status).knows_generation(logged.generation) for status in statuses)
        )

    def check_history(self, logged: Record | None = None) -> None:
        """Raises UnavailableError if the replicas, or they and the log's head `logged`, hold unordered histories."""
        if self.is_disputed:
            raise UnavailableError(self.describe_unready())
        if logged and not self.resumption.knows_generation(logged.generation) and not self.is_obsolete(logged):
            raise UnavailableError(
                f"the commit log has round {logged.round} from a use of `pullpush resume` that no answering replica "
                f"knows; start the replica that holds it, or, {self.describe_remedy()}"
            )

    def _is_ready(self, status: ReplicaStatus) -> bool:
        """Returns `is_ready`.

        An empty replica's proof used its own cluster file, which must name the run's replicas.
        """
        if status.head is None and status.listed_servers:
            return status.is_ready and self.replica_sets.names <= _list_replica_names(status)
        return status.is_ready

    @property
    def listed_names(self) -> frozenset[str]:
        """The run's replicas, and any other that some replica lists, since old disks may predate an addition."""
        return self.replica_sets.names.union(*map(_list_replica_names, self.statuses.values()))

    @property
    def resumable_round(self) -> int:
        """The round that the operator must give `pullpush resume` to continue with these replicas alone."""
        return self.newest_head.round if self.newest_head else 0

    @property
    def is_resumed(self) -> bool:
        """Whether the operator has told a majority of the replicas to continue without the others."""
        return self.has_majority(lambda status: status.is_resumed)

    @property
    def may_be_overtaken(self) -> bool:
        """Whether the absent replicas could show that `resumption` is void."""
        return _is_overtaken(self._config, self.current_statuses, self.resumption, is_certain=False)

    @property
    def log_id(self) -> LogId:
        """The newest commit log that some replica has adopted."""
        return max((status.log_id for status in self.statuses.values()), default=NO_LOG_ID)

    @property
    def revoked(self) -> frozenset[Revocation]:
        """The revocations that some replica has stored."""
        return frozenset().union(*(status.revoked for status in self.statuses.values()))

    @property
    def promised(self) -> Ballot:
        """The highest ballot that some replica has promised."""
        return max((status.promised for status in self.valid.values()), default=NO_BALLOT)

    @property
    def accepted(self) -> AcceptedMembership | None:
        """The newest membership that a leader has sent to some replica. It may not be committed."""
        return find_newest_accepted((status.accepted for status in self.valid.values()), self.resumption)

    def find_membership(self, head: Record | None) -> Membership | None:
        """Returns the newer of `accepted` and the membership of `head`, which survives a loss of `accepted`."""
        accepted = self.accepted
        if not (accepted and head and head.membership):
            return accepted.membership if accepted else head.membership if head else None
        accepted_rank = _rank_generation(accepted.generation, self.resumption), accepted.membership.version
        head_rank = _rank_generation(head.generation, self.resumption), head.membership.version
        return accepted.membership if accepted_rank > head_rank else head.membership

    def has_majority(self, predicate: Callable[[ReplicaStatus], object] = lambda status: True) -> bool:
        """Returns whether a majority of the replicas are ready and satisfy `predicate`."""
        return self.replica_sets.has_majority([name for name, status in self.ready.items() if predicate(status)])

    def find_majority_head(self) -> Record | None:
        """Returns the head that a majority of the replicas share."""
        return self._find_majority_value(lambda status: status.head)

    def find_proposed_membership(self) -> Membership | None:
        """Returns the first membership that the cluster files of a majority of the replicas propose."""
        return self._find_majority_value(lambda status: status.proposed_membership)

    def find_failure(self, head: Record | None, logged: RunFailure | None) -> RunFailure | None:
        """Returns the newest failure of the round after `head`, cleared or not, among the replicas' and `logged`."""
        position = head and (head.commit.id, self.resumption.generation)
        failures = filter(None, (logged, *(status.failure for status in self.statuses.values())))
        return max(
            (failure for failure in failures if (failure.head_id, failure.generation) == position),
            key=lambda failure: failure.version,
            default=None,
        )

    def find_sqlite_problem(self) -> str | None:
        """Returns why a server on the SQLite log must stay out if a replica uses etcd: each log elects a leader."""
        names = sorted(
            name
            for name, status in self.statuses.items()
            if status.log_id != NO_LOG_ID or any(spec.role == "etcd" for spec in status.listed_servers)
        )
        if not names:
            return None
        return (
            f"the commit log of {', '.join(names)} is etcd, but this server started from {self._config.path} with no "
            "etcd member; copy the bundles that list the members to every host"
        )

    def list_absent(self) -> list[str]:
        """Returns the listed replicas that have not answered, or have not read their disks yet."""
        return sorted(self.listed_names - {name for name, status in self.current_statuses.items() if status.is_loaded})

    def describe_remedy(self) -> str:
        """Returns what the operator can do about the absent replicas."""
        if loading := sorted(name for name, status in self.statuses.items() if not status.is_loaded):
            return f"{', '.join(loading)} is still reading its disk"
        if self._replaced:
            return "; ".join(f"{name} {problem}" for name, problem in sorted(self._replaced.items()))
        remedy = f"`pullpush resume --round {self.resumable_round}` continues without its rounds"
        if self._lacks_second_host():
            remedy = f"start an empty replacement; or, once `pullpush init` has removed its host's entries, {remedy}"
        remedy = f"if that replica is permanently lost, {remedy}"
        if extra_names := set(self.list_absent()) - self.replica_sets.names:
            return f"{', '.join(sorted(extra_names))} was added after the newest round here: start it, or, {remedy}"
        known_names = {*self._config.servers, *(spec.name for spec in self.server_list.leaving_replicas)}
        if unlisted := ", ".join(name for name in self.list_absent() if name not in known_names):
            return f"{unlisted} is not in {self._config.path}: list it until the run commits again, or, {remedy}"
        return remedy

    def _lacks_second_host(self) -> bool:
        """Returns whether a majority answers from only one of several replica hosts, on which no round can commit."""
        servers = self._config.document.servers
        return (
            self.replica_sets.has_majority(self.current_statuses)
            and has_several_replica_hosts(servers)
            and not has_several_replica_hosts(spec for spec in servers if spec.name in self.current_statuses)
        )

    def describe_unready(self) -> str:
        """Returns the cause for each replica that is not ready."""
        if self.is_disputed:
            histories = ", ".join(
                f"{name} has round {status.head_round} in generation {_get_resumption(status).generation}"
                + (f" (model {status.head.commit.model_hash[:12]})" if status.head else "")
                for name, status in sorted(self.valid.items())
            )
            return (
                f"the replicas hold different histories: {histories}; start every replica, and if this remains, stop "
                "those with the history to give up, move their directories aside and start them again"
            )
        causes = []
        for name in sorted(self.replica_sets.names - self.ready.keys()):
            problem = self.statuses[name].problem if name in self.statuses else "unreachable"
            causes.append(f"{name}: {self._replaced.get(name, problem)}")
        return "; ".join(causes)

    def _find_majority_value(self, select: Callable[[ReplicaStatus], _Value]) -> _Value | None:
        values = {name: select(status) for name, status in self.ready.items()}
        for value in values.values():
            if self.replica_sets.has_majority([name for name in values if values[name] == value]):
                return value
        return None
