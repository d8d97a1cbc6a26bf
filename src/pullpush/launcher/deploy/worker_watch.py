"""What `pullpush workers` does about its scripts, given their status and the leader's answers."""

import time
from collections.abc import Mapping

from pullpush.errors import OverdueError, PostProcessingError, UnavailableError, WorkerConfigError
from pullpush.launcher.deploy.leader_probe import CoordinatorLink, OverdueMonitor, is_worker_needed
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.script_monitor import ScriptMonitor, ScriptPolicy
from pullpush.logs import log_event
from pullpush.worker_status import HEARTBEAT_SECONDS


class WorkerWatch:
    """The callbacks of one host's Supervisor. `processes` are that host's, by worker index."""

    def __init__(self, processes: Mapping[int, ManagedProcess], link: CoordinatorLink, policy: ScriptPolicy) -> None:
        self._processes = processes
        self._link = link
        self._scripts = ScriptMonitor(list(processes.values()), policy, log_event)
        self._overdue_monitor = OverdueMonitor(link.config.path, list(processes))
        self._config_errors: list[WorkerConfigError] = []
        self._polled_at = time.monotonic()

    def should_restart(self, name: str) -> bool:
        """Returns whether the run needs a script that has failed. Raises RunFailedError if the run has failed."""
        [(index, process)] = [item for item in self._processes.items() if item[1].name == name]
        if (status := process.read_status()) and status.has_final_model and self._is_run_finished():
            return False
        try:
            process.check_config_error()
        except WorkerConfigError as error:
            log_event(f"{error}; it is not restarted", "error")
            self._config_errors.append(error)
            return False
        self._link.check_failure()
        return not self._is_run_finished() and is_worker_needed(self._link.config.path, index)

    def poll(self) -> None:
        """Ends the scripts that hang or can no longer finish. Raises an error once the launcher must give up."""
        if time.monotonic() < self._polled_at + HEARTBEAT_SECONDS:  # A host may have a thousand status files.
            return
        self._polled_at = time.monotonic()
        is_run_finished = self._is_run_finished()
        self._scripts.kill_hung_scripts(self._link.config.run.pause_seconds, is_run_finished=is_run_finished)
        if is_run_finished:
            self._end_stragglers()
        elif self._link.failure and self._list_waiting_scripts():
            if self._overdue_monitor.is_leader_gone():
                self._link.check_failure()
        else:
            try:
                self._overdue_monitor.poll()
            except (OverdueError, UnavailableError):
                self._link.check_failure()
                raise

    def check_outcome(self) -> None:
        """Raises the error that `workers` reports, if there is one, once all scripts have exited."""
        if self._config_errors:
            raise self._config_errors[0]
        if not (is_run_finished := self._is_run_finished()):
            self._link.check_failure()
            is_run_finished = self._link.confirm_final_round()
        if error := self._scripts.find_exit_error(is_run_finished=is_run_finished):
            raise error

    def _is_run_finished(self) -> bool:
        has_final_model = any(status and status.has_final_model for status in self._scripts.read_statuses().values())
        return self._link.is_run_finished or (has_final_model and not self._link.is_final_round_given_up)

    def _list_waiting_scripts(self) -> list[ManagedProcess]:
        statuses = self._scripts.read_statuses().items()
        return [process for process, status in statuses if process.is_running and status and status.phase == "waiting"]

    def _list_stragglers(self) -> list[ManagedProcess]:
        """Returns the scripts that need the servers for the final model."""
        statuses = self._scripts.read_statuses()
        # Beside a copy that has the final model, a script in its own code is known to need the servers later.
        is_any_final = any(status and status.has_final_model for status in statuses.values())
        phases = ("starting", "waiting", "training") if is_any_final else ("waiting",)
        return [
            process
            for process, status in statuses.items()
            if process.is_running and status and not status.has_final_model and status.phase in phases
        ]

    def _end_stragglers(self) -> None:
        if self._list_stragglers():
            # The probe can take seconds, in which a script may get the final model.
            if self._overdue_monitor.is_leader_gone() and (stragglers := self._list_stragglers()):
                log_event(f"the servers have stopped, so {stragglers[0].name} cannot get the final model; ending it")
                self._scripts.end_scripts(stragglers)
            return
        statuses = self._scripts.read_statuses().items()
        if names := [process.name for process, status in statuses if process.is_running and status is None]:
            try:
                self._overdue_monitor.poll()
            except (OverdueError, UnavailableError):
                raise PostProcessingError(
                    f"the run has finished, but {names[0]} was ended, since it still ran after run.finish_by and had "
                    "reported neither the final model nor Worker.close()"
                ) from None
