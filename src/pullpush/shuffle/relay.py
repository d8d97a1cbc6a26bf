"""An aggregator's part of a shuffle: stores its workers' shard indices and records, and relays their batches.

A receiver asks its aggregator for a batch, the aggregator orders the batch from the source host, and that host delivers
it. No sample is written to a server's disk, so only the receiver has state to resume from. See journal/shuffle.md.
"""

import asyncio
import contextlib
import os
import secrets
import shutil
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

import msgspec
import numpy as np
from aiohttp import web

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import Signal, race, start_task
from pullpush.errors import IntegrityError, RefusedError
from pullpush.files import create_directory, read_checked, sync_directory, write_checked
from pullpush.shuffle import messages
from pullpush.shuffle.messages import Inventory, Order
from pullpush.shuffle.shard_index import MAX_BATCH_SAMPLES, ShardIndex, count_samples, decode_masks, encode_masks
from pullpush.transport.service import Call, Service
from pullpush.transport.streams import Stream

MAX_FREE_ORDER_COUNT = 16
"""The orders for one batch that are exempt from the budgets. Further ones are charged to the receiver's, which bounds
the traffic that colluding hosts can cause.
"""
_MAX_MASK_BYTES = MAX_BATCH_SAMPLES // 8
_MAX_PREFIX_BYTES = 16
"""The most bytes that MessagePack adds to one entry."""


@dataclass
class _Shard:
    index: ShardIndex
    is_finished: bool
    fetch_count: int = 0
    order_counts: Counter[int] = field(default_factory=Counter)
    record_lock: asyncio.Lock = field(default_factory=asyncio.Lock)


@dataclass
class _Source:
    """One subscription of a host. `deliveries` has the size limit and the result of each open order, by its token."""

    websocket: web.WebSocketResponse
    deliveries: dict[str, tuple[int, asyncio.Future[Bytes | str]]] = field(default_factory=dict)

    def finish_order(self, token: str, result: Bytes | str) -> None:
        """Passes the delivered body, or the cause of a failure, to the receiver's request."""
        if (delivery := self.deliveries.pop(token, None)) and not delivery[1].done():
            delivery[1].set_result(result)


