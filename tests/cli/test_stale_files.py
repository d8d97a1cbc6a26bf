"""Hosts that run with an outdated or edited cluster file, through the real commands."""

import contextlib
import shutil

import psutil
import pytest

from harness.faults.cluster_files import remove_servers
from pullpush import Client, UnavailableError
from pullpush.config import Config
from pullpush.launcher.processes import ManagedProcess
from pullpush.storage.store import Store
from tests.cli.commands import PULLPUSH, SCRIPT, is_alive, reserve_port_range, run_pullpush, wait_until

SERVER_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
REPLACEMENT_HOST = "127.0.0.5"


class Deployment(contextlib.ExitStack):
    """Three server hosts on loopback, each with its own copy of its bundle."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.cluster_file = directory / "operator" / "cluster.toml"
        self.processes = {}
        arguments = ["--rounds", 4, "--first-port", self.enter_context(reserve_port_range())]
        for site, host in zip("abc", SERVER_HOSTS, strict=True):
            arguments += ["--servers", f"{site}={host}", "--workers", f"{site}=gpu-{site}"]
        run_pullpush("init", self.cluster_file, *arguments, "--", *SCRIPT)
        self.copy_bundles(*SERVER_HOSTS)
        self.callback(lambda: self.kill(*self.processes))

    def copy_bundles(self, *hosts):
        for host in hosts:
            shutil.copytree(self.cluster_file.with_name("bundles") / host, self.directory / host, dirs_exist_ok=True)

    def start(self, *hosts):
        for host in hosts:
            command = [*PULLPUSH, "server", str(self.directory / host / "cluster.toml")]
            self.processes[host] = ManagedProcess(host, command, self.directory / f"{host}.log")
            self.processes[host].start()

    def kill(self, *hosts):
        for host in hosts:
            process = self.processes.pop(host)
            descendants = psutil.Process(process.pid).children(recursive=True)
            process.kill()
            wait_until(lambda: not any(map(is_alive, descendants)))  # noqa: B023 - called at once

    def read_log(self, host):
        return (self.directory / f"{host}.log").read_text()

    def wait_for_round_0(self):
        stores = [Store(self.directory / host / "data" / f"replica-{index}") for index, host in enumerate(SERVER_HOSTS)]
        wait_until(lambda: all(store.find_last_round() == 0 for store in stores))


def test_replaced_host_that_boots_again_takes_no_part(tmp_path):
    old_host = SERVER_HOSTS[2]
    with Deployment(tmp_path) as run:
        run.start(*SERVER_HOSTS)
        run.wait_for_round_0()
        run.kill(old_host)
        old_file = shutil.copytree(run.cluster_file.parent, tmp_path / "old-operator") / "cluster.toml"
        run.cluster_file.write_text(run.cluster_file.read_text().replace(old_host, REPLACEMENT_HOST))
        run_pullpush("init", run.cluster_file)
        run.copy_bundles(REPLACEMENT_HOST)
        run.start(REPLACEMENT_HOST)
        wait_until(lambda: "promoted to a voting member" in run.read_log(REPLACEMENT_HOST))
        run.start(old_host)
        for name in ("coordinator-2", "replica-2", "etcd-2"):
            wait_until(lambda: f"has another address for {name}" in run.read_log(old_host))  # noqa: B023
        assert run.read_log(REPLACEMENT_HOST).count("as a learner") == 1
        with Client(old_file) as old_client, Client(run.cluster_file) as client:
            assert old_client.get_head().round == 0
            assert old_client.config.servers["replica-2"].host == REPLACEMENT_HOST
            wait_until(lambda: all(status and status.is_ready for status in client.get_replica_statuses().values()))


def test_etcd_member_founds_no_cluster_from_its_own_file(tmp_path):
    host = SERVER_HOSTS[0]
    with Deployment(tmp_path) as run:
        run.start(*SERVER_HOSTS)
        run.wait_for_round_0()
        run.kill(host)
        shutil.rmtree(tmp_path / host / "data")
        (tmp_path / f"{host}.log").unlink()
        path = tmp_path / host / "cluster.toml"
        remove_servers(Config.load(path).document, "etcd-1", "etcd-2").save(path)
        run.start(host)
        wait_until(lambda: "promoted to a voting member" in run.read_log(host))
        assert "founding" not in run.read_log(host)


def test_new_run_waits_until_every_replica_has_the_same_workers(tmp_path):
    with Deployment(tmp_path) as run, Client(run.cluster_file, timeout_seconds=0) as client:
        for host in SERVER_HOSTS[:2]:
            path = tmp_path / host / "cluster.toml"
            path.write_text(path.read_text().rpartition("[[workers]]")[0])
        run.start(*SERVER_HOSTS)

        def is_disagreement_named():
            with contextlib.suppress(UnavailableError):
                return "cluster files disagree" in client.get_status().reason

        wait_until(is_disagreement_named)
        with pytest.raises(UnavailableError, match="round 0 is not committed"):
            client.get_head()
        run.copy_bundles(*SERVER_HOSTS)
        run.wait_for_round_0()
        assert Store(tmp_path / SERVER_HOSTS[0] / "data" / "replica-0").read_record(0).membership.worker_count == 3
