"""A run's failure is stored like a commit, and only the operator clears it."""

import contextlib
import shutil
import time
from datetime import UTC, datetime

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import OverdueError, RunFailedError, UnavailableError
from pullpush.inspection.outcome import check_run_outcome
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


@pytest.mark.parametrize("use_etcd", [False, True])
def test_failure_survives_a_stop_of_all_servers_and_the_loss_of_the_commit_log(tmp_path, use_etcd):
    """WRONG-180"""
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=2, local_steps=10), use_etcd=use_etcd) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        with pytest.raises(RunFailedError, match="training diverged"):
            train_rounds(cluster, np.nan)
        cluster.stop()
        log_paths = [*(tmp_path / "data").glob("etcd-*"), *(tmp_path / "data").glob("*.sqlite*")]
        assert log_paths
        for path in log_paths:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start()
        assert wait_for_leader_status(client).state == "failed"
        assert "pullpush retry" in run_pullpush("status", tmp_path).stdout
        assert "is cleared" in run_pullpush("retry", tmp_path).stdout
        train_rounds(cluster, 1.0)
        assert client.get_head().commit.is_final
        assert client.get_head().sealed[0].lowest_trust == 1
        assert "no failure" in run_pullpush("retry", tmp_path).stdout


def test_retry_supersedes_the_failure_on_old_disks_and_a_second_failure_supersedes_the_retry(tmp_path):
    def restart_with_files(content):
        cluster.stop()
        for path in paths[:2]:
            path.write_bytes(content)
        cluster.start()

    def read_shared_content():
        wait_until(lambda: len({path.exists() and path.read_bytes() for path in paths}) == 1)
        return paths[0].read_bytes()

    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=2, local_steps=10)) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        paths = [cluster.config.get_data_directory(f"replica-{index}") / "failure" for index in range(3)]
        with pytest.raises(RunFailedError):
            train_rounds(cluster, np.nan)
        failed_content = read_shared_content()
        assert client.retry()
        cleared_content = read_shared_content()
        restart_with_files(failed_content)
        assert wait_for_leader_status(client).state != "failed"
        with pytest.raises(RunFailedError):
            train_rounds(cluster, np.nan)
        restart_with_files(cleared_content)
        assert wait_for_leader_status(client).state == "failed"


def test_retry_drops_the_uploads_that_made_the_round_fail(tmp_path):
    tensors = {"weight": np.ones(512, np.float32)}
    with (
        start_array_cluster(tmp_path, tensors, RunSettings(rounds=1, local_steps=10)) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        for value in (1e12, 2.0):
            with (
                pytest.raises(RunFailedError, match="diverged") if value > 2 else contextlib.nullcontext(),
                pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker,
            ):
                while worker.begin_round():
                    worker.parameters[:] = value
                    worker.finish_round(10, 1.0)
            assert client.retry() == (value > 2)
        assert client.get_head().commit.is_final


def test_missed_deadline_ends_followers_only_once_the_servers_stop(tmp_path):
    """WRONG-18"""
    run = RunSettings(rounds=2, local_steps=10, finish_by=datetime(2020, 1, 1, tzinfo=UTC))
    with start_array_cluster(tmp_path, TENSORS, run) as cluster, pullpush.Client(cluster.config.path) as client:
        wait_for_leader_status(client)
        with pytest.raises(OverdueError):
            check_run_outcome(
                {"is_final": False, "rounds": 0, "paused_seconds": 0, "gate": {"state": "unchecked", "reason": ""}},
                tmp_path,
            )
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


@pytest.mark.parametrize("are_files_lost", [False, True])
def test_failure_survives_a_restart_of_both_holders_that_the_third_replica_missed(tmp_path, are_files_lost):
    """WRONG-180"""
    holders = ["replica-0", "replica-1"]
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=2, local_steps=10)) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        wait_for_leader_status(client)
        wait_until(lambda: all(status and status.is_ready for status in client.get_replica_statuses().values()))
        cluster.processes["replica-2"].kill()  # A paused one would read the failure from its socket later.
        with pytest.raises(RunFailedError, match="training diverged"):
            train_rounds(cluster, np.nan)
        for name in (*holders, "coordinator-0"):
            cluster.processes[name].kill()
        for name in holders if are_files_lost else ():
            (cluster.config.get_data_directory(name) / "failure").unlink()
        cluster.start()
        assert wait_for_leader_status(client).state == "failed"
        assert all((cluster.config.get_data_directory(name) / "failure").exists() for name in holders)
