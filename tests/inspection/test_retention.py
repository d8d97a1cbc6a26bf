"""`archive --keep-rounds` on real servers: what the replicas delete, and what still reads those rounds."""

import asyncio
import contextlib
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from harness.faults.disk import read_checked
from harness.mock_audits import start_mock_fleet, wait_until
from pullpush import ArrayWorker, Client, ConfigError, IntegrityError, UnavailableError
from pullpush.config import RunSettings
from pullpush.errors import RefusedError
from pullpush.files import write_checked
from pullpush.protocol import routes
from pullpush.protocol.messages import WorkerReport
from pullpush.protocol.records import AttemptId
from pullpush.protocol.retention import Retention
from pullpush.storage import retention as retention_files
from pullpush.storage.store import Store
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR, get_host_identity
from pullpush.worker.committed_model import CommittedModel
from tests.inspection.commands import read_json, run_command
from tests.server.test_repair import STORED_RUN

TENSORS = {"weight": np.zeros(300, np.float32)}


@contextlib.contextmanager
def start_run(directory):
    run = RunSettings(rounds=20, local_steps=1, snapshot_interval=4)
    with start_array_cluster(directory, TENSORS, run) as cluster, Client(cluster.config.path) as client:
        yield cluster, client


def train_rounds(cluster, round_count):
    with ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
        for _ in range(round_count):
            current = worker.begin_round()
            worker.tensors["weight"] += current.number
            worker.finish_round(1, 0.1)


def list_stores(cluster):
    return [Store(cluster.config.get_data_directory(spec.name)) for spec in cluster.config.get_servers("replica")]


def list_payload_rounds(store):
    return sorted({int(name[:8]) for name in store.list_round_files() if "aggregate" in name or "snapshot" in name})


def wait_for_payloads(cluster, expected_rounds):
    wait_until(lambda: all(list_payload_rounds(store) == expected_rounds for store in list_stores(cluster)))


def test_every_reader_takes_deleted_rounds_from_the_archive_or_names_it(tmp_path):
    archive, run = tmp_path / "archive", tmp_path / "run" / "cluster.toml"
    with start_run(run.parent) as (cluster, client):
        train_rounds(cluster, 14)
        expected = [client.get_model(number)["weight"] for number in range(15)]
        run_command("archive", run, archive, "--keep-rounds", 8)
        wait_for_payloads(cluster, [0, *range(4, 15)])
        run_command("archive", run, archive, "--keep-rounds", 1)
        wait_for_payloads(cluster, [0, *range(8, 15)])
        assert f"rounds 1 to 7, in the archive {archive}" in run_command("status", run)
        np.testing.assert_equal([client.get_model(number)["weight"] for number in range(15)], expected)
        assert read_json("verify", run)["archive"] == str(archive)
        run_command("export", run, "--average", 14, "--output", tmp_path / "average.safetensors")
        run_command("archive", run, tmp_path / "second")
        assert read_json("verify", tmp_path / "second")["round"] == 14

        moved = archive.rename(tmp_path / "moved")
        for command in ("verify", run), ("export", run, "--round", 5, "--output", tmp_path / "model.safetensors"):
            with pytest.raises(ConfigError, match=f"was deleted from the replicas, and is in the archive {archive}"):
                run_command(*command)
        train_rounds(cluster, 6)
        assert len(run_command("log", run).splitlines()) == 20
        run_command("export", run, "--output", tmp_path / "model.safetensors")
        with pytest.raises(ConfigError, match=f"is in the archive {archive}, which this host cannot read"):
            client.check_copies()
        wait_for_payloads(cluster, [0, *range(8, 21)])
    moved.rename(archive)
    assert read_json("verify", run)["is_final"]  # From the stopped replicas' directories.
    with pytest.raises(UnavailableError, match="only running replicas delete rounds"):
        run_command("archive", run, archive, "--keep-rounds", 1)
    with pytest.raises(ConfigError, match="needs a run's cluster file"):
        run_command("archive", archive, tmp_path / "third", "--keep-rounds", 1)


