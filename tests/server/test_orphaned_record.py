"""After a rollback of the commit log, a minority of replicas can hold another record than the committed one."""

import asyncio
import shutil
from pathlib import Path

import msgspec
import pytest

from pullpush import Client, UnavailableError
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.membership import NO_BALLOT, Membership
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.server.commit_log.sqlite import SqliteLog
from pullpush.server.coordinator.recovery import recover_run
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.store import Store
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR

STORED_RUN = Store(Path(__file__).parents[1] / "inspection" / "stored_run")
RECORDS = [STORED_RUN.read_record(round_number) for round_number in range(7)]
ORPHAN = msgspec.structs.replace(RECORDS[4], commit=msgspec.structs.replace(RECORDS[4].commit, attempt="2-orphan"))


@pytest.fixture
def config(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=20) as cluster:
        yield cluster.config


def answer_statuses(monkeypatch, heads, delays=(0, 0, 0)):
    """Makes replica i report the heads in `heads[i]`, one per call and then the last for good. None is unreachable."""

    async def call(self, name, route, message, **options):
        index = int(name[-1])
        head = heads[index].pop(0) if len(heads[index]) > 1 else heads[index][0]
        await asyncio.sleep(delays[index])
        if head is None:
            raise UnavailableError(f"{name} is unreachable")
        return ReplicaStatus(head, True, None, 0, proposed_membership=Membership.from_config(self.config))

    monkeypatch.setattr(Transport, "call", call)


@pytest.mark.parametrize("newest_round", [4, 5, 6])
def test_reader_does_not_take_an_orphan_for_the_ancestor_of_a_newer_head(config, monkeypatch, newest_round):
    answer_statuses(monkeypatch, [[ORPHAN], [RECORDS[3], RECORDS[newest_round]], [None]])
    with Client(config.path, timeout_seconds=0) as client, pytest.raises(UnavailableError, match="round 4"):
        client.get_head()


def test_reader_accepts_the_parent_of_a_newer_head(config, monkeypatch):
    answer_statuses(monkeypatch, [[RECORDS[4]], [RECORDS[3], RECORDS[5]], [None]])
    with Client(config.path, timeout_seconds=0) as client:
        assert client.get_head() == RECORDS[4]


def write_replicas(config, heads):
    for server, head in zip(config.get_servers("replica"), heads, strict=True):
        store = Store(config.get_data_directory(server.name))
        shutil.copytree(STORED_RUN.directory, store.directory)
        for record in RECORDS[head.round :]:
            store.get_path(record.round, "record").unlink()
        store.write_record(head)


@pytest.mark.parametrize("head_round", [4, 6])
def test_reader_of_stopped_replicas_skips_an_orphan(config, head_round):
    write_replicas(config, [ORPHAN, RECORDS[head_round], RECORDS[head_round]])
    with Client(config.path, timeout_seconds=0) as client:
        assert client.get_records(head_round, head_round) == [RECORDS[head_round]]
        assert client.get_records(4, 4) == [RECORDS[4]]


def test_reader_of_stopped_replicas_counts_no_orphan_toward_a_majority(config):
    write_replicas(config, [ORPHAN, RECORDS[4], RECORDS[3]])
    with Client(config.path, timeout_seconds=0) as client, pytest.raises(UnavailableError, match="minority"):
        client.get_head()


def test_leader_prefers_a_majority_to_the_log_even_if_the_orphan_answers_first(config, monkeypatch):
    answer_statuses(monkeypatch, [[ORPHAN], [RECORDS[4]], [RECORDS[4]]], delays=(0, 0.01, 0.2))
    log = SqliteLog(config.resolve_path("log.sqlite"))

    class Replicas:
        ballot = NO_BALLOT
        promised_sets = ReplicaSets.from_record(None, config)

        async def store_on_majority(self, *arguments):
            raise InterruptedError

    async def recover():
        epoch = await log.acquire_leadership("coordinator-0", set())
        await log.swap_head(epoch, None, ORPHAN)
        transport = Transport(config, OPERATOR)
        with pytest.raises(InterruptedError):
            await recover_run(config, log, Replicas(), ReplicaSource(transport), epoch)
        await transport.close()
        return await log.read_head()

    assert asyncio.run(recover()) == RECORDS[4]
