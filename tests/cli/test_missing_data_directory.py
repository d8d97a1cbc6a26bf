"""LOSS-28: servers that start without their data directory commit no round a second time."""

import contextlib
import re
import shutil

import pytest

from pullpush.client import Client
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Commit, Record, Resumption
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.replica.readiness_proofs import find_missing_proof
from tests.cli.commands import SCRIPT, reserve_port_range, run_pullpush, start_pullpush, wait_until


@contextlib.contextmanager
def start_server(cluster_file):
    with start_pullpush("server", cluster_file, "--host", "127.0.0.2") as server:
        yield
        server.terminate()
        server.wait(120)


def wait_for_startup(client):
    """Returns the replicas' statuses once each is ready or reports the missing rounds."""

    def read_statuses():
        statuses = [status for status in client.get_replica_statuses().values() if status]
        pattern = re.compile("is not mounted.*resume --round 0")
        is_settled = all(status.is_ready or pattern.search(status.problem or "") for status in statuses)
        return len(statuses) == 3 and is_settled and statuses

    return wait_until(read_statuses)


@pytest.fixture
def cluster_file(tmp_path):
    """That of a stopped deployment on one host, with three rounds."""
    path = tmp_path / "night" / "cluster.toml"
    with reserve_port_range() as port:
        hosts = ["--servers", "a=127.0.0.2", "--workers", "a=gpu"]
        run_pullpush("init", path, "--rounds", 3, "--first-port", port, *hosts, "--", *SCRIPT)
        with start_server(path):
            run_pullpush("workers", path, "--host", "gpu", "--", *SCRIPT)
        yield path


def test_run_waits_for_its_data_directory_and_keeps_its_rounds(cluster_file, tmp_path):
    data_directory = cluster_file.with_name("data")
    with Client(cluster_file, timeout_seconds=180) as client:
        head = client.get_head()
        data_directory.rename(tmp_path / "disk")
        with start_server(cluster_file):
            assert not any(status.is_ready or status.head for status in wait_for_startup(client))
            with Client(cluster_file, timeout_seconds=1) as reader, pytest.raises(UnavailableError):
                reader.get_head()
        shutil.rmtree(data_directory)
        (tmp_path / "disk").rename(data_directory)
        with start_server(cluster_file):
            assert all(status.is_ready for status in wait_for_startup(client))
            assert client.get_head() == head


def test_resume_gives_up_the_rounds_of_a_lost_data_directory(cluster_file):
    shutil.rmtree(cluster_file.with_name("data"))
    with Client(cluster_file, timeout_seconds=180) as client:
        with start_server(cluster_file):
            assert all("is not mounted" in (status.problem or "") for status in wait_for_startup(client))
            run_pullpush("resume", cluster_file, "--round", 0)
            run_pullpush("workers", cluster_file, "--host", "gpu", "--", *SCRIPT)
        with start_server(cluster_file):
            assert client.get_head().round == 3


@pytest.mark.parametrize(
    ("marked_rounds", "must_wait"),
    [
        ((5, 5, 4), True),  # Two hosts lack their disks, and the third lags.
        ((5, None, 4), True),  # The second is an empty replacement that has copied the third's rounds.
        ((9, 4, 4), True),  # LOSS-31: the second is restored from an image, with its marker.
        ((5, 4, 4), True),
        ((4, None, None), False),
    ],
)
def test_replicas_wait_if_a_majority_may_have_stored_a_missing_round(tmp_path, marked_rounds, must_wait):
    head = Record(commit=Commit(round=4, attempt="a", parent_hash="", model_hash=""), config_hash="", committed_at=0)
    statuses = {
        f"replica-{index}": ReplicaStatus(
            head=head, is_ready=False, problem=None, free_bytes=0, marked_position=number and (0, number)
        )
        for index, number in enumerate(marked_rounds)
    }
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=1) as cluster:
        assert bool(find_missing_proof(ReplicaView(cluster.config, statuses), None)) == must_wait


def test_marker_of_an_unknown_generation_counts_even_if_its_number_is_lower(tmp_path):
    """LOSS-40: replica-2 missed the second `resume`, which knew nothing of the first."""
    commit = Commit(round=4, attempt="a", parent_hash="", model_hash="")
    head = Record(commit=commit, config_hash="", committed_at=0, generation=9)
    resumption = Resumption(9, 2, 0, frozenset())
    statuses = {
        f"replica-{index}": ReplicaStatus(head, False, None, 0, resumption=resumption, marked_position=position)
        for index, position in enumerate([(7, 20), (7, 20), (9, 4)])
    }
    with LocalCluster.create(tmp_path, RunSettings(rounds=30), worker_count=1) as cluster:
        assert "round 20 is no longer" in (find_missing_proof(ReplicaView(cluster.config, statuses), None) or "")


def test_replicas_that_cannot_write_their_markers_never_create_their_directories(cluster_file, tmp_path):
    for index in range(3):  # Unlike a directory's mode, this also stops root.
        path = cluster_file.with_name(f"replica-{index}.head")
        path.unlink(missing_ok=True)
        path.mkdir()
    data_directory = cluster_file.with_name("data")
    data_directory.rename(tmp_path / "disk")
    result = run_pullpush("server", cluster_file, "--host", "127.0.0.2", expected_code=1, timeout=60)
    assert "replica-0.head" in result.stderr
    shutil.rmtree(data_directory)
    (tmp_path / "disk").rename(data_directory)

    def read_restarted_statuses():
        statuses = list(client.get_replica_statuses().values())
        has_restarted = all(
            status and status.head_round < 3 and (status.is_ready or ".head" in (status.problem or ""))
            for status in statuses
        )
        return has_restarted and statuses

    with start_server(cluster_file), Client(cluster_file, timeout_seconds=180) as client:
        assert all(status.is_ready for status in wait_for_startup(client))
        assert client.get_head().round == 3
        for directory in data_directory.glob("replica-*"):
            directory.rename(tmp_path / directory.name)
        assert not any(status.is_ready for status in wait_until(read_restarted_statuses))


def test_marker_of_a_round_that_resume_gave_up_stops_nothing(tmp_path):
    head = Record(commit=Commit(round=4, attempt="a", parent_hash="", model_hash=""), config_hash="", committed_at=0)
    resumption = Resumption(9, 4, 0, frozenset())
    statuses = {
        f"replica-{index}": ReplicaStatus(head, False, None, 0, resumption=resumption, marked_position=(0, number))
        for index, number in enumerate([4, 4, 7])
    }
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=1) as cluster:
        assert find_missing_proof(ReplicaView(cluster.config, statuses), None) is None