def test_nothing_is_deleted_without_a_verified_archive_and_the_operator(tmp_path):
    async def send_retention(identity, retention):
        transport = Transport(cluster.config, identity)
        try:
            await transport.call("replica-0", routes.RETAIN, retention)
        finally:
            await transport.close()

    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 14)
        client.archive(tmp_path / "archive")
        (path,) = tmp_path.glob("archive/rounds/00000008.*.snapshot0")
        write_checked(path, [read_checked(path)[:-1] + b"\x7f"])  # Its digest is valid, and its model hash too.
        with pytest.raises(IntegrityError, match="snapshot of round 8 differs from the replay"):
            client.archive(tmp_path / "archive", keep_rounds=1)
        with pytest.raises(ConfigError, match="is a replica's directory"):
            client.archive(shutil.copytree(list_stores(cluster)[0].directory, tmp_path / "replica"), keep_rounds=1)

        ids = [record.commit.id for record in client.get_records()]
        valid = Retention(ids[8], str(tmp_path / "archive"), ((1, 7),))
        for identity, retention, cause in [
            (get_host_identity(cluster.config.worker_hosts[0], 0), valid, "forbidden"),
            (OPERATOR, replace(valid, deleted_rounds=((0, 7),)), "malformed"),
            (OPERATOR, replace(valid, deleted_rounds=((1, 8),)), "malformed"),
            (OPERATOR, replace(valid, verified=AttemptId(8, "given-up")), "conflict"),
            (OPERATOR, replace(valid, verified=ids[7], deleted_rounds=((1, 6),)), "conflict"),
            (OPERATOR, replace(valid, verified=ids[12]), "too close"),
        ]:
            with pytest.raises((RefusedError, UnavailableError), match=cause):
                asyncio.run(send_retention(identity, retention))
        wait_for_payloads(cluster, list(range(15)))
        asyncio.run(send_retention(OPERATOR, valid))  # The other replicas copy it.
        wait_for_payloads(cluster, [0, *range(8, 15)])


def test_worker_whose_snapshot_is_deleted_while_it_joins_takes_a_newer_one(tmp_path, monkeypatch):
    load_head, replies = CommittedModel.load_head, []

    def load_first_reply(model, reply, tensors):
        replies.append(reply)
        load_head(model, replies[0], tensors)

    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 5)
        monkeypatch.setattr(CommittedModel, "load_head", load_first_reply)
        train_rounds(cluster, 9)
        client.archive(tmp_path / "archive", keep_rounds=1)
        wait_for_payloads(cluster, [0, *range(8, 15)])
        cluster.processes["aggregator-0"].kill()  # It has cached the snapshot.
        cluster.start()
        with ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            assert worker.verified_commit == client.get_head().commit
            wait_until(lambda: client.get_status().superseded_workers == [0])


def test_rounds_stay_for_the_time_of_a_snapshot_while_a_worker_that_lost_one_catches_up(tmp_path):
    """HANG-1072. A snapshot has the bytes of eight aggregates."""
    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 16)
        with ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            worker._send_report(WorkerReport("superseded", 16))
            wait_until(lambda: client.get_status().superseded_workers)
            client.archive(tmp_path / "archive", keep_rounds=1)
            wait_for_payloads(cluster, [0, *range(4, 17)])
            worker.begin_round()
            worker.finish_round(1, 0.1)
            wait_until(lambda: not client.get_status().superseded_workers)
            client.archive(tmp_path / "archive", keep_rounds=1)
            wait_for_payloads(cluster, [0, *range(12, 18)])


def test_last_rounds_of_an_absent_worker_stay_for_an_audit(tmp_path):
    """HANG-1011: the deletion needs no leader, which a run with a full disk lacks."""
    with start_mock_fleet(tmp_path / "run") as fleet:
        fleet.run_rounds(20)
        fleet.stop_worker(4)
        fleet.run_rounds(44)
        for coordinator in fleet.cluster.config.get_servers("coordinator"):
            fleet.cluster.processes[coordinator.name].kill()
        fleet.client.archive(tmp_path / "archive", keep_rounds=1)
        deleted = retention_files.read_retention(list_stores(fleet.cluster)[0]).list_rounds()
    assert set(range(21, 48)) <= deleted and deleted.isdisjoint(range(16, 21))


def test_full_disk_gets_the_space_for_its_retention_by_the_deletion(tmp_path, monkeypatch):
    store = Store(shutil.copytree(STORED_RUN, tmp_path / "replica"))
    retention = Retention(store.read_record(4).commit.id, "archive", ((1, 3),))

    def write_unless_full(path, pieces):
        if 1 in list_payload_rounds(store):
            raise OSError("No space left on device")
        write_checked(path, pieces)

    monkeypatch.setattr(retention_files, "write_checked", write_unless_full)
    retention_files.apply_retention(store, retention)
    assert retention_files.read_retention(store) == retention and list_payload_rounds(store) == [0, 4, 5, 6]
