"""Spares, drains and revocations of whole hosts, through the commands."""

import contextlib
import json
import shutil
import sys

import psutil
import pytest

from pullpush import Client
from tests.cli.commands import SCRIPT, reserve_port_range, run_pullpush, start_pullpush, wait_until

SERVER_HOST = "127.0.0.2"
ENDLESS_SCRIPT = """
import os, sys, time
import numpy as np, pullpush

with pullpush.ArrayWorker({"weight": np.zeros(8, np.float32)}, "cluster.toml") as worker:
    while worker.begin_round():
        while os.path.exists(f"{sys.argv[1]}/hang-{worker.index}"):
            time.sleep(0.05)
        time.sleep(0.1)
        worker.parameters += 1
        worker.finish_round(worker.config.run.local_steps, 0.1)
"""


class Deployment:
    def __init__(self, directory, stack):
        self.directory = directory
        self.path = directory / "night" / "cluster.toml"
        self.command = [sys.executable, "-c", ENDLESS_SCRIPT, directory]
        self.launchers = {}
        self._stack = stack

    def start(self, *options, takeover_seconds=2, rounds=10**6):
        options = "--servers", f"a={SERVER_HOST}", "--rounds", rounds, *options
        port = self._stack.enter_context(reserve_port_range())
        run_pullpush("init", self.path, *options, "--first-port", port, "--", *self.command)
        self.edit_file("[run]", f"[run]\ntakeover_seconds = {takeover_seconds}")
        self._stack.enter_context(start_pullpush("server", self.copy_bundle(SERVER_HOST)))
        self.client = self._stack.enter_context(Client(self.path, timeout_seconds=180))

    def edit_file(self, old, new, expected_code=0):
        self.path.write_text(self.path.read_text().replace(old, new, 1))
        return run_pullpush("init", self.path, expected_code=expected_code)

    def copy_bundle(self, host):
        if not (self.directory / host).exists():
            shutil.copytree(self.path.with_name("bundles") / host, self.directory / host)
        return self.directory / host

    def start_hosts(self, *hosts, **options):
        for host in hosts:
            launcher = start_pullpush("workers", self.copy_bundle(host), "--", *self.command, **options)
            self.launchers[host] = self._stack.enter_context(launcher)

    def kill_host(self, host):
        launcher = psutil.Process(self.launchers[host].pid)
        for process in (launcher, *launcher.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        self.launchers[host].wait()

    def has_script_process(self, host):
        processes = (process.info for process in psutil.process_iter(["ppid", "cmdline"]))
        pid = self.launchers[host].pid
        return any(info["ppid"] == pid and ENDLESS_SCRIPT in (info["cmdline"] or ()) for info in processes)

    def wait_for_contributors(self, hosts):
        """Returns the first record in which exactly the indices of `hosts` contribute, each from that host."""

        def find_record():
            head = self.client.get_head()
            return (
                head if {index: head.membership.roster.hosts[index] for index in head.contributors} == hosts else None
            )

        return wait_until(find_record)

    def get_hosts(self):
        return self.client.get_status().hosts


@pytest.fixture
def deployment(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Deployment(tmp_path, stack)


def test_spare_ends_a_pause_and_the_former_host_waits_until_that_spare_is_lost(deployment):
    deployment.start("--workers", "a=gpu-0,gpu-1", "--spares", "a=spare", "--rule", "mean")
    deployment.start_hosts("gpu-0", "gpu-1")
    deployment.wait_for_contributors({0: "gpu-0", 1: "gpu-1"})
    deployment.kill_host("gpu-1")
    wait_until(lambda: deployment.get_hosts().absent == {"gpu-1": [1], "spare": []})
    assert "Absent      gpu-1 (worker 1), spare\n" in run_pullpush("status", deployment.path).stdout
    assert 'pullpush_host_state{host="gpu-1",state="absent"} 1' in run_pullpush("metrics", deployment.path).stdout
    deployment.start_hosts("spare")
    assert deployment.wait_for_contributors({0: "gpu-0", 1: "spare"}).quorum == 2

    log_path = deployment.directory / "gpu-1.log"
    with log_path.open("w") as log_file:
        deployment.start_hosts("gpu-1", stderr=log_file)
    wait_until(lambda: "started worker-1" in log_path.read_text())  # The process may end between two polls.
    deployment.edit_file("[run]", "[run]\ndeadline_seconds = 30")  # The file still lists the former host.
    wait_until(lambda: not deployment.has_script_process("gpu-1"))
    assert deployment.get_hosts().taken_over == {"spare": [1]}
    deployment.kill_host("spare")
    deployment.wait_for_contributors({0: "gpu-0", 1: "gpu-1"})


def test_revoking_an_index_revokes_its_host_and_a_spare_takes_all_of_its_indices(deployment):
    """SECURITY-6"""
    options = "--workers", "a=gpu-0,gpu-1", "--workers-per-host", 2, "--spares", "a=spare", "--rule", "mean"
    deployment.start(*options, takeover_seconds=1000)
    deployment.start_hosts("gpu-0", "gpu-1")
    deployment.wait_for_contributors({0: "gpu-0", 1: "gpu-0", 2: "gpu-1", 3: "gpu-1"})
    assert "fewer than the quorum of 3" in run_pullpush("revoke", deployment.path, 3, expected_code=2).stderr
    assert "no worker host or spare 'gpu-9'" in run_pullpush("revoke", deployment.path, "gpu-9", expected_code=2).stderr
    deployment.start_hosts("spare")
    wait_until(lambda: deployment.get_hosts().spare == ["spare"])
    assert run_pullpush("revoke", deployment.path, 3).stdout == "Revoked: gpu-1 (workers 2, 3)\n"
    record = deployment.wait_for_contributors({0: "gpu-0", 1: "gpu-0", 2: "spare", 3: "spare"})
    assert (record.revoked, record.revocations, record.quorum) == ((), ("gpu-1",), 3)
    deployment.launchers["gpu-1"].wait(180)
    assert 'host = "gpu-1"' in deployment.path.read_text().partition("[[revoked]]")[2]
    assert "which is revoked" in deployment.edit_file('"gpu-0"', '"gpu-1"', expected_code=2).stderr


def test_appended_workers_and_drains_move_the_quorum_without_a_pause(deployment):
    deployment.start("--workers", "a=gpu-0,gpu-1,gpu-2", "--rule", "mean")
    deployment.start_hosts("gpu-0", "gpu-1")
    deployment.wait_for_contributors({0: "gpu-0", 1: "gpu-1"})
    deployment.path.write_text(deployment.path.read_text() + '\n[[workers]]\nhost = "gpu-3"\nsite = "a"\ncount = 2\n')
    run_pullpush("init", deployment.path)
    record = wait_until(lambda: (head := deployment.client.get_head()).membership.worker_count == 5 and head)
    assert record.quorum == 2
    assert "would pause the run" in run_pullpush("drain", deployment.path, 0, expected_code=2).stderr

    deployment.start_hosts("gpu-3")
    wait_until(lambda: deployment.client.get_head().quorum == 3)
    drained = json.loads(run_pullpush("drain", deployment.path, "gpu-3", 2, "--json").stdout)
    assert drained == {"drained": [2, 3, 4], "quorum": 2}
    deployment.wait_for_contributors({0: "gpu-0", 1: "gpu-1"})
    deployment.launchers["gpu-3"].wait(180)
    run_pullpush("drain", deployment.path, 3, "--undo")
    deployment.start_hosts("gpu-3")
    deployment.wait_for_contributors({0: "gpu-0", 1: "gpu-1", 3: "gpu-3"})

    (deployment.directory / "hang-1").touch()
    wait_until(lambda: deployment.get_hosts().hung == {"gpu-1": [1]})
    original = deployment.path.read_text()
    error = deployment.edit_file('[[workers]]\nhost = "gpu-0"\nsite = "a"\n', "", expected_code=2).stderr
    assert "never shifts" in error
    deployment.path.write_text(original)


def test_slow_start_is_no_absence(deployment):
    deployment.start("--workers", "a=gpu-0,gpu-1", "--spares", "a=spare", "--quorum", 1, takeover_seconds=4)
    deployment.start_hosts("spare")
    wait_until(lambda: deployment.client.get_head() and deployment.get_hosts().spare == ["spare"])
    command, deployment.command = (
        deployment.command,
        ["sh", "-c", 'touch "$0/started"; exec sleep 600', deployment.directory],
    )
    deployment.start_hosts("gpu-1")
    wait_until((deployment.directory / "started").exists)
    deployment.command = command
    deployment.start_hosts("gpu-0")
    first_record = deployment.wait_for_contributors({0: "gpu-0"})
    wait_until(lambda: deployment.client.get_head().committed_at > first_record.committed_at + 6)
    assert deployment.client.get_head().membership.roster.handovers == ()


def test_frozen_worker_is_absent_although_its_launcher_reports(deployment):
    deployment.start("--workers", "a=gpu-0", "--spares", "a=spare")
    deployment.start_hosts("gpu-0")
    deployment.wait_for_contributors({0: "gpu-0"})
    deployment.start_hosts("spare")
    children = psutil.Process(deployment.launchers["gpu-0"].pid).children(recursive=True)
    next(child for child in children if child.cmdline()[:3] == deployment.command[:3]).suspend()
    deployment.wait_for_contributors({0: "spare"})


@pytest.mark.parametrize("command", ["run", "demo"])
def test_local_spare_replaces_a_revoked_worker(tmp_path, command):
    gate, directory = tmp_path / "gate", tmp_path / "run"
    options = [command, "--workers", 2, "--spares", 1, "--no-etcd", "--output-directory", directory]
    options += (
        ["--rounds", 5, "--", *SCRIPT, "--gate", gate] if command == "run" else ["--rounds", 10**5, "--local-steps", 5]
    )
    with start_pullpush(*options) as launcher:
        wait_until((directory / "logs" / "coordinator-0.log").exists)
        with Client(directory / "cluster.toml", timeout_seconds=180) as client:
            wait_until(lambda: client.get_head().round >= 2 and client.get_status().hosts.spare)
            assert client.revoke(1) == {"worker-1": [1]}
            gate.touch()
            if command == "demo":
                first_round = client.get_head().round
                wait_until(lambda: client.get_head().round > first_round + 1)
                assert client.get_head().membership.roster.hosts == ("worker-0", "spare-0")
                return
        assert launcher.wait() == 0
    summary = json.loads((directory / "summary.json").read_text())
    assert (summary["rounds"], summary["revoked"], summary["revoked_hosts"]) == (5, [], ["worker-1"])
