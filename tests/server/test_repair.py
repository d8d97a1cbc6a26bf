"""A replica repairs each record that has one intact copy, and never writes over intact rounds."""

import asyncio
import os
import shutil
import statistics
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.concurrency import try_each
from pullpush.config import RunSettings
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.launcher.local.local_cluster import list_replica_stores
from pullpush.server.replica.chain import Chain
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.store import Store
from tests.cli.commands import wait_until
from tests.inspection.histories import fork_history, read_files, read_records

STORED_RUN = Path(__file__).parents[1] / "inspection" / "stored_run"
RECORDS = read_records(STORED_RUN)
TENSORS = {"weight": np.zeros(4, np.float32)}


class StoredPeers(DirectorySource):
    """Answers as replicas with these directories would."""

    async def fetch(self, path, body, is_valid):
        async def fetch_from(store):
            records = await DirectorySource([store]).read_records(*msgspec.msgpack.decode(body))
            payload = np.frombuffer(msgspec.msgpack.encode(records), np.uint8)
            assert is_valid(payload)
            return payload

        return await try_each(self.stores, fetch_from)


@pytest.fixture
def store(tmp_path):
    return Store(shutil.copytree(STORED_RUN, tmp_path / "replica"))


@pytest.fixture
def fork(tmp_path):
    fork_history(shutil.copytree(STORED_RUN, tmp_path / "fork"), RECORDS, 2)
    return Store(tmp_path / "fork")


@pytest.fixture
def cluster(tmp_path):
    """Live replicas that all hold rounds 0 to 6."""
    with start_array_cluster(tmp_path / "run", TENSORS, RunSettings(rounds=6, local_steps=1)) as cluster:
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.parameters += 1
                worker.finish_round(1, 1.0)
        wait_until(lambda: all(store.find_last_round() == 6 for store in list_replica_stores(cluster.config)))
        yield cluster


def test_intact_record_is_never_replaced(store, fork):
    with pytest.raises(IntegrityError, match="another record of round 3"):
        store.write_record(fork.read_record(3))
    assert read_records(store.directory) == RECORDS


def test_repair_takes_no_record_of_another_history(store, fork):
    store.get_path(2, "record").write_bytes(b"damaged")
    store.get_path(3, "record").unlink()
    expected_files = read_files(store.directory)
    with pytest.raises(UnavailableError, match="does not follow"):
        asyncio.run(Chain(store, StoredPeers([fork])).source.read_records(1, 5))
    assert read_files(store.directory) == expected_files
    source = Chain(store, StoredPeers([fork, Store(STORED_RUN)])).source
    assert asyncio.run(source.read_records(1, 2)) == RECORDS[1:3]
    assert read_records(store.directory) == RECORDS


def test_repair_does_not_restore_a_head_that_was_abandoned_meanwhile(store, monkeypatch):
    chain = Chain(store, StoredPeers([Store(STORED_RUN)]))
    to_thread = asyncio.to_thread

    async def repair(abandon_after_count):
        call_count = 0

        async def call_then_abandon(function, *arguments):
            nonlocal call_count
            try:
                return function(*arguments)
            finally:
                call_count += 1
                if call_count == abandon_after_count:
                    await chain.abandon_head()

        monkeypatch.setattr(asyncio, "to_thread", to_thread)
        store.write_record(RECORDS[6])
        await chain.load()
        store.get_path(6, "record").write_bytes(b"damaged")
        monkeypatch.setattr(asyncio, "to_thread", call_then_abandon)
        with pytest.raises(IntegrityError):
            await chain.source.read_record(6)

    for count in (1, 2, 3):
        asyncio.run(repair(count))
        assert store.find_last_round() == 5


@pytest.mark.parametrize("pattern", ["*3.record", "*6.record", "*3.*.aggregate", "*4.*.snapshot1"])
def test_scrub_finds_damage_beneath_the_page_cache(store, monkeypatch, pattern):
    (path,) = store.rounds_directory.glob(pattern)
    expected_content = path.read_bytes()
    cached_paths = {path}

    def evict_pages(descriptor, offset, size, advice):
        """Exposes the damaged disk blocks, which a test cannot write without a block device of its own."""
        if cached_paths and advice == os.POSIX_FADV_DONTNEED and os.path.samestat(os.fstat(descriptor), path.stat()):
            cached_paths.pop().write_bytes(bytes(len(expected_content)))

    async def scrub():
        chain = Chain(store, StoredPeers([Store(STORED_RUN)]))
        await chain.load()
        return await chain.source.scrub_rounds(chain.slicing, 6)

    monkeypatch.setattr(os, "posix_fadvise", evict_pages)
    assert asyncio.run(scrub()) is None
    assert not cached_paths
    with pullpush.Client(store.directory) as client:
        assert list(client.verify()) == RECORDS


def test_scrub_does_not_multiply_its_waits_for_a_busy_core(store, monkeypatch):
    read_record = Store.read_record
    idle_seconds = []

    def read_record_late(self, round_number):
        time.sleep(0.3)
        return read_record(self, round_number)

    async def record_sleep(seconds):
        idle_seconds.append(seconds)

    async def scrub():
        chain = Chain(store, StoredPeers([Store(STORED_RUN)]))
        await chain.load()
        monkeypatch.setattr(Store, "read_record", read_record_late)
        monkeypatch.setattr(asyncio, "sleep", record_sleep)
        return await chain.source.scrub_rounds(chain.slicing, 6)

    assert asyncio.run(scrub()) is None
    assert len(idle_seconds) == 7 and 0 < statistics.median(idle_seconds) < 2


def test_replicas_with_different_damaged_records_repair_each_other_and_an_empty_one(cluster):
    cluster.stop()
    stores = list_replica_stores(cluster.config)
    expected_records = read_records(stores[0].directory)
    stores[0].get_path(2, "record").write_bytes(b"damaged")
    stores[1].get_path(4, "record").write_bytes(b"damaged")
    shutil.rmtree(stores[2].directory)
    cluster.start()
    wait_until(lambda: stores[2].find_last_round() == 6, 60)
    assert [read_records(store.directory) for store in stores] == [expected_records] * 3


def test_replica_exits_when_its_rounds_are_gone_and_catches_up_after_a_restart(cluster):
    store = list_replica_stores(cluster.config)[0]
    store.rounds_directory.rename(store.directory / "moved")
    assert cluster.processes["replica-0"].wait(30) == 1
    cluster.start()
    wait_until(lambda: store.find_last_round() == 6)
