"""A whole run on this machine: creates or resumes its directory, supervises its processes and writes its outputs."""

import contextlib
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from pullpush.client import Client
from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError, CrashLoopError, RunFailedError, UnavailableError
from pullpush.inspection.console import print_message
from pullpush.inspection.monitor import RunMonitor
from pullpush.inspection.promotion import wait_for_verdict
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.summary import OUTPUT_FILE_NAMES, write_rounds_file, write_run_outputs
from pullpush.launcher.evaluator_process import EvaluatorProcess
from pullpush.launcher.hang_detector import HangDetector
from pullpush.launcher.local.launch_record import LaunchRecord, compute_input_hashes
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.local.local_options import LocalOptions, create_cluster, update_config
from pullpush.launcher.local.stored_heads import find_stored_head, has_stored_final_round
from pullpush.launcher.locks import hold_lock
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.supervisor import Supervisor, create_crash_loop_error
from pullpush.launcher.topology import get_worker_name
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.storage.failure_file import FAILURE_FILE_NAME
from pullpush.storage.provenance import record_provenance

_LOCK_FILE_NAME = "launch.lock"
_REPORT_TIMEOUT_SECONDS = 60.0
_EXIT_TIMEOUT_SECONDS = 600.0


class LocalRun:
    """An output directory that this process has locked, with its servers."""

    def __init__(self, cluster: LocalCluster, record: LaunchRecord) -> None:
        self.cluster = cluster
        self.config = cluster.config
        self._record = record

    @classmethod
    @contextlib.contextmanager
    def open(
        cls,
        options: LocalOptions,
        write_initial_model: Callable[[Config], None],
        shard_sizes: Sequence[float] | None = None,
    ) -> Iterator["LocalRun"]:
        """Resumes the run in the output directory if its servers were ever started, and otherwise creates it."""
        directory = options.directory
        with hold_lock(directory / _LOCK_FILE_NAME, f"a launcher for {directory}"):
            record = LaunchRecord.load(directory)
            if record and (directory / CLUSTER_FILE_NAME).exists():
                config = Config.load(directory / CLUSTER_FILE_NAME)
                if config.resolve_path(config.run.data_directory).exists():
                    record.check_options(directory, options.fixed_options)
                    with LocalCluster.resume(update_config(config, options, record)) as cluster:
                        record = replace(record, finish_by=options.finish_by)
                        record.save(directory)
                        yield cls(cluster, record)
                    return
            _check_unused(directory, has_failed_start=record is not None)
            record = LaunchRecord(options=options.fixed_options, started_at=time.time(), finish_by=options.finish_by)
            record.save(directory)
            with create_cluster(options, shard_sizes) as cluster:
                print_message(f"Starting a run in {directory}; the output of each process goes to its logs/")
                write_initial_model(cluster.config)
                yield cls(cluster, record)

    def execute(
        self,
        workers: Sequence[ManagedProcess],
        extra_summary_fields: dict[str, Any],
        evaluator_command: Sequence[str] = (),
    ) -> dict[str, Any]:
        """Runs until the last round or `finish_by`, writes the output files and returns the summary.

        `workers` is one process per worker, or a single one that runs them all.
        """
        if not self._prepare_training():
            workers = []
        # A process that runs several workers has no single progress to watch.
        watched = workers if len(workers) == self.config.worker_count else []
        data_directory = self.config.resolve_path(self.config.run.data_directory)
        hang_detector = HangDetector(watched, data_directory, print_message, self.config.run.step_timeout_seconds)
        try:
            self.cluster.start(wait=False)
            for process in workers:
                process.collect_config_errors(self.cluster.log_directory)
                process.start()
            with EvaluatorProcess(self.config, evaluator_command) as evaluator:
                return self._supervise(workers, hang_detector, evaluator, extra_summary_fields)
        except RunFailedError:
            with contextlib.suppress(UnavailableError), Client(self.config.path, timeout_seconds=5) as client:
                write_rounds_file(self.config.path.parent, client.get_records(1))
            raise
        except KeyboardInterrupt:
            print_message("Stopping; the same command resumes the run")
            raise
        finally:
            stop_processes(workers)

    def _prepare_training(self) -> bool:
        """Returns False if the run finished earlier. Raises ConfigError if an input file has changed but may not."""
        input_hashes = compute_input_hashes(self._record.options)
        changed_paths = [
            name for name, value in self._record.input_hashes.items() if input_hashes.get(name, value) != value
        ]
        advice = "for a new one, choose another --output-directory"
        if (warm_start := self._record.options["--initial-model"]) in changed_paths:
            raise ConfigError(f"this run started from an earlier version of {warm_start}; {advice}")
        if head := find_stored_head(self.config):
            print_message(f"Resuming the run in {self.config.path.parent} after round {head.round}")
        if has_stored_final_round(self.config):
            if changed_paths:
                raise ConfigError(f"this run finished with an earlier version of {changed_paths[0]}; {advice}")
            print_message(f"This run finished earlier; {advice}")
            return False
        replace(self._record, input_hashes=self._record.input_hashes | input_hashes).save(self.config.path.parent)
        record_provenance(self.config.path.parent, self._record.options.get("command", ["pullpush", "demo"]))
        return True

    def _supervise(
        self,
        processes: Sequence[ManagedProcess],
        hang_detector: HangDetector,
        evaluator: EvaluatorProcess,
        extra_summary_fields: dict[str, Any],
    ) -> dict[str, Any]:
        processes_by_name = {process.name: process for process in processes}
        # Only a commit shows that failures are not a loop: a script may crash at the end of every long round.
        servers = Supervisor(self.cluster.processes.values(), print_message, are_servers=True, stable_seconds=math.inf)
        workers = Supervisor(
            processes,
            print_message,
            stable_seconds=math.inf,
            should_restart=lambda name: name not in map(get_worker_name, monitor.revoked),
            on_failure=lambda name: processes_by_name[name].check_config_error(),
        )

        def poll_after_final_round() -> bool:
            servers.poll()
            hang_detector.poll()
            workers.poll(restart=False)
            return evaluator.poll()

        def wait_for_workers(timeout_seconds: float) -> None:
            deadline = time.monotonic() + timeout_seconds
            while not workers.is_finished and time.monotonic() < deadline:
                monitor.poll()
                poll_after_final_round()

        with RunMonitor(self.config, is_local=True) as monitor:
            while not monitor.is_final and not monitor.is_overdue:
                if monitor.poll():
                    servers.reset_failure_counts()
                    workers.reset_failure_counts()
                servers.poll()
                hang_detector.poll()
                workers.poll()
                evaluator.poll()
                check_servers(self.config, servers.get_crash_loops())
                if processes and not monitor.is_final:
                    self._check_workers(workers, len(processes))
            if monitor.is_final:
                wait_for_workers(_REPORT_TIMEOUT_SECONDS)  # for their timings
            with Client(self.config.path) as client:
                files = RunFiles.locate(self.config.path)
                wait_for_verdict(client, files, print_message, poll_after_final_round)
                wall_seconds = client.get_head().committed_at - self._record.started_at
                summary = write_run_outputs(
                    client, self.config.path.parent, {"wall_seconds": wall_seconds, **extra_summary_fields}
                )
            if monitor.is_final:
                wait_for_workers(_EXIT_TIMEOUT_SECONDS)  # for whatever a script does after its loop
        return summary

    def _check_workers(self, workers: Supervisor, process_count: int) -> None:
        crash_loops = workers.get_crash_loops()
        finished = workers.get_finished_names()
        healthy_fraction = 1 - (len(crash_loops) + len(finished)) / process_count  # One process may run all workers.
        if round(healthy_fraction * self.config.worker_count) >= self.config.quorum:
            return
        if crash_loops:
            raise create_crash_loop_error(list(crash_loops.values()))
        with Client(self.config.path) as client:
            if not client.get_head().commit.is_final:  # workers can learn of the last commit before the monitor
                raise CrashLoopError(
                    f"{len(finished)} of {process_count} workers exited before the run ended, so the quorum of "
                    f"{self.config.quorum} cannot be reached; the script must loop until `iterate` ends"
                )


def check_servers(config: Config, crash_loops: Mapping[str, str]) -> None:
    """Raises CrashLoopError if no round can commit without the servers in `crash_loops`."""
    for role in {config.servers[name].role for name in crash_loops}:
        names = [server.name for server in config.get_servers(role)]
        healthy_names = [name for name in names if name not in crash_loops]
        if role == "replica":
            can_commit = ReplicaSets.from_record(find_stored_head(config), config).has_majority(healthy_names)
        else:
            can_commit = len(healthy_names) >= config.get_required_count(role)
        if not can_commit:
            raise create_crash_loop_error([crash_loops[name] for name in names if name in crash_loops])


def _check_unused(directory: Path, has_failed_start: bool) -> None:
    """Refuses to overwrite anything but the inputs of a start that failed before its servers ran."""
    inputs = () if has_failed_start else (CLUSTER_FILE_NAME, "initial.safetensors", FAILURE_FILE_NAME)
    for name in (*OUTPUT_FILE_NAMES, "report.html", "data", *inputs):
        if (directory / name).exists():
            raise ConfigError(f"{directory} has {name} but no run to resume; choose another --output-directory")
