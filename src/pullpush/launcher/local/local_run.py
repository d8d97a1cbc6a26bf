"""A whole run on this machine: creates or resumes its directory, supervises its processes and writes its outputs."""

import contextlib
import math
import secrets
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from pullpush.client import Client
from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError, EarlyExitError, PullPushError, RunFailedError, UnavailableError
from pullpush.inspection.console import print_message
from pullpush.inspection.monitor import RunMonitor
from pullpush.inspection.summary import OUTPUT_FILE_NAMES, write_rounds_file, write_run_outputs
from pullpush.launcher.auditors import AuditorProcesses, check_auditors
from pullpush.launcher.evaluator_process import EvaluatorProcess
from pullpush.launcher.initial_model import ModelWriter
from pullpush.launcher.local.launch_record import LaunchRecord, compute_input_hashes
from pullpush.launcher.local.local_cluster import (
    LocalCluster,
    find_last_stored_round,
    has_stored_final_round,
    list_replica_stores,
)
from pullpush.launcher.local.local_options import LocalOptions, create_cluster, update_config
from pullpush.launcher.local.local_workers import LocalWorkers, ProcessFactory
from pullpush.launcher.local.resumption import check_resumption
from pullpush.launcher.local.retry import clear_stored_failure
from pullpush.launcher.local.run_paths import (
    check_data_directory,
    claim_data_directory,
    compute_model_file_hash,
    has_started_servers,
)
from pullpush.launcher.locks import hold_lock
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.script_monitor import ScriptPolicy
from pullpush.launcher.supervisor import Supervisor, create_crash_loop_error
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaSets, find_newest_record
from pullpush.storage.data_origin import LAUNCH_FILE_NAME
from pullpush.storage.failure_file import (
    FAILURE_FILE_NAME,
    OVERDUE_REASON,
    read_failure_file,
    remove_failure_file,
    remove_failure_file_provisionally,
)
from pullpush.storage.head import read_newest_majority_record

_LOCK_FILE_NAME = "launch.lock"
_REPORT_TIMEOUT_SECONDS = 60.0
_NEW_RUN_ADVICE = "for a new one, choose another --output-directory"


