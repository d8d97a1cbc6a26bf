"""What the parts of one term of leadership share."""

from dataclasses import dataclass, field

from pullpush.config import Config
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.server.commit_log.interface import CommitLog, DeposedError
from pullpush.server.coordinator.recovery import RunState
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.storage.replica_source import ReplicaSource
from pullpush.transport.service import Service


@dataclass(kw_only=True)
class Term:
    """One epoch of one coordinator."""

    service: Service
    log: CommitLog
    replicas: ReplicaGroup
    source: ReplicaSource
    epoch: int
    run: RunState
    membership: Membership = field(init=False)
    """That of the open round. `run.membership` is the committed one."""
    shard_checksum: int = field(init=False)
    """That of `membership`."""
    attempt_id: str | None = None
    """The sealed attempt of the open round, if there is one."""

    def __post_init__(self) -> None:
        self.set_membership(self.run.membership)

    @property
    def config(self) -> Config:
        """The cluster file, with the membership of the open round."""
        return self.service.config

    def set_membership(self, membership: Membership) -> None:
        """Sets the membership of the open round, by which the coordinator also admits workers."""
        self.membership = membership
        self.shard_checksum = membership.compute_shard_checksum()
        self.service.membership_config.membership = membership

    def get_replica_sets(self, membership: Membership) -> ReplicaSets:
        """Returns the replicas that must store a round with `membership`."""
        return ReplicaSets.from_names(self.run.membership.replicas, membership.replicas)

    async def check_leadership(self) -> None:
        """Raises DeposedError if this term has a successor."""
        if not await self.log.is_leading(self.epoch):
            raise DeposedError(f"epoch {self.epoch} has ended")

    def knows_head(self, status: ReplicaStatus) -> bool:
        """Returns whether a replica's head is one that this term has passed or is committing."""
        if not self.run.resumption.knows_generation(status.resumption.generation):
            return False  # The operator may have given up this term's rounds.
        if status.log_id > self.log.registered_id:
            return False
        if status.head is None or status.head.position < self.run.head.position:
            return True
        return status.head.commit.attempt in (self.run.head.commit.attempt, self.attempt_id)
