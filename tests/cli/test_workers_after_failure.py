"""HANG-221: `workers` reports a failed run although its servers were stopped before the scripts exited."""

import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import RunFailedError
from pullpush.launcher.deploy import leader_probe
from pullpush.launcher.deploy.host import run_workers
from pullpush.transport.credentials import get_host_identity
from tests.cli.commands import wait_until
from tests.cli.test_host_outcomes import SCRIPT, TENSORS, assign_hosts


@pytest.fixture
def events(monkeypatch):
    messages = []
    monkeypatch.setattr(leader_probe, "log_event", lambda message, *_: messages.append(message))
    return messages


@pytest.fixture
def cluster(tmp_path):
    run = RunSettings(rounds=50, quorum=1, deadline_seconds=0.1)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster:
        yield cluster


def fail_run(config):
    with pytest.raises(RunFailedError), pullpush.ArrayWorker(TENSORS, config.path, index=0) as worker:
        while worker.begin_round():
            worker.parameters[:] = np.float32(1e9)
            worker.finish_round(500, 1.0)


@pytest.mark.parametrize("after_stop", ["sys.exit(1)", "pass", "create_worker()", "time.sleep(600)"])
def test_workers_reports_the_failure_after_the_servers_have_stopped(tmp_path, monkeypatch, cluster, events, after_stop):
    config = assign_hosts(cluster, "ab")
    with ThreadPoolExecutor() as executor:
        command = [sys.executable, "-c", SCRIPT, str(tmp_path), "pass", after_stop]
        result = executor.submit(run_workers, config, "b", command)
        try:
            wait_until((tmp_path / "started").exists)
            fail_run(config)
            wait_until(lambda: "the run has failed" in events, 60)
            cluster.stop()
            if after_stop == "time.sleep(600)":  # A script that is in its own code runs until the deadline.
                replace(config.document, run=replace(config.run, finish_by=datetime.now(UTC))).save(config.path)
            if after_stop in ("create_worker()", "time.sleep(600)"):
                monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
        finally:
            (tmp_path / "stopped").touch()
        with pytest.raises(RunFailedError, match="the run failed: round"):
            result.result()


def test_failure_is_forgotten_once_the_operator_has_cleared_it(cluster, events):
    config = assign_hosts(cluster, "ab")
    with closing(leader_probe.CoordinatorLink(config, [get_host_identity("b")])) as link:
        fail_run(config)
        wait_until(lambda: link.failure, 60)
        cluster.stop()
        cluster.start()
        with pullpush.Client(config.path, timeout_seconds=180) as client:
            client.retry()
        wait_until(lambda: not link.failure)
        cluster.stop()
        link.check_failure()
