"""An archive describes the run as it was, whoever else writes to it, and a run can be restored from it."""

import fcntl
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.client.reader import RunReader
from pullpush.config import Config, RunSettings
from tests.cli.commands import wait_until
from tests.cli.test_stale_servers import read_status
from tests.inspection.commands import read_json, run_command

TENSORS = {"weight": np.zeros(4, np.float32)}


def commit_round(cluster):
    with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
        worker.begin_round()
        worker.finish_round(10, 1.0)


@pytest.fixture
def cluster(tmp_path):
    run = RunSettings(rounds=9, local_steps=10, quorum=1, deadline_seconds=0.1)
    with start_array_cluster(tmp_path / "run", TENSORS, run, worker_count=2, algorithm=AlgorithmSettings()) as cluster:
        wait_until(lambda: (status := read_status(cluster)) and status.head)
        yield cluster


def test_replicas_restored_from_an_archive_keep_a_revocation_that_is_in_no_record(cluster, tmp_path):
    """SECURITY-20"""
    run_command("revoke", cluster.config.path, 1)
    run_command("archive", cluster.config.path, tmp_path / "archive")
    cluster.stop()
    shutil.rmtree(tmp_path / "run" / "data")
    for replica in cluster.config.get_servers("replica"):
        shutil.copytree(tmp_path / "archive", cluster.config.get_data_directory(replica.name))
    cluster.start()
    with pytest.raises(pullpush.RunFailedError, match="revoked worker 1"):
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=1).close()


def test_edit_of_fixed_settings_does_not_reach_the_archive(cluster, tmp_path):
    """WRONG-140"""
    expected = cluster.config.document
    run = replace(expected.run, rounds=50, local_steps=40, min_local_steps=20)
    replace(expected, run=run, algorithm=AlgorithmSettings(rule="mean", outer_rate=0.4)).save(cluster.config.path)
    run_command("archive", cluster.config.path, tmp_path / "archive")
    assert [Config.load(path).document for path in (tmp_path / "archive").glob("*.toml")] == [expected]


def test_second_archive_command_waits_for_the_first(cluster, tmp_path, monkeypatch):
    """OTHER-45. The second one starts while the first has a temporary file."""
    arguments = "archive", cluster.config.path, tmp_path / "archive"
    rename, flock = Path.replace, fcntl.flock
    is_blocked_or_done = Event()
    futures = []

    def start_second_command(source, target):
        if target.suffix == ".record" and not futures:
            is_blocked_or_done.clear()
            futures.append(executor.submit(archive_run))
            futures[0].add_done_callback(lambda _: is_blocked_or_done.set())
            is_blocked_or_done.wait()
        return rename(source, target)

    def archive_run():
        with pullpush.Client(cluster.config.path) as client:
            return client.archive(tmp_path / "archive").round

    monkeypatch.setattr(Path, "replace", start_second_command)
    monkeypatch.setattr(fcntl, "flock", lambda *arguments: is_blocked_or_done.set() or flock(*arguments))
    with ThreadPoolExecutor() as executor:
        run_command(*arguments)
    assert futures[0].result() == read_json("verify", tmp_path / "archive")["round"] == 0


def test_archive_command_that_was_overtaken_by_another_succeeds(cluster, tmp_path, monkeypatch):
    """OTHER-45. The other one copies a round that committed after this one had read the head."""
    arguments = "archive", cluster.config.path, tmp_path / "archive"
    find_last_committed = RunReader.find_last_committed

    def read_before_other_command(reader):
        monkeypatch.undo()
        result = find_last_committed(reader)
        commit_round(cluster)
        run_command(*arguments)
        return result

    run_command("revoke", cluster.config.path, 1)  # Round 1 would wait for it.
    monkeypatch.setattr(RunReader, "find_last_committed", read_before_other_command)
    with pullpush.Client(cluster.config.path) as client:
        assert client.archive(tmp_path / "archive").round == 1


def test_edit_of_a_fixed_setting_to_auto_does_not_reach_the_archive(tmp_path):
    algorithm = AlgorithmSettings(outer_rate=0.5)
    with start_array_cluster(tmp_path / "run", TENSORS, RunSettings(rounds=9), algorithm=algorithm) as cluster:
        wait_until(lambda: (status := read_status(cluster)) and status.head)
        replace(cluster.config.document, algorithm=AlgorithmSettings()).save(cluster.config.path)
        run_command("archive", cluster.config.path, tmp_path / "archive")
    assert Config.load(tmp_path / "archive" / "cluster.toml").algorithm == algorithm


def test_auto_stays_in_the_archive_although_added_workers_change_its_value(tmp_path):
    with start_array_cluster(tmp_path / "run", TENSORS, RunSettings(rounds=900)) as cluster:
        wait_until(lambda: (status := read_status(cluster)) and status.head)
        document = cluster.config.document
        replace(document, workers=(*document.workers, replace(document.workers[0], count=30))).save(cluster.config.path)
        run_command("archive", cluster.config.path, tmp_path / "archive")
    assert (tmp_path / "archive" / "cluster.toml").read_bytes() == cluster.config.path.read_bytes()
