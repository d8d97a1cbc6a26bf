"""The state that the components of one term of leadership share."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from pullpush.concurrency import Signal, start_task
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.membership import AcceptedMembership, Membership, has_several_replica_hosts
from pullpush.protocol.membership_changes import assign_position
from pullpush.protocol.messages import ReplicaStatus, RunFailure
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
    _is_committing: bool = False
    """True from a successful `begin_commit` until `end_commit`."""
    _commit_ended: Signal = field(default_factory=Signal)
    _min_record_version: int = 0
    """The version that last added a second replica host. A record with an earlier one could commit on one host."""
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

    @property
    def is_writing(self) -> bool:
        """Whether a membership or a failure is being stored, which delays every later change."""
        return self._change_lock.locked()

    async def store_failure(self, failure: RunFailure) -> None:
        """Returns once a write quorum holds `failure`."""
        async with self._change_lock:
            await self.replicas.store_on_majority(self.get_write_quorum(), routes.SET_FAILURE, failure)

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
        while True:
            async with self._change_lock:
                if await self._try_change(change):
                    return self.membership
            await self._commit_ended.wait_until(lambda: not self._is_committing)

    async def _try_change(self, change: Callable[[Membership], Membership]) -> bool:
        """Returns False, and stores nothing, if `change` adds a second replica host while a record is being committed.

        That record needs only one host, so it must be exposed before the change is confirmed.
        """
        if self.has_ended:
            raise UnavailableError(f"epoch {self.epoch} has ended")
        current = self.membership
        known_list = self.service.transport.known_servers.server_list
        if not (changed := assign_position(current, change(current), known_list, self.run.generation)):
            return True
        if has_several_replica_hosts(changed.servers) and not has_several_replica_hosts(current.servers):
            if self._is_committing:
                return False
            self._min_record_version = changed.version
        replica_sets = ReplicaSets.from_names(self.run.membership.replicas, self.voters)
        quorum = self._create_write_quorum(replica_sets, current, changed)
        try:  # A separate group, so that these calls do not queue behind the round's.
            await self._store_membership(changed, ReplicaGroup(self.service.transport), quorum)
        except DeposedError as error:
            self.has_ended = True  # A second membership with the same ballot and version could not be ordered.
            raise UnavailableError(str(error)) from None
        return True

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
        if membership.version < self._min_record_version:
            return False
        if membership.replicas != self.voters and (membership is not self.membership or self.is_writing):
            return False
        self.voters = membership.replicas
        self._is_committing = True
        return True

    def end_commit(self) -> None:
        """Resumes the changes that have waited for the record of the last `begin_commit`."""
        self._is_committing = False
        self._commit_ended.notify()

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
