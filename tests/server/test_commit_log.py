"""Both commit logs against a model of the leader's epoch and the head, under random sequences of operations."""

import asyncio
import contextlib
import random
from base64 import b64encode

import msgspec
import pytest

from pullpush.cli.launch.etcd_gateway import EtcdGateway
from pullpush.cli.local.local_cluster import LocalCluster
from pullpush.config import RunSettings
from pullpush.protocol.credentials import OPERATOR
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.transport import Transport
from pullpush.server import etcd_log, sqlite_log
from tests.cli.commands import wait_until

NAMES = ("first", "second", "third")


@pytest.fixture
def etcd_config(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=1, use_etcd=True) as cluster:
        for server in (*cluster.config.get_servers("etcd"), *cluster.config.get_servers("replica")):
            cluster.processes[server.name].start()
        wait_until(lambda: all(map(EtcdGateway(cluster.config).is_voting, cluster.config.get_servers("etcd"))))
        yield cluster.config


@contextlib.asynccontextmanager
async def open_etcd_log(config):
    transport = Transport(config, OPERATOR)
    log = etcd_log.EtcdLog(transport, "a")
    yield log
    await asyncio.gather(transport.close(), log._session.close())


def create_record(parent, attempt):
    commit = Commit(round=parent.round + 1 if parent else 0, attempt=attempt, parent_hash="", model_hash="")
    return Record(commit=commit, config_hash="", committed_at=0)


async def check_random_operations(log, seed):
    generator, leader, epochs, records = random.Random(seed), None, [], [await log.read_head()]
    for step in range(300):
        if not epochs or generator.random() < 0.3:
            name, lost = generator.choice(NAMES), set(generator.sample(NAMES, generator.randrange(2)))
            epoch = await log.acquire_leadership(name, lost)
            assert (epoch is not None) == (leader in (None, name, *lost))
            if epoch is not None:
                assert epoch > max(epochs, default=0)
                leader, epochs = name, [*epochs, epoch]
        else:
            epoch, parent = generator.choice(epochs[-2:]), generator.choice(records[-2:])
            record = create_record(parent, str(step))
            is_swapped = await log.swap_head(epoch, parent, record)
            assert is_swapped == ((epoch, parent) == (epochs[-1], records[-1]))
            assert await log.swap_head(epoch, parent, record) == is_swapped  # As after a lost reply.
            records += [record] * is_swapped
        assert await log.read_head() == records[-1]
    assert len(records) > 20


def test_sqlite_log_swaps_only_for_the_newest_epoch_and_head(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_log, "LEASE_SECONDS", 1000)
    asyncio.run(check_random_operations(sqlite_log.SqliteLog(tmp_path / "log.sqlite"), 0))


def test_etcd_log_swaps_only_for_the_newest_epoch_and_head(etcd_config, monkeypatch):
    monkeypatch.setattr(etcd_log, "LEASE_SECONDS", 1000)
    monkeypatch.setattr(etcd_log, "_HEDGE_SECONDS", 1000)  # A repeated campaign may report a win as a loss.

    async def check():
        async with open_etcd_log(etcd_config) as log:
            await check_random_operations(log, 0)

    asyncio.run(check())


def test_uncompressed_head_is_still_read(etcd_config):
    record = create_record(None, "1-ab")
    request = {"key": b64encode(b"/pullpush/head").decode(), "value": b64encode(msgspec.json.encode(record)).decode()}
    EtcdGateway(etcd_config).call(etcd_config.servers["etcd-0"], "kv/put", request)

    async def read_head():
        async with open_etcd_log(etcd_config) as log:
            return await log.read_head()

    assert asyncio.run(read_head()) == record
