"""LOSS-28: servers that start without their data directory commit no round a second time."""

import contextlib
import shutil

import pytest

from pullpush.client import Client
from pullpush.errors import UnavailableError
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
        is_settled = all(status.is_ready or "is not mounted" in (status.problem or "") for status in statuses)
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
            assert all("resume --round 0" in (status.problem or "") for status in wait_for_startup(client))
            run_pullpush("resume", cluster_file, "--round", 0)
            run_pullpush("workers", cluster_file, "--host", "gpu", "--", *SCRIPT)
        with start_server(cluster_file):
            assert client.get_head().round == 3
