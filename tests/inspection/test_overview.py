"""What `status` makes of the leader's view, and what the reading commands load."""

import shutil
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.client import Client
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.inspection.metrics import RunCollector
from pullpush.inspection.overview import Overview, estimate_remaining_seconds
from pullpush.inspection.overview_text import format_overview
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.messages import RunStatus
from tests.inspection.commands import read_json
from tests.inspection.test_local_directories import cluster as cluster
from tests.inspection.test_local_directories import create_stopped_run

NOW = datetime(2030, 1, 1, tzinfo=UTC)
LEADER = RunStatus(
    leader="coordinator-0",
    state="collecting",
    reason="",
    head=None,
    rounds=600,
    quorum=6,
    worker_count=8,
    contribution_count=0,
    connected_workers={},
    unreachable_servers=[],
    revoked=[],
    remaining_seconds=3000.0,
)


def test_estimated_finish_respects_the_deadline_and_is_unknown_during_a_pause():
    deadlines = [None, NOW + timedelta(hours=1), NOW + timedelta(minutes=10), NOW - timedelta(minutes=1)]
    assert [estimate_remaining_seconds(LEADER, deadline, NOW) for deadline in deadlines] == [3000, 3000, 600, 0]
    assert estimate_remaining_seconds(replace(LEADER, state="paused"), None, NOW) is None


def test_skipped_rounds_shorten_the_plan():
    overview = Overview(state="collecting", reason="", round=6, planned_rounds=463, leader=LEADER)
    assert "6 of 463; 137 skipped for finish_by" in format_overview(overview)


@pytest.mark.parametrize("command", ["--help", "status", "log", "metrics"])
def test_reading_command_imports_no_heavy_library(command):
    arguments = ["-X", "importtime", "-m", "pullpush.cli", command, Path(__file__).with_name("stored_run")]
    result = subprocess.run([sys.executable, *arguments], capture_output=True, text=True, check=True)
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert modules & {"typer", "numba", "matplotlib", "torch"} == {"typer"}


def test_exporter_follows_its_path_to_the_next_run(archive, tmp_path):
    link = tmp_path / "current"
    link.symlink_to(create_stopped_run(tmp_path / "monday", archive, [3] * 3))
    with Client(link / "cluster.toml", timeout_seconds=3) as client:
        collector = RunCollector(client, RunFiles.locate(link))
        with start_array_cluster(tmp_path / "tuesday", {"weight": np.zeros(4, "f")}, RunSettings(rounds=2)) as cluster:
            with Client(cluster.config.path) as other_client:
                other_client.get_head()
            link.unlink()
            link.symlink_to(tmp_path / "tuesday")
            collector.refresh()
            collector._client.close()
    assert collector.registry.get_sample_value("pullpush_round") == 0


def test_exporter_goes_on_after_the_run_gave_up_rounds_that_it_saw(tmp_path):
    tensors = {"weight": np.zeros(4, "f")}

    def train_until(cluster, last_round):
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round().number <= last_round:
                worker.finish_round(1, 1.0)

    with start_array_cluster(tmp_path, tensors, RunSettings(rounds=9, local_steps=1)) as cluster:
        train_until(cluster, 1)
        with Client(cluster.config.path, timeout_seconds=3) as client:
            collector = RunCollector(client, RunFiles.locate(tmp_path))
            cluster.stop()
            shutil.rmtree(tmp_path / "data")
            cluster.start()
            train_until(cluster, 2)
            collector.refresh()
            collector._client.close()
    assert collector.registry.get_sample_value("pullpush_round") == 2


def test_status_finds_the_leader_that_took_over_during_its_probes(cluster, monkeypatch):
    get_status = Client.get_status

    def fail_once(client):
        monkeypatch.setattr(Client, "get_status", get_status)
        raise UnavailableError("no coordinator leads the run")

    monkeypatch.setattr(Client, "get_status", fail_once)
    assert read_json("status", cluster.config.path)["leader"]


def test_left_out_workers_metric_is_absent_while_no_round_can_be_read(tmp_path):
    """WRONG-124"""
    with (
        LocalCluster.create(tmp_path, RunSettings(rounds=2), worker_count=2) as cluster,
        Client(cluster.config.path, timeout_seconds=0) as client,
    ):
        registry = RunCollector(client, RunFiles.locate(tmp_path)).registry
    assert registry.get_sample_value("pullpush_workers", {"site": "a"}) == 2
    assert registry.get_sample_value("pullpush_left_out_workers", {"site": "a"}) is None
