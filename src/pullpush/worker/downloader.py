"""Downloads committed aggregates and snapshots, and prefetches the aggregate of a sealed round."""

import asyncio
import time
from collections.abc import Awaitable

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, race, start_task
from pullpush.errors import RefusedError, SupersededError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.records import AttemptId, Commit
from pullpush.protocol.routes import Route
from pullpush.storage.model_state import Slicing
from pullpush.worker.connection import Connection
from pullpush.worker.relay.download import RelayedDownload
from pullpush.worker.relay.group import RelayGroup, is_relay_useful
from pullpush.worker.transfers import DOWNLOAD_IDLE_SECONDS, TransferSlots, order_slices

MAX_CATCH_UP_COUNT = 16
"""The most concurrent downloads of committed blobs. It exceeds a prefetch's, since they may come from a replica."""


class Downloader:
    """Retries every download until it succeeds or the connection has an error."""

    def __init__(self, connection: Connection, slicing: Slicing) -> None:
        self._connection = connection
        self._slicing = slicing
        self.sealed_at = 0.0
        """The monotonic time at which the newest prefetch started."""
        self._catch_up_slots = asyncio.Semaphore(MAX_CATCH_UP_COUNT)
        self._prefetch_slots = TransferSlots()
        self._prefetch_outputs = [np.empty(slicing.get_aggregate_size(index), np.uint8) for index in slicing.indices]
        self._prefetch_round: int | None = None
        self._prefetch_attempt = ""
        self._prefetch_tasks: dict[int, asyncio.Task[Bytes]] = {}
        self._relay_group: RelayGroup | None = None
        if is_relay_useful(connection.transport.config, connection.index, sum(map(len, self._prefetch_outputs))):
            self._relay_group = RelayGroup(connection, slicing, self._prefetch_outputs)
        self._relay_start: asyncio.Task[RelayedDownload | None] | None = None
        self._download_count = 0
        self._announced_round = -1
        self._burst: asyncio.Task[object] | None = None
        connection.announcement_callbacks += self._start_prefetch, self._start_burst

    async def enable_prefetch(self, round_number: int) -> None:
        """Downloads the aggregate of `round_number` as soon as it is sealed. Apply the previous aggregate first."""
        self._prefetch_round = round_number
        self._start_prefetch()

    async def download_blob(self, route: Route, commit: Commit, index: int) -> Bytes:
        """Returns a committed blob, through this site's aggregator for the slice or, failing that, another."""
        self._download_count += 1
        try:
            return await self._download_from_any(route, commit, index)
        finally:
            self._download_count -= 1

    def _start_burst(self) -> None:
        """Sends as many bytes as an upload to the site's only aggregator host, if a round has ended during a download.

        Without uploads, the leader would mistake a slow link between the sites for a slow host, and avoid that host.
        """
        connection, config, slicing = self._connection, self._connection.transport.config, self._slicing
        if connection.announcement is None or connection.announcement.head.round == self._announced_round:
            return
        self._announced_round = connection.announcement.head.round
        if not self._download_count or (self._burst and not self._burst.done()):
            return
        aggregators = config.get_servers("aggregator")
        hosts = {spec.name: spec.host for spec in aggregators if spec.site == connection.site}
        names = sorted(hosts.keys() & connection.announcement.placement.incarnations.keys())
        if names and len(set(hosts.values())) == 1 < len({spec.host for spec in aggregators}):
            size = sum(slicing.get_payload_size(index, config.algorithm.upload_bits) for index in slicing.indices)
            body = np.zeros(size, np.uint8)
            self._burst = start_task(connection.transport.fetch(names[0], routes.BURST.get_path(), body))

    async def _download_from_any(self, route: Route, commit: Commit, index: int) -> Bytes:
        connection = self._connection

        def get_placed_name() -> str | None:
            placement = connection.get_placement()
            return placement.sites[connection.site][index % len(placement.owners)] if placement else None

        def is_in_site(name: str | None) -> bool:
            spec = connection.transport.config.servers.get(name or "")
            return spec is not None and spec.site == connection.site

        async def abort_if_lost(name: str, is_borrowed: bool = False) -> Bytes:
            """With `is_borrowed`, also aborts once this site has an aggregator again, whose cache the site shares."""
            await connection.changed.wait_until(
                lambda: (
                    connection.error
                    or (connection.announcement and name not in connection.announcement.placement.incarnations)
                    or (is_borrowed and is_in_site(get_placed_name()))
                )
            )
            raise connection.error or UnavailableError(f"{name} was lost")

        async def await_prefetch(task: Awaitable[Bytes]) -> Bytes:
            return await task

        is_prefetched = route is routes.CACHED_AGGREGATE and commit.attempt == self._prefetch_attempt
        prefetch = self._prefetch_tasks[index] if is_prefetched else None
        path = route.get_path(commit.round, commit.attempt, index)
        failure_count = 0
        placed_name = None
        while True:
            if prefetch and prefetch.done() and not prefetch.cancelled() and not prefetch.exception():
                return prefetch.result()
            await connection.changed.wait_until(lambda: connection.error or connection.get_placement())
            if connection.error:
                raise connection.error
            placement = connection.get_placement()
            assert placement is not None
            if placed_name != get_placed_name():
                placed_name, failure_count = get_placed_name(), 0
            assert placed_name is not None
            names = [placed_name, *sorted(placement.incarnations, key=is_in_site, reverse=True)]
            name = names[failure_count // 2 % len(names)]
            try:
                if prefetch and not prefetch.done():
                    return await race(await_prefetch(prefetch), abort_if_lost(name))
                return await race(self._fetch_blob(name, path), abort_if_lost(name, not is_in_site(placed_name)))
            except TRANSIENT_ERRORS as error:
                head_round = connection.announcement.head.round if connection.announcement else 0
                is_missing = isinstance(error, RefusedError) and error.reason == "unreadable"
                if is_missing and 0 < commit.round < self._slicing.get_deletion_limit(head_round):
                    raise SupersededError(f"round {commit.round} is not served at round {head_round}") from None
            failure_count += 1
            await asyncio.sleep(RETRY_SECONDS)

    async def _fetch_blob(self, name: str, path: str) -> Bytes:
        """Waits for as long as the aggregator's own download from a replica takes."""
        async with self._catch_up_slots:
            while True:
                try:
                    return await self._connection.transport.fetch(name, path, idle_seconds=DOWNLOAD_IDLE_SECONDS)
                except RefusedError as error:
                    if error.reason != "pending":
                        raise
                except UnavailableError:
                    self._connection.start_probing(name)
                    raise

    def _start_prefetch(self) -> None:
        connection = self._connection
        announcement = connection.announcement
        if not (announcement and announcement.attempt and announcement.head.round + 1 == self._prefetch_round):
            return
        if announcement.attempt == self._prefetch_attempt or (placement := connection.get_placement()) is None:
            return
        for task in self._prefetch_tasks.values():
            task.cancel()
        self.sealed_at = time.monotonic()
        self._prefetch_attempt = announcement.attempt
        attempt_id = AttemptId(announcement.head.round + 1, announcement.attempt)
        if self._relay_group:
            if self._relay_start:
                self._relay_start.cancel()
            self._relay_group.cancel_download()
            aggregator = placement.get_upload_target(connection.site, 0)
            self._relay_start = start_task(self._relay_group.start_download(aggregator, attempt_id))
        self._prefetch_tasks = {
            index: start_task(self._prefetch_slice(placement.sites[connection.site], attempt_id, index))
            for index in order_slices(self._slicing, connection.index)
        }

    async def _prefetch_slice(self, aggregators: list[str], attempt_id: AttemptId, index: int) -> Bytes:
        name, output = aggregators[index], self._prefetch_outputs[index]
        relay_start = self._relay_start if index in self._slicing.parameter_indices else None
        if relay_start and (download := await asyncio.shield(relay_start)):
            await download.fetch_slice(self._connection.transport, aggregators, index)
            return output
        path = routes.CANDIDATE.get_path(*attempt_id, index)
        async with self._prefetch_slots.hold(name):
            views = self._slicing.order_by_segment(index, output)
            await self._connection.transport.fetch_into(name, path, views, DOWNLOAD_IDLE_SECONDS)
        return output
