"""The requests that download aggregates and snapshots from an aggregator."""

import asyncio
from collections import defaultdict
from collections.abc import Callable

from aiohttp import web

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import race, start_task
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.server.aggregator.blob_cache import BlobCache
from pullpush.server.aggregator.download_gate import DownloadGate
from pullpush.server.aggregator.slice_job import SliceJob
from pullpush.server.aggregator.state import AggregatorState, JobKey
from pullpush.transport.budget import Budget
from pullpush.transport.service import Call, Service
from pullpush.transport.streams import Stream

MAX_REPLICA_READS_PER_WORKER = 2
PENDING_SECONDS = 5.0
"""A request for a blob that takes longer is answered with "pending". A worker would mistake silence for a lost
aggregator, and fetch the blob from another site by itself.
"""

_Read = asyncio.Task[Bytes | Stream]


async def _send_from_job(call: Call, job: SliceJob, aggregate: Stream) -> web.StreamResponse:
    """Sends `aggregate` to a worker, and aborts if `job` is dropped, so that a slow reader cannot pin its memory."""

    async def abort_when_cancelled() -> web.StreamResponse:
        await job.cancelled.wait()
        call.connection.abort()
        raise UnavailableError("the aggregate was dropped during the download")

    return await race(call.send_payload(aggregate), abort_when_cancelled())


class AggregatorReads:
    """Serves the newest aggregates from the jobs, and everything else from the replicas through `cache`."""

    def __init__(self, service: Service, state: AggregatorState) -> None:
        self._service = service
        self._state = state
        self.cache = BlobCache(service.transport, service.spec.site)
        self.gate = DownloadGate()
        self._read_slots = defaultdict[int, asyncio.Semaphore](lambda: asyncio.Semaphore(MAX_REPLICA_READS_PER_WORKER))
        self._abandoned_reads: dict[tuple[int, str], tuple[_Read, Callable[[_Read], None]]] = {}
        """By worker and path: each read that no request awaits, and the callback that releases its slot."""
        service.add_route(routes.CANDIDATE, self._handle_candidate)
        service.add_route(routes.PIECES, self._handle_pieces)
        service.add_route(routes.CACHED_AGGREGATE, self._handle_committed_blob)
        service.add_route(routes.CACHED_SNAPSHOT, self._handle_committed_blob)

    async def _handle_candidate(self, call: Call) -> web.StreamResponse:
        """Serves the aggregate of an attempt that may never commit."""
        if call.peer.role == "worker":
            self._service.get_worker_index(call, self._state.revoked)
        job = await self._state.wait_for_job(key := JobKey(*call.parse_blob()))
        if call.peer.role != "worker":
            return await self.gate.send_copy(call, key, job)
        await self.gate.wait_for_servers(key, job)
        return await _send_from_job(call, job, await job.open_aggregate())

    async def _handle_pieces(self, call: Call) -> web.StreamResponse:
        """Serves a part of a candidate to a member of a relay group, with the hashes of all parts."""
        self._service.get_worker_index(call, self._state.revoked)
        job = await self._state.wait_for_job(key := JobKey(*call.parse_blob()))
        if call.request.content_length != job.segment_count:
            raise RefusedError("malformed", f"the body must have a byte for each of {job.segment_count} segments")
        pieces = await job.open_pieces(await call.read_body())
        await self.gate.wait_for_servers(key, job)
        return await _send_from_job(call, job, pieces)

    async def _handle_committed_blob(self, call: Call) -> Stream | web.StreamResponse:
        worker = self._service.get_worker_index(call, self._state.revoked)
        key = JobKey(*call.parse_blob())
        route = routes.AGGREGATE if call.route == routes.CACHED_AGGREGATE.name else routes.SNAPSHOT
        job = self._state.jobs.get(key) if route is routes.AGGREGATE else None
        if job and job.is_complete:
            return await _send_from_job(call, job, job.open_stored_aggregate())
        # A replica would block on a future round, and occupy one of the few reads that the site's workers share.
        if not await self._state.wait_for_order(lambda: self._state.is_committed(key.round)):
            raise RefusedError("not-found", f"{self._service.name} knows of no commit of round {key.round}")
        try:
            async with asyncio.timeout(PENDING_SECONDS):
                blob = await self._open_blob(call.budget, worker, route.get_path(*key))
        except TimeoutError:
            raise RefusedError("pending", f"{self._service.name} is still fetching this blob; ask again") from None
        try:  # The slot is held until the blob is sent, so a worker that reads slowly or disconnects pins few blobs.
            return await call.send_payload(blob)
        finally:
            self._read_slots[worker].release()

    async def _open_blob(self, budget: Budget, worker: int, path: str) -> Bytes | Stream:
        """Returns a blob, with one of the worker's slots acquired.

        If the caller is cancelled, the read keeps its slot until it ends, or until the worker's next call takes both.
        """
        slots = self._read_slots[worker]

        def end_read(read: _Read) -> None:
            slots.release()
            self._abandoned_reads.pop((worker, path), None)
            if not (read.cancelled() or read.exception()):  # Charges the worker, since the replica has sent the blob.
                budget.spend("sent bytes", len(read.result()))

        read, callback = self._abandoned_reads.pop((worker, path), (None, end_read))
        if not (read and read.remove_done_callback(callback)):
            await slots.acquire()
            read = start_task(self.cache.open_blob(path))
        try:
            return await asyncio.shield(read)
        except BaseException as error:
            self._abandoned_reads[worker, path] = read, end_read
            read.add_done_callback(end_read)
            if isinstance(error, UnavailableError):
                raise RefusedError("unreadable", str(error)) from None
            raise
