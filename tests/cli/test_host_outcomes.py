"""`workers` reports the run's outcome although its own scripts did not train to the end."""

import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings, WorkerGroup
from pullpush.errors import PostProcessingError, UnavailableError
from pullpush.launcher.deploy import leader_probe
from pullpush.launcher.deploy.host import run_workers
from pullpush.launcher.script_monitor import ScriptPolicy
from pullpush.transport.certificate_authority import create_credentials
from pullpush.worker.environment import select_worker_state_directory
from tests.cli.commands import wait_until
from tests.cli.test_deployed_outcomes import wait_for_round_zero

TENSORS = {"weight": np.zeros(3, np.float32)}
SCRIPT = """
import pathlib, sys, time, numpy, pullpush
directory = pathlib.Path(sys.argv[1])
def create_worker():
    return pullpush.ArrayWorker({"weight": numpy.zeros(3, "float32")})
exec(sys.argv[2])
(directory / "started").touch()
while not (directory / "stopped").exists():
    time.sleep(0.05)
time.sleep(2)
(directory / "worked").touch()
exec(sys.argv[3])
(directory / "completed").touch()
"""


def assign_hosts(cluster, hosts):
    wait_for_round_zero(cluster)
    document = cluster.config.document
    workers = tuple(WorkerGroup(host=host, site=document.workers[0].site) for host in hosts)
    create_credentials(Config(replace(document, workers=workers), cluster.config.path))
    replace(document, workers=workers).save(cluster.config.path)
    with pullpush.Client(cluster.config.path, timeout_seconds=180) as client:
        wait_until(lambda: client.get_membership().roster.hosts == tuple(hosts))
    return Config.load(cluster.config.path)


@pytest.mark.parametrize(
    ("before_stop", "after_stop", "is_overdue"),
    [
        ("pass", "create_worker()", False),
        ("worker = create_worker(); worker.begin_round()", "worker.finish_round(500, 1.0)", False),
        ("pass", "create_worker()", True),
        ("worker = create_worker(); worker.begin_round()", "worker.finish_round(500, 1.0)", True),
        ("create_worker().close()", "pass", True),
        ("create_worker().begin_round()", "pass", False),
        ("pass", "pass", False),
        ("pass", "time.sleep(60)", True),
    ],
)
def test_host_without_the_final_model_knows_that_the_run_has_finished(
    tmp_path, monkeypatch, before_stop, after_stop, is_overdue
):
    """WRONG-80 and WRONG-141. Only a script that waits for the stopped servers is ended."""
    events = []
    monkeypatch.setattr(leader_probe, "log_event", lambda message, *_: events.append(message))
    run = RunSettings(rounds=1, quorum=1, deadline_seconds=0.1)
    with ThreadPoolExecutor() as executor, start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster:
        config = assign_hosts(cluster, "ab")
        command = [sys.executable, "-c", SCRIPT, str(tmp_path), before_stop, after_stop]
        result = executor.submit(run_workers, config, "b", command, ScriptPolicy(allow_early_exit=True))
        try:
            wait_until((tmp_path / "started").exists)
            with pullpush.ArrayWorker(TENSORS, config.path, index=0) as worker:
                worker.finish_round(worker.begin_round().local_steps, 1.0)
            wait_until(lambda: "the run has finished" in events, 60)
            cluster.stop()
            if is_overdue:
                if "worker" in after_stop:  # After finish_by, a script that is not waiting yet would be an error.
                    (tmp_path / "stopped").touch()
                    wait_until((tmp_path / "worked").exists)
                    status_path = select_worker_state_directory(config) / "worker-1.status"
                    wait_until(lambda: '"waiting"' in status_path.read_text())
                replace(config.document, run=replace(config.run, finish_by=datetime.now(UTC))).save(config.path)
            monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
        finally:
            (tmp_path / "stopped").touch()
        if after_stop == "time.sleep(60)":
            with pytest.raises(PostProcessingError, match="the run has finished, but worker-1 was ended"):
                result.result()
            return
        result.result()
    assert (tmp_path / "worked").exists()
    assert (tmp_path / "completed").exists() == (after_stop == "pass")


def test_host_that_reaches_no_server_after_the_final_round_reports_no_missed_deadline(tmp_path, monkeypatch):
    """WRONG-80"""
    run = RunSettings(rounds=1, quorum=1, deadline_seconds=0.1)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster:
        config = assign_hosts(cluster, "ab")
        with pullpush.ArrayWorker(TENSORS, config.path, index=0) as worker:
            worker.finish_round(worker.begin_round().local_steps, 1.0)
        cluster.stop()
        replace(config.document, run=replace(config.run, finish_by=datetime.now(UTC))).save(config.path)
        monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
        with pytest.raises(UnavailableError, match=r"no leader said .* whether the run has finished"):
            run_workers(config, "b", [sys.executable, "-c", SCRIPT, str(tmp_path), "create_worker()", "pass"])
