"""`wait`, `check` and `workers` answer for the run as it is stored."""

import contextlib
import sys
from datetime import UTC, datetime

import numpy as np
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, RunFailedError
from pullpush.client import Client
from pullpush.config import Config, RunSettings
from pullpush.launcher.deploy.preflight import run_checks
from pullpush.storage.failure_file import read_failure_file, write_failure_file
from tests.cli.commands import run_pullpush, wait_until
from tests.cli.test_stale_servers import read_status

TENSORS = {"weight": np.zeros(300_000, np.float32)}


def wait_for_round_zero(cluster):
    with Client(cluster.config.path, timeout_seconds=180) as client:
        client.get_head()
    wait_until(lambda: (status := read_status(cluster)) and status.head)


def edit_run_settings(cluster, **changes):
    """Returns an edited copy of the cluster file, which the servers do not read."""
    path = cluster.config.resolve_path("edited.toml")
    replace(cluster.config.document, run=replace(cluster.config.run, **changes)).save(path)
    return Config.load(path)


def test_wait_exports_no_failed_run_whose_servers_have_restarted(tmp_path):
    """WRONG-84"""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=5)) as cluster:
        wait_for_round_zero(cluster)
        write_failure_file(tmp_path, "training diverged", 0)
        config = edit_run_settings(cluster, finish_by=datetime.now(UTC))
        assert "training diverged" in run_pullpush("wait", config.path, expected_code=4).stderr
    assert read_failure_file(config) == "training diverged"
    assert not (tmp_path / "model.safetensors").exists()


def test_wait_records_the_round_of_a_failure_during_a_storage_outage(tmp_path):
    """WRONG-84. With an earlier round in the file, the next reader would take the head for a resumption."""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=5)) as cluster:
        with ArrayWorker(TENSORS, cluster.config.path, index=0) as worker, contextlib.suppress(RunFailedError):
            while current := worker.begin_round():
                worker.parameters += 1 if current.number <= 2 else np.nan
                worker.finish_round(500, 1.0)
        for name in ("replica-0", "replica-1"):
            cluster.processes[name].kill()
        run_pullpush("wait", cluster.config.path, expected_code=4)
    assert (tmp_path / "failure.txt").read_text().endswith("last round: 2\n")


def test_check_uses_the_settings_of_round_zero(tmp_path):
    """WRONG-85"""

    def get_estimate(findings):
        [finding] = [finding for finding in findings if finding.topic == "disk"]
        return finding.message.partition(" need ")[2]

    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=1000, snapshot_interval=1)) as cluster:
        wait_for_round_zero(cluster)
        with Client(cluster.config.path) as client:
            wait_until(lambda: all(status and status.head for status in client.get_replica_statuses().values()))
        expected_estimate = get_estimate(run_checks(cluster.config, 180))
        findings = run_checks(edit_run_settings(cluster, snapshot_interval=256, rounds=10), 180)
    assert get_estimate(findings) == expected_estimate
    errors = [finding.message for finding in findings if finding.level == "error"]
    assert any("run.rounds = 10, but the run started with 1000" in message for message in errors)


def test_workers_fails_if_its_scripts_leave_a_run_that_needs_them(tmp_path):
    """WRONG-87"""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=5)) as cluster:
        wait_for_round_zero(cluster)
        result = run_pullpush("workers", cluster.config.path, "--", sys.executable, "-c", "", expected_code=6)
    assert "worker-0 exited with code 0 before the final model" in result.stderr
