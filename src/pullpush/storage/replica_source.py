"""Reads committed rounds and statuses from the replicas, over the network."""

from __future__ import annotations

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TYPE_CHECKING, TypeVar

import msgspec
import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all, start_task, try_each
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.files import compute_hash
from pullpush.protocol import routes
from pullpush.protocol.log_id import LogId
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import NO_RESUMPTION, Commit, Record, Resumption, RoundTimings
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.routes import MessageRoute, Reply, Request
from pullpush.storage.sources import RECORD_BATCH_SIZE, NoIntactCopyError, Source, check_parent
from pullpush.storage.transfer_monitor import InterruptedTransferError, TransferMonitor
from pullpush.transport.client import Transport
from pullpush.transport.streams import read_into

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

STATUS_TIMEOUT_SECONDS = 2.0
READ_IDLE_SECONDS = 10.0
_MAX_READS_PER_REPLICA = 8  # Each needs a connection, whose buffers stay allocated.
_MAX_CALLS_PER_REPLICA = 3  # Each further call to a slow replica would cost it another TLS handshake.
_FAILURE_BACKOFF_SECONDS = 30

_Result = TypeVar("_Result")


class ReplicaSource(Source):
    """Reads from the replicas, preferring the replica in `site` and avoiding recently failed or slow ones."""

    def __init__(self, transport: Transport, site: str | None = None, excluded: str | None = None) -> None:
        self._transport = transport
        self._site = site
        self._excluded = excluded
        self._failed_at: dict[str, float] = {}
        self.monitor = TransferMonitor(transport, self.list_replicas, self.record_failure)
        self._semaphores = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(_MAX_READS_PER_REPLICA))
        self._call_semaphores = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(_MAX_CALLS_PER_REPLICA))
        self._resumptions: dict[int, Resumption] = {}
        """The resumptions that `read_view` has seen, by generation. The resumption that `head` follows is final."""
        self.head: Record | None = None
        """The newest record known to be committed."""
        self.is_discarded: Callable[[Record], bool] = lambda record: False
        """Rejects records that `pullpush resume` has discarded, from a replica that does not know that yet."""

    def list_replicas(self) -> list[str]:
        """Returns the replicas in the order in which to try them."""
        cutoff = asyncio.get_running_loop().time() - _FAILURE_BACKOFF_SECONDS
        replicas = [replica for replica in self._transport.get_replicas().values() if replica.name != self._excluded]
        replicas.sort(
            key=lambda replica: (max(self._failed_at.get(replica.name, cutoff), cutoff), replica.site != self._site)
        )
        return [replica.name for replica in replicas]

    def record_failure(self, name: str) -> None:
        """Moves a replica to the end of the order for _FAILURE_BACKOFF_SECONDS."""
        self._failed_at[name] = asyncio.get_running_loop().time()

    async def read_from_any(self, read: Callable[[str], Awaitable[_Result]]) -> _Result:
        """Returns `read(name)` for the first replica for which it raises no transient error.

        A replica whose transfer was interrupted is tried again after the others.
        """
        names = self.list_replicas()
        damaged_names = []

        async def read_from(name: str) -> _Result:
            try:
                failed_at = self._failed_at.get(name)
                async with self._semaphores[name]:
                    if self._failed_at.get(name) != failed_at and name != names[-1]:
                        raise UnavailableError(f"{name} failed while this read was queued")
                    return await read(name)
            except TRANSIENT_ERRORS as error:
                if isinstance(error, RefusedError) and error.reason == "damaged":
                    damaged_names.append(name)
                else:
                    names.extend([name] if isinstance(error, InterruptedTransferError) else [])
                    self.record_failure(name)
                raise

        try:
            return await try_each(names, read_from)
        except UnavailableError as error:
            if names and damaged_names == names:
                raise NoIntactCopyError(f"no replica has an intact copy: {error}") from None
            raise

    async def fetch(self, path: str, body: bytes = b"", is_valid: Callable[[Bytes], bool] | None = None) -> Bytes:
        """Returns the first valid reply to a request."""

        async def fetch_from(name: str) -> Bytes:
            if body:  # A probe sends no body, so it could not repeat this request.
                payload = await self._transport.fetch(name, path, body, idle_seconds=READ_IDLE_SECONDS)
            else:
                async with self.monitor.open_blob(name, path, READ_IDLE_SECONDS) as response:
                    payload = await read_into(response.content, np.empty(response.content_length or 0, np.uint8))
            if is_valid and not is_valid(payload):
                raise IntegrityError(f"{path} from {name} does not match the committed record")
            return payload

        return await self.read_from_any(fetch_from)

    async def read_records(self, first: int, last: int) -> list[Record]:
        """Reads in batches. A replica's newest record may be abandoned, so a batch needs a successor or `head`."""
        head = self.head
        resumption = self._resumptions.get(head.generation if head else 0, NO_RESUMPTION)
        records: list[Record] = []

        def is_generation_known(record: Record | None) -> bool:
            """Returns whether `resumption` applies to `record`.

            It does not cover what an earlier `resume` discarded.
            """
            return record is not None and (
                head is None
                or record.generation >= head.generation
                or (resumption != NO_RESUMPTION and record.generation == resumption.head_generation)
            )

        async def read_batch(bounds: tuple[int, int], name: str) -> list[Record]:
            path, body = routes.RECORDS.get_path(), msgspec.msgpack.encode(bounds)
            payload = await self._transport.fetch(name, path, body, idle_seconds=READ_IDLE_SECONDS)
            batch = routes.RECORDS.decode_reply(payload.data)
            for parent, child in itertools.pairwise(batch):
                check_parent(parent.commit, child.commit)
            is_discarded = any(self.is_discarded(record) or resumption.discards_record(record) for record in batch)
            if is_discarded or (head and batch[-1].round == head.round and batch[-1] != head):
                raise IntegrityError(f"{path} from {name} does not match the committed record")
            if not is_generation_known(batch[-1]):  # The batch precedes the replica's own head.
                status = await self._transport.call(name, routes.REPLICA_STATUS, None, idle_seconds=READ_IDLE_SECONDS)
                if not is_generation_known(status.head):
                    raise UnavailableError(f"{name} has not caught up since a use of `pullpush resume`")
            return batch

        for start in range(first, last + 1, RECORD_BATCH_SIZE):
            stop = min(start + RECORD_BATCH_SIZE - 1, last)
            has_successor = head is not None and stop < head.round
            batch = await self.read_from_any(partial(read_batch, (start, stop + 1 if has_successor else stop)))
            records += batch[: stop - start + 1]
        return records

    async def read_aggregate_slice(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        path = routes.AGGREGATE.get_path(commit.round, commit.attempt, index)
        return await self.fetch(path, is_valid=lambda payload: compute_hash(payload) == commit.aggregate_hashes[index])

    async def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        return await self.fetch(routes.SNAPSHOT.get_path(commit.round, commit.attempt, index))

    async def read_timings(self) -> list[RoundTimings]:
        """Returns all reachable replicas' timings, with duplicates. Raises UnavailableError if no replica answers."""
        causes = []

        async def read_from(name: str) -> list[RoundTimings]:
            path, body = routes.TIMINGS.get_path(), msgspec.msgpack.encode(None)
            try:
                async with (
                    asyncio.timeout(STATUS_TIMEOUT_SECONDS) as timeout,
                    self._transport.request(name, path, body, idle_seconds=READ_IDLE_SECONDS) as response,
                ):
                    timeout.reschedule(None)  # The body grows with the run, so only a wait for data has a timeout.
                    return routes.TIMINGS.decode_reply(await response.read())
            except (TimeoutError, *TRANSIENT_ERRORS) as error:
                causes.append(str(error) or f"{name} is silent")
                return []

        replies = await gather_all(map(read_from, self.list_replicas()))
        if replies and len(causes) == len(replies):
            raise UnavailableError(f"no replica returns the timings: {'; '.join(causes)}")
        return [timings for reply in replies for timings in reply]

    async def read_view(
        self, min_round: int | None = None, is_enough: Callable[[ReplicaView], bool] = lambda view: False
    ) -> ReplicaView:
        """Asks every replica for its status. A replica that is behind `min_round` first gets a second to reach it.

        Returns early once `is_enough` holds for the replies so far.
        """

        def create_view(statuses: dict[str, ReplicaStatus]) -> ReplicaView:
            return ReplicaView(self._transport.config, statuses, self.head)

        replies = await self._call_replicas(
            routes.REPLICA_STATUS, min_round, lambda statuses: is_enough(create_view(statuses))
        )
        view = create_view(replies)
        if view.resumption.generation:
            self._resumptions[view.resumption.generation] = view.resumption
        return view

    async def report_log_outage(self) -> ReplicaView:
        """Makes every replica confirm its next record with the commit log, and returns their subsequent statuses."""
        return ReplicaView(self._transport.config, await self._call_replicas(routes.LOG_OUTAGE, None))

    async def send_log_id(self, log_id: LogId) -> None:
        """Asks every replica to adopt the commit log `log_id`. Their statuses show which of them did."""
        await self._call_replicas(routes.ADOPT_LOG, log_id)

    async def _call_replicas(
        self,
        route: MessageRoute[Request, Reply],
        message: Request,
        is_enough: Callable[[dict[str, Reply]], bool] = lambda replies: False,
    ) -> dict[str, Reply]:
        replies: dict[str, Reply] = {}
        has_returned = False

        async def send_request(name: str) -> Reply:
            async with asyncio.timeout(READ_IDLE_SECONDS):
                return await self._transport.call(name, route, message)

        async def call_replica(name: str) -> None:
            try:
                async with asyncio.timeout(STATUS_TIMEOUT_SECONDS), self._call_semaphores[name]:
                    if has_returned:
                        return
                    # Cancelling the call would close its connection, so that a slow handshake would never complete.
                    replies[name] = await asyncio.shield(start_task(send_request(name)))
            except (TimeoutError, *TRANSIENT_ERRORS):
                self.record_failure(name)
            if isinstance(status := replies.get(name), ReplicaStatus):
                self._transport.known_servers.learn_list(status.server_list)

        tasks: dict[tuple[str, object], asyncio.Task[None]] = {}
        while not (replies and is_enough(replies)):
            # A reply can name further replicas, or another address.
            specs = self._transport.get_replicas()
            keys = [(name, specs[name].address) for name in self.list_replicas()]
            tasks |= {key: start_task(call_replica(key[0])) for key in keys if key not in tasks}
            if not (pending := [tasks[key] for key in keys if not tasks[key].done()]):
                break
            done, _ = await asyncio.wait(pending, return_when="FIRST_COMPLETED")
            for task in done:
                task.result()
        has_returned = True
        return dict(replies)
