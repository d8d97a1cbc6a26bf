"""A run's failure outlives any one server, and ends when all of them stop."""

import asyncio
import contextlib
import shutil
import signal
import time
from datetime import UTC, datetime

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import OverdueError, RunFailedError, UnavailableError
from pullpush.inspection.outcome import check_run_outcome
from pullpush.protocol import routes
from pullpush.protocol.messages import RunFailure
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from tests.cli.commands import run_pullpush, wait_until

TENSORS = {"weight": np.zeros(512, np.float32)}


def train_rounds(cluster, value):
    with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
        while worker.begin_round():
            worker.parameters[:] = value
            worker.finish_round(10, 1.0)


def wait_for_leader_status(client):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(UnavailableError):
            if (status := client.get_status()).head:
                return status
        time.sleep(0.1)
    pytest.fail("no coordinator leads after 60 s")


def restart_server(cluster, name):
    cluster.processes[name].kill()
    cluster.start()


def test_failure_survives_a_restart_of_each_server_in_turn(tmp_path):
    """HANG-5"""
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=2, local_steps=10)) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        with pytest.raises(RunFailedError, match="training diverged"):
            train_rounds(cluster, np.nan)
        for replica in cluster.config.get_servers("replica"):
            restart_server(cluster, replica.name)
            while not all(status and status.is_ready for status in client.get_replica_statuses().values()):
                time.sleep(0.1)
        restart_server(cluster, "coordinator-0")
        assert wait_for_leader_status(client).state == "failed"
        with pytest.raises(RunFailedError, match="round 1: training diverged"):
            list(client.follow_commits())
        with pytest.raises(RunFailedError, match="round 1: training diverged"):
            train_rounds(cluster, 1.0)

        cluster.stop()
        cluster.start()
        train_rounds(cluster, 1.0)
        assert client.get_head().commit.is_final


def test_missed_deadline_ends_followers_only_once_the_servers_stop(tmp_path):
    """WRONG-18"""
    run = RunSettings(rounds=2, local_steps=10, finish_by=datetime(2020, 1, 1, tzinfo=UTC))
    with start_array_cluster(tmp_path, TENSORS, run) as cluster, pullpush.Client(cluster.config.path) as client:
        wait_for_leader_status(client)
        with pytest.raises(OverdueError):
            check_run_outcome({"is_final": False, "rounds": 0}, tmp_path)
        cluster.processes["coordinator-0"].kill()
        assert client.get_failure() is None
        cluster.stop()
        assert "finish_by passed" in client.get_failure()


def test_wait_that_starts_after_finish_by_reports_the_failure(tmp_path):
    tensors = {"weight": np.zeros(4, np.float32)}
    with start_array_cluster(tmp_path / "run", tensors, RunSettings(rounds=9, local_steps=1)) as cluster:
        with pytest.raises(RunFailedError), pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.parameters += np.nan
                worker.finish_round(1, 1.0)
        operator = shutil.copytree(tmp_path / "run", tmp_path / "operator", ignore=shutil.ignore_patterns("data"))
        path = operator / "cluster.toml"
        path.write_text(path.read_text().replace("[run]", "[run]\nfinish_by = 2020-01-01T00:00:00Z"))
        assert "diverged" in run_pullpush("wait", operator, expected_code=4).stderr
    shutil.copytree(tmp_path / "run" / "data", operator / "data")
    assert "diverged" in run_pullpush("wait", operator, expected_code=4).stderr
    assert "diverged" in (operator / "failure.txt").read_text()
    assert not (operator / "model.safetensors").exists()


LOST_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-180: no copy of the failure is left")


@pytest.mark.parametrize("are_files_lost", [False, pytest.param(True, marks=LOST_FAILURE)])
def test_failure_survives_a_restart_of_both_holders_while_the_third_replica_runs(tmp_path, are_files_lost):
    """WRONG-180"""

    async def send_failure(config, failure):
        transport = Transport(config, Identity("coordinator", "coordinator-0"))
        for name in holders:
            await transport.call(name, routes.SET_FAILURE, failure)
        await transport.close()

    def wait_for_replicas():
        wait_until(lambda: all(status and status.is_ready for status in client.get_replica_statuses().values()))

    holders = ["replica-0", "replica-1"]
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=2, local_steps=10)) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        head = wait_for_leader_status(client).head
        wait_for_replicas()
        cluster.processes["replica-2"].send_signal(signal.SIGSTOP)
        asyncio.run(send_failure(cluster.config, RunFailure(head.id, 0, "training diverged")))
        for name in (*holders, "coordinator-0"):
            cluster.processes[name].kill()
        for name in holders if are_files_lost else ():
            (cluster.config.get_data_directory(name) / "failure").unlink()
        cluster.processes["replica-2"].send_signal(signal.SIGCONT)
        cluster.start()
        assert wait_for_leader_status(client).state == "failed"
