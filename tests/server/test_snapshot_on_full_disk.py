"""HANG-108: rounds stay readable while no replica has room for the newest snapshot."""

import sys

import numpy as np
import pytest

from pullpush import ArrayWorker, Client, save_model
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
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


@pytest.mark.parametrize("last_round", [2, 3])
def test_run_is_archived_before_and_after_a_restart(tmp_path, last_round):
    def read_started_statuses():
        statuses = list(client.get_replica_statuses().values())
        has_started = all(status and (status.is_ready or "No space" in (status.problem or "")) for status in statuses)
        return has_started and statuses

    settings = RunSettings(rounds=9, snapshot_interval=2)
    with LocalCluster.create(tmp_path / "run", settings, worker_count=1) as cluster:
        path = cluster.config.path
        replicas = [cluster.processes[spec.name] for spec in cluster.config.get_servers("replica")]
        for replica in replicas:
            arguments = replica.command[replica.command.index("-m") + 1 :]
            replica.command = [sys.executable, "-c", REPLICA_WITH_FULL_DISK, *arguments]
        save_model(cluster.config.initial_model_path, TENSORS)
        cluster.start()
        with ArrayWorker(TENSORS, path, index=0) as worker:
            for _ in range(last_round):
                worker.begin_round()
                worker.parameters += 1
                worker.finish_round(500, 1.0)
        for archive in (tmp_path / "before", tmp_path / "after"):
            with Client(path) as client:
                assert all(status.is_loaded for status in wait_until(read_started_statuses))
            run_pullpush("archive", path, archive)
            assert f"rounds 0 to {last_round}" in run_pullpush("verify", archive).stdout
            for replica in replicas:
                replica.kill()
            for replica in replicas:
                replica.start()
