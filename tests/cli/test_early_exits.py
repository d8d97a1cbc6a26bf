"""`workers` exits with 0 only if the run does not need its scripts."""

import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import CrashLoopError, UnavailableError
from pullpush.launcher.deploy import leader_probe
from pullpush.launcher.deploy.host import run_workers
from pullpush.server.coordinator.exited_workers import ExitedWorkers
from tests.cli.commands import wait_until
from tests.cli.test_deployed_outcomes import wait_for_round_zero
from tests.cli.test_host_outcomes import SCRIPT, TENSORS, assign_hosts
from tests.inspection.histories import truncate_history


def test_early_exit_that_no_leader_confirms_is_no_success(tmp_path, monkeypatch):
    """WRONG-87"""
    monkeypatch.setattr(leader_probe, "_LEAVE_TIMEOUT_SECONDS", 0.1)
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=5)) as cluster:
        config = assign_hosts(cluster, "a")
        cluster.stop()
        with pytest.raises(UnavailableError, match="no leader said"):
            run_workers(config, "a", ["true"])


def test_worker_that_returned_counts_after_a_restart_of_the_coordinators(tmp_path):
    """WRONG-87"""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=5, quorum=2), worker_count=3) as cluster:
        config = assign_hosts(cluster, "abc")
        names = [server.name for server in config.get_servers("coordinator")]
        run_workers(config, "a", ["true"])
        assert any(ExitedWorkers(config, name).indices for name in names)
        with pullpush.ArrayWorker(TENSORS, config.path, index=0):
            wait_until(lambda: not any(ExitedWorkers(config, name).indices for name in names))
        cluster.stop()
        cluster.start()
        wait_for_round_zero(cluster)
        run_workers(config, "b", ["true"])


@pytest.mark.xfail(strict=True, reason="WRONG-87: coordinators do not replicate the exited workers")
def test_exit_counts_after_the_coordinators_have_lost_their_files(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=5, quorum=2), worker_count=3) as cluster:
        config = assign_hosts(cluster, "abc")
        run_workers(config, "a", ["true"])
        cluster.stop()
        for path in config.resolve_path(config.run.data_directory).glob("*.exited-workers"):
            path.unlink()
        cluster.start()
        wait_for_round_zero(cluster)
        with pytest.raises(CrashLoopError, match="leaves 1 workers for a quorum of 2"):
            run_workers(config, "b", ["true"])


@pytest.mark.parametrize(
    "before_stop", ["pass", "import pullpush.config_error_file as file; file.record_final_round()"]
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
            wait_until(lambda: any("given up the final round" in event for event in events), 60)
        finally:
            (tmp_path / "stopped").touch()
        with pytest.raises(CrashLoopError, match="leaves 0 workers"):
            result.result()
