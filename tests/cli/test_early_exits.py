"""WRONG-87: a script that exits before the final model is an error, unless the operator allows it."""

import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import EarlyExitError
from pullpush.launcher.deploy import leader_probe
from pullpush.launcher.deploy.host import run_workers
from tests.cli.commands import run_pullpush, wait_until
from tests.cli.test_host_outcomes import SCRIPT, TENSORS, assign_hosts
from tests.inspection.histories import truncate_history

LEAVING_SCRIPT = """
import os, sys, numpy, pullpush
if os.environ["RANK"] == "1":
    exec(sys.argv[1])
    sys.exit(0)
with pullpush.ArrayWorker({"weight": numpy.zeros(3, "f")}) as worker:
    while current := worker.begin_round():
        worker.finish_round(current.local_steps, 1.0)
"""


@pytest.mark.parametrize("has_leader", [False, True])
def test_early_exit_fails_whatever_the_servers_know(tmp_path, has_leader):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=5, quorum=1), worker_count=3) as cluster:
        config = assign_hosts(cluster, "abc")
        if not has_leader:
            cluster.stop()
        arguments = ["workers", config.path, "--host", "a"]
        assert "--allow-early-exit" in run_pullpush(*arguments, "--", "true", expected_code=6).stderr
        run_pullpush(*arguments, "--allow-early-exit", "--", "true")


@pytest.mark.parametrize("statement", ["pass", "pullpush.ArrayWorker({'weight': numpy.zeros(3, 'f')}).close()"])
def test_early_exit_fails_although_the_other_workers_finish_the_run(tmp_path, statement):
    run = RunSettings(rounds=1, quorum=1, deadline_seconds=0.1)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster:
        config = assign_hosts(cluster, "aa")
        with pytest.raises(EarlyExitError, match="worker-1 exited with code 0 before the final model"):
            run_workers(config, "a", [sys.executable, "-c", LEAVING_SCRIPT, statement])


@pytest.mark.parametrize(("options", "expected_code"), [([], 6), (["--allow-early-exit"], 0)])
def test_local_run_exports_its_model_and_reports_an_early_exit(tmp_path, options, expected_code):
    options = ["--workers", 2, "--quorum", 1, "--rounds", 1, "--no-etcd", "--output-directory", tmp_path, *options]
    result = run_pullpush("run", *options, sys.executable, "-c", LEAVING_SCRIPT, "pass", expected_code=expected_code)
    assert "Model:" in result.stdout and (tmp_path / "model.safetensors").exists()
    run_pullpush("run", *options, sys.executable, "-c", LEAVING_SCRIPT, "pass", expected_code=expected_code)


def test_wrapper_that_hides_the_status_file_is_no_early_exit(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=1)) as cluster:
        command = ["env", "-u", "PULLPUSH_STATUS_FILE", sys.executable, "-c", LEAVING_SCRIPT]
        run_pullpush("workers", cluster.config.path, "--", *command)


@pytest.mark.parametrize(
    "before_stop", ["pass", "pullpush.worker_status.record_start(); pullpush.worker_status.record_final_model()"]
)
def test_run_is_unfinished_again_after_a_resume_gives_up_its_final_round(tmp_path, monkeypatch, before_stop):
    """WRONG-200"""
    events = []
    monkeypatch.setattr(leader_probe, "log_event", lambda message, *_: events.append(message))
    run = RunSettings(rounds=1, quorum=1, deadline_seconds=0.1)
    with ThreadPoolExecutor() as executor, start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster:
        config = assign_hosts(cluster, "ab")
        result = executor.submit(
            run_workers, config, "b", [sys.executable, "-c", SCRIPT, str(tmp_path), before_stop, "pass"]
        )
        try:
            wait_until((tmp_path / "started").exists)
            with pullpush.ArrayWorker(TENSORS, config.path, index=0) as worker:
                worker.finish_round(worker.begin_round().local_steps, 1.0)
            wait_until(lambda: "the run has finished" in events, 60)
            cluster.stop()
            for replica in config.get_servers("replica"):
                truncate_history(config.get_data_directory(replica.name), 0)
            cluster.start(wait=False)
            with pullpush.Client(config.path, timeout_seconds=180) as client:
                client.resume(0)
                client.revoke(0)
            wait_until(lambda: any("discarded the final round" in event for event in events), 60)
        finally:
            (tmp_path / "stopped").touch()
        with pytest.raises(EarlyExitError, match="before the final model"):
            result.result()
