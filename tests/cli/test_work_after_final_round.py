"""A launcher waits for what a script does after its loop, even without servers, and reports a failure."""

import contextlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings
from pullpush.errors import PostProcessingError
from pullpush.launcher.deploy import leader_probe
from pullpush.launcher.deploy.host import run_workers
from pullpush.launcher.local.local_cluster import LocalCluster
from tests.cli.commands import run_pullpush, wait_until

SCRIPT = """
import pathlib, sys, time, numpy, pullpush
path = pathlib.Path(sys.argv[1])
with pullpush.ArrayWorker({"weight": numpy.zeros(3, "float32")}, "cluster.toml") as worker:
    while worker.begin_round():
        worker.finish_round(worker.config.run.local_steps, 0.1)
is_restart = path.exists()
path.write_text("restarted" if is_restart else "finished")
while not path.with_name("stopped").exists():
    time.sleep(0.05)
time.sleep(2)
path.with_name("completed").touch()
sys.exit(0 if is_restart else int(sys.argv[2]))
"""
STRAGGLER = """
import os, pathlib, sys, time
if os.environ["RANK"] == "1":
    time.sleep(120)
    pathlib.Path(sys.argv[1]).write_text("not ended")
    sys.exit()
"""


@pytest.mark.parametrize("exit_code", [0, 1])
def test_script_is_neither_ended_nor_restarted_once_the_servers_have_stopped(tmp_path, monkeypatch, exit_code):
    result_path = tmp_path / "result"
    tensors = {"weight": np.zeros(3, np.float32)}
    with (
        ThreadPoolExecutor() as executor,
        start_array_cluster(tmp_path / "run", tensors, RunSettings(rounds=1)) as cluster,
    ):
        config = Config.load(cluster.config.path)
        command = [sys.executable, "-c", SCRIPT, str(result_path), str(exit_code)]
        result = executor.submit(run_workers, config, "127.0.0.1", command)
        try:
            wait_until(result_path.exists)
            cluster.stop()
            replace(config.document, run=replace(config.run, finish_by=datetime.now(UTC))).save(config.path)
            monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
        finally:
            (tmp_path / "stopped").touch()
        error = pytest.raises(PostProcessingError, match="worker-0 exited with code 1 after it had the final model")
        with error if exit_code else contextlib.nullcontext():
            result.result()
    assert result_path.read_text() == "finished" and (tmp_path / "completed").exists()


def test_straggler_is_ended_once_the_run_has_finished_and_no_leader_answers(tmp_path, monkeypatch):
    result_path = tmp_path / "result"
    monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
    tensors = {"weight": np.zeros(3, np.float32)}
    run = RunSettings(rounds=1, quorum=1)
    with (
        ThreadPoolExecutor() as executor,
        start_array_cluster(tmp_path / "run", tensors, run, worker_count=2) as cluster,
    ):
        command = [sys.executable, "-c", STRAGGLER + SCRIPT, str(result_path), "0"]
        result = executor.submit(run_workers, cluster.config, "127.0.0.1", command)
        try:
            wait_until(result_path.exists)
            cluster.stop()
        finally:
            (tmp_path / "stopped").touch()
        result.result()
    assert result_path.read_text() == "finished" and (tmp_path / "completed").exists()


def test_script_that_gets_the_final_model_during_the_probe_is_not_ended(tmp_path, monkeypatch):
    def answer_after_the_final_model(monitor):
        (tmp_path / "probed").touch()
        wait_until((tmp_path / "final").exists)
        return True

    script = """
import os, pathlib, time
from pullpush import worker_status
worker_status.record_start()
with worker_status.record_wait("training"):
    while os.environ["RANK"] == "1" and not os.path.exists("probed"):
        time.sleep(0.05)
    worker_status.record_final_model()
if os.environ["RANK"] == "1":
    pathlib.Path("final").touch()
    time.sleep(2)
    pathlib.Path("completed").touch()
"""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(leader_probe.OverdueMonitor, "is_leader_absent", answer_after_the_final_model)
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=2) as cluster:
        run_workers(cluster.config, "127.0.0.1", [sys.executable, "-c", script])
    assert (tmp_path / "completed").exists()