class ShuffleRelay:
    """Adds the routes of a shuffle to `service`."""

    def __init__(self, service: Service, get_revoked: Callable[[], Collection[int]]) -> None:
        self._service = service
        self._get_revoked = get_revoked
        self._directory = service.config.get_data_directory(service.name) / "shuffle"
        self._shards: dict[int, _Shard] = {}
        self._sources: dict[str, _Source] = {}
        self._changed = Signal()
        self._loading_lock = asyncio.Lock()
        self._is_loaded = False
        service.add_message_route(messages.CLEAR, self._handle_clear)
        service.add_route(messages.STORE_INDEX, self._handle_store_index)
        service.add_route(messages.SUBSCRIBE, self._handle_subscribe)
        service.add_route(messages.INDEX, self._handle_index)
        service.add_route(messages.FETCH, self._handle_fetch)
        service.add_route(messages.DELIVER, self._handle_deliver)
        service.add_route(messages.RECORD, self._handle_record)

    async def _load_shards(self) -> None:
        """Reads the directory at the first request, so that an earlier shuffle does not delay a restart."""
        async with self._loading_lock:
            for path in [] if self._is_loaded else self._directory.glob("*-*.index"):
                worker, index_id = path.stem.split("-")
                # The worker's host then reports that `pullpush index` must run again.
                with contextlib.suppress(IntegrityError):
                    index = await asyncio.to_thread(ShardIndex, path, index_id)
                    self._shards[int(worker)] = _Shard(index, path.with_suffix(".record").exists())
            self._is_loaded = True

    async def _get_shard(self, call: Call, *, is_read: bool) -> _Shard:
        """Returns the shard that the path names.

        A worker host may access its own shards; a spare may read any shard.
        """
        await self._load_shards()
        for worker, shard in self._shards.items():
            if call.arguments[:2] == [str(worker), shard.index.id]:
                if call.peer.role == "auditor":
                    self._service.roster.check_auditor(call.peer.name)
                if call.peer.role == "worker":
                    host, roster = self._service.get_host(call), self._service.roster
                    refusal = roster.find_refusal(host, worker, self._get_revoked())
                    is_spare = any(spare.host == host for spare in roster.spares)
                    if refusal and not (is_read and is_spare and refusal[0] == "unknown-worker"):
                        raise RefusedError(*refusal)
                return shard
        raise RefusedError("not-found", f"{self._service.name} no longer has this index; run `pullpush shuffle` again")

    async def _handle_clear(self, call: Call, _: None) -> bool:
        async with self._loading_lock:
            self._shards.clear()
            self._changed.notify()
            with contextlib.suppress(FileNotFoundError):
                await asyncio.to_thread(shutil.rmtree, self._directory)
            await asyncio.to_thread(create_directory, self._directory)
        return True

    async def _handle_store_index(self, call: Call) -> bool:
        worker, index_id = call.arguments
        await self._load_shards()
        path = self._directory / f"{int(worker)}-{index_id}.index"
        with path.open("xb") as file:  # A partial file fails the hash check.
            async for chunk in call.request.content.iter_any():
                file.write(chunk)
            file.flush()
            await asyncio.to_thread(os.fsync, file.fileno())
        await asyncio.to_thread(sync_directory, self._directory)
        self._shards[int(worker)] = _Shard(await asyncio.to_thread(ShardIndex, path, index_id), is_finished=False)
        self._changed.notify()
        return True

    def _create_inventory(self) -> Inventory:
        index_ids = {worker: shard.index.id for worker, shard in self._shards.items()}
        return Inventory(index_ids, {worker for worker, shard in self._shards.items() if shard.is_finished})

    async def _handle_subscribe(self, call: Call) -> web.WebSocketResponse:
        await self._load_shards()
        source = _Source(websocket := await call.accept_websocket(max_message_bytes=128))
        is_source = call.peer.role == "worker" and call.arguments == [messages.SOURCE_ARGUMENT]
        if host := self._service.get_host(call) if is_source else "":
            self._sources[host] = source

        async def send_inventories() -> None:
            while True:
                inventory = self._create_inventory()
                await websocket.send_bytes(content := msgspec.msgpack.encode(inventory))
                if call.connection.budget:
                    call.budget.spend("sent bytes", len(content))
                await asyncio.sleep(0.25)
                while inventory == self._create_inventory():
                    await self._changed.wait()

        try:
            with contextlib.suppress(ConnectionError):
                await race(send_inventories(), websocket.receive())
        finally:
            if self._sources.get(host) is source:
                del self._sources[host]
            for token in list(source.deliveries):
                source.finish_order(token, f"host {host} disconnected")
        return websocket

    async def _handle_index(self, call: Call) -> Stream:
        return messages.stream_file((await self._get_shard(call, is_read=True)).index.path)

    async def _handle_fetch(self, call: Call) -> web.StreamResponse:
        mask = int.from_bytes(await _read_body(call, _MAX_MASK_BYTES))
        shard = await self._get_shard(call, is_read=False)
        text = "".join(call.arguments[2:])
        if not (text.isdecimal() and len(text) < 10 and (number := int(text)) < shard.index.batch_count):
            raise RefusedError("malformed", f"the batch number must be below {shard.index.batch_count}")
        self._set_finished(shard, is_finished=False)
        batch = shard.index.read_batch(number)
        if (source := self._sources.get(batch.host)) is None:
            raise RefusedError("absent", f"host {batch.host} does not run `pullpush shuffle`")
        if shard.fetch_count >= messages.MAX_FETCH_COUNT:
            raise RefusedError("busy", f"a worker may fetch {messages.MAX_FETCH_COUNT} batches at a time")
        shard.order_counts[number] += 1
        shard.fetch_count += 1
        try:
            order = Order(secrets.token_hex(16), list(batch.select_samples(mask).values()))
            if shard.order_counts[number] > MAX_FREE_ORDER_COUNT:
                call.budget.spend("sent bytes", sum(sample.size for sample in order.samples))
                call.budget.spend("requests")
            if isinstance(body := await self._order_samples(batch.host, source, order), str):
                raise RefusedError("absent", body)
            try:
                return await call.send_payload(body)
            finally:
                call.budget.refund("sent bytes", len(body))
                call.budget.refund("requests")
        finally:
            shard.fetch_count -= 1

    async def _order_samples(self, host: str, source: _Source, order: Order) -> Bytes | str:
        """Orders samples from `host`.

        The order outlives a cancellation, or the delivery would exceed the host's budget.
        """
        loop = asyncio.get_running_loop()
        result: asyncio.Future[Bytes | str] = loop.create_future()
        max_size = sum(sample.size + _MAX_PREFIX_BYTES for sample in order.samples) + _MAX_PREFIX_BYTES
        source.deliveries[order.token] = max_size, result
        cause = f"host {host} delivered no batch within {messages.ORDER_TIMEOUT_SECONDS:.0f} s"
        loop.call_later(messages.ORDER_TIMEOUT_SECONDS, source.finish_order, order.token, cause)
        # A host that does not read its WebSocket would block a direct call beyond the timeout.
        start_task(source.websocket.send_bytes(msgspec.msgpack.encode(order)))
        return await result

    async def _handle_deliver(self, call: Call) -> bool:
        source, token = self._sources.get(host := self._service.get_host(call)), "".join(call.arguments)
        if source is None or token not in source.deliveries:
            raise RefusedError("not-found", f"host {host} has no open order with this token")
        max_size, result = source.deliveries[token]
        source.deliveries[token] = 0, result  # A concurrent second delivery gets no refund.
        outcome: Bytes | str = f"the delivery of host {host} failed"
        try:
            if (size := call.request.content_length or 0) > max_size:
                raise RefusedError("malformed", f"the delivery may have {max_size} bytes, got {size}")
            body, offset = np.empty(size, np.uint8), 0
            async for chunk in call.request.content.iter_any():
                body.data[offset : offset + len(chunk)] = chunk
                offset += len(chunk)
                call.budget.refund("received bytes", 1.25 * len(chunk))  # Each read is charged an overhead.
            outcome = body[:offset]
            call.budget.refund("requests")
            return True
        finally:
            source.finish_order(token, outcome)

    async def _handle_record(self, call: Call) -> Bytes:
        """Handles RECORD. Only the first record is stored, since auditors and spares build the shard from it."""
        index = (await self._get_shard(call, is_read=True)).index
        max_size = index.header.sample_count // 8 + (index.batch_count + 1) * _MAX_PREFIX_BYTES
        missing = decode_masks(await _read_body(call, max_size))
        shard = await self._get_shard(call, is_read=missing is None)
        if missing and (count := count_samples(missing)) > index.header.max_missing_count:
            raise RefusedError("incomplete", f"the shard may lack {index.header.max_missing_count}, and lacks {count}")
        path = index.path.with_suffix(".record")

        async def store_record() -> Bytes:
            async with shard.record_lock:
                if missing is not None:
                    if not path.exists():
                        await asyncio.to_thread(write_checked, path, [encode_masks(missing)])
                    self._set_finished(shard, is_finished=True)
                return read_checked(path) if path.exists() else np.frombuffer(encode_masks(None), np.uint8)

        return await asyncio.shield(start_task(store_record()))  # A disconnect must not release the lock early.

    def _set_finished(self, shard: _Shard, *, is_finished: bool) -> None:
        if shard.is_finished != is_finished:
            shard.is_finished = is_finished
            self._changed.notify()


async def _read_body(call: Call, max_size: int) -> memoryview:
    if (size := call.request.content_length or 0) > max_size:
        raise RefusedError("malformed", f"the body may have {max_size} bytes, got {size}")
    return (await call.read_body()).data
