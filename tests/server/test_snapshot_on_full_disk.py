"""HANG-108: rounds stay readable while no replica has room for the newest snapshot."""

import sys

import numpy as np
import pytest

from pullpush import ArrayWorker, Client, save_model
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster, list_replica_stores
from tests.cli.commands import run_pullpush, wait_until

TENSORS = {"weight": np.zeros(300, np.float32)}
REPLICA_WITH_FULL_DISK = """
import errno, runpy, sys
from pullpush.storage.store import Store
write_snapshot_part = Store.write_snapshot_part
def write_or_fail(store, commit, *arguments):
    if commit.round:
        raise OSError(errno.ENOSPC, "No space left on device")
    write_snapshot_part(store, commit, *arguments)
Store.write_snapshot_part = write_or_fail
runpy.run_module(sys.argv.pop(1), run_name="__main__")
"""
FAILING_RECORD_WRITES = """
def fail_write(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")
Store.write_record = fail_write
"""


def fill_disk(replica):
    arguments = replica.command[replica.command.index("-m") + 1 :]
    replica.command = [sys.executable, "-c", REPLICA_WITH_FULL_DISK, *arguments]


def commit_rounds(path, round_count):
    with ArrayWorker(TENSORS, path, index=0) as worker:
        for _ in range(round_count):
            worker.begin_round()
            worker.parameters += 1
            worker.finish_round(500, 1.0)


def check_archive(path, archive, last_round):
    def read_started_statuses():
        statuses = list(client.get_replica_statuses().values())
        has_started = all(status and (status.is_ready or "No space" in (status.problem or "")) for status in statuses)
        return has_started and statuses

    with Client(path) as client:
        assert all(status.is_loaded for status in wait_until(read_started_statuses))
    run_pullpush("archive", path, archive)
    assert f"rounds 0 to {last_round}" in run_pullpush("verify", archive).stdout


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.create(tmp_path / "run", RunSettings(rounds=9, snapshot_interval=2), worker_count=1) as cluster:
        save_model(cluster.config.initial_model_path, TENSORS)
        yield cluster


@pytest.mark.parametrize("last_round", [2, 3])
def test_run_is_archived_before_and_after_a_restart(cluster, tmp_path, last_round):
    replicas = [cluster.processes[spec.name] for spec in cluster.config.get_servers("replica")]
    for replica in replicas:
        fill_disk(replica)
    cluster.start()
    commit_rounds(cluster.config.path, last_round)
    for archive in (tmp_path / "before", tmp_path / "after"):
        check_archive(cluster.config.path, archive, last_round)
        for replica in replicas:
            replica.kill()
        for replica in replicas:
            replica.start()


@pytest.mark.parametrize("full_count", [1, 3])
def test_replicas_with_full_disks_load_without_several_snapshots(cluster, tmp_path, full_count):
    """HANG-150: with one full disk, the peers have the snapshots."""
    cluster.start()
    commit_rounds(cluster.config.path, 7)
    stores = list_replica_stores(cluster.config)
    wait_until(lambda: all(store.find_last_round() == 7 for store in stores))
    cluster.stop()
    for store in stores[:full_count]:
        for path in store.rounds_directory.glob("0000000[246].*.snapshot*"):
            path.unlink()
        fill_disk(cluster.processes[store.directory.name])
    with Client(cluster.config.path) as client:
        for store in stores[full_count:]:
            cluster.processes[store.directory.name].start()
        wait_until(lambda: sum(map(bool, client.get_replica_statuses().values())) == 3 - full_count)
    cluster.start(wait=False)
    check_archive(cluster.config.path, tmp_path / "archive", 7)
    with Client(cluster.config.path) as client:
        assert client.get_model(3)["weight"].any()


def test_replica_with_a_full_disk_loads_with_two_consecutive_damaged_records(cluster):
    cluster.start()
    commit_rounds(cluster.config.path, 3)
    stores = list_replica_stores(cluster.config)
    wait_until(lambda: all(store.find_last_round() == 3 for store in stores))
    replica = cluster.processes["replica-0"]
    replica.kill()
    for round_number in (0, 1):
        stores[0].get_path(round_number, "record").write_bytes(b"damaged")
    fill_disk(replica)
    replica.command[2] = REPLICA_WITH_FULL_DISK.replace("runpy.run_module", FAILING_RECORD_WRITES + "runpy.run_module")
    replica.start()

    def read_decided_status():
        status = client.get_replica_statuses()["replica-0"]
        return status and (status.is_loaded or "set aside" in status.problem) and status

    with Client(cluster.config.path) as client:
        assert wait_until(read_decided_status).is_loaded