class RunResult(NamedTuple):
    """The result of a run that has exported its model."""

    summary: dict[str, Any]
    script_error: PullPushError | None
    """The error of a script that exited early, or failed after the final model."""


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
        write_initial_model: ModelWriter,
        shard_sizes: Sequence[float] | None = None,
        *,
        compare_model: bool = False,
    ) -> Iterator["LocalRun"]:
        """Resumes the run in the output directory if its servers were ever started, and otherwise creates it.

        With `compare_model`, a run resumes only if `write_initial_model` gives its round 0.
        """
        directory = options.directory
        with hold_lock(directory / _LOCK_FILE_NAME, f"a launcher for {directory}"):
            record = LaunchRecord.load(directory)
            if record and (directory / CLUSTER_FILE_NAME).exists():
                config = Config.load(directory / CLUSTER_FILE_NAME)
                check_data_directory(config, record)
                _check_rounds_are_present(config, record)
                if has_started_servers(config):
                    record.check_options(directory, options.fixed_options)
                    with LocalCluster.resume(update_config(config, options, record)) as cluster:
                        record = replace(record, finish_by=options.finish_by, failure=_find_failure(config, record))
                        record.save(directory)
                        with remove_failure_file_provisionally(directory):  # The check can take minutes.
                            _check_inputs(cluster.config, record)
                            if compare_model:
                                check_resumption(cluster.config, write_initial_model)
                        yield cls(cluster, record)
                    return
            _check_unused(directory, has_failed_start=record is not None)
            record = LaunchRecord(
                options=options.fixed_options,
                started_at=time.time(),
                finish_by=options.finish_by,
                launch_id=record.launch_id if record else secrets.token_hex(16),
                model_file_hash=record.model_file_hash if record else None,
            )
            record.save(directory)
            with create_cluster(options, shard_sizes, record) as cluster:
                check_auditors(cluster.config)
                print_message(f"Starting a run in {directory}; the output of each process goes to its logs/")
                write_initial_model(cluster.config)
                record = replace(record, model_file_hash=compute_model_file_hash(cluster.config))
                record.save(directory)
                yield cls(cluster, record)

    def execute(
        self,
        processes: Sequence[ManagedProcess],
        create_process: ProcessFactory,
        policy: ScriptPolicy,
        extra_summary_fields: dict[str, Any],
        evaluator_command: Sequence[str] = (),
        auditor_processes: Sequence[ManagedProcess] = (),
    ) -> RunResult:
        """Runs until the last round or `finish_by`, writes the output files, and waits for the scripts to exit.

        `processes` has one process per worker, or a single process for all. `create_process` creates a spare's process.
        """
        claim_data_directory(self.config, self._record)
        is_finished = not self._prepare_training()
        if is_finished and self._record.script_outcome != "pending":
            processes = []
        elif is_finished:
            print_message("Its scripts did not complete their work after the final model, so they are started again")
        workers = LocalWorkers(self.config, processes, create_process, policy, self.config.resolve_path("status"))
        auditors = AuditorProcesses(() if is_finished else auditor_processes, print_message)
        remove_failure_file(self.config.path.parent)
        try:
            self.cluster.start(wait=False)
            clear_stored_failure(self.config)
            workers.start()
            with auditors, EvaluatorProcess(self.config, evaluator_command) as evaluator:
                summary = self._supervise(workers, auditors, evaluator, extra_summary_fields)
            error = self._settle_scripts(workers, policy, is_repetition=is_finished) if summary["is_final"] else None
            return RunResult(summary, error)
        except RunFailedError:
            with contextlib.suppress(UnavailableError), Client(self.config, timeout_seconds=5) as client:
                write_rounds_file(self.config.path.parent, client.spool_records(client.get_head().round)[1:])
            raise
        except KeyboardInterrupt:
            is_pending = self._record.is_export_pending
            advice = "the same command resumes the run" + (" before its --finish-by" if self._record.finish_by else "")
            print_message(f"Stopping; {advice if is_pending else 'the model is exported'}")
            raise
        finally:
            workers.close()
            if processes:
                with contextlib.suppress(PullPushError, OSError):  # The monitor may not have seen the last commit.
                    self._record_head(read_newest_majority_record(list_replica_stores(self.config))[0])

    def _prepare_training(self) -> bool:
        """Records the launch in launch.json. Returns False, and records nothing, if the run finished earlier."""
        if (last_round := find_last_stored_round(self.config)) >= 0:
            print_message(f"Resuming the run in {self.config.path.parent} after round {last_round}")
        if has_stored_final_round(self.config):
            print_message(f"This run finished earlier; {_NEW_RUN_ADVICE}")
            return False
        input_hashes = self._record.input_hashes | compute_input_hashes(self._record.options)
        script_outcome = "pending" if "command" in self._record.options else None
        self._save_record(input_hashes=input_hashes, is_export_pending=True, script_outcome=script_outcome)
        return True

    def _settle_scripts(self, workers: LocalWorkers, policy: ScriptPolicy, is_repetition: bool) -> PullPushError | None:
        """Returns the scripts' error, and stores their outcome, so that repeating the command does not hide it."""
        if self._record.script_outcome == "early-exit" and not policy.allow_early_exit:
            return EarlyExitError(
                "a script exited before the final model in an earlier launch; pass --allow-early-exit to accept that"
            )
        error = workers.scripts.find_exit_error(is_run_finished=True, is_repetition=is_repetition)
        if error is None or isinstance(error, EarlyExitError):
            self._save_record(script_outcome="early-exit" if error else None)
        return error

    def _save_record(self, **changes: Any) -> None:
        self._record = replace(self._record, **changes)
        self._record.save(self.config.path.parent)

    def _record_head(self, head: Record) -> None:
        if head.round > 0 and head.position > (self._record.head_position or (0, 0)):
            with contextlib.suppress(OSError):
                self._save_record(has_trained=True, head_position=head.position)

    def _supervise(
        self,
        workers: LocalWorkers,
        auditors: AuditorProcesses,
        evaluator: EvaluatorProcess,
        extra_summary_fields: dict[str, Any],
    ) -> dict[str, Any]:
        # Only a commit resets the failure counts, since a process may crash at the end of every long round.
        servers = Supervisor(self.cluster.processes.values(), print_message, are_servers=True, stable_seconds=math.inf)

        def wait_for_workers(timeout_seconds: float) -> None:
            deadline = time.monotonic() + timeout_seconds
            while not workers.supervisor.is_finished and time.monotonic() < deadline:
                monitor.poll()
                servers.poll()
                workers.poll(self.config, is_run_finished=True)

        def poll_evaluator() -> bool | None:
            servers.poll()
            return evaluator.poll()

        with RunMonitor(self.config) as monitor:
            while not monitor.is_final and not monitor.is_overdue:
                if monitor.poll():
                    servers.reset_failure_counts()
                    workers.supervisor.reset_failure_counts()
                if monitor.head:
                    self._record_head(monitor.head)
                self.config = monitor.config  # The newest valid version; the file may hold an invalid edit.
                servers.poll()
                workers.poll(self.config, is_run_finished=False)
                evaluator.poll()
                self._check_servers(servers, monitor.head)
                if not monitor.is_final:
                    workers.check_quorum()
                    auditors.poll(has_trained=bool(monitor.head and monitor.head.round))
            if monitor.is_final:
                wait_for_workers(_REPORT_TIMEOUT_SECONDS)  # Waits for their timings and the last evaluation.
            with Client(self.config) as client:
                head = client.get_head()
                self._record.check_failure(head)
                monitor.check_failure(client)
                wall_seconds = head.committed_at - self._record.started_at
                summary = write_run_outputs(
                    client,
                    self.config.path.parent,
                    {"wall_seconds": wall_seconds, **extra_summary_fields},
                    poll_evaluator,
                )
            self._save_record(is_export_pending=False, is_export_final=summary["is_final"])
            if not monitor.is_final:
                return summary
            if not workers.supervisor.is_finished:
                print_message("The model is exported; waiting for the scripts to exit")
            wait_for_workers(math.inf)
        return summary

    def _check_servers(self, servers: Supervisor, head: Record | None) -> None:
        """Raises CrashLoopError if too few servers of a role remain. The voting replicas are taken from `head`."""
        crash_loops = servers.get_crash_loops()
        started = self.cluster.config  # An edit of the file starts and stops no process.
        for role in {started.servers[name].role for name in crash_loops}:
            names = {server.name for server in started.get_servers(role)}
            if role == "replica":
                replica_sets = ReplicaSets.from_record(head or _find_stored_record(started), started)
                # A replica that a later edit added runs outside this launcher.
                has_enough = replica_sets.has_majority(replica_sets.names - crash_loops.keys())
            else:
                has_enough = len(names - crash_loops.keys()) >= started.get_required_count(role)
            if not has_enough:
                raise create_crash_loop_error([crash_loops[name] for name in sorted(names & crash_loops.keys())])