def test_local_run_waits_for_post_processing_however_long_it_takes(tmp_path):
    launcher = """
import runpy, time, types
from pullpush.launcher.local import local_run
local_run.time = types.SimpleNamespace(time=time.time, monotonic=lambda: 10_000 * time.monotonic())
runpy.run_module("pullpush.cli", run_name="__main__")
"""
    options = ["--workers=1", "--rounds=1", "--no-etcd", f"--output-directory={tmp_path}"]
    command = [sys.executable, "-c", SCRIPT, tmp_path / "result", "0"]
    with subprocess.Popen([sys.executable, "-c", launcher, "run", *options, *command]) as process:
        try:
            wait_until((tmp_path / "model.safetensors").exists)
        finally:
            (tmp_path / "stopped").touch()
    assert process.returncode == 0 and (tmp_path / "completed").exists()


@pytest.mark.parametrize(
    "statement", ["raise pullpush.ConfigError('no test set')", "import os; os.kill(os.getpid(), 9)"]
)
def test_local_run_exports_its_model_and_reports_failed_post_processing(tmp_path, statement):
    script = SCRIPT.partition("is_restart")[0] + f"path.open('a').write('finished')\n{statement}"
    options = ["--workers", 1, "--rounds", 1, "--no-etcd", "--output-directory", tmp_path]
    result = run_pullpush("run", *options, sys.executable, "-c", script, tmp_path / "result", expected_code=10)
    assert "after it had the final model" in result.stderr and "Model:" in result.stdout
    assert (tmp_path / "result").read_text() == "finished" and not (tmp_path / "failure.txt").exists()


def test_repeated_run_succeeds_only_once_its_post_processing_has(tmp_path):
    script = "import os; exec(os.environ['BEFORE'])" + SCRIPT.partition("is_restart")[0] + "exec(os.environ['AFTER'])"
    options = ["--workers", 1, "--rounds", 1, "--no-etcd", "--resume", "--output-directory", tmp_path]
    arguments = ["run", *options, sys.executable, "-c", script, tmp_path / "result"]
    for before, after, expected_code in [
        ("", "os.unlink(os.environ['PULLPUSH_STATUS_FILE']); sys.exit(1)", 10),
        ("1 / 0", "", 10),
        ("", "path.write_text('saved')", 0),
        ("", "path.write_text('repeated')", 0),
    ]:
        run_pullpush(*arguments, env=os.environ | {"BEFORE": before, "AFTER": after}, expected_code=expected_code)
    assert (tmp_path / "result").read_text() == "saved"


LATE_CRASH = """
import os, pathlib, sys, time, numpy, pullpush
directory, crash_count = pathlib.Path(sys.argv[1]), int(sys.argv[2])
if os.environ["RANK"] == "1" and len(list(directory.glob("crash-*"))) < crash_count:
    while not (directory / sys.argv[3]).exists():
        time.sleep(0.05)
    (directory / f"crash-{os.getpid()}").touch()
    sys.exit(1)
with pullpush.ArrayWorker({"weight": numpy.zeros(3, "f")}) as worker:
    while current := worker.begin_round():
        worker.finish_round(current.local_steps, 1.0)
(directory / f"saved-{worker.index}").touch()
"""


@pytest.mark.parametrize("crash_count", [1, 99])
def test_script_that_fails_after_the_final_round_is_started_once_more(tmp_path, crash_count):
    """WRONG-1064"""
    run = RunSettings(rounds=1, quorum=1, deadline_seconds=0.1)
    with start_array_cluster(tmp_path / "run", {"weight": np.zeros(3, np.float32)}, run, worker_count=2) as cluster:
        error = pytest.raises(PostProcessingError, match="worker-1 exited with code 1")
        with error if crash_count > 1 else contextlib.nullcontext():
            arguments = [str(tmp_path), str(crash_count), "saved-0"]
            run_workers(cluster.config, "127.0.0.1", [sys.executable, "-c", LATE_CRASH, *arguments])
    assert (tmp_path / "saved-1").exists() == (crash_count == 1)
    assert len(list(tmp_path.glob("crash-*"))) == min(crash_count, 2)


def test_local_run_completes_the_work_of_a_script_that_fails_after_the_final_round(tmp_path):
    """WRONG-1064"""
    options = ["--workers", 2, "--quorum", 1, "--rounds", 1, "--no-etcd", "--output-directory", tmp_path / "run"]
    run_pullpush("run", *options, sys.executable, "-c", LATE_CRASH, tmp_path, 1, "saved-0")
    assert (tmp_path / "saved-1").exists() and any(tmp_path.glob("crash-*"))
