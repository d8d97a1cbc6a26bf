"""The commit log decides who leads and which record is the head. Replicas keep the older records."""

from abc import ABC, abstractmethod
from collections.abc import Set

from pullpush.errors import PullPushError
from pullpush.protocol.records import Record

LEASE_SECONDS = 2


class DeposedError(PullPushError):
    """This coordinator's epoch no longer leads, or the head is not the one that it knows."""


def get_head_id(record: Record | None) -> str:
    """Returns what a compare-and-swap compares: empty before round 0."""
    return f"{record.round}:{record.commit.attempt}" if record else ""


class CommitLog(ABC):
    """Every operation is linearizable. One that raises UnavailableError may still have taken effect."""

    @abstractmethod
    async def acquire_leadership(self, name: str, lost: Set[str]) -> int | None:
        """Returns a new epoch, unless another coordinator that is not in `lost` holds the lease."""

    @abstractmethod
    async def renew_leadership(self, epoch: int) -> bool:
        """Extends the lease. Returns False if it is lost."""

    @abstractmethod
    async def read_head(self) -> Record | None:
        """Returns the newest record."""

    @abstractmethod
    async def swap_head(self, epoch: int, expected: Record | None, record: Record) -> bool:
        """Sets the head if `epoch` still leads and the head is `expected`. Returns whether the head is now `record`."""

    @abstractmethod
    async def read_revoked(self) -> set[int]:
        """Returns the revoked workers."""

    @abstractmethod
    async def add_revoked(self, worker: int) -> None:
        """Revokes a worker."""
