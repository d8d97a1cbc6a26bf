"""The state that the components of one term of leadership share."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from pullpush.concurrency import start_task
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.membership import AcceptedMembership, Membership
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.server_list import ServerList
from pullpush.protocol.write_quorum import WriteQuorum
from pullpush.server.commit_log.interface import CommitLog, DeposedError
from pullpush.server.coordinator.recovery import RunState
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.storage.replica_source import ReplicaSource
from pullpush.transport.service import Service


@dataclass(kw_only=True)
class Term:
    """The period in which one coordinator leads with one epoch."""

    service: Service
    log: CommitLog
    replicas: ReplicaGroup
    source: ReplicaSource
    epoch: int
    run: RunState
    membership: Membership = field(init=False)
    """The committed membership, which applies to the open round. `run.membership` is the head's."""
    proposed_membership: Membership = field(init=False)
    """The membership that is being written, or else `membership`."""
    shard_checksum: int = field(init=False)
    """The checksum of `membership.shard_sizes`. Workers reload the sizes when it changes."""
    voters: tuple[str, ...] = field(init=False)
    """The replicas of the head, or of the record that is being committed."""
    membership_callbacks: list[Callable[[], None]] = field(default_factory=list)
    """Each is called after `membership` has changed."""
    attempt_id: str | None = None
    """The sealed attempt of the open round, if there is one."""
    has_ended: bool = False
    _change_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    _changes: set[asyncio.Task[Membership]] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.voters = self.run.membership.replicas

    @property
    def config(self) -> Config:
        """The cluster file, with the committed membership."""
        return self.service.config

    async def start(self, membership: Membership) -> None:
        """Commits the recovered `membership`, which supersedes any that a predecessor left on a minority."""
        replica_sets = ReplicaSets.from_record(self.run.head, self.config)
        if membership != self.run.head.membership:  # The head's membership is durable with its record.
            replica_sets = self._create_write_quorum(replica_sets, membership)
        await self._store_membership(membership, self.replicas, replica_sets)

    def get_write_quorum(self, *changed: Membership) -> WriteQuorum:
        """Returns the replicas that must store a revocation, a failure or the membership `changed`."""
        return self._create_write_quorum(self.get_replica_sets(self.membership), self.membership, *changed)

    def _create_write_quorum(self, replica_sets: ReplicaSets, *memberships: Membership) -> WriteQuorum:
        server_list = self.service.transport.known_servers.server_list
        return WriteQuorum.from_servers(replica_sets, self.config, server_list, *memberships)

    def end(self) -> None:
        """Makes every `change_membership` raise UnavailableError. A change that was being written may still apply."""
        self.has_ended = True
        for task in self._changes:
            task.cancel()

    async def change_membership(self, change: Callable[[Membership], Membership]) -> Membership:
        """Commits `change(membership)` as the next version, unless nothing changes, and returns the new `membership`.

        Waits while there is no majority, and continues if the caller is cancelled. Raises what `change` raises, and
        UnavailableError if the term ends, after which a successor may or may not have the change.
        """
        task = start_task(self._commit_change(change))
        self._changes.add(task)
        task.add_done_callback(self._changes.discard)
        await asyncio.wait([task])
        if task.cancelled():
            raise UnavailableError(f"epoch {self.epoch} has ended")
        return task.result()

    async def _commit_change(self, change: Callable[[Membership], Membership]) -> Membership:
        async with self._change_lock:
            if self.has_ended:
                raise UnavailableError(f"epoch {self.epoch} has ended")
            current = self.membership
            # The version must exceed that of a server list that `pullpush resume` discarded but other processes still
            # have.
            known_list = self.service.transport.known_servers.server_list
            generation, version = known_list.position
            changed = replace(change(current), generation=max(current.generation, generation, self.run.generation))
            if changed != current or known_list.get_rank() > ServerList.from_membership(current).get_rank():
                changed = replace(changed, version=max(current.version, version) + 1)
                # A separate group, so that these calls do not queue behind the round's.
                replicas = ReplicaGroup(self.service.transport)
                replica_sets = ReplicaSets.from_names(self.run.membership.replicas, self.voters)
                quorum = self._create_write_quorum(replica_sets, current, changed)
                try:
                    await self._store_membership(changed, replicas, quorum)
                except DeposedError as error:
                    self.has_ended = True  # A second membership with the same ballot and version could not be ordered.
                    raise UnavailableError(str(error)) from None
            return self.membership

    async def _store_membership(
        self, membership: Membership, replicas: ReplicaGroup, replica_sets: ReplicaSets
    ) -> None:
        self.proposed_membership = membership
        accepted = AcceptedMembership(self.run.generation, self.replicas.ballot, membership)
        await replicas.store_on_majority(replica_sets, routes.SET_MEMBERSHIP, accepted)
        self.membership = self.service.membership_config.membership = membership
        self.shard_checksum = membership.compute_shard_checksum()
        self.service.transport.known_servers.learn_list(ServerList.from_membership(membership))
        for callback in self.membership_callbacks:
            callback()

    def begin_commit(self, membership: Membership) -> bool:
        """Returns whether a record with `membership` may be committed now, and if so makes its replicas the voters.

        A record that changes the replicas transfers the membership to the new replicas, so it must have the newest
        membership.
        """
        if membership.replicas != self.voters and (membership is not self.membership or self._change_lock.locked()):
            return False
        self.voters = membership.replicas
        return True

    def get_replica_sets(self, membership: Membership) -> ReplicaSets:
        """Returns the replicas that must store a round with `membership`."""
        return ReplicaSets.from_names(self.run.membership.replicas, membership.replicas)

    def knows_head(self, status: ReplicaStatus) -> bool:
        """Returns whether a replica's head is a record that this term has committed, inherited or is committing."""
        if not self.run.resumption.knows_generation(status.resumption.generation):
            return False  # A `pullpush resume` may have discarded this term's rounds.
        if status.log_id > self.log.registered_id or status.promised > self.replicas.ballot:
            return False
        if status.head is None or status.head.position < self.run.head.position:
            return True
        return status.head.commit.attempt in (self.run.head.commit.attempt, self.attempt_id)