def _find_failure(config: Config, record: LaunchRecord) -> tuple[str, int] | None:
    """Returns the cause and the last round of a failure that no round has followed."""
    last_round = max(find_last_stored_round(config), 0)
    if (reason := read_failure_file(config)) and reason != OVERDUE_REASON:
        return reason, last_round
    return record.failure if record.failure and record.failure[1] >= last_round else None


def _check_inputs(config: Config, record: LaunchRecord) -> None:
    """Raises ConfigError if resuming would ignore a changed file of the command."""
    changed_paths = record.list_changed_inputs()
    if (warm_start := record.options["--initial-model"]) in changed_paths:
        raise ConfigError(f"this run started from an earlier version of {warm_start}; {_NEW_RUN_ADVICE}")
    if changed_paths and has_stored_final_round(config):
        raise ConfigError(f"this run finished with an earlier version of {changed_paths[0]}; {_NEW_RUN_ADVICE}")


def _check_rounds_are_present(config: Config, record: LaunchRecord) -> None:
    """Raises ConfigError if the run's rounds are missing or outdated, as when a disk is not mounted."""
    directory = config.resolve_path(config.run.data_directory)
    if directory.exists():
        is_missing = record.has_trained and find_last_stored_round(config) < 0
    else:  # Earlier releases did not record `has_trained`, and a first launch sets `is_export_pending`.
        has_started = not record.launch_id or record.is_export_pending
        is_missing = (
            record.has_trained or directory.is_symlink() or (has_started and config.run.data_directory != "data")
        )
    if is_missing:
        raise ConfigError(
            f"{config.path.parent} has no run to resume, since its rounds are not in {directory}; mount or restore "
            f"that directory to resume the run; {_NEW_RUN_ADVICE}"
        )
    generation, committed_round = record.head_position or (0, -1)
    stored_record = _find_stored_record(config)
    stored_generation = stored_record.generation if stored_record else generation  # `pullpush resume` increases it.
    last_round = find_last_stored_round(config)
    if (stored_generation, last_round) < (generation, committed_round):
        history = " of the history before `pullpush resume`" if stored_generation < generation else ""
        raise ConfigError(
            f"this run has committed round {committed_round}, but {directory} ends at round {last_round}{history}; "
            "mount or restore the newer directory or, to give up the later rounds, set head_position to null in "
            f"{config.resolve_path(LAUNCH_FILE_NAME)}"
        )


def _find_stored_record(config: Config) -> Record | None:
    return find_newest_record(store.find_record(store.find_last_round()) for store in list_replica_stores(config))


def _check_unused(directory: Path, has_failed_start: bool) -> None:
    """Refuses to overwrite anything but the inputs of a start that failed before its servers ran."""
    inputs = () if has_failed_start else (CLUSTER_FILE_NAME, "initial.safetensors", FAILURE_FILE_NAME)
    for name in (*OUTPUT_FILE_NAMES, "report.html", "data", *inputs):
        if (directory / name).exists():
            raise ConfigError(f"{directory} has {name} but no run to resume; choose another --output-directory")
