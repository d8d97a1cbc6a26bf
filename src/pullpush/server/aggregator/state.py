"""What an aggregator's request handlers share."""

from collections.abc import Callable
from typing import NamedTuple

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import Signal
from pullpush.errors import RefusedError
from pullpush.protocol.messages import (
    Announcement,
)
from pullpush.server.aggregator.leader_link import LeaderLink
from pullpush.server.aggregator.reduction import Residuals
from pullpush.server.aggregator.slice_job import SliceJob
from pullpush.server.aggregator.uploads import Uploads

ORDER_TIMEOUT_SECONDS = 3.0
"""How long a request that arrived before the leader's order may wait for it."""


class JobKey(NamedTuple):
    """Names one slice of one attempt."""

    round: int
    attempt: str
    slice_index: int


class AggregatorState:
    """The open round and the jobs. `uploads` and `announcement` are None until the first order."""

    def __init__(self, name: str) -> None:
        self._name = name
        self.uploads: Uploads | None = None
        self.announcement: Announcement | None = None
        self.links: set[LeaderLink] = set()
        self.jobs: dict[JobKey, SliceJob] = {}
        self.changed = Signal()
        self._residuals: dict[JobKey, dict[int, Bytes]] = {}

    @property
    def revoked(self) -> frozenset[int]:
        """The workers that the leader has announced as revoked."""
        return self.announcement.revoked if self.announcement else frozenset()

    def is_committed(self, round_number: int) -> bool:
        """Returns whether a leader has announced the commit of `round_number`."""
        return self.uploads is not None and round_number < self.uploads.round

    async def wait_for_order(self, predicate: Callable[[], object]) -> bool:
        """Returns whether `predicate` became true within ORDER_TIMEOUT_SECONDS."""
        return await self.changed.wait_until(predicate, ORDER_TIMEOUT_SECONDS)

    async def wait_for_job(self, key: JobKey) -> SliceJob:
        """Returns a job. Raises RefusedError if its plan does not arrive."""
        await self.wait_for_order(lambda: key in self.jobs or self.is_committed(key.round))
        if key not in self.jobs:
            raise RefusedError("not-found", f"{self._name} has no part in this attempt")
        return self.jobs[key]

    def open_residuals(self, key: JobKey) -> Residuals:
        """Returns the residuals for a new job of the open round, and drops those that no later job can use.

        Every attempt reads those of the attempt that committed the parent round, so a failed one changes nothing.
        """
        assert self.announcement is not None
        parent_id = self.announcement.head.id
        self._residuals = {
            other: segments
            for other, segments in self._residuals.items()
            if other in self.jobs or (other.round, other.attempt) == parent_id
        }
        self._residuals[key] = {}
        return Residuals(self._residuals.get(JobKey(*parent_id, key.slice_index), {}), self._residuals[key])

    def cancel_jobs(self, keys: list[JobKey]) -> None:
        """Stops and forgets the jobs of `keys`."""
        for key in keys:
            self.jobs.pop(key).cancel()
