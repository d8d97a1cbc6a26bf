"""Which workers a launcher takes for hung, with real processes and a short timeout."""

import json
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from pullpush.launcher import hang_detector
from pullpush.launcher.hang_detector import HangDetector
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.worker.progress import read_progress_file
from tests.cli.commands import (
    SCRIPT,
    is_alive,
    read_rounds,
    reserve_port_range,
    run_pullpush,
    start_pullpush,
    wait_until,
)

TIMEOUT_SECONDS = 4.0
PROLOGUE = """
import os, signal, subprocess, sys, time
from pullpush.worker.progress import Progress
progress = Progress()
progress.start_training()
"""
HANGING = {
    "blocked": "time.sleep(600)",
    "blocked-with-rank": "subprocess.run(['sleep', '600'], start_new_session=True)",
    "stopped-while-waiting": "progress.stop_training(); os.kill(os.getpid(), signal.SIGSTOP)",
}
WORKING = {
    "slow": "while True: time.sleep(2); progress.record_step()",
    "slower-than-before": "time.sleep(2); progress.record_step(); time.sleep(600)",
    "validating": "while True: pass",
    "validating-in-a-child": "subprocess.run([sys.executable, '-c', 'while True: pass'])",
    "reading-slow-storage": "while True: time.sleep(0.2); open('/dev/zero', 'rb').read(2**16)",
    "stopped-by-a-debugger": (
        "import ctypes; ctypes.CDLL(None).ptrace(0, 0, 0, 0) if os.fork() == 0 else time.sleep(600)\n"  # PTRACE_TRACEME
        "os.kill(os.getpid(), signal.SIGSTOP)"
    ),
    "waiting-in-a-paused-run": "progress.stop_training(); time.sleep(600)",
}
RANKS = """
import time
from torch import distributed
from pullpush.worker.progress import Progress
distributed.init_process_group("gloo")
groups = [distributed.new_group() for _ in range(8)]
if distributed.get_rank() == 0:
    Progress().start_training()
    distributed.barrier()
time.sleep(600)
"""


def create_process(name, code):
    return ManagedProcess(name, [sys.executable, "-c", PROLOGUE + code], None)


def poll_until(detector, predicate):
    wait_until(lambda: detector.poll() or predicate())


@pytest.fixture(autouse=True)
def short_timeout(monkeypatch):
    monkeypatch.setattr(hang_detector, "IDLE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)


def test_only_idle_workers_are_killed_with_all_their_descendants(tmp_path):
    processes = {name: create_process(name, code) for name, code in (HANGING | WORKING).items()}
    messages = []
    detector = HangDetector(processes.values(), tmp_path, messages.append)
    try:
        for process in processes.values():
            process.start()
        (rank,) = wait_until(psutil.Process(processes["blocked-with-rank"].pid).children)
        wait_until(lambda: all(read_progress_file(tmp_path / f"{name}.progress") for name in processes))
        started_at = time.monotonic()
        poll_until(detector, lambda: len(messages) >= len(HANGING))
        poll_until(detector, lambda: time.monotonic() > started_at + 3 * TIMEOUT_SECONDS)
        assert {name for name, process in processes.items() if process.is_running} == WORKING.keys()
        assert sorted(message.split()[0] for message in messages) == sorted(HANGING)
        wait_until(lambda: not is_alive(rank))
    finally:
        stop_processes(processes.values())


def test_idle_ranks_of_torchrun_are_killed_although_their_threads_poll(tmp_path, monkeypatch):
    monkeypatch.setattr(hang_detector, "IDLE_TIMEOUT_SECONDS", 25)
    (tmp_path / "ranks.py").write_text(RANKS)
    command = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    process = ManagedProcess("worker-0", [*command, "--nproc-per-node=2", str(tmp_path / "ranks.py")], None)
    messages = []
    detector = HangDetector([process], tmp_path, messages.append)
    try:
        process.start()
        wait_until((tmp_path / "worker-0.progress").exists)
        ranks = psutil.Process(process.pid).children()
        poll_until(detector, lambda: messages)
        assert len(ranks) == 2
        wait_until(lambda: not any(map(is_alive, ranks)))
    finally:
        process.kill()


def test_worker_that_always_waits_longer_than_the_timeout_succeeds_after_restarts(tmp_path):
    process = create_process("worker-0", f"time.sleep({1.7 * TIMEOUT_SECONDS})")
    detector = HangDetector([process], tmp_path, print)
    exit_codes = []
    for _ in range(2):
        process.start()
        poll_until(detector, lambda: not process.is_running)
        exit_codes.append(process.get_exit_code())
    process.kill()
    assert exit_codes[0] in (-signal.SIGKILL, 0)  # A loaded machine can delay the samples.
    assert exit_codes[1] == 0


def test_hang_before_the_worker_is_killed_only_if_its_command_is_known_to_report_progress(tmp_path):
    code = "import os, time\nif os.environ['RANK'] == '1': time.sleep(600)"
    code += PROLOGUE + WORKING["waiting-in-a-paused-run"]
    processes = [ManagedProcess(f"worker-{rank}", [sys.executable, "-c", code], None, {"RANK": rank}) for rank in "01"]
    processes.append(ManagedProcess("wrapper", ["sleep", "600"], None))
    messages = []
    detector = HangDetector(processes, tmp_path, messages.append)
    try:
        for process in processes:
            process.start()
        poll_until(detector, lambda: messages)
        assert messages[0].startswith("worker-1 hangs: it has not created its worker")
        assert [process.is_running for process in processes] == [True, False, True]
    finally:
        stop_processes(processes)


def test_step_timeout_also_ends_a_busy_worker(tmp_path):
    process = create_process("worker-0", WORKING["validating"])
    messages = []
    detector = HangDetector([process], tmp_path, messages.append, step_timeout_seconds=1)
    process.start()
    poll_until(detector, lambda: not process.is_running)
    assert "run.step_timeout_seconds = 1" in messages[0]


def test_status_names_a_hung_worker_and_run_restarts_it_but_not_the_waiting_one(tmp_path):
    options = ["--workers=2", "--rounds=4", "--no-etcd", "--set=run.step_timeout_seconds=25"]
    arguments = ["run", *options, "--output-directory", tmp_path, "--", *SCRIPT, "--fault", "hang-once"]
    with start_pullpush(*arguments, stderr=subprocess.PIPE, text=True) as launcher:
        wait_until((tmp_path / "crashed-1").exists)
        wait_until(lambda: "worker 1 on 127.0.0.1 has taken no step" in run_pullpush("status", tmp_path).stdout)
        assert list(json.loads(run_pullpush("status", tmp_path, "--json").stdout)["leader"]["stalled_workers"]) == ["1"]
        messages = launcher.communicate()[1]
    assert launcher.returncode == os.EX_OK, messages
    assert "worker-1 hangs" in messages
    assert "worker-0" not in messages
    assert [line["contributors"] for line in read_rounds(tmp_path)] == [[0, 1]] * 4


def test_workers_command_restarts_a_hung_worker(tmp_path):
    with reserve_port_range() as first_port:
        hosts = ["--servers=a=127.0.0.1", "--workers=a=gpu", "--workers-per-host=2", "--first-port", first_port]
        run_pullpush("init", tmp_path, *hosts, "--rounds=4", "--set=run.step_timeout_seconds=10", "--", *SCRIPT)
        with start_pullpush("server", tmp_path, "--host=127.0.0.1"):
            messages = run_pullpush("workers", tmp_path, "--host=gpu", "--", *SCRIPT, "--fault=hang-once").stderr
    assert "worker-1 hangs" in messages
    assert "worker-0 hangs" not in messages
