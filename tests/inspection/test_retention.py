"""The replicas delete a round only after an archive has reproduced it."""

import contextlib
import shutil

import msgspec
import numpy as np
import pytest
import torch

import pullpush
from harness.clusters import start_array_cluster
from pullpush.client.reader import RunReader
from pullpush.config import RunSettings
from pullpush.errors import ConfigError, DeletedRoundError, IntegrityError
from pullpush.protocol.records import NO_RETENTION, AttemptId, Retention
from pullpush.storage.store import Store
from tests.cli.commands import run_pullpush, start_pullpush, wait_until
from tests.inspection.histories import read_files

TENSORS = {"weight": np.zeros(1000, np.float32)}


@pytest.fixture
def cluster(tmp_path):
    """A finished run of 40 rounds whose servers are still up."""
    run = RunSettings(rounds=40, local_steps=1, snapshot_interval=4)
    with start_array_cluster(tmp_path / "run", TENSORS, run) as cluster:
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.parameters += 1
                worker.finish_round(1, 1.0)
        wait_until(lambda: all(list_kept_rounds(cluster, index) == [*range(41)] for index in range(3)))
        yield cluster


def list_kept_rounds(cluster, replica_index):
    paths = cluster.config.get_data_directory(f"replica-{replica_index}").glob("rounds/*")
    return sorted({int(path.name[:8]) for path in paths if path.suffix.startswith((".aggregate", ".snapshot"))})


def test_archive_with_a_valid_checksum_on_wrong_content_deletes_nothing(cluster, tmp_path):
    store = Store(tmp_path / "archive")
    with pullpush.Client(cluster.config.path) as client:
        client.archive(store.directory)
        commit = store.read_record(20).commit
        part = store.read_snapshot_part(commit, 0)
        part[-1] ^= 1  # In the velocity, which no model hash covers.
        store.write_snapshot_part(commit, 0, [part])
        with pytest.raises(IntegrityError, match="snapshot of round 20 differs"):
            client.archive(store.directory, keep_rounds=1)
    assert [list_kept_rounds(cluster, index) for index in range(3)] == [[*range(41)]] * 3


def test_replicas_refuse_a_retention_of_another_history_or_too_near_the_head(cluster):
    with pullpush.Client(cluster.config.path) as client:
        records = client.get_records()
        reader = client._reader
        for first in (AttemptId(20, "1-other"), records[24].commit.id, records[19].commit.id):
            assert not reader.run_coroutine(reader.replicas.send_retention(Retention(first, "archive")))
    assert [list_kept_rounds(cluster, index) for index in range(3)] == [[*range(41)]] * 3


def test_replicas_that_were_down_or_return_empty_keep_the_same_rounds(cluster, tmp_path):
    expected_rounds = [0, *range(20, 41)]
    with pullpush.Client(cluster.config.path) as client:

        def is_settled():
            statuses = client.get_replica_statuses().values()
            is_healthy = all(status and status.is_ready and not status.problem for status in statuses)
            return is_healthy and all(list_kept_rounds(cluster, index) == expected_rounds for index in range(3))

        cluster.processes["replica-2"].kill()
        client.archive(tmp_path / "archive", keep_rounds=1)
        assert list_kept_rounds(cluster, 0) == expected_rounds
        cluster.start()
        wait_until(is_settled)
        cluster.processes["replica-0"].kill()
        shutil.rmtree(cluster.config.get_data_directory("replica-0"))
        cluster.start()
        wait_until(is_settled)
        assert Store(cluster.config.get_data_directory("replica-0")).list_rounds() == set(range(41))
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            assert worker.verified_commit.round == 40


