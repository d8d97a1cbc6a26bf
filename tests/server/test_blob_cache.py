"""The aggregator's cache of committed blobs, against replicas that are stubs."""

import asyncio
import contextlib
import tempfile
from types import SimpleNamespace

import msgspec
import numpy as np

from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol.transport import CHUNK_SIZE, iterate_chunks
from pullpush.server import blob_cache
from pullpush.server.blob_cache import BlobCache
from tests.server.builders import create_config

CONTENT = np.random.default_rng(0).bytes(2 * CHUNK_SIZE + 5)


class StubTransport:
    """Has three replicas. Those in `broken` close the connection in the middle of a reply."""

    def __init__(self, broken=()):
        config = create_config()
        *others, replica = config.document.servers
        replicas = [msgspec.structs.replace(replica, name=f"replica-{index}", port=100 + index) for index in range(3)]
        self.config = Config(msgspec.structs.replace(config.document, servers=(*others, *replicas)), config.path)
        self.broken, self.requests = broken, []

    @contextlib.asynccontextmanager
    async def request(self, name, path, idle_seconds):
        async def iterate_body():
            yield CONTENT[:1000]
            await asyncio.sleep(0)
            if name in self.broken:
                raise UnavailableError(f"{name} is unreachable")
            yield CONTENT[1000:]

        self.requests.append(name)
        yield SimpleNamespace(content=SimpleNamespace(iter_any=iterate_body))

    async def fetch(self, name, path, body, idle_seconds):
        return np.frombuffer(CONTENT, np.uint8)


async def read_all(blob):
    return b"".join([chunk async for chunk in iterate_chunks(blob)])


async def read_concurrently(transport, reader_count):
    cache = BlobCache(transport, "a")
    blobs = await asyncio.gather(*(cache.open_blob("/snapshot") for _ in range(reader_count)))
    return await asyncio.gather(*map(read_all, blobs))


def test_concurrent_readers_share_one_download():
    transport = StubTransport()
    assert asyncio.run(read_concurrently(transport, 5)) == [CONTENT] * 5
    assert transport.requests == ["replica-0"]


def test_interrupted_download_restarts_at_the_next_replica():
    transport = StubTransport(broken=["replica-0"])
    assert asyncio.run(read_concurrently(transport, 2)) == [CONTENT] * 2
    assert transport.requests == ["replica-0", "replica-1"]


def test_evicted_blob_stays_readable_and_is_downloaded_again(monkeypatch):
    monkeypatch.setattr(blob_cache, "MAX_BLOB_COUNT", 1)
    transport = StubTransport()

    async def run():
        cache = BlobCache(transport, "a")
        blobs = [await cache.open_blob(path) for path in ("/first", "/second", "/first")]
        return [await read_all(blob) for blob in blobs]

    assert asyncio.run(run()) == [CONTENT] * 3
    assert len(transport.requests) == 3


def test_full_disk_serves_the_blob_uncached(monkeypatch, caplog):
    with open("/dev/full", "wb", buffering=0) as full_file:
        monkeypatch.setattr(tempfile, "TemporaryFile", lambda buffering: full_file)
        assert asyncio.run(read_concurrently(StubTransport(), 2)) == [CONTENT] * 2
    assert "No space left on device" in caplog.text
