"""A host starts from a read-only directory of symbolic links, as Kubernetes mounts a Secret."""

import contextlib
import os
import shutil
import subprocess

import pytest

from pullpush.client import Client
from tests.cli.commands import PULLPUSH, SCRIPT, reserve_port_range, run_pullpush, wait_until
from tests.cli.test_missing_data_directory import wait_for_startup

# Without this capability, file modes apply to root too.
COMMAND = [*(["setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"] if os.geteuid() == 0 else []), *PULLPUSH]


def mount_secret(bundle, directory, version):
    """Creates or updates `directory` as the kubelet does, and returns its cluster file."""
    directory.mkdir(exist_ok=True)
    directory.chmod(0o755)
    shutil.copytree(bundle, directory / f"..{version}")
    (directory / "..data_tmp").symlink_to(f"..{version}")
    (directory / "..data_tmp").replace(directory / "..data")
    for path in bundle.iterdir():
        with contextlib.suppress(FileExistsError):
            (directory / path.name).symlink_to(f"..data/{path.name}")
    for path in (directory, *(directory / f"..{version}").rglob("*"), directory / f"..{version}"):
        path.chmod(0o555 if path.is_dir() else 0o444)
    return directory / "cluster.toml"


@contextlib.contextmanager
def start_command(*arguments):
    with subprocess.Popen([*COMMAND, *arguments]) as process:
        try:
            yield process
        finally:
            process.terminate()


def stop_host(cluster_file):
    return subprocess.run([*COMMAND, "stop", cluster_file], check=True, capture_output=True, text=True).stdout


@pytest.fixture
def cluster_file(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    path = tmp_path / "night" / "cluster.toml"
    with reserve_port_range() as port:
        hosts = ["--servers", "a=127.0.0.2", "--workers", "a=gpu"]
        run_pullpush("init", path, "--rounds", 3, "--first-port", port, *hosts, "--", *SCRIPT)
        yield path


def test_servers_and_workers_run_and_an_unmounted_disk_starts_no_second_history(tmp_path, cluster_file):
    bundles = cluster_file.with_name("bundles")
    worker_file = mount_secret(bundles / "gpu", tmp_path / "worker-secret", 1)  # Its data directory is read-only too.
    disk = tmp_path / "disk"
    cluster_file.write_text(cluster_file.read_text().replace('data_directory = "data"', f'data_directory = "{disk}"'))
    run_pullpush("init", cluster_file)
    server_file = mount_secret(bundles / "127.0.0.2", tmp_path / "server-secret", 1)
    gate = tmp_path / "gate"
    with Client(cluster_file, timeout_seconds=180) as client:
        with start_command("server", server_file) as server:
            with start_command("workers", worker_file, "--", *SCRIPT, "--gate", gate) as workers:
                wait_until(lambda: client.get_head().round == 2)
                assert stop_host(worker_file) == "Stopped: workers\n" and workers.wait() == 143
            mount_secret(bundles / "127.0.0.2", server_file.parent, 2)
            with start_command("workers", worker_file, "--", *SCRIPT) as workers:
                assert workers.wait() == 0
            head = client.get_head()
            assert stop_host(server_file) == "Stopped: server\n" and server.wait() == 143
        disk.rename(tmp_path / "unmounted")
        with start_command("server", server_file):
            assert not any(status.is_ready or status.head for status in wait_for_startup(client))
        shutil.rmtree(disk)
        (tmp_path / "unmounted").rename(disk)
        with start_command("server", server_file):
            assert all(status.is_ready for status in wait_for_startup(client))
            assert client.get_head() == head
