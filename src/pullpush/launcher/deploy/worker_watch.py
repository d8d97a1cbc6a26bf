"""Restarts or ends the scripts of `pullpush workers`, according to their statuses and the leader's answers.

After the deadline, the command exits once five to ten minutes have passed without a commit: with code 7 if a leader
says so, and with 3 if none answers. If the run has ended and the servers are stopped, it ends the scripts that still
need them after the same time. If no script of the host has reported at all, they are ended only after the deadline,
with code 10.
"""

import time

from pullpush.errors import OverdueError, PostProcessingError, UnavailableError, WorkerConfigError
from pullpush.launcher.deploy.host_workers import HostWorkers
from pullpush.launcher.deploy.leader_probe import CoordinatorLink, OverdueMonitor, is_worker_needed
from pullpush.launcher.host_reporter import HostReporter
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.script_monitor import ScriptMonitor, ScriptPolicy
from pullpush.launcher.supervisor import Supervisor
from pullpush.logs import log_event
from pullpush.transport.credentials import find_worker_identity
from pullpush.worker_status import HEARTBEAT_SECONDS, WorkerStatus


class WorkerWatch:
    """Runs one host's scripts: those that its cluster file lists, and those that the leader assigns to it."""

    def __init__(
        self, workers: HostWorkers, link: CoordinatorLink, reporter: HostReporter, policy: ScriptPolicy
    ) -> None:
        self._workers = workers
        self._processes = workers.processes
        self._link = link
        self._reporter = reporter
        self._scripts = ScriptMonitor(list(self._processes.values()), policy, log_event)
        self._overdue_monitor = OverdueMonitor(link.config.path, link.identities)
        self._config_errors: list[WorkerConfigError] = []
        self._polled_at = time.monotonic()
        self._supervisor = Supervisor(
            self._processes.values(),
            log_event,
            should_restart=self.should_restart,
            has_progressed=lambda name: self._processes[self._workers.get_index(name)].has_contributed(),
        )

    def run(self) -> None:
        """Returns once every script has exited without an error, and this host can get no further index."""
        try:
            for process in self._processes.values():
                process.start()
                log_event(f"started {process.name}", "info", pid=process.pid)
            if not self._processes:
                log_event("waiting as a spare", "info")
            self._supervisor.run(on_poll=self.poll, is_waiting=self._is_waiting)
        finally:
            log_event("stopping", "info")
            stop_processes(self._processes.values())
        self.check_outcome()

    def should_restart(self, name: str) -> bool:
        """Returns whether a script that has failed has work left. Raises RunFailedError if the run has failed."""
        index = self._workers.get_index(name)
        if (status := self._processes[index].read_status()) and status.has_final_model and self._is_run_finished():
            return False
        try:
            self._processes[index].check_config_error()
        except WorkerConfigError as error:
            log_event(f"{error}; it is not restarted", "error")
            self._config_errors.append(error)
            return False
        self._link.check_failure()
        identity = find_worker_identity(self._link.config, index, self._workers.hosts[index])
        if not self._is_run_finished():
            is_needed = is_worker_needed(self._link.config.path, identity)
            self._reporter.refresh()  # If a spare has taken the index, this host waits in case the spare fails.
            if is_needed or not self._link.confirm_final_round():
                return is_needed and not self._is_unassigned(index)
        return not self._is_unassigned(index) and self._scripts.claim_final_start(self._processes[index])

    def poll(self) -> None:
        """Ends the scripts that hang or can no longer finish. Raises an error once the launcher must exit."""
        if time.monotonic() < self._polled_at + HEARTBEAT_SECONDS:  # A host may have a thousand status files.
            return
        self._polled_at = time.monotonic()
        if not (is_run_finished := self._is_run_finished()):
            self._follow_assignment()
        self._scripts.kill_hung_scripts(self._link.config.run.pause_seconds, is_run_finished=is_run_finished)
        if is_run_finished:
            self._end_stragglers()
        elif self._link.failure and self._supervisor.is_finished:
            self._link.check_failure()
        elif self._link.failure and self._list_waiting_scripts():
            if self._overdue_monitor.is_leader_absent():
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

    def _follow_assignment(self) -> None:
        starting_names = self._scripts.starting_names - self._supervisor.get_crash_loops().keys()
        self._reporter.starting_indices = [
            i for i, process in self._processes.items() if process.name in starting_names
        ]
        if (assignment := self._reporter.assignment) is None:
            return
        new_hosts = self._reporter.take_new_workers()
        new_hosts |= self._workers.take_outdated_workers(self._reporter.hosts, assignment.worker_count)
        for index, process in self._processes.items():
            if index not in self._reporter.hosts and self._is_unassigned(index):
                if process.is_running:
                    log_event(f"the run does not admit {process.name} on this host; ending it")
                    self._scripts.end_scripts([process])
                self._workers.release_rank(index)
        for index, host in new_hosts.items():
            process = self._workers.replace_process(index, host, assignment.worker_count)
            self._scripts.add_process(process)
            self._supervisor.add_process(process)
            log_event(f"started {process.name}, which the leader has assigned to this host", "info")

    def _is_unassigned(self, index: int) -> bool:
        """Returns whether the leader assigns `index` to another host. False if the run has yet to add `index`."""
        assignment = self._reporter.assignment
        is_reported = assignment is not None and index < assignment.worker_count
        return is_reported and index not in self._reporter.list_assigned_indices()

    def _is_waiting(self) -> bool:
        return not self._is_run_finished() and self._reporter.is_waiting()

    def _is_run_finished(self) -> bool:
        has_final_model = any(status and status.has_final_model for status in self._scripts.read_statuses().values())
        return self._link.is_run_finished or (has_final_model and not self._link.is_final_round_given_up)

    def _list_waiting_scripts(self) -> list[ManagedProcess]:
        statuses = self._scripts.read_statuses().items()
        return [process for process, status in statuses if process.is_running and status and status.phase == "waiting"]

    def _list_stragglers(self) -> list[ManagedProcess]:
        """Returns the scripts that need the servers for the final model."""
        statuses = self._scripts.read_statuses()
        # If another script has the final model, a script that is still in its own code will need the servers later.
        is_any_final = any(status and status.has_final_model for status in statuses.values())

        def needs_servers(status: WorkerStatus) -> bool:
            return status.phase == "waiting" or (is_any_final and (status.phase == "training" or status.is_before_loop))

        return [
            process
            for process, status in statuses.items()
            if process.is_running and status and not status.has_final_model and needs_servers(status)
        ]

    def _end_stragglers(self) -> None:
        if self._list_stragglers():
            # The probe can take seconds, in which a script may get the final model.
            if self._overdue_monitor.is_leader_absent() and (stragglers := self._list_stragglers()):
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
