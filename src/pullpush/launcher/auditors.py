"""The processes of a cluster file's `[[auditors]]`, and the checks of their placement."""

import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self

from pullpush.algorithm.settings import Rule
from pullpush.config import LOOPBACK_HOST, Config
from pullpush.errors import ConfigError, WorkerConfigError
from pullpush.exit_codes import get_exit_code
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.supervisor import Supervisor, create_crash_loop_error
from pullpush.launcher.topology import get_worker_environment, get_worker_indices

AUDITED_RULE = "audited"


def select_rule(requested_rule: Rule | None, default_rule: Rule, has_auditors: bool) -> Rule:
    """Returns `--rule` if it was given, or else the default. `check_auditors` refuses a conflict with the auditors."""
    return requested_rule or (AUDITED_RULE if has_auditors else default_rule)


def check_auditors(config: Config) -> None:
    """Raises ConfigError unless the auditors fit the rule, the workers and the servers of the cluster file."""
    if problem := _find_problem(config):
        raise ConfigError(f"{config.path}: {problem}")


def _find_problem(config: Config) -> str | None:
    auditors, rule = config.document.auditors, config.algorithm.rule
    if not auditors:
        return f'the rule "{rule}" needs auditors; give --auditors' if rule == AUDITED_RULE else None
    if rule != AUDITED_RULE:
        return f'the rule "{rule}" uses no auditors; a run that has them starts with the rule "{AUDITED_RULE}"'
    worker_hosts = {*get_worker_indices(config), *(spare.host for spare in config.document.spares)} - {LOOPBACK_HOST}
    addresses = {(spec.host, port) for spec in config.servers.values() for port in (spec.port, spec.peer_port)}
    for index, auditor in enumerate(auditors):
        if auditor.host in worker_hosts:
            return f'auditors[{index}].host = "{auditor.host}" is a worker host or a spare, so it cannot be trusted'
        if auditor.name in config.servers:
            return f'auditors[{index}].name = "{auditor.name}" is that of a server; rename it'
        if (auditor.host, auditor.port) in addresses:
            return f"auditors[{index}].port = {auditor.port} is already in use on {auditor.host}; choose another"
        if auditor.site and auditor.site not in config.worker_sites:
            return f'auditors[{index}].site = "{auditor.site}" has no workers to audit'
        addresses.add((auditor.host, auditor.port))
    audited_sites = {auditor.site for auditor in auditors}
    if None not in audited_sites and (sites := set(config.worker_sites) - audited_sites):
        return f'no auditor can read the shards of site "{min(sites)}"; add one for that site, or one with no site'
    return None


def get_thread_environment(config: Config, site: str | None) -> dict[str, str]:
    """Returns the OMP_NUM_THREADS that the first worker of `site` would get here, which a replay must match."""
    index = config.worker_sites.index(site) if site else 0
    local_indices = next(indices for indices in get_worker_indices(config).values() if index in indices)
    return {"OMP_NUM_THREADS": get_worker_environment(config, index, local_indices)["OMP_NUM_THREADS"]}


def create_auditor_process(
    config: Config, name: str, command: Sequence[str], log_directory: Path | None
) -> ManagedProcess:
    """Returns the process of one auditor, not yet started. It replays rounds with the training command `command`."""
    return ManagedProcess(
        name,
        [sys.executable, "-P", "-m", "pullpush.auditor", str(config.path), name, "--", *command],
        log_directory / f"{name}.log" if log_directory else None,
        get_thread_environment(config, config.auditors[name].site),
    )


class AuditorProcesses:
    """A context manager that runs auditors. Its supervisor raises WorkerConfigError if one refuses the script."""

    def __init__(self, processes: Sequence[ManagedProcess], report: Callable[[str], None]) -> None:
        self._processes = {process.name: process for process in processes}
        self.supervisor = Supervisor(processes, report, on_failure=self._check_config_error)
        self._is_required = True

    def __enter__(self) -> Self:
        for process in self._processes.values():
            process.start()
        return self

    def __exit__(self, *_: object) -> None:
        stop_processes(self._processes.values())

    def poll(self, *, has_trained: bool) -> None:
        """Restarts the auditors that fail. Raises only before round 1, while the workers wait for the auditors."""
        self._is_required = not has_trained
        self.supervisor.poll()
        crash_loops = self.supervisor.get_crash_loops()
        if self._is_required and crash_loops and len(crash_loops) == len(self._processes):
            raise create_crash_loop_error(list(crash_loops.values()))

    def _check_config_error(self, name: str) -> None:
        process = self._processes[name]
        if self._is_required and process.get_exit_code() == get_exit_code(ConfigError()):
            raise WorkerConfigError(f"{name} cannot audit this run\n{process.read_log_tail()}".strip())
