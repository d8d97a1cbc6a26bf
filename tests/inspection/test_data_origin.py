"""While no replica answers, only the directory that the servers use can state the head."""

import shutil
import socket

import pytest

import pullpush
from pullpush.config import Config
from pullpush.errors import ConfigError, UnavailableError
from pullpush.launcher.deploy import host
from pullpush.server.replica.head_marker import HeadMarker
from tests.inspection.histories import truncate_history
from tests.inspection.test_local_directories import cluster as cluster
from tests.inspection.test_local_directories import create_stopped_run


@pytest.fixture
def run(archive, tmp_path, monkeypatch):
    """A run that `pullpush server` served up to round 5."""
    monkeypatch.setattr(host, "_supervise", lambda *_, **__: None)
    directory = create_stopped_run(tmp_path / "run", archive, [5] * 3)
    (directory / "credentials" / "run.id").write_text("first")
    serve_directory(directory)
    return directory


def serve_directory(directory):
    config = Config.load(directory / "cluster.toml")
    host.run_servers(config, config.get_servers("replica")[0].host)


def read_head_round(directory):
    with pullpush.Client(directory / "cluster.toml", timeout_seconds=0) as client:
        return client.get_head().round


def test_copy_serves_its_rounds_but_no_head_until_servers_use_it(run, tmp_path):
    copy = shutil.copytree(run, tmp_path / "copy")
    with pullpush.Client(copy / "cluster.toml", timeout_seconds=0) as client:
        for read in (client.get_head, client.get_model, lambda: client.get_model(6)):
            with pytest.raises(UnavailableError, match="is a copy"):
                read()
        assert client.export(tmp_path / "model.safetensors", 5).round == 5
        assert len(list(client.verify())) == 6
    serve_directory(copy)
    assert read_head_round(copy) == read_head_round(run.rename(tmp_path / "renamed")) == 5


def test_directory_that_ends_before_a_head_marker_has_no_head(run):
    """WRONG-119: the old files under the mount point of a disk that is not mounted."""
    with pullpush.Client(run / "cluster.toml", timeout_seconds=0) as client:
        HeadMarker(client.config, "replica-0").record_head(client.get_head())
    assert read_head_round(run) == 5
    for directory in run.glob("data/replica-*"):
        truncate_history(directory, 4)
    with pytest.raises(UnavailableError, match="ends at round 4"):
        read_head_round(run)


def test_reader_finds_the_head_markers_of_a_bundle_with_an_absolute_data_directory(run, tmp_path):
    """WRONG-222"""
    path = run / "cluster.toml"
    path.write_text(path.read_text().replace('data_directory = "data"', f'data_directory = "{run}/data"'))
    bundle = shutil.copytree(run, tmp_path / "bundle", ignore=shutil.ignore_patterns("data"))
    serve_directory(bundle)
    with pullpush.Client(path, timeout_seconds=0) as client:
        HeadMarker(Config.load(bundle / "cluster.toml"), "replica-0").record_head(client.get_head())
    assert read_head_round(run) == 5
    for directory in run.glob("data/replica-*"):
        truncate_history(directory, 4)
    with pytest.raises(UnavailableError, match="ends at round 4"):
        read_head_round(run)


def test_directory_of_a_replaced_host_has_no_head(run):
    path = run / "cluster.toml"
    path.write_text(path.read_text().replace(Config.load(path).get_servers("replica")[0].host, "127.0.0.77"))
    with pytest.raises(UnavailableError, match="is a copy"):
        read_head_round(run)


def test_directory_of_an_earlier_release_has_a_head_only_on_its_machine(run):
    for path in run.glob("data/*.origin"):
        path.unlink()
    assert read_head_round(run) == 5
    next(run.glob("data/server-*.lock")).write_text("1 another-machine")
    with pytest.raises(UnavailableError, match="is a copy"):
        read_head_round(run)


def test_directory_of_another_run_is_refused(run):
    (run / "credentials" / "run.id").write_text("second")
    with pytest.raises(ConfigError, match=r"another run\.id"):
        read_head_round(run)


def test_directory_has_no_head_while_its_host_name_leads_to_another_machine(run, monkeypatch):
    address = "192.0.2.1"  # Reserved for documentation. No socket gets it.
    resolve = socket.getaddrinfo

    def resolve_elsewhere(host, port, *arguments, **options):
        if options.get("type") == socket.SOCK_DGRAM:
            return [(socket.AF_INET, socket.SOCK_DGRAM, 0, "", (address, 0))]
        return resolve(host, port, *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_elsewhere)
    monkeypatch.setattr("pullpush.storage.data_origin._is_local_address", lambda _: False)
    assert read_head_round(run) == 5  # The server had a loopback address, and this reader shares its file system.
    serve_directory(run)
    assert read_head_round(run) == 5
    address = "192.0.2.2"
    with pytest.raises(UnavailableError, match="is a copy"):
        read_head_round(run)


def test_directory_has_no_head_once_a_reader_has_seen_a_later_round(cluster, tmp_path):
    original = shutil.copytree(tmp_path / "run", tmp_path / "original", ignore=shutil.ignore_patterns("data"))
    with pullpush.Client(cluster.config.path) as client:
        for index in range(3):
            client.archive(directory := original / "data" / f"replica-{index}")
            truncate_history(directory, 2)
    with pullpush.Client(original / "cluster.toml") as client:
        assert client.get_head().round == 5
    cluster.stop()
    with pytest.raises(UnavailableError, match="may have later rounds"):
        read_head_round(original)


ANOTHER_MACHINE = pytest.mark.xfail(strict=True, reason="WRONG-27: nothing shows that a remote copy has taken over")


@pytest.mark.parametrize("is_visible", [True, pytest.param(False, marks=ANOTHER_MACHINE)])
def test_directory_has_no_head_once_servers_use_its_copy_at_the_same_address(run, tmp_path, is_visible):
    copy = shutil.copytree(run, tmp_path / "copy")
    current_path = run if is_visible else run.rename(tmp_path / "hidden")
    serve_directory(copy)
    current_path.rename(run)
    assert read_head_round(run) == 5
    for directory in run.glob("data/replica-*"):
        truncate_history(directory, 2)
    assert read_head_round(copy) == 5
    with pytest.raises(UnavailableError, match="may have later rounds"):
        read_head_round(run)
    (copy / "data" / "run.id").write_text("second")
    assert read_head_round(run) == 2


def test_directory_has_no_head_after_its_copy_with_later_rounds_was_renamed(run, archive, tmp_path, monkeypatch):
    copy = shutil.copytree(run, tmp_path / "copy")

    def commit_round(*_, **__):
        for directory in copy.glob("data/replica-*"):
            shutil.copytree(archive, directory, dirs_exist_ok=True)

    serve_directory(copy)
    copy = copy.rename(tmp_path / "trial")
    assert read_head_round(run) == 5
    monkeypatch.setattr(host, "_supervise", commit_round)
    serve_directory(copy)
    assert read_head_round(copy.rename(tmp_path / "renamed")) == 6
    with pytest.raises(UnavailableError, match="may have later rounds"):
        read_head_round(run)
