"""WRONG-80: `workers` knows that a run has finished, also after its servers have stopped."""

import sys
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings
from pullpush.launcher.deploy import leader_probe
from pullpush.launcher.deploy.host import run_workers

SCRIPT = """
import pathlib, sys, time, numpy, pullpush
path = pathlib.Path(sys.argv[1])
with pullpush.ArrayWorker({"weight": numpy.zeros(3, "float32")}, "cluster.toml") as worker:
    while worker.begin_round():
        worker.finish_round(worker.config.run.local_steps, 0.1)
is_restart = path.exists()
path.write_text("restarted" if is_restart else "finished")
time.sleep(2)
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
    poll = leader_probe.OverdueMonitor.poll

    def poll_after_deadline(monitor):
        if result_path.exists() and leader_probe.OVERDUE_INTERVAL_SECONDS:
            monkeypatch.setattr(leader_probe, "_read_head", lambda *_: None)  # No leader answers.
            monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
            if exit_code == 0:
                replace(config.document, run=replace(config.run, finish_by=datetime.now(UTC))).save(config.path)
        poll(monitor)

    monkeypatch.setattr(leader_probe.OverdueMonitor, "poll", poll_after_deadline)
    with start_array_cluster(tmp_path / "run", {"weight": np.zeros(3, np.float32)}, RunSettings(rounds=1)) as cluster:
        config = Config.load(cluster.config.path)
        run_workers(config, "127.0.0.1", [sys.executable, "-c", SCRIPT, str(result_path), str(exit_code)])
    assert result_path.read_text() == "finished"


def test_straggler_is_ended_once_the_run_has_finished_and_no_leader_answers(tmp_path, monkeypatch):
    result_path = tmp_path / "result"
    monkeypatch.setattr(leader_probe, "_read_head", lambda *_: None)
    monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
    tensors = {"weight": np.zeros(3, np.float32)}
    with start_array_cluster(tmp_path / "run", tensors, RunSettings(rounds=1, quorum=1), worker_count=2) as cluster:
        run_workers(cluster.config, "127.0.0.1", [sys.executable, "-c", STRAGGLER + SCRIPT, str(result_path), "0"])
    assert result_path.read_text() == "finished"
