"""A resumption waits for a slow worker 0, says so, and interrupts no worker's data preparation."""

import os
import subprocess
import sys

import pytest

from tests.cli.commands import run_pullpush

TRAINING_SCRIPT = """
import os, pathlib, time
import numpy as np
import pullpush

if os.environ["RANK"] in os.environ.get("BLOCKED_RANKS", ""):
    time.sleep(float(os.environ.get("BLOCKED_SECONDS", 3600)))
    pathlib.Path("unblocked").touch()
if cache := os.environ.get("CACHE", "").format(**os.environ):
    if not os.path.exists(cache):
        with open(cache, "w") as file:
            time.sleep(3)
            file.write("complete")
if os.environ["RANK"] == "0":
    time.sleep(float(os.environ.get("DELAY_SECONDS", 0)))
with pullpush.ArrayWorker({"weight": np.full(4, float(os.environ.get("VALUE", 0)), "f")}) as worker:
    while current := worker.begin_round():
        if current.number == int(os.environ.get("FAILING_ROUND", 2)):
            raise pullpush.ConfigError(f"stopped in round {current.number}")
        worker.finish_round(1, 1.0)
"""
SHORT_INTERVAL_LAUNCHER = """
import runpy
from pullpush.launcher import initial_model

initial_model._NOTICE_SECONDS = 0.2
runpy.run_module("pullpush.cli", run_name="__main__")
"""
SHORT_TIMEOUT_LAUNCHER = """
import runpy
from pullpush.launcher.processes import ManagedProcess

wait = ManagedProcess.wait
ManagedProcess.wait = lambda self, timeout_seconds=None: wait(self, timeout_seconds and min(timeout_seconds, 0.5))
runpy.run_module("pullpush.cli", run_name="__main__")
"""
OPTIONS = ["--workers=3", "--quorum=1", "--rounds=5", "--local-steps=1", "--no-etcd", "--output-directory=out"]
ARGUMENTS = ["run", *OPTIONS, sys.executable, "train.py"]


def stop_and_resume_run(directory, launcher=SHORT_INTERVAL_LAUNCHER, **variables):
    (directory / "train.py").write_text(TRAINING_SCRIPT)
    run_pullpush(*ARGUMENTS, cwd=directory, expected_code=2)
    command = [sys.executable, "-c", launcher, *ARGUMENTS]
    environment = os.environ | variables
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True, timeout=180).stderr


@pytest.mark.xfail(strict=True, reason="HANG-92: a blocked worker 0 is indistinguishable from one that prepares data")
def test_run_resumes_without_workers_that_block_before_their_worker(tmp_path):
    variables = {"BLOCKED_RANKS": "0,1", "BLOCKED_SECONDS": "15", "FAILING_ROUND": "3"}
    output = stop_and_resume_run(tmp_path, SHORT_TIMEOUT_LAUNCHER, **variables)
    assert not (tmp_path / "unblocked").exists()
    assert "Resuming without comparing" in output
    assert "stopped in round 3" in output


def test_slow_first_worker_is_compared(tmp_path):
    output = stop_and_resume_run(tmp_path, BLOCKED_RANKS="1,2", DELAY_SECONDS="1", VALUE="7")
    assert "Waiting for worker 0" in output
    assert "other initial values" in output


def test_first_worker_that_is_slower_than_the_others_is_compared(tmp_path):
    assert "other initial values" in stop_and_resume_run(tmp_path, DELAY_SECONDS="2", VALUE="7")


@pytest.mark.parametrize("cache", ["{RANK}.cache", "shared.cache"])
def test_comparison_leaves_no_partial_cache(tmp_path, cache):
    output = stop_and_resume_run(tmp_path, SHORT_TIMEOUT_LAUNCHER, CACHE=cache, VALUE="7")
    assert {path.read_text() for path in tmp_path.glob("*.cache")} == {"complete"}
    assert "other initial values" in output
