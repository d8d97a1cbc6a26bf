"""A worker 0 that blocks before its Worker does not block a resumption, and a slow script is still compared."""

import json
import os
import subprocess
import sys

from tests.cli.commands import run_pullpush

TRAINING_SCRIPT = """
import os, time
import numpy as np
import pullpush

if os.environ["RANK"] in os.environ.get("BLOCKED_RANKS", ""):
    time.sleep(3600)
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
from pullpush.launcher.local import local_run

local_run._MIN_PROBE_INTERVAL_SECONDS = 0.2
runpy.run_module("pullpush.cli", run_name="__main__")
"""
OPTIONS = ["--workers=3", "--quorum=1", "--rounds=5", "--local-steps=1", "--no-etcd", "--output-directory=out"]
ARGUMENTS = ["run", *OPTIONS, sys.executable, "train.py"]


def stop_and_resume_run(directory, capture_seconds=None, **variables):
    (directory / "train.py").write_text(TRAINING_SCRIPT)
    run_pullpush(*ARGUMENTS, cwd=directory, expected_code=2)
    path = directory / "out" / "launch.json"
    record = json.loads(path.read_text())
    record.pop("capture_seconds", None)  # Earlier releases did not write it.
    path.write_text(json.dumps(record | ({"capture_seconds": capture_seconds} if capture_seconds else {})))
    command = [sys.executable, "-c", SHORT_INTERVAL_LAUNCHER, *ARGUMENTS]
    environment = os.environ | variables
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True, timeout=180).stderr


def test_run_resumes_without_workers_that_block_before_their_worker(tmp_path):
    output = stop_and_resume_run(tmp_path, BLOCKED_RANKS="0,1", FAILING_ROUND="3")
    assert "Resuming without comparing" in output
    assert "stopped in round 3" in output


def test_slow_first_worker_is_compared_unless_another_overtakes_it(tmp_path):
    output = stop_and_resume_run(tmp_path, BLOCKED_RANKS="1,2", DELAY_SECONDS="1", VALUE="7")
    assert "Waiting for worker 0" in output
    assert "other initial values" in output


def test_first_worker_that_was_slow_in_the_first_launch_is_compared(tmp_path):
    assert "other initial values" in stop_and_resume_run(tmp_path, capture_seconds=90, DELAY_SECONDS="2", VALUE="7")
