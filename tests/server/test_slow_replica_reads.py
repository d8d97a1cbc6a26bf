"""HANG-1232: readers leave a replica that only sends slowly. The replicas are stubs, and the clock is simulated."""

import asyncio
import contextlib
import math
from collections import Counter
from types import SimpleNamespace

import pytest

from pullpush.errors import UnavailableError
from pullpush.server.aggregator.blob_cache import BlobCache
from pullpush.storage import transfer_monitor
from pullpush.storage.replica_source import ReplicaSource

CHUNK = bytes(100_000)
BLOB_BYTES = 10 * len(CHUNK)
SLOW_RATE, FAST_RATE = 0.5e6, 20e6


class SimulatedLoop(asyncio.SelectorEventLoop):
    """Advances its clock instead of waiting for a timer."""

    def __init__(self):
        super().__init__()
        self.now = 100.0
        select = self._selector.select

        def advance_clock(timeout_seconds):
            self.now += timeout_seconds or 0
            return select(0)

        self._selector.select = advance_clock

    def time(self):
        return self.now

    async def run_in_executor(self, executor, function, *arguments):
        return function(*arguments)


class StubTransport:
    """Has one replica in each site of `rates`, which are in bytes per second. A replica with rate 0 is down."""

    def __init__(self, **rates):
        self.rates = rates
        self.byte_counts, self.request_counts, self.max_request_counts = Counter(), Counter(), {}
        self.missing_until, self.factors = {}, {}

    def get_replicas(self):
        return {name: SimpleNamespace(name=name, site=name) for name in self.rates}

    @contextlib.asynccontextmanager
    async def request(self, name, path, idle_seconds):
        async def iterate_body():
            for _ in range(BLOB_BYTES // len(CHUNK)):
                await asyncio.sleep(len(CHUNK) / (factor * self.rates[name]))
                self.byte_counts[name] += len(CHUNK)
                content.total_bytes += len(CHUNK)
                yield CHUNK

        async def read_chunk():
            return await anext(chunks), False

        factors = self.factors.get(name, [1])
        factor = factors[min(self.request_counts[name], len(factors) - 1)]
        self.request_counts[name] += 1
        if not self.rates[name] or self.request_counts[name] > self.max_request_counts.get(name, math.inf):
            raise UnavailableError(f"{name} is unreachable")
        if asyncio.get_running_loop().time() < self.missing_until.get(name, 0):
            raise UnavailableError("the round is not stored here yet")
        chunks, content = iterate_body(), SimpleNamespace(iter_any=iterate_body, readchunk=read_chunk, total_bytes=0)
        yield SimpleNamespace(content_length=BLOB_BYTES, content=content)


@pytest.fixture(params=["aggregator", "replica"])
def reader(request, monkeypatch):
    """A reader in site a, whose `read_blobs(count)` returns the bytes that each replica sent, including probes."""
    transport, paths = StubTransport(a=FAST_RATE, b=FAST_RATE, c=FAST_RATE), map(str, range(10_000))
    read = BlobCache(transport, "a").open_blob if request.param == "aggregator" else ReplicaSource(transport, "a").fetch

    async def read_blobs(count):
        transport.byte_counts = Counter()
        for _ in range(count):
            assert len(await read(next(paths))) == BLOB_BYTES
        return transport.byte_counts

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        monkeypatch.setattr(transfer_monitor, "time", SimpleNamespace(monotonic=runner.get_loop().time))
        yield SimpleNamespace(
            rates=transport.rates,
            factors=transport.factors,
            missing_until=transport.missing_until,
            get_time=runner.get_loop().time,
            max_request_counts=transport.max_request_counts,
            read_blobs=lambda count: runner.run(read_blobs(count)),
            advance_clock=lambda seconds: runner.run(asyncio.sleep(seconds)),
        )


@pytest.mark.parametrize("second_rate", [FAST_RATE, SLOW_RATE, 0])
def test_slow_replica_is_avoided_until_it_recovers(reader, second_rate):
    reader.rates.update(a=SLOW_RATE, b=second_rate)
    reader.read_blobs(14)
    assert reader.read_blobs(5) == {"b" if second_rate == FAST_RATE else "c": 5 * BLOB_BYTES}
    reader.rates.update(a=FAST_RATE)
    reader.advance_clock(31)
    assert reader.read_blobs(5) == {"a": 5 * BLOB_BYTES}


def test_demotion_outlasts_a_running_transfer(reader):
    reader.rates.update(a=BLOB_BYTES / 60)
    reader.read_blobs(2)
    assert reader.read_blobs(5)["b"] >= 5 * BLOB_BYTES


def test_running_transfer_moves_to_a_faster_replica(reader):
    reader.rates.update(a=BLOB_BYTES / 60)
    assert reader.read_blobs(1)["a"] < BLOB_BYTES / 2


def test_interrupted_transfer_returns_to_the_slow_replica_if_no_other_serves_it(reader):
    reader.rates.update(a=BLOB_BYTES / 60, c=0)
    reader.max_request_counts.update(b=2)  # It answers only the probes.
    assert BLOB_BYTES < reader.read_blobs(1)["a"] < 2 * BLOB_BYTES


@pytest.mark.parametrize(("own_factors", "other_factors"), [([1, 2.5], [3.5]), ([1], [4, 1])])
def test_unequal_flows_on_a_shared_link_interrupt_no_transfer(reader, own_factors, other_factors):
    """The factors are those of a replica's consecutive requests, and the last one repeats."""
    reader.rates.update(dict.fromkeys("abc", BLOB_BYTES / 20))
    reader.factors.update(a=own_factors, b=other_factors)
    assert reader.read_blobs(1)["b"] < BLOB_BYTES


@pytest.mark.parametrize("blob_seconds", [2, 60])
def test_probes_take_little_of_a_link_that_is_slow_for_all_replicas(reader, blob_seconds):
    """HANG-1231"""
    reader.rates.update(dict.fromkeys("abc", BLOB_BYTES / blob_seconds))
    blob_count = 300 // blob_seconds
    assert reader.read_blobs(blob_count).total() < 1.15 * blob_count * BLOB_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HANG-1231: no reader knows what its replica is fetching")
def test_blob_that_the_own_replica_is_still_fetching_crosses_the_site_link_once(reader):
    reader.missing_until.update(a=reader.get_time() + 2)
    assert reader.read_blobs(1).keys() == {"a"}


def test_healthy_site_reads_nothing_from_other_sites(reader):
    reader.rates.update(b=10 * FAST_RATE)
    assert reader.read_blobs(130).keys() == {"a"}


def test_slowdown_that_has_ended_reads_nothing_from_other_sites(reader):
    reader.rates.update(a=BLOB_BYTES / 5.9)
    reader.read_blobs(1)
    reader.rates.update(a=FAST_RATE)
    assert reader.read_blobs(20).keys() == {"a"}


def test_replica_stays_first_unless_another_is_three_times_faster(reader):
    reader.rates.update(a=SLOW_RATE, b=2 * SLOW_RATE, c=2 * SLOW_RATE)
    assert reader.read_blobs(12)["a"] >= 12 * BLOB_BYTES
