"""Instrumented servers, workers and readers. They fork from one preloaded process, so a start takes milliseconds."""

import contextlib
import ctypes
import multiprocessing
import os
import random
import signal
import threading
import weakref
from dataclasses import dataclass
from pathlib import Path

from harness.faults import workload
from harness.faults.instruments import Control, install_instruments
from harness.faults.link_faults import LinkControl, install_link_faults
from harness.faults.relay_faults import RelayControl, install_relay_faults
from pullpush.config import Config
from pullpush.server.process import run_server
from pullpush.server.replica.volatile_state import DESCRIPTOR_VARIABLE
from pullpush.transport.credentials import HOST_VARIABLE

READ_INTERVAL_SECONDS = 0.15

_CONTEXT = multiprocessing.get_context("forkserver")
_CLONE_NEWNET = 0x40000000


@dataclass
class Launch:
    """What one process runs. `name` is `<role>-<index>`."""

    name: str
    cluster_file: Path
    namespace_path: str | None
    defects: tuple
    train_seconds: float
    is_uniform: bool
    max_worker_count: int
    host: str | None = None
    """That of a worker."""
    update_factor: float = 1.0


class ForkedProcess:
    """The interface of ManagedProcess, plus `control`, `link` and `relay`."""

    def __init__(self, launch):
        self.launch = launch
        self.control = _CONTEXT.RawValue(Control)
        self.link = _CONTEXT.RawValue(LinkControl)
        self.relay = _CONTEXT.RawValue(RelayControl)
        self._process = None
        descriptor = os.memfd_create(launch.name)
        weakref.finalize(self, os.close, descriptor)
        self._memory_file_path = f"/proc/{os.getpid()}/fd/{descriptor}"

    @property
    def pid(self):
        return self._process.pid

    @property
    def is_running(self):
        return self._process is not None and self._process.is_alive()

    def get_exit_code(self):
        return self._process and self._process.exitcode

    def start(self):
        self.kill()
        _CONTEXT.set_forkserver_preload([__name__, "harness.faults.defects"])
        arguments = self.launch, self.control, self.link, self.relay, self._memory_file_path
        self._process = _CONTEXT.Process(target=_run_process, args=arguments, daemon=True)
        self._process.start()

    def clear_volatile_state(self):
        """Does what a restart of the launcher does. Kill the process first."""
        os.truncate(self._memory_file_path, 0)

    def send_signal(self, number):
        if self.is_running:
            with contextlib.suppress(ProcessLookupError):  # A former host's worker ends by itself.
                os.kill(self.pid, number)

    def kill(self):
        if self._process:
            self._process.kill()
            self._process.join()


def _exit_with_parent():
    multiprocessing.parent_process().join()
    os.kill(os.getpid(), signal.SIGKILL)


def _run_process(launch, control, link, relay, memory_file_path):
    # When the launching shell exits, the kernel sends SIGHUP and SIGCONT to the stopped members of its job's group.
    os.setpgid(0, 0)
    if launch.namespace_path:
        with open(launch.namespace_path) as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), _CLONE_NEWNET) == 0
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    random.seed()
    os.environ["XDG_STATE_HOME"] = str(launch.cluster_file.with_name("data"))
    if launch.host:
        os.environ[HOST_VARIABLE] = launch.host
    config = Config.load(launch.cluster_file)
    role, index = launch.name.split("-")
    with config.resolve_path("logs", f"{launch.name}.log").open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    install_instruments(role, control)
    install_link_faults(link)
    install_relay_faults(relay)
    for apply_defect in launch.defects:
        apply_defect(launch.name)
    history_directory = config.resolve_path("history")
    if role == "worker":
        options = launch.train_seconds, launch.is_uniform, launch.update_factor, launch.max_worker_count
        workload.run_worker(config, history_directory, int(index), *options)
    elif role == "reader":
        workload.run_reader(config, history_directory, launch.name, READ_INTERVAL_SECONDS)
    elif role == "archiver":
        workload.run_archiver(config)
    elif role == "retainer":
        workload.run_retainer(config)
    else:
        os.environ[DESCRIPTOR_VARIABLE] = str(os.open(memory_file_path, os.O_RDWR))
        run_server(Config.load(launch.cluster_file), launch.name)
