"""WRONG-223: `check` passes only once it has compared round 0 with the operator's files."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from pullpush.config import Config, RunSettings
from pullpush.inspection.server_health import probe_servers
from pullpush.launcher.deploy import preflight
from pullpush.launcher.local.local_cluster import LocalCluster
from tests.cli.commands import wait_until


@pytest.fixture
def cluster(tmp_path):
    """Every server is ready, but round 0 cannot commit while `stale.toml`, which one replica reads, differs."""
    with LocalCluster.create(tmp_path, RunSettings(rounds=3, quorum=2), worker_count=3) as cluster:
        config = cluster.config
        pullpush.save_model(config.initial_model_path, {"weight": np.zeros(4, np.float32)})
        replace(config.document, run=replace(config.run, quorum=1)).save(tmp_path / "stale.toml")
        process = cluster.processes["replica-0"]
        process.command = [word.replace("cluster.toml", "stale.toml") for word in process.command]
        cluster.start()
        wait_until(lambda: asyncio.run(probe_servers(config)).is_ready)
        yield cluster


def read_errors(config, wait_seconds):
    findings = preflight.run_checks(config, wait_seconds)
    return " ".join(finding.message for finding in findings if finding.level == "error")


def test_run_that_cannot_start_is_an_error(cluster, monkeypatch):
    monkeypatch.setattr(preflight, "_ROUND_ZERO_TIMEOUT_SECONDS", 0)
    assert "round 0 is not committed" in read_errors(cluster.config, 0)
    wait_until(lambda: "cluster files disagree" in read_errors(cluster.config, 0))


def test_settings_are_compared_once_round_zero_commits(cluster, monkeypatch):
    config = cluster.config

    async def probe_and_update_stale_file(config):
        health = await probe_servers(config)
        cluster.config.document.save(config.resolve_path("stale.toml"))
        return health

    monkeypatch.setattr(preflight, "probe_servers", probe_and_update_stale_file)
    edited = Config(replace(config.document, run=replace(config.run, rounds=6)), config.path)
    assert "run.rounds" in read_errors(edited, 180)
