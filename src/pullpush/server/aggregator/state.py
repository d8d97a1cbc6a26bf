"""The state that an aggregator's request handlers share."""

from collections.abc import Callable
from typing import NamedTuple

from pullpush.concurrency import Signal
from pullpush.errors import RefusedError
from pullpush.protocol.messages import (
    AggregateSketch,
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
        self.residuals: dict[JobKey, Residuals] = {}
        """The residuals of `jobs`, and of the attempt that committed the open round's parent."""
        self.sketches: dict[JobKey, AggregateSketch] = {}
        """Kept as long as `residuals`, so that a new leader gets the sketches of the head's aggregate."""
        self.changed = Signal()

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

    def get_parent_residuals(self, slice_index: int) -> Residuals | None:
        """Returns the committed attempt's residuals, so that a failed attempt has no effect on the next.

        A calibration round leaves no residuals, since no rule has judged its updates and no model contains them.
        """
        if self.announcement is None or self.announcement.head.rebased_layers is not None:
            return None
        return self.residuals.get(JobKey(*self.announcement.head.id, slice_index))

    def cancel_jobs(self, keys: list[JobKey]) -> None:
        """Stops and forgets the jobs of `keys`, and the residuals and sketches that no later round can use."""
        for key in keys:
            self.jobs.pop(key).cancel()
        head_id = self.announcement and self.announcement.head.id
        self.residuals = {key: kept for key, kept in self.residuals.items() if key in self.jobs or key[:2] == head_id}
        self.sketches = {key: kept for key, kept in self.sketches.items() if key in self.jobs or key[:2] == head_id}
