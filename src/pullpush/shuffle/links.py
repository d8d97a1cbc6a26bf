"""A host's subscriptions to all aggregators, through which it locates shard indices and receives orders."""

import asyncio
import os
import time
from collections.abc import Callable

import aiohttp
import msgspec

from pullpush.concurrency import Signal, maintain_tasks, start_task
from pullpush.errors import ConfigError, RefusedError, UnavailableError
from pullpush.shuffle import messages
from pullpush.shuffle.messages import Inventory, Order
from pullpush.shuffle.shard_index import Sample
from pullpush.transport.client import Transport

_MAX_DELIVERY_COUNT = 8
_MAX_WARNING_COUNT = 5


def read_sample(path: bytes, size: int) -> bytes | None:
    """Returns the content of `path`, or None if it is unreadable or does not have `size` bytes."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)  # Opening a FIFO would block.
        try:
            content = os.read(descriptor, size + 1)
        finally:
            os.close(descriptor)
    except OSError:
        return None
    return content if len(content) == size else None


def read_samples(directory: bytes, samples: list[Sample]) -> list[bytes | None]:
    """Returns `read_sample` of each of `samples` under `directory`."""
    return [read_sample(directory + b"/" + sample.name, sample.size) for sample in samples]


class AggregatorLinks:
    """The subscriptions of one host. With a `source_directory`, the host serves its samples while `run` is running."""

    def __init__(self, transport: Transport, source_directory: bytes | None, log: Callable[[str], None]) -> None:
        self.transport = transport
        self.delivered_at = 0.0
        self._source_directory = source_directory
        self.log = log
        self._inventories: dict[str, Inventory] = {}
        self._errors: dict[str, str] = {}
        self._changed = Signal()
        self._delivery_slots = asyncio.Semaphore(_MAX_DELIVERY_COUNT)
        self._warning_count = 0

    async def run(self) -> None:
        """Keeps a subscription to each aggregator until cancelled."""
        await maintain_tasks(self._list_aggregators, self._subscribe)

    async def locate_index(self, worker: int, timeout_seconds: float) -> tuple[str, str]:
        """Returns the aggregator that has the shard index of `worker`, and the id of that index."""

        def list_locations() -> list[tuple[str, str]]:
            inventories = self._inventories.items()
            return [(name, entry.index_ids[worker]) for name, entry in inventories if worker in entry.index_ids]

        if not await self._changed.wait_until(list_locations, min(timeout_seconds, 5)):
            self.log(f"Waiting for the index of worker {worker}: {self._explain_absent_index()}")
            if not await self._changed.wait_until(list_locations, timeout_seconds - 5):
                error_type = UnavailableError if self._errors else ConfigError
                raise error_type(f"no aggregator has an index for worker {worker}: {self._explain_absent_index()}")
        return list_locations()[0]

    def list_unfinished_workers(self) -> list[int]:
        """Returns the workers that may still need samples. The list is empty while no aggregator has an index."""
        inventories = self._inventories.values()
        indexed = set[int]().union(*(inventory.index_ids for inventory in inventories))
        finished = set[int]().union(*(inventory.finished_workers for inventory in inventories))
        return sorted(indexed.union(range(self.transport.config.worker_count)) - finished) if indexed else []

    def _explain_absent_index(self) -> str:
        return "; ".join(self._errors.values()) or "the operator must run `pullpush index`"

    def _list_aggregators(self) -> list[str]:
        return [server.name for server in self.transport.config.get_servers("aggregator")]

    async def _subscribe(self, server: str) -> None:
        path = messages.SUBSCRIBE.get_path(*[messages.SOURCE_ARGUMENT] * bool(self._source_directory))
        deliveries: set[asyncio.Task[None]] = set()
        self._errors.setdefault(server, f"{server} has not answered")
        try:
            async with self.transport.subscribe(server, path) as websocket:
                while (frame := await websocket.receive()).type == aiohttp.WSMsgType.BINARY:
                    message = msgspec.msgpack.decode(frame.data, type=Inventory | Order)
                    if isinstance(message, Inventory):
                        self._inventories[server] = message
                        self._errors.pop(server, None)
                        self._changed.notify()
                    else:
                        deliveries.add(task := start_task(self._deliver_samples(server, message)))
                        task.add_done_callback(deliveries.discard)
        except (UnavailableError, RefusedError) as error:
            self._errors[server] = str(error)
            raise
        finally:
            for task in deliveries:
                task.cancel()

    async def _deliver_samples(self, server: str, order: Order) -> None:
        assert self._source_directory
        async with asyncio.timeout(messages.ORDER_TIMEOUT_SECONDS), self._delivery_slots:
            contents = await asyncio.to_thread(read_samples, self._source_directory, order.samples)
            for sample, content in zip(order.samples, contents, strict=True):
                if content is None and self._warning_count < _MAX_WARNING_COUNT:
                    self._warning_count += 1
                    path = os.fsdecode(os.path.join(self._source_directory, sample.name))
                    self.log(f"Cannot send {path!r}: it is missing or unreadable, or its size is not {sample.size}")
            body = msgspec.msgpack.encode(contents)
            del contents
            await self.transport.fetch(server, messages.DELIVER.get_path(order.token), body)
            self.delivered_at = time.monotonic()
