"""The worker processes of `run` and `demo`, including the processes of spares."""

import math
from collections.abc import Callable, Sequence
from pathlib import Path

from pullpush.client import Client
from pullpush.config import Config, get_worker_name
from pullpush.errors import CrashLoopError
from pullpush.inspection.console import print_message
from pullpush.launcher.host_reporter import HostReporter
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.script_monitor import ScriptMonitor, ScriptPolicy
from pullpush.launcher.supervisor import Supervisor, create_crash_loop_error
from pullpush.transport.credentials import OPERATOR

ProcessFactory = Callable[[int, str], ManagedProcess]
"""Returns the process of a worker index on a host, not yet started."""


def _print_failure(message: str) -> None:
    """Prints `message`. For a worker that the run has refused, prints only the cause and not the traceback."""
    _, separator, cause = message.rpartition("\n")[2].partition("RunFailedError: ")
    print_message(f"{message.splitlines()[0]}: {cause}" if separator else message)


class LocalWorkers:
    """Supervises local workers.

    `processes` has one process per worker, one for all, or none if the run has finished.
    """

    def __init__(
        self,
        config: Config,
        processes: Sequence[ManagedProcess],
        create_process: ProcessFactory,
        policy: ScriptPolicy,
        status_directory: Path,
    ) -> None:
        self._config = config
        self._create_process = create_process
        self._status_directory = status_directory
        self._processes = {process.name: process for process in processes}
        is_shared = bool(processes) and processes[0].name != get_worker_name(0)
        self._shared_name = processes[0].name if is_shared else None
        self._names = {
            index: processes[0 if is_shared else index].name
            for index in range(config.worker_count if is_shared else len(processes))
        }
        """The name of the process that runs each index. Workers that an edit has added run outside this launcher."""
        self._empty_shard_names: set[str] = set()
        self._is_run_finished = False
        self.scripts = ScriptMonitor(processes, policy, print_message)
        # Only a commit resets the failure counts, since a script may crash at the end of every long round.
        self.supervisor = Supervisor(
            processes,
            _print_failure,
            stable_seconds=math.inf,
            should_restart=self._should_restart,
            on_failure=self._check_config_error,
        )
        self._reporter = HostReporter(config, [OPERATOR], {index: config.worker_hosts[index] for index in self._names})

    def start(self) -> None:
        """Starts the processes."""
        for process in self._processes.values():
            process.attach_status_file(self._status_directory)
            process.start()

    def close(self) -> None:
        """Stops the processes."""
        stop_processes(self._processes.values())
        self._reporter.close()

    def poll(self, config: Config, *, is_run_finished: bool) -> None:
        """Restarts failed or hung workers, and starts the spares' workers. `config` is the newest valid version."""
        self._config = config
        self.scripts.kill_hung_scripts(config.run.pause_seconds, is_run_finished=is_run_finished)
        self._is_run_finished = is_run_finished
        self.supervisor.poll()
        if not is_run_finished:
            self._follow_assignment()

    def check_quorum(self) -> None:
        """Raises CrashLoopError if so many workers have ended or keep failing that the rest cannot reach the quorum."""
        failed_indices = self._list_stopped_indices()
        if not failed_indices or len(self._reporter.hosts) - len(failed_indices) >= self._quorum:
            return
        if crash_loops := self.supervisor.get_crash_loops():
            raise create_crash_loop_error(list(crash_loops.values()))
        with Client(self._config) as client:
            if not client.get_head().commit.is_final:  # Workers can learn of the last commit before the monitor.
                raise CrashLoopError(
                    f"{len(failed_indices)} of {len(self._names)} workers exited before the run ended, so the quorum "
                    f"of {self._quorum} cannot be reached; the script must loop until `iterate` ends"
                )

    @property
    def _quorum(self) -> int:
        return assignment.quorum if (assignment := self._reporter.assignment) else self._config.quorum

    def _list_stopped_indices(self) -> list[int]:
        names = self.supervisor.get_finished_names().union(self.supervisor.get_crash_loops())
        return [index for index in self._reporter.hosts if self._names.get(index) in names] if names else []

    def _follow_assignment(self) -> None:
        for index, host in self._reporter.take_new_workers().items():
            if index in self._names:
                process = self._create_process(index, host)
                if previous := self._processes.get(process.name):
                    stop_processes([previous])
                print_message(f"Starting {process.name} on {host}")
                process.attach_status_file(self._status_directory)
                self._processes[process.name], self._names[index] = process, process.name
                self._empty_shard_names.discard(process.name)
                self.scripts.add_process(process)
                self.supervisor.add_process(process)
        starting_names = self.scripts.starting_names - self.supervisor.get_crash_loops().keys()
        if self._shared_name:  # The shared process restarts its own workers, whose statuses are mixed.
            starting_names.add(self._shared_name)
        self._reporter.starting_indices = [index for index, name in self._names.items() if name in starting_names]

    def _check_config_error(self, name: str) -> None:
        """Raises a worker's ConfigError. An empty shard stops only its worker, while the others reach the quorum."""
        process = self._processes[name]
        if not (status := process.read_status()) or status.has_final_model:
            return  # A failure after the final model must not prevent the export.
        if process.read_config_error() and status.is_shard_empty:
            self._empty_shard_names.add(name)
            if len(self._names) - len(self._empty_shard_names) >= self._quorum:
                return
        process.check_config_error()

    def _should_restart(self, name: str) -> bool:
        status = self._processes[name].read_status()
        if name in self._empty_shard_names or (status and status.has_final_model):
            return False
        if not self._is_run_finished:
            self._reporter.refresh()  # The worker may have failed because it has lost its index.
        is_assigned = any(self._names.get(index) == name for index in self._reporter.list_assigned_indices())
        return is_assigned and (not self._is_run_finished or self.scripts.claim_final_start(self._processes[name]))
