"""The aggregator's cache of committed blobs, against replicas that are stubs."""

import asyncio
import contextlib
import os
import tempfile
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from pullpush.config import Config
from pullpush.errors import RefusedError, UnavailableError
from pullpush.server.aggregator import blob_cache
from pullpush.server.aggregator.blob_cache import BlobCache
from pullpush.transport.streams import CHUNK_SIZE, iterate_chunks
from tests.server.builders import create_config

CONTENT = np.random.default_rng(0).bytes(2 * CHUNK_SIZE + 5)


class StubTransport:
    """Has three replicas. Those in `broken` close the connection in the middle of a reply."""

    def __init__(self, broken=()):
        config = create_config()
        *others, replica = config.document.servers
        replicas = [msgspec.structs.replace(replica, name=f"replica-{index}", port=100 + index) for index in range(3)]
        self.config = Config(msgspec.structs.replace(config.document, servers=(*others, *replicas)), config.path)
        self.broken = broken
        self.requests = []

    def get_replicas(self):
        return {replica.name: replica for replica in self.config.get_servers("replica")}

    @contextlib.asynccontextmanager
    async def request(self, name, path, idle_seconds):
        content = CONTENT + path.encode()

        async def iterate_body():
            yield content[:1000]
            await asyncio.sleep(0)
            if name in self.broken:
                raise UnavailableError(f"{name} is unreachable")
            yield content[1000:]

        self.requests.append(name)
        if path == "/missing" or (path, name) == ("/orphaned", "replica-0"):
            raise RefusedError("not-found", "the round was committed by another attempt")
        body = SimpleNamespace(iter_any=iterate_body, readchunk=AsyncMock(return_value=(content, False)), total_bytes=0)
        yield SimpleNamespace(content_length=len(content), content=body)


async def read_all(blob):
    return b"".join([chunk async for chunk in iterate_chunks(blob)])


def read_concurrently(transport, paths):
    """Opens all blobs before it reads the first, and checks their contents."""

    async def run():
        cache = BlobCache(transport, "a")
        return await asyncio.gather(*map(read_all, await asyncio.gather(*map(cache.open_blob, paths))))

    assert asyncio.run(run()) == [CONTENT + path.encode() for path in paths]


def test_concurrent_readers_share_one_download_of_each_blob():
    transport = StubTransport()
    read_concurrently(transport, ["/first", "/second"] * 3)
    assert transport.requests == ["replica-0"] * 2


def test_interrupted_download_restarts_at_the_next_replica():
    transport = StubTransport(broken=["replica-0"])
    read_concurrently(transport, ["/first"] * 2)
    assert transport.requests == ["replica-0", "replica-1"]


def test_blob_stays_readable_after_the_cache_is_cleared(monkeypatch):
    monkeypatch.setattr(blob_cache, "MAX_BYTES", 1)
    transport = StubTransport()
    paths = ["/first", "/second", "/first"]

    async def run():
        cache = BlobCache(transport, "a")
        blobs = [await cache.open_blob(path) for path in paths]
        return [await read_all(blob) for blob in blobs]

    assert asyncio.run(run()) == [CONTENT + path.encode() for path in paths]
    assert len(transport.requests) == 3


def test_failed_download_is_not_cached():
    transport = StubTransport(broken=["replica-0", "replica-1", "replica-2"])

    async def run():
        cache = BlobCache(transport, "a")
        with pytest.raises(UnavailableError, match="replica-2 is unreachable"):
            await cache.open_blob("/first")
        transport.broken = ()
        return await read_all(await cache.open_blob("/first"))

    assert asyncio.run(run()) == CONTENT + b"/first"


def test_request_for_a_missing_blob_does_not_divert_other_reads():
    transport = StubTransport()

    async def run():
        cache = BlobCache(transport, "a")
        missing = [cache.open_blob("/missing")]
        others = [cache.open_blob(f"/{index}") for index in range(20)]
        return await asyncio.gather(*missing, *others, return_exceptions=True)

    assert isinstance(asyncio.run(run())[0], UnavailableError)
    assert transport.requests.count("replica-1") == 1


def test_blob_that_one_replica_refuses_comes_from_the_next():
    read_concurrently(StubTransport(), ["/orphaned"])


def test_download_that_fails_after_a_clear_leaves_its_successor_cached(monkeypatch):
    monkeypatch.setattr(blob_cache, "MAX_BLOB_COUNT", 2)
    transport = StubTransport()

    async def run():
        cache = BlobCache(transport, "a")
        failure = asyncio.get_running_loop().create_future()
        with monkeypatch.context() as patch:
            patch.setattr(blob_cache.ReplicaSource, "read_from_any", lambda *_: failure)
            stale_read = asyncio.create_task(cache.open_blob("/first"))
            for _ in range(2):  # One step starts the reader, and one its download.
                await asyncio.sleep(0)
        for path in ("/second", "/third", "/first"):
            await cache.open_blob(path)
        failure.set_exception(UnavailableError("no replica answered"))
        with pytest.raises(UnavailableError):
            await stale_read
        return await read_all(await cache.open_blob("/first"))

    assert asyncio.run(run()) == CONTENT + b"/first"
    assert len(transport.requests) == 3


def test_full_disk_serves_the_blob_uncached(monkeypatch, caplog):
    with open("/dev/full", "wb", buffering=0) as full_file:
        monkeypatch.setattr(tempfile, "TemporaryFile", lambda buffering: full_file)
        read_concurrently(StubTransport(), ["/first"] * 2)
    assert "No space left on device" in caplog.text


@pytest.mark.parametrize("name", ["pread", "pwrite"])
def test_slow_disk_does_not_block_the_event_loop(monkeypatch, name):
    """A blocked loop sends no heartbeats, so the leader would drop the aggregator."""
    threads, function = set(), getattr(os, name)
    monkeypatch.setattr(os, name, lambda *arguments: threads.add(threading.current_thread()) or function(*arguments))
    read_concurrently(StubTransport(), ["/first"])
    assert threads and threading.current_thread() not in threads


def test_blobs_are_downloaded_one_at_a_time(monkeypatch):
    """HANG-1231: concurrent downloads over a site link made every exchange of sums time out."""
    transport, active_counts = StubTransport(), [0]
    request = transport.request

    @contextlib.asynccontextmanager
    async def count_request(*arguments, **options):
        active_counts.append(active_counts[-1] + 1)
        async with request(*arguments, **options) as response:
            yield response
        active_counts.append(active_counts[-1] - 1)

    monkeypatch.setattr(transport, "request", count_request)
    read_concurrently(transport, ["/first", "/second", "/third"])
    assert max(active_counts) == 1
