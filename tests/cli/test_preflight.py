"""What `pullpush check` concludes from a cluster file."""

import itertools
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.inspection.server_health import ServerHealth
from pullpush.launcher.deploy.preflight import (
    check_certificates,
    check_deadline,
    check_disks,
    check_placement,
    estimate_replica_bytes,
)
from pullpush.launcher.topology import plan_servers
from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Commit, Record
from pullpush.storage.store import Store
from pullpush.transport.certificate_authority import create_credentials
from tests.cli.commands import wait_until


def create_config(directory, *, quorum=None, moved=(), removed=()):
    ports = itertools.count(7400)
    servers = plan_servers({site: [f"server-{site}"] for site in "abcd"}, True, lambda _: next(ports))
    document = ClusterFile(
        run=RunSettings(rounds=1000, quorum=quorum),
        servers=tuple(
            replace(server, site="a") if server.name in moved else server
            for server in servers
            if server.name not in removed
        ),
        workers=tuple(WorkerGroup(host=f"gpu-{site}", site=site, count=64) for site in "abcd"),
    )
    return Config(document, directory / "cluster.toml")


@pytest.mark.parametrize(
    ("change", "expected_level", "expected_text"),
    [
        ({}, "ok", "survives the loss of any one of 4 sites"),
        ({"moved": ["replica-1"]}, "error", "losing site a leaves 1 of 3 replica servers (2 needed)"),
        ({"moved": ["etcd-2"]}, "error", "1 of 3 etcd servers"),
        ({"removed": ["coordinator-1", "coordinator-2"]}, "error", "0 of 1 coordinator servers"),
        ({"quorum": 193}, "error", "192 workers for a quorum of 193"),
        ({"quorum": 143}, "warning", "the filter may leave out 50"),
        ({"removed": ["aggregator-3"]}, "warning", "site d has no aggregator"),
    ],
)
def test_placement(tmp_path, change, expected_level, expected_text):
    finding = check_placement(create_config(tmp_path, **change))[0]
    assert finding.level == expected_level
    assert expected_text in finding.message


def test_revoked_workers_do_not_count_toward_the_quorum(tmp_path):
    finding = check_placement(create_config(tmp_path), range(64, 128))[0]
    assert (finding.level, finding.message) == ("error", "losing site a leaves 128 workers for a quorum of 142")


def test_deadline_and_the_clocks_that_it_depends_on(tmp_path):
    document = create_config(tmp_path).document
    now = datetime.now(UTC)
    config = Config(replace(document, run=replace(document.run, finish_by=now)), tmp_path / "cluster.toml")
    health = ServerHealth(clock_offsets={"coordinator-0": 0.1, "coordinator-1": -300})
    passed, skewed = check_deadline(config, health, now + timedelta(seconds=1))
    assert (passed.level, skewed.level) == ("error", "warning")
    assert "server-b differs from this machine's by -300 s" in skewed.message


def test_certificate_expiry(tmp_path):
    config = create_config(tmp_path)
    create_credentials(config)
    times = [datetime.now(UTC) + timedelta(days=days) for days in (0, 350, 366)]
    assert [next(check_certificates(config, time)).level for time in times] == ["ok", "warning", "error"]


@pytest.mark.parametrize(("free_bytes", "expected_level"), [(22e9, "error"), (25e9, "warning"), (27e9, "ok")])
def test_disk_space_for_a_night(tmp_path, free_bytes, expected_level):
    """1,000 rounds at the 3 download bits of 256 workers need 9.8 GB, and their 63 snapshots 12.6 GB."""
    layout = Layout([TensorSpec("weight", "float32", (25_000_000,))])
    statuses = {"replica-0": ReplicaStatus(head=None, is_ready=True, problem=None, free_bytes=int(free_bytes))}
    (finding,) = check_disks(create_config(tmp_path), layout, statuses)
    assert finding.level == expected_level


@pytest.mark.parametrize(("missing_rounds", "expected_level"), [((), "ok"), (((0, 895),), "error")])
def test_disk_space_includes_the_rounds_that_a_replica_has_yet_to_copy(tmp_path, missing_rounds, expected_level):
    layout = Layout([TensorSpec("weight", "float32", (25_000_000,))])
    commit = Commit(round=900, attempt="a", parent_hash="", model_hash="", schedule_round=900)
    head = Record(commit=commit, config_hash="", committed_at=0)
    status = ReplicaStatus(head, True, None, int(20e9), missing_rounds=missing_rounds)
    (finding,) = check_disks(create_config(tmp_path), layout, {"replica-0": status})
    assert finding.level == expected_level


@pytest.mark.parametrize(("local_free_bytes", "expected_levels"), [(60e9, ["error"]), (500e9, ["ok"] * 3)])
def test_replicas_on_one_file_system_share_its_free_space(tmp_path, monkeypatch, local_free_bytes, expected_levels):
    """WRONG-117. With other free space, the local directories are only copies."""
    config = create_config(tmp_path)
    layout = Layout([TensorSpec("weight", "float32", (25_000_000,))])
    status = ReplicaStatus(head=None, is_ready=True, problem=None, free_bytes=int(60e9))
    statuses = {replica.name: status for replica in config.get_servers("replica")}
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=local_free_bytes))
    assert [finding.level for finding in check_disks(config, layout, statuses)] == ["ok"] * 3
    for name in statuses:
        config.get_data_directory(name).mkdir(parents=True)
    assert [finding.level for finding in check_disks(config, layout, statuses)] == expected_levels


def test_disk_estimate_bounds_what_a_replica_stores(tmp_path):
    tensors = {"weight": np.zeros(500_000, np.float32)}
    with start_array_cluster(tmp_path, tensors, RunSettings(rounds=9, snapshot_interval=4)) as cluster:
        with ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.parameters += 1
                worker.finish_round(500, 1.0)
        store = Store(cluster.config.get_data_directory("replica-0"))
        wait_until(lambda: store.find_last_round() == 9)
    stored_bytes = sum(path.stat().st_size for path in store.directory.rglob("*"))
    assert stored_bytes <= estimate_replica_bytes(cluster.config, worker.layout, 0) <= 1.3 * stored_bytes


def test_disk_estimate_includes_the_rule_state_and_the_buffers(tmp_path):
    tensors = {f"weight{index}": np.zeros(4, np.float32) for index in range(200)} | {"counts": np.zeros(9000, np.int64)}
    with start_array_cluster(tmp_path, tensors, RunSettings(rounds=2, quorum=1), worker_count=9) as cluster:
        with ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.finish_round(500, 1.0)
        store = Store(cluster.config.get_data_directory("replica-0"))
        wait_until(lambda: store.find_last_round() == 2 and len(list(store.rounds_directory.glob("*.filter"))) == 1)
    stored_bytes = sum(path.stat().st_size for path in store.directory.rglob("*"))
    peak_bytes = stored_bytes + next(store.rounds_directory.glob("00000002.*.filter")).stat().st_size
    assert peak_bytes <= estimate_replica_bytes(cluster.config, worker.layout, 0) <= 1.5 * peak_bytes
