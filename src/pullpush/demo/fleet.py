"""The parent of the demo's workers and evaluator. Forks them after warming up, and again after a failure.

Usage: python -m pullpush.demo.fleet CLUSTER_FILE SCENARIO_JSON [INDEX | AUDITOR]

With INDEX, the process is only that worker, on a spare. With AUDITOR, it is that auditor. Neither runs an attack.
"""

import contextlib
import functools
import os
import sys
from collections.abc import Callable

import msgspec

from pullpush.auditor.service import run_auditor
from pullpush.client import Client
from pullpush.config import Config, get_worker_name
from pullpush.demo.forks import ForkedProcess, print_error, start_together
from pullpush.demo.tasks import Task, create_task
from pullpush.demo.training import Scenario, prepare_for_fork, train_worker
from pullpush.errors import ConfigError, CrashLoopError, RunFailedError, UnavailableError
from pullpush.exit_codes import get_exit_code
from pullpush.inspection.evaluator import evaluate_commits
from pullpush.launcher.supervisor import Supervisor
from pullpush.launcher.topology import MIN_WORKER_NICENESS, get_worker_niceness

_EVALUATION_BATCH_SIZE = 2048


def _run_evaluator(config: Config, task: Task, on_ready: Callable[[], None]) -> None:
    inputs, labels = task.held_out
    batches = list(zip(inputs.split(_EVALUATION_BATCH_SIZE), labels.split(_EVALUATION_BATCH_SIZE), strict=True))
    on_ready()
    for _ in evaluate_commits(task.create_model(), batches, config.path):
        pass


def _run_worker(config: Config, task: Task, scenario: Scenario, index: int, on_ready: Callable[[], None]) -> None:
    """Trains as worker `index`. After losing its index, returns without an error, so that it is not restarted."""
    try:
        train_worker(config, task, scenario, index, on_ready)
    except RunFailedError as error:
        with Client(config.path) as client, contextlib.suppress(UnavailableError):
            if client.get_status().state != "failed":
                return print_error(str(error))
        raise


def run_fleet(config: Config, scenario: Scenario, role: str | None = None) -> None:
    """Runs the fleet, or only `role`, until the run ends. Raises CrashLoopError if the forks keep failing."""
    site_count = len(set(config.worker_sites))
    task = create_task(scenario.task, worker_count=config.worker_count, site_count=site_count, seed=scenario.seed)
    prepare_for_fork(task)
    honest = msgspec.structs.replace(scenario, attacker_count=0)
    if role in config.auditors:
        return run_auditor(config, role, lambda index: train_worker(config, task, honest, index, lambda: None))
    if role is not None:
        return _run_worker(config, task, honest, int(role), lambda: None)
    processes = [ForkedProcess("evaluator", functools.partial(_run_evaluator, config, task), MIN_WORKER_NICENESS)]
    niceness = get_worker_niceness(config.worker_count)
    for index in range(config.worker_count):
        function = functools.partial(_run_worker, config, task, scenario, index)
        processes.append(ForkedProcess(get_worker_name(index), function, niceness))
    start_together(processes)
    Supervisor(processes, print_error).run(tolerated_count=config.worker_count - config.quorum)


if __name__ == "__main__":
    try:
        run_fleet(Config.load(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=Scenario), *sys.argv[3:])
    except (CrashLoopError, ConfigError) as error:
        print_error(str(error))
        os._exit(get_exit_code(error))
    os._exit(0)  # finalizing torch takes most of a second
