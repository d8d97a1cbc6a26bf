"""Wrappers, rotated logs, full disks, invalid edits and single workers do not take a launcher down."""

import contextlib
import errno
import os
import socket
import subprocess
import sys
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings
from pullpush.errors import CrashLoopError, OverdueError, PostProcessingError
from pullpush.launcher.deploy import leader_probe
from pullpush.launcher.deploy.host import run_workers
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.local.local_run import LocalRun
from pullpush.launcher.local.ports import LOOPBACK
from pullpush.launcher.locks import stop_lock_holder
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.supervisor import Supervisor
from tests.cli.commands import SCRIPT, is_alive, run_pullpush, start_pullpush, wait_for_stored_round, wait_until

LAUNCHER = """
import sys
from pullpush.launcher.processes import ManagedProcess, stop_processes
process = ManagedProcess("worker", sys.argv[1:], None)
process.start()
print(flush=True)
input()
stop_processes([process])
input()
"""
LOCK_HOLDER = f"""
import os, pathlib, sys
from pullpush.launcher.locks import hold_lock
def fail_write(*arguments):
    raise OSError({errno.ENOSPC}, "No space left on device")
os.write = fail_write
with hold_lock(pathlib.Path(sys.argv[1]), "server"):
    print(flush=True)
    input()
"""
CRASHING_WORKER = """
import numpy, pullpush
with pullpush.ArrayWorker({"weight": numpy.zeros(4, "f")}) as worker:
    if worker.begin_round():
        worker.finish_round(1, 1.0)
        raise MemoryError
"""
EMPTY_SHARD_WORKER = """
import os, time, pathlib, torch, pullpush
model = torch.nn.Linear(2, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
with pullpush.Worker(model, optimizer) as worker:
    for inputs in worker.iterate([torch.ones(2, 2)] if os.environ["RANK"] == "0" else []):
        while not pathlib.Path("gate").exists():
            time.sleep(0.05)
        model(inputs).mean().backward()
        optimizer.step()
"""


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("command", ["exec timeout 60 sleep 60", "timeout 60 sleep 60; true", "setsid sleep 60; true"])
def test_command_in_a_process_group_of_its_own_ends_with_the_launcher(command, is_killed):
    arguments = [sys.executable, "-c", LAUNCHER, "sh", "-c", command]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
        launcher.stdout.readline()
        parent = psutil.Process(launcher.pid)
        wait_until(lambda: any(process.name() == "sleep" for process in parent.children(recursive=True)))
        descendants = parent.children(recursive=True)
        if is_killed:
            launcher.kill()
        else:
            os.write(launcher.stdin.fileno(), b"\n")
        wait_until(lambda: not any(map(is_alive, descendants)), 20)


@pytest.mark.parametrize("is_killed", [False, True])
def test_daemon_survives_a_restart_and_ends_with_the_launcher(tmp_path, is_killed):
    pid_path = tmp_path / "pid"
    command = ["setsid", "--fork", "sh", "-c", 'echo $$ > "$0"; exec sleep 60', str(pid_path)]
    restart = "process.command = ['sleep', '60']; process.start(); print(flush=True); input(); process.kill()\n"
    script = LAUNCHER.replace("stop_processes([process])\ninput()\n", restart)
    arguments = [sys.executable, "-c", script, *command]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
        launcher.stdout.readline()
        wait_until(lambda: pid_path.exists() and pid_path.read_text().endswith("\n"))
        daemon = psutil.Process(int(pid_path.read_text()))
        # Until `setsid` has exited, the daemon is still in the process tree.
        wait_until(lambda: daemon not in psutil.Process(launcher.pid).children(recursive=True))
        os.write(launcher.stdin.fileno(), b"\n")
        launcher.stdout.readline()
        assert is_alive(daemon)
        if is_killed:
            launcher.kill()
        else:
            os.write(launcher.stdin.fileno(), b"\n")
        wait_until(lambda: not is_alive(daemon), 20)


