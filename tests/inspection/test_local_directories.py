"""Readers of a run's own directories: backups, and runs that stopped at an inconvenient moment."""

import json
import shutil
import signal
import threading
import time

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.inspection.server_health import ServerHealth
from pullpush.launcher.deploy.revocations import find_revoked_hosts
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.messages import ReplicaStatus
from pullpush.storage.model_state import ModelState
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.store import Store
from tests.cli.commands import run_pullpush, wait_until
from tests.inspection.commands import read_json, run_command
from tests.inspection.histories import truncate_history

TENSORS = {"weight": np.zeros(4, np.float32)}


@pytest.fixture
def cluster(tmp_path):
    """A finished run of five rounds whose servers are up."""
    run = RunSettings(rounds=5, local_steps=1, snapshot_interval=1)
    with start_array_cluster(tmp_path / "run", TENSORS, run) as cluster:
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.parameters += 1
                worker.finish_round(1, 1.0)
        yield cluster


def create_stopped_run(directory, archive, heads):
    with LocalCluster.create(directory, RunSettings(rounds=9), worker_count=20) as cluster:
        for server, head_round in zip(cluster.config.get_servers("replica"), heads, strict=True):
            truncate_history(shutil.copytree(archive, cluster.config.get_data_directory(server.name)), head_round)
    return directory


def test_backup_is_verified_by_its_own_files_while_the_original_is_live(cluster, tmp_path):
    def create_backup(name, *omitted):
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
        ignore = shutil.ignore_patterns("*.tmp", "*.filter", *omitted)
        backup = shutil.copytree(tmp_path / "run", tmp_path / name, ignore=ignore)
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)
        return backup

    with pytest.raises(IntegrityError, match="aggregate cannot be read"):
        run_command("verify", create_backup("no-aggregates", "*.aggregate"))
    with pytest.raises(IntegrityError, match="record of round 2"):
        run_command("verify", create_backup("no-record", "*2.record"))
    assert read_json("verify", create_backup("older", "00000005.*"))["round"] == 4
    assert "source" not in read_json("verify", create_backup("whole"))
    assert read_json("verify", create_backup("operator", "data"))["source"] == "servers"
    (tmp_path / "run" / "launch.json").touch()
    with pytest.raises(IntegrityError, match="record of round 0"):
        run_command("verify", create_backup("no-data", "data"))


@pytest.mark.parametrize("head_round", [4, 5])
def test_run_that_stopped_before_its_snapshot_is_verified_and_archived(archive, tmp_path, head_round):
    run = create_stopped_run(tmp_path / "run", archive, [head_round] * 3)
    for path in run.glob("data/*/rounds/00000004.*.snapshot*"):
        path.unlink()
    assert read_json("verify", run)["round"] == head_round
    run_command("archive", run, tmp_path / "copy")
    assert read_json("verify", tmp_path / "copy")["round"] == head_round
    next(tmp_path.glob("copy/rounds/00000004.*.snapshot0")).unlink()
    with pytest.raises(IntegrityError, match="snapshot0"):
        run_command("verify", tmp_path / "copy")


def test_run_that_stopped_inside_a_commit_serves_its_rounds_but_no_head(archive, tmp_path):
    run = create_stopped_run(tmp_path / "run", archive, [6, 5, 5])
    with pullpush.Client(run / "cluster.toml", timeout_seconds=0) as client:
        assert client.export(tmp_path / "model.safetensors", 5).round == 5
        assert client.archive(tmp_path / "copy").round == 5
        assert [record.round for record in client.verify()] == list(range(6))
        for read in (client.get_head, client.get_model, lambda: client.get_model(6)):
            with pytest.raises(UnavailableError, match="round 6 is on a minority"):
                read()
    assert read_json("verify", tmp_path / "copy")["is_final"] is False


def test_download_ends_at_the_timeout_if_the_replicas_stop_answering(cluster, monkeypatch):
    read_snapshot_part = ReplicaSource.read_snapshot_part
    pause_times = []

    async def pause_and_read(*arguments):
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
        pause_times.append(time.monotonic())
        return await read_snapshot_part(*arguments)

    monkeypatch.setattr(ReplicaSource, "read_snapshot_part", pause_and_read)
    with pullpush.Client(cluster.config.path, timeout_seconds=3) as client, pytest.raises(UnavailableError):
        client.get_model()
    assert time.monotonic() - pause_times[0] < 15


def test_archive_keeps_a_revocation_that_is_in_no_record(tmp_path):
    run = RunSettings(rounds=5, local_steps=1, quorum=1)
    with start_array_cluster(tmp_path / "run", TENSORS, run, worker_count=2) as cluster:
        operator = shutil.copytree(tmp_path / "run", tmp_path / "operator", ignore=shutil.ignore_patterns("data"))
        with pullpush.Client(cluster.config.path) as client:
            client.get_head()
            client.revoke(1)
        # As if another machine had revoked it.
        (cluster.config.credentials_directory / "host-worker-1.revoked").unlink()
        cluster.config.document.save(cluster.config.path)
        run_command("archive", operator, tmp_path / "live")
    run_command("archive", tmp_path / "run", tmp_path / "stopped")
    run_command("archive", tmp_path / "stopped", tmp_path / "copy")
    for name in ("run", "live", "stopped", "copy"):
        assert find_revoked_hosts(Config.load(tmp_path / name / "cluster.toml")) == {"worker-1"}, name


