"""`init`, `server`, `check`, `workers` and `wait` on several hosts, which are loopback addresses here."""

import contextlib
import json
import shutil
import subprocess

import pytest

from pullpush.cli.bundles import load_certificate
from pullpush.client import Client
from pullpush.config import Config
from tests.cli.commands import (
    PULLPUSH,
    SCRIPT,
    find_child,
    read_rounds,
    reserve_port_range,
    run_pullpush,
    start_pullpush,
    wait_until,
)

SERVER_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
WORKER_HOSTS = ["gpu-a", "gpu-b", "gpu-c"]
ADDED_WORKER = '\n[[workers]]\nhost = "gpu-d"\nsite = "a"\n'


@pytest.fixture
def init_arguments(tmp_path):
    with reserve_port_range() as first_port:
        arguments = ["init", tmp_path / "nuit d'été" / "cluster.toml", "--rounds", 4, "--first-port", first_port]
        for site, server_host, worker_host in zip("abc", SERVER_HOSTS, WORKER_HOSTS, strict=True):
            arguments += ["--servers", f"{site}={server_host}", "--workers", f"{site}={worker_host}"]
        yield [*arguments, "--", *SCRIPT]


def list_files(directory):
    return {path.name for path in directory.rglob("*") if path.is_file()}


def read_findings(cluster_file):
    result = subprocess.run([*PULLPUSH, "check", cluster_file, "--json"], capture_output=True, text=True)
    document = json.loads(result.stdout)
    assert result.returncode == (not document["passed"])
    return document


def read_errors(cluster_file):
    return [finding for finding in read_findings(cluster_file)["findings"] if finding["level"] == "error"]


def test_bundles_hold_only_what_their_host_needs_and_follow_edits(init_arguments):
    run_pullpush(*init_arguments)
    cluster_file = init_arguments[1]
    bundles, credentials = cluster_file.with_name("bundles"), cluster_file.with_name("credentials")
    assert list_files(bundles / "gpu-b") == {"cluster.toml", "ca.pem", "worker-1.pem"}
    assert list_files(bundles / "127.0.0.3") == {
        *("cluster.toml", "initial.safetensors", "ca.pem", "etcd-ca.pem", "log-client.pem", "sketch.seed"),
        *(f"{role}-{role}-1.pem" for role in ("coordinator", "aggregator", "replica", "etcd")),
    }
    assert all(path.stat().st_mode & 0o077 == 0 for path in bundles.glob("*/credentials/*"))
    issued = {path.name: path.read_bytes() for path in credentials.iterdir()}
    run_pullpush(*init_arguments)

    text = cluster_file.read_text()
    cluster_file.write_text((text + ADDED_WORKER).replace("127.0.0.4", "127.0.0.5"), "utf-8-sig", newline="\r\n")
    assert "differs from these options" in run_pullpush(*init_arguments, expected_code=2).stderr
    run_pullpush("init", cluster_file)
    assert list_files(bundles / "gpu-d") == {"cluster.toml", "ca.pem", "worker-3.pem"}
    assert Config.load(bundles / "gpu-a" / "cluster.toml").document == Config.load(cluster_file).document
    assert [name for name in issued if (credentials / name).read_bytes() != issued[name]] == ["etcd-etcd-2.pem"]
    assert "127.0.0.5" in str(load_certificate(bundles / "127.0.0.5" / "credentials" / "etcd-etcd-2.pem").extensions)
    assert "has no ca.key" in run_pullpush("init", bundles / "127.0.0.2" / "cluster.toml", expected_code=2).stderr


def test_hosts_run_from_their_bundles_and_the_cluster_changes_during_the_run(init_arguments, tmp_path):
    run_pullpush(*init_arguments)
    cluster_file, gate = init_arguments[1], tmp_path / "gate"

    def copy_bundle(host):
        shutil.copytree(cluster_file.with_name("bundles") / host, tmp_path / host, dirs_exist_ok=True)
        return tmp_path / host / "cluster.toml"

    def start_workers(host):
        return stack.enter_context(start_pullpush("workers", copy_bundle(host), "--", *SCRIPT, "--gate", gate))

    assert [each["message"].split()[0] for each in read_errors(cluster_file)] == SERVER_HOSTS
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(start_pullpush("server", copy_bundle(host))) for host in SERVER_HOSTS]
        wait_until(lambda: read_findings(cluster_file)["passed"])
        topics = [each["topic"] for each in read_findings(cluster_file)["findings"] if each["level"] == "ok"]
        assert topics == ["placement", "certificates", *["reachability", "link"] * 3, *["disk"] * 3]
        duplicate = run_pullpush("server", tmp_path / SERVER_HOSTS[0] / "cluster.toml", expected_code=2)
        assert "already running" in duplicate.stderr

        workers = [start_workers(host) for host in WORKER_HOSTS]
        client = stack.enter_context(Client(cluster_file, timeout_seconds=180))
        wait_until(lambda: client.get_head().round == 2)
        for server, name in zip(servers, ("replica-0", "etcd-1"), strict=False):
            child = find_child(server, name)
            child.kill()
            wait_until(lambda: find_child(server, name) not in (None, child))  # noqa: B023 - called at once

        servers[2].kill()
        text = cluster_file.read_text().replace("[run]", "[run]\nquorum = 4").replace("127.0.0.4", "127.0.0.5")
        cluster_file.write_text(text + ADDED_WORKER)
        run_pullpush("init", cluster_file)
        for host in (*SERVER_HOSTS[:2], *WORKER_HOSTS):
            copy_bundle(host)
        stack.enter_context(start_pullpush("server", copy_bundle("127.0.0.5")))
        wait_until(lambda: not any(each["topic"] == "reachability" for each in read_errors(cluster_file)))
        workers.append(start_workers("gpu-d"))
        wait_until(lambda: '"quorum": 4' in run_pullpush("status", cluster_file, "--json").stdout)
        gate.touch()
        assert json.loads(run_pullpush("wait", cluster_file, "--json").stdout)["rounds"] == 4
        assert read_rounds(cluster_file.parent)[-1]["contributors"] == [0, 1, 2, 3]
        assert [worker.wait() for worker in workers] == [0] * 4
        wait_until(lambda: all(status and status.head.round == 4 for status in client.get_replica_statuses().values()))
        servers[0].terminate()
        assert servers[0].wait() == 143


def test_host_commands_name_their_problem(init_arguments):
    run_pullpush(*init_arguments)
    cluster_file = init_arguments[1]
    worker_file = cluster_file.with_name("bundles") / "gpu-a" / "cluster.toml"
    for arguments, expected_code, expected_text in [
        (["server", cluster_file], 2, "give --host with one of 127.0.0.2"),
        (["server", cluster_file, "--host", "gpu-z"], 2, "has no host 'gpu-z'"),
        (["server", worker_file], 2, "has no server on gpu-a"),
        (["workers", worker_file, "--host", "gpu-b", "true"], 2, "worker-1.pem is missing"),
        (["workers", worker_file, "false"], 6, "failed 5 times in a row; worker-0 exited with code 1"),
        (["init", cluster_file.with_name("other.toml")], 2, "give --servers, --workers and --rounds"),
    ]:
        assert expected_text in run_pullpush(*arguments, expected_code=expected_code).stderr
