"""A launcher restarts a script that makes no progress in its loop, and no other."""

import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.launcher import script_monitor
from pullpush.launcher.deploy.host import run_workers
from pullpush.launcher.script_monitor import ScriptMonitor, ScriptPolicy
from pullpush.worker_status import WorkerStatus
from tests.cli.commands import run_pullpush, wait_until

HANGING_SCRIPT = """
import os, pathlib, signal, sys, time, numpy, pullpush
marker = pathlib.Path("hung")
with pullpush.ArrayWorker({"weight": numpy.zeros(3, "f")}) as worker:
    while current := worker.begin_round():
        if current.number == 2 and not marker.exists():
            marker.touch()
            exec(sys.argv[1])
        worker.finish_round(current.local_steps, 1.0)
"""
STOP_WHILE_WAITING = "worker._upload_until_commit = lambda *_: os.kill(os.getpid(), signal.SIGSTOP)"
SLOW_SCRIPT = """
import os, time, numpy, pullpush
with open("starts", "a") as file:
    file.write("start\\n")
with pullpush.ArrayWorker({"weight": numpy.zeros(3, "f")}) as worker:
    while current := worker.begin_round():
        worker.is_round_over(0)
        time.sleep(6)
        for step_count in range(1, 60):
            worker.is_round_over(step_count)
            time.sleep(0.1)
        while not os.path.exists("stopped"):
            worker.is_round_over(step_count)
            time.sleep(0.1)
        worker.finish_round(current.local_steps, 1.0)
    time.sleep(6)
"""


@pytest.mark.parametrize("hang", ["time.sleep(600)", "while True: pass", STOP_WHILE_WAITING])
def test_local_run_restarts_a_hung_worker(tmp_path, hang):
    options = ["--workers", 1, "--rounds", 3, "--no-etcd", "--step-timeout-seconds", 3]
    result = run_pullpush("run", *options, sys.executable, "-c", HANGING_SCRIPT, hang, cwd=tmp_path, timeout=180)
    assert "worker-0 has made no progress for 3 s" in result.stderr


def test_workers_restarts_a_hung_worker(tmp_path):
    with start_array_cluster(tmp_path, {"weight": np.zeros(3, np.float32)}, RunSettings(rounds=3)) as cluster:
        command = [sys.executable, "-c", HANGING_SCRIPT, "time.sleep(600)"]
        arguments = ["workers", cluster.config.path, "--step-timeout-seconds", 3, "--", *command]
        assert "worker-0 has made no progress for 3 s" in run_pullpush(*arguments, cwd=tmp_path, timeout=180).stderr


def test_outage_start_up_long_round_and_post_processing_are_no_hang(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    tensors = {"weight": np.zeros(3, np.float32)}
    with ThreadPoolExecutor() as executor, start_array_cluster(tmp_path, tensors, RunSettings(rounds=1)) as cluster:
        command = [sys.executable, "-c", SLOW_SCRIPT]
        policy = ScriptPolicy(step_timeout_seconds=4)
        result = executor.submit(run_workers, cluster.config, "127.0.0.1", command, policy)
        try:
            status_path = tmp_path / "data" / "worker-0.status"
            wait_until(lambda: status_path.exists() and '"has_stepped":true' in status_path.read_text())
            cluster.stop()
            (tmp_path / "stopped").touch()
            wait_until(lambda: '"waiting"' in status_path.read_text())
            waiting_at = status_path.stat().st_mtime
            wait_until(lambda: status_path.stat().st_mtime > waiting_at + 6)
        finally:
            (tmp_path / "stopped").touch()
            cluster.start()
        result.result()
    assert (tmp_path / "starts").read_text() == "start\n"


class SilentProcess:
    name = "worker-0"
    is_running = True

    def __init__(self, status, clock):
        self.read_status = lambda: status
        self.read_heartbeat = lambda: 0
        self.killed_at = []
        self.kill = lambda: self.killed_at.append(clock.now)


def list_kill_times(monkeypatch, status, *, timeout_seconds=None, pause_seconds=None, is_finished=False, gap_seconds=1):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(script_monitor, "time", clock)
    process = SilentProcess(status, clock)
    monitor = ScriptMonitor([process], ScriptPolicy(step_timeout_seconds=timeout_seconds), lambda _: None)
    while clock.now < 6000:
        clock.now += gap_seconds
        monitor.kill_hung_scripts(pause_seconds, is_run_finished=is_finished)
    return process.killed_at


def test_default_timeout_doubles_and_allows_for_the_declared_pauses(monkeypatch):
    status = WorkerStatus(pid=1, phase="training", has_stepped=True)
    assert list_kill_times(monkeypatch, status) == pytest.approx([1800, 5400], abs=5)
    assert list_kill_times(monkeypatch, status, pause_seconds=3000) == pytest.approx([4800], abs=5)
    assert list_kill_times(monkeypatch, status, timeout_seconds=2500) == pytest.approx([2500, 5000], abs=5)


def test_time_in_which_the_launcher_was_suspended_does_not_count(monkeypatch):
    assert (
        list_kill_times(
            monkeypatch, WorkerStatus(pid=1, phase="training", has_stepped=True), timeout_seconds=60, gap_seconds=1000
        )
        == []
    )


@pytest.mark.parametrize(
    "status",
    [
        None,
        WorkerStatus(),
        WorkerStatus(pid=1, phase="idle", has_stepped=True),
        WorkerStatus(pid=1, phase="closed"),
        WorkerStatus(pid=1, phase="training", has_final_model=True),
    ],
)
def test_script_outside_of_its_loop_has_no_timeout(monkeypatch, status):
    assert list_kill_times(monkeypatch, status, timeout_seconds=1, is_finished=True) == []


@pytest.mark.parametrize("phase", ["starting", "idle"])
def test_start_up_has_a_timeout_only_after_the_run_has_finished(monkeypatch, phase):
    status = WorkerStatus(pid=1, phase=phase)
    assert list_kill_times(monkeypatch, status, timeout_seconds=1) == []
    assert list_kill_times(monkeypatch, status, timeout_seconds=1, is_finished=True)[0] == pytest.approx(1800, abs=5)