def test_gate_reads_deleted_rounds_from_the_archive(cluster, tmp_path):
    def distance(model, _):
        return (model.weight.mean() - target).abs()

    with pullpush.Client(cluster.config.path) as client:
        target = client.get_model(8)["weight"].mean()
        with contextlib.chdir(cluster.config.path.parent):
            client.archive("../archive", keep_rounds=1)
    model = torch.nn.ParameterDict({"weight": torch.zeros(1000)})
    list(pullpush.evaluate_commits(model, [], cluster.config.path, metric=distance, lower_is_better=True))
    assert "in round 8" in run_pullpush("wait", cluster.config.path, expected_code=9).stderr
    run_pullpush("export", cluster.config.path, "--best", cwd=tmp_path)
    assert (tmp_path / "best.safetensors").read_bytes() == (tmp_path / "run" / "best.safetensors").read_bytes()
    shutil.rmtree(tmp_path / "archive")
    assert "the best round, 8, could not be" in run_pullpush("wait", cluster.config.path, expected_code=9).stderr


def test_deleted_rounds_are_never_taken_for_archived_in_another_place(cluster, tmp_path):
    with pullpush.Client(cluster.config.path) as client:
        client.archive(tmp_path / "archive", keep_rounds=1)
        with pytest.raises(ConfigError, match="deleted rounds 1 to 19"):
            client.archive(tmp_path / "other")
        assert not (tmp_path / "other").exists()
        (tmp_path / "archive/rounds/00000003.record").unlink()
        client.archive(tmp_path / "archive")
        next(tmp_path.glob("archive/rounds/00000003.*.aggregate")).unlink()
        with pytest.raises(IntegrityError, match=r"round 3 of .* is damaged; the replicas have deleted"):
            client.archive(tmp_path / "archive")


def test_destination_that_is_no_separate_durable_copy_deletes_nothing(cluster, tmp_path):
    # As in a deployment, the operator's directory does not contain the replicas' directories.
    operator_directory = tmp_path / "operator"
    shutil.copytree(cluster.config.credentials_directory, operator_directory / "credentials")
    with pullpush.Client(shutil.copy(cluster.config.path, operator_directory)) as client:
        for url in ("memory://night", f"simplecache::file://{tmp_path}/archive"):
            with pytest.raises(ConfigError, match="in memory or behind a local cache"):
                client.archive(url, keep_rounds=1)
        with pytest.raises(ConfigError, match="where this run is read from"):
            client.archive(cluster.config.get_data_directory("replica-1"), keep_rounds=1)
    assert [list_kept_rounds(cluster, index) for index in range(3)] == [[*range(41)]] * 3


def test_destination_that_another_run_has_begun_to_fill_is_refused(cluster, tmp_path):
    store = Store(tmp_path / "archive")
    store.create()
    store.write_file("archive.json", [msgspec.json.encode({"round": 3, "model_hash": "other"})])
    with pullpush.Client(cluster.config.path) as client, pytest.raises(ConfigError, match="already holds another run"):
        client.archive(store.directory, keep_rounds=1)


def test_follower_does_not_write_into_an_archive_that_replaced_its_own(archive, tmp_path):
    destination = tmp_path / "latest"
    expected_files = read_files(archive)
    with (
        start_array_cluster(tmp_path / "run", TENSORS, RunSettings(rounds=3, local_steps=1)) as cluster,
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
        start_pullpush("archive", cluster.config.path, destination, "--follow") as follower,
    ):
        wait_until((destination / "rounds/00000000.record").exists)
        destination.rename(tmp_path / "moved")
        archive.rename(destination)
        while worker.begin_round():
            worker.finish_round(1, 1.0)
        assert follower.wait() == 5
    assert read_files(destination) == expected_files


def test_round_that_is_deleted_during_a_read_names_the_archive(cluster, tmp_path, monkeypatch):
    with pullpush.Client(cluster.config.path) as client:
        client.archive(tmp_path / "archive", keep_rounds=1)
    wait_until(lambda: all(1 not in list_kept_rounds(cluster, index) for index in range(3)))
    cluster.stop()
    stale_results = [NO_RETENTION]
    get_retention = RunReader.get_retention
    monkeypatch.setattr(
        RunReader, "get_retention", lambda reader: stale_results.pop() if stale_results else get_retention(reader)
    )
    with pullpush.Client(cluster.config.path) as client, pytest.raises(DeletedRoundError, match="archive"):
        client.get_model(1)
    assert not stale_results
