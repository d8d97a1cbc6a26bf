"""Restarts training scripts that hang, and judges how they have exited. journal/worker-status.md.

The default step timeout doubles with each restart that it causes. A shorter timeout does not apply to a script's first
step, which may compile the model. No timeout applies before the loop or after it, and waiting for the servers counts
only if the process is frozen. An `ArrayWorker` reports a step through `is_round_over`; without that call, the timeout
covers a whole round. A script that has not begun its loop 30 minutes after the run has finished is killed.

A script that fails without the final model after the run has finished is started once more, for its work after the
loop. If that start fails too, the exit code is 10.

If a wrapper hides the status file, only the run's end decides: before it, a failure is a crash and an exit with 0 is
early; after it, a failure gives exit code 10.
"""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from pullpush.errors import EarlyExitError, PostProcessingError
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.supervisor import describe_exit
from pullpush.worker_status import HEARTBEAT_SECONDS, WorkerStatus

DEFAULT_STEP_TIMEOUT_SECONDS = 1800.0
"""A hang cannot be told from a long validation. torch.distributed's default timeout is the same, so it suits most
scripts.
"""
_MAX_POLL_GAP_SECONDS = 2.0
"""The most that one interval between polls counts, since the worker may have been suspended with its launcher."""


@dataclass(frozen=True, kw_only=True)
class ScriptPolicy:
    """The options of `run` and `workers` that concern the training command."""

    allow_early_exit: bool = False
    step_timeout_seconds: float | None = None


DEFAULT_POLICY = ScriptPolicy()


@dataclass
class _Watch:
    process: ManagedProcess
    heartbeat: int | None = None
    silent_seconds: float = 0.0
    hang_count: int = 0


class ScriptMonitor:
    """Watches the copies of one training command through their status files."""

    def __init__(self, processes: Sequence[ManagedProcess], policy: ScriptPolicy, report: Callable[[str], None]):
        self._watches = [_Watch(process) for process in processes]
        self._policy = policy
        self._report = report
        self._polled_at = time.monotonic()
        self._is_command_reporting = False
        self.starting_names = {process.name for process in processes}
        """The scripts that were running at the last poll, and were not known to have constructed their Worker."""
        self._ended_processes: set[ManagedProcess] = set()
        self._repeated_processes: set[ManagedProcess] = set()

    def add_process(self, process: ManagedProcess) -> None:
        """Watches `process`, replacing any process with the same name."""
        self._watches = [*(watch for watch in self._watches if watch.process.name != process.name), _Watch(process)]

    def read_statuses(self) -> dict[ManagedProcess, WorkerStatus | None]:
        """Returns each process's status.

        All are None until some process has shown that the command writes its status.
        """
        statuses = {watch.process: watch.process.read_status() for watch in self._watches}
        self._is_command_reporting |= any(status and status.pid for status in statuses.values())
        return statuses if self._is_command_reporting else dict.fromkeys(statuses)

    def kill_hung_scripts(self, pause_seconds: float | None, *, is_run_finished: bool) -> None:
        """Kills each script whose heartbeat has stopped for too long. `pause_seconds` is `run.pause_seconds`."""
        if (elapsed_seconds := time.monotonic() - self._polled_at) < HEARTBEAT_SECONDS:
            return
        self._polled_at = time.monotonic()
        statuses = self.read_statuses()
        running = {process.name: status for process, status in statuses.items() if process.is_running}
        self.starting_names = {name for name, status in running.items() if not status or status.phase == "starting"}
        for watch in self._watches:
            status = statuses[watch.process]
            previous_heartbeat, watch.heartbeat = watch.heartbeat, watch.process.read_heartbeat()
            is_silent = watch.process.is_running and watch.heartbeat == previous_heartbeat
            if not (is_silent and status and _is_heartbeat_expected(status, is_run_finished)):
                watch.silent_seconds = 0.0
                continue
            watch.silent_seconds += min(elapsed_seconds, _MAX_POLL_GAP_SECONDS)
            # The default doubles with each hang, so that a script with longer pauses is not killed in every pause.
            default_seconds = DEFAULT_STEP_TIMEOUT_SECONDS * 2**watch.hang_count + (pause_seconds or 0)
            timeout_seconds = self._policy.step_timeout_seconds or default_seconds
            if not status.has_stepped:  # An explicit timeout is sized for steps, and not for start-up.
                timeout_seconds = max(timeout_seconds, default_seconds)
            if watch.silent_seconds > timeout_seconds + HEARTBEAT_SECONDS:
                self._report(
                    f"{watch.process.name} has made no progress for {timeout_seconds:g} s while {status.phase}, so it "
                    "is killed; if it needs longer, raise --step-timeout-seconds"
                )
                watch.hang_count += 1
                watch.silent_seconds = 0.0
                watch.process.kill()

    def claim_final_start(self, process: ManagedProcess) -> bool:
        """Returns whether to restart a script that has failed after the run's end. True at most once per process."""
        status = self.read_statuses()[process]
        if status is None or status.has_final_model or process in self._repeated_processes | self._ended_processes:
            return False
        self._repeated_processes.add(process)
        return True

    def end_scripts(self, processes: Sequence[ManagedProcess]) -> None:
        """Stops scripts that the run does not need. Their exit codes are ignored, except after a final start."""
        self._ended_processes.update(processes)
        stop_processes(processes)

    def find_exit_error(
        self, *, is_run_finished: bool, is_repetition: bool = False
    ) -> EarlyExitError | PostProcessingError | None:
        """Returns the error that the launcher must report once all scripts have exited, or None.

        `is_repetition` is whether the scripts were started only to complete their work after the final model.
        """
        early_exit_names = []
        for process, status in self.read_statuses().items():
            is_repeated = process in self._repeated_processes
            if process in self._ended_processes and not is_repeated:
                continue
            # Without a status, a script is assumed to have had the final model if the run has finished.
            has_final_model = is_run_finished and (status is None or status.has_final_model)
            if not (exit_code := process.get_exit_code()):
                early_exit_names += [] if has_final_model else [process.name]
            elif has_final_model or is_repetition or is_repeated:
                detail = " after it had the final model" if status and status.has_final_model else ""
                problem = f"the run has finished, but {process.name} {describe_exit(exit_code)}{detail}"
                return PostProcessingError(f"{problem}\n{process.read_log_tail()}".strip())
        if early_exit_names and not self._policy.allow_early_exit:
            others = f" and {len(early_exit_names) - 1} more" if len(early_exit_names) > 1 else ""
            return EarlyExitError(
                f"{early_exit_names[0]}{others} exited with code 0 before the final model; let the script's loop run "
                "to its end, or pass --allow-early-exit if it leaves on purpose"
            )
        return None


def _is_heartbeat_expected(status: WorkerStatus, is_run_finished: bool) -> bool:
    """Returns whether a timeout applies: never in post-processing, and in start-up only after the run's end."""
    if status.has_final_model:
        return False
    return status.phase in ("training", "waiting") or (is_run_finished and status.is_before_loop)