def test_process_is_restarted_after_its_log_was_rotated(tmp_path):
    process = ManagedProcess("worker", ["false"], tmp_path / "worker.log")
    process.start()
    process.wait()
    process.log_path.unlink()
    messages = []
    Supervisor([process], messages.append).poll()
    process.kill()
    assert messages == ["worker exited with code 1; restarting it in 0.1 s"]


def test_lock_holder_that_started_on_a_full_disk_can_be_stopped(tmp_path):
    path = tmp_path / "server.lock"
    arguments = [sys.executable, "-c", LOCK_HOLDER, path]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        assert stop_lock_holder(path)
        assert holder.wait() == -15


@pytest.mark.parametrize(("round_count", "data_directory"), [(7, "data"), (1, "/dev/null/server-disk")])
def test_workers_survive_crashes_between_contributions_and_need_no_data_disk(tmp_path, round_count, data_directory):
    run = RunSettings(rounds=round_count, local_steps=1)
    with start_array_cluster(tmp_path, {"weight": np.zeros(4, np.float32)}, run) as cluster:
        document = replace(cluster.config.document, run=replace(run, data_directory=data_directory))
        with pytest.raises(PostProcessingError):  # The last crash follows the final model.
            run_workers(Config(document, cluster.config.path), LOOPBACK, [sys.executable, "-c", CRASHING_WORKER])
        assert len(list(tmp_path.glob(f"data/*/rounds/{round_count:08}.record"))) >= 2


def test_invalid_edit_of_the_cluster_file_does_not_prevent_the_export(tmp_path):
    options = ["--workers", 1, "--rounds", 3, "--no-etcd", "--output-directory", tmp_path]
    with start_pullpush("run", *options, *SCRIPT, "--gate", tmp_path / "gate") as launcher:
        wait_for_stored_round(tmp_path, 2)
        with (tmp_path / "cluster.toml").open("a") as file:
            file.write("finish_by = 06:00\n")
        (tmp_path / "gate").touch()
        assert launcher.wait() == 0
    assert (tmp_path / "model.safetensors").exists()