def test_incomplete_archive_is_refused_as_a_template(archive, tmp_path):
    run_command("archive", archive, tmp_path / "copy")
    truncate_history(tmp_path / "copy", 3)
    with pytest.raises(IntegrityError, match="incomplete"):
        find_revoked_hosts(Config.load(tmp_path / "copy" / "cluster.toml"))


@pytest.mark.parametrize("is_link", [False, True])
def test_verify_names_a_data_directory_outside_the_backup(archive, tmp_path, is_link):
    run = create_stopped_run(tmp_path / "run", archive, [5] * 3)
    disk = (run / "data").rename(tmp_path / "disk")
    if is_link:
        (run / "data").symlink_to(disk)
    else:
        path = run / "cluster.toml"
        path.write_text(path.read_text().replace('data_directory = "data"', f'data_directory = "{disk}"'))
    backup = shutil.copytree(run, tmp_path / "backup", symlinks=True)
    assert read_json("verify", backup)["source"] == str(disk)
    assert f"in {disk}, since {backup} does not store them" in run_command("verify", backup)


def test_export_reports_damage_of_every_snapshot_as_such(archive, tmp_path):
    for path in archive.glob("rounds/*.snapshot0"):
        path.write_bytes(b"damaged")
    run_pullpush("export", archive, "--output", tmp_path / "model.safetensors", expected_code=5)


@pytest.mark.parametrize(("free_bytes", "expected_state"), [(0, "paused"), (10**9, "no-leader")])
def test_full_disks_without_a_leader_show_as_a_pause(archive, tmp_path, monkeypatch, free_bytes, expected_state):
    async def probe_servers(config):
        status = ReplicaStatus(head=None, is_ready=True, problem=None, free_bytes=free_bytes)
        return ServerHealth(replicas={"replica-1": status})

    monkeypatch.setattr("pullpush.inspection.overview.probe_servers", probe_servers)
    status = read_json("status", create_stopped_run(tmp_path / "run", archive, [5] * 3))
    assert status["state"] == expected_state
    assert status["reason"].startswith("the disk of replica-1 is full") == (free_bytes == 0)


def test_export_refuses_the_head_of_an_interrupted_archive_without_an_index(archive, tmp_path):
    truncate_history(archive, 4)
    (archive / "timings.jsonl").unlink()
    with pytest.raises(IntegrityError, match="incomplete"):
        run_command("export", archive, "--output", tmp_path / "model.safetensors")
    assert read_json("export", archive, "--output", tmp_path / "model.safetensors", "--round", 4)["round"] == 4


def test_backup_is_verified_only_as_far_as_a_majority_of_its_replicas_reach(cluster, tmp_path):
    """WRONG-121"""
    wait_until(lambda: len(list(tmp_path.glob("run/data/*/rounds/00000005.record"))) == 3)
    backup = shutil.copytree(tmp_path / "run", tmp_path / "backup", ignore=shutil.ignore_patterns("data"))
    for name in ("replica-0", "replica-1"):  # An archive has the layout of a replica's directory.
        run_command("archive", tmp_path / "run", backup / "data" / name)
    assert read_json("verify", backup)["round"] == 5
    truncate_history(backup / "data" / "replica-1", 3)
    assert read_json("verify", backup)["round"] == 3
    shutil.rmtree(backup / "data" / "replica-1")
    with pytest.raises(IntegrityError, match="minority of the replicas"):
        run_command("verify", backup)


def test_thread_of_an_interrupted_get_model_does_not_change_a_later_model(archive, monkeypatch):
    """WRONG-172: the thread continues between the next call's hash check and its copy of the tensors."""
    apply_aggregate, get_tensors = ModelState.apply_aggregate, ModelState.get_tensors
    is_interrupted, may_continue, has_finished = threading.Event(), threading.Event(), threading.Event()

    def interrupt_once(*_):
        if not is_interrupted.is_set():
            is_interrupted.set()
            raise KeyboardInterrupt

    def interrupt_and_apply(*arguments):
        monkeypatch.setattr(ModelState, "apply_aggregate", apply_aggregate)
        while not is_interrupted.wait(0.2):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR2)
        may_continue.wait(30)
        apply_aggregate(*arguments)
        has_finished.set()

    def get_tensors_after_thread(state):
        if threading.current_thread() is threading.main_thread():
            may_continue.set()
            assert has_finished.wait(30)
        return get_tensors(state)

    with pullpush.Client(archive) as client:
        expected = client.get_model(3)
    monkeypatch.setattr(ModelState, "apply_aggregate", interrupt_and_apply)
    monkeypatch.setattr(ModelState, "get_tensors", get_tensors_after_thread)
    previous_handler = signal.signal(signal.SIGUSR2, interrupt_once)
    try:
        with pullpush.Client(archive) as client:
            with pytest.raises(KeyboardInterrupt):
                client.get_model(3)
            np.testing.assert_equal(client.get_model(3), expected)
    finally:
        signal.signal(signal.SIGUSR2, previous_handler)


def test_pending_snapshot_is_no_defect_in_a_replica_that_was_restored_from_an_archive(archive, tmp_path):
    """WRONG-224"""
    directory = create_stopped_run(tmp_path / "run", archive, [4] * 3)
    for path in directory.glob("data/*/rounds/00000004.*.snapshot*"):
        path.unlink()
    truncate_history(archive, 2)
    index = {"round": 2, "model_hash": Store(archive).read_record(2).commit.model_hash}
    (directory / "data" / "replica-0" / "archive.json").write_text(json.dumps(index))
    assert read_json("verify", directory)["round"] == 4