def test_empty_shard_stops_only_its_worker(tmp_path):
    options = ["--workers", 2, "--quorum", 1, "--rounds", 2, "--local-steps", 2, "--no-etcd"]
    command = [sys.executable, "-c", EMPTY_SHARD_WORKER]
    with start_pullpush("run", *options, *command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as launcher:
        assert any("worker 1 gave no batch" in line for line in launcher.stderr)
        (tmp_path / "gate").touch()
        assert "restarting" not in launcher.stderr.read()
        assert launcher.wait() == 0


def test_empty_shard_that_the_quorum_needs_ends_the_run(tmp_path):
    arguments = ["run", "--workers", 2, "--no-etcd", sys.executable, "-c", EMPTY_SHARD_WORKER]
    assert "worker 1 gave no batch" in run_pullpush(*arguments, cwd=tmp_path, expected_code=2).stderr


def test_crash_looping_replicas_are_counted_over_the_committed_set(tmp_path):
    tensors = {"weight": np.zeros(4, np.float32)}
    with start_array_cluster(tmp_path, tensors, RunSettings(rounds=9)) as cluster:
        wait_for_stored_round(tmp_path, 0)
    config = cluster.config
    added = [replace(config.servers["replica-0"], name=f"replica-{index}", port=index) for index in range(3, 6)]
    with_added = Config(replace(config.document, servers=(*config.document.servers, *added)), config.path)
    run = LocalRun(LocalCluster(with_added), LaunchRecord(options={}, started_at=0, finish_by=None))

    def check_servers(*indices):
        crash_loops = {f"replica-{index}": "exited" for index in indices}
        run._check_servers(SimpleNamespace(get_crash_loops=lambda: crash_loops), None)

    check_servers(2, 3, 4, 5)
    with pytest.raises(CrashLoopError, match="2 processes"):
        check_servers(0, 1)


def test_restart_is_retried_after_a_transient_spawn_failure(monkeypatch):
    def fail_spawn(command, **options):
        if command == ["false"]:
            raise OSError(errno.EAGAIN, "Resource temporarily unavailable")
        return spawn(command, **options)

    spawn = subprocess.Popen
    process = ManagedProcess("worker", ["false"], None)
    process.start()
    process.wait()
    messages = []
    supervisor = Supervisor([process], messages.append)
    monkeypatch.setattr(subprocess, "Popen", fail_spawn)
    wait_until(lambda: supervisor.poll() or len(messages) == 2)
    assert "worker did not start" in messages[1]
    with pytest.raises(OSError, match="cannot start 'false'"):  # Exit code 1, after which a service manager retries.
        process.start()
    process.command = ["true"]
    supervisor.run()
    process.kill()
    assert process.get_exit_code() == 0


def test_sigterm_that_a_finalizer_swallows_still_ends_the_command_with_143():
    script = """
import os, signal, time
from pullpush.cli import main
class Resource:
    def __del__(self):
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(60)
main._EXIT_TIMEOUT_SECONDS = 1
main.app = lambda: (bool(Resource()), time.sleep(60))
main.main()
"""
    assert subprocess.run([sys.executable, "-c", script], timeout=50).returncode == 143


def test_arguments_that_are_not_utf8_give_no_traceback(tmp_path):
    name = os.fsdecode(b"caf\xe9")
    assert "is not UTF-8" in run_pullpush("run", *SCRIPT, "--gate", name, cwd=tmp_path, expected_code=2).stderr
    assert not list(tmp_path.iterdir())
    options = ["--servers", "a=127.0.0.1", "--workers", "a=gpu-1", "--rounds", 1, "--", *SCRIPT]
    environment = os.environ | {"PYTHONIOENCODING": "utf-8:strict"}
    assert name in run_pullpush("init", tmp_path / name, *options, env=environment, errors="surrogateescape").stdout


@pytest.mark.parametrize("etcd_option", ["--no-etcd", "--etcd"])
def test_run_resumes_although_other_processes_took_every_port(tmp_path, etcd_option):
    options = ["--workers", 1, "--rounds", 3, etcd_option, "--output-directory", tmp_path]
    arguments = ["run", *options, *SCRIPT, "--gate", tmp_path / "gate"]
    with start_pullpush(*arguments) as launcher:
        wait_for_stored_round(tmp_path, 2)
        descendants = psutil.Process(launcher.pid).children(True)
    wait_until(lambda: not any(map(is_alive, descendants)))
    (tmp_path / "gate").touch()
    with contextlib.ExitStack() as stack:
        for server in Config.load(tmp_path / "cluster.toml").servers.values():
            for port in filter(None, (server.port, server.peer_port)):
                stack.enter_context(socket.create_server((LOOPBACK, port)))
        assert "after round 2" in run_pullpush(*arguments, timeout=180).stderr


@pytest.mark.xfail(strict=True, reason="SECURITY-6: the workers of `run` are processes of the servers' user")
def test_worker_of_a_local_run_cannot_read_other_keys_or_write_to_the_rounds(tmp_path):
    script = """
import json, os, pathlib, numpy, pullpush
with pullpush.ArrayWorker({"weight": numpy.zeros(4, "f")}) as worker:
    paths = {"credentials/replica-0.pem": os.R_OK, "credentials/worker-1.pem": os.R_OK, "data/replica-0": os.W_OK}
    if worker.index == 0:
        accessible = [path for path, mode in paths.items() if os.access(worker.config.resolve_path(path), mode)]
        pathlib.Path("accessible.json").write_text(json.dumps(accessible))
    while worker.begin_round():
        worker.finish_round(1, 1.0)
"""
    options = ["--workers", 2, "--rounds", 1, "--local-steps", 1, "--no-etcd"]
    run_pullpush("run", *options, sys.executable, "-c", script, cwd=tmp_path)
    assert (tmp_path / "accessible.json").read_text() == "[]"


@pytest.mark.parametrize("is_killed", [False, True])
def test_orphan_of_a_killed_wrapper_ends_with_the_launcher(is_killed):
    arguments = [sys.executable, "-c", LAUNCHER, "sh", "-c", "timeout 60 sleep 60; true"]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
        launcher.stdout.readline()
        parent = psutil.Process(launcher.pid)
        orphan = wait_until(lambda: next((child for child in parent.children(True) if child.name() == "sleep"), None))
        wrapper = orphan.parent().parent()
        wrapper.kill()
        wait_until(lambda: not is_alive(wrapper))
        if is_killed:
            launcher.kill()
        else:
            os.write(launcher.stdin.fileno(), b"\n")
        wait_until(lambda: not is_alive(orphan), 20)


def test_worker_in_its_own_session_is_replaced_after_its_wrapper_died(tmp_path):
    """HANG-57"""
    script = """
import os, pathlib, signal, time, numpy, pullpush
with pullpush.ArrayWorker({"weight": numpy.zeros(4, "f")}) as worker:
    while worker.begin_round():
        worker.finish_round(1, 1.0)
        if not pathlib.Path("killed").exists():
            pathlib.Path("killed").touch()
            os.kill(os.getppid(), signal.SIGKILL)
            time.sleep(300)
"""
    options = ["--workers", 1, "--rounds", 3, "--local-steps", 1, "--no-etcd", "--output-directory", tmp_path / "run"]
    command = ["sh", "-c", 'setsid "$0" -c "$1"; exit $?', sys.executable, script]
    run_pullpush("run", *options, "--", *command, cwd=tmp_path, timeout=180)
    assert (tmp_path / "killed").exists() and (tmp_path / "run" / "model.safetensors").exists()


def test_starting_worker_in_its_own_session_does_not_displace_its_replacement(tmp_path):
    """HANG-57"""
    script = """
import fcntl, os, pathlib, signal, time, numpy, pullpush

def wait_for_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)

tensors = {"weight": numpy.zeros(4, "f")}
if os.path.exists("killed"):
    pathlib.Path("replaced").touch()
    fcntl.flock(os.open("killed", os.O_RDWR), fcntl.LOCK_EX)  # Returns once the orphan has exited.
elif "PULLPUSH_INITIAL_MODEL_OUTPUT" not in os.environ:
    fcntl.flock(os.open("killed", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    os.kill(os.getppid(), signal.SIGKILL)
    wait_for_file("replaced")
    try:
        orphan = pullpush.ArrayWorker(tensors)
        orphan.begin_round()
    finally:
        pathlib.Path("constructed").touch()
    time.sleep(300)
with pullpush.ArrayWorker(tensors) as worker:
    while worker.begin_round():
        worker.finish_round(1, 1.0)
"""
    options = ["--workers", 1, "--rounds", 3, "--local-steps", 1, "--no-etcd", "--output-directory", tmp_path / "run"]
    command = ["sh", "-c", 'setsid "$0" -c "$1"; exit $?', sys.executable, script]
    run_pullpush("run", *options, "--", *command, cwd=tmp_path, timeout=180)
    assert (tmp_path / "constructed").exists() and (tmp_path / "run" / "model.safetensors").exists()
    assert "wrapper has died" in (tmp_path / "run" / "logs" / "worker-0.log").read_text()


def test_guard_of_a_nested_launcher_lacks_the_outer_token(monkeypatch):
    """OTHER-24"""
    monkeypatch.setenv("PULLPUSH_PROCESS_TOKEN", "outer")
    process = ManagedProcess("server", ["sleep", "60"], None)
    process.start()
    environment = wait_until(psutil.Process(os.getpgid(process.pid)).environ)
    process.kill()
    assert "PULLPUSH_PROCESS_TOKEN" not in environment


def test_missed_deadline_is_detected_although_the_first_worker_is_revoked(tmp_path, monkeypatch):
    monkeypatch.setattr(leader_probe, "OVERDUE_INTERVAL_SECONDS", 0)
    run = RunSettings(rounds=9, quorum=1, finish_by=datetime(2020, 1, 1, tzinfo=UTC))
    with start_array_cluster(tmp_path, {"weight": np.zeros(4, np.float32)}, run, worker_count=2) as cluster:
        with pullpush.Client(cluster.config.path) as client:
            client.get_head()
            client.revoke(0)
        with pytest.raises(OverdueError):
            run_workers(cluster.config, LOOPBACK, ["sleep", "30"])
