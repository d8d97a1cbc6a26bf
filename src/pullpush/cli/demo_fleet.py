"""The parent of the demo's workers and evaluator. It forks them after warming up, and again when one dies.

Usage: python -m pullpush.cli.demo_fleet CLUSTER_FILE SCENARIO_JSON
"""

import functools
import os
import sys
import traceback
from collections.abc import Callable

import msgspec

from pullpush.cli.evaluator import evaluate_commits
from pullpush.cli.exit_codes import CrashLoopError
from pullpush.cli.supervisor import Supervisor
from pullpush.config import Config
from pullpush.demo.tasks import Task, create_task
from pullpush.demo.training import Scenario, prepare_for_fork, train_worker
from pullpush.errors import PullPushError

_EVALUATION_BATCH_SIZE = 2048


class ForkedProcess:
    """A function that runs in a fork of this process, which must have no other thread."""

    def __init__(self, name: str, function: Callable[[], object]) -> None:
        self.name, self._function = name, function
        self._pid = 0

    def start(self) -> None:
        """Forks."""
        self._pid = os.fork()
        if self._pid == 0:
            exit_code = 1
            try:
                self._function()
                exit_code = 0
            except Exception as error:
                _report(f"{self.name}: {error if isinstance(error, PullPushError) else traceback.format_exc()}")
            finally:
                os._exit(exit_code)

    def get_exit_code(self) -> int | None:
        """Returns the exit code once, when the fork has exited."""
        pid, status = os.waitpid(self._pid, os.WNOHANG)
        return os.waitstatus_to_exitcode(status) if pid else None

    def read_log_tail(self) -> str:
        """Returns nothing: forks write to this process's log."""
        return ""


def _report(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def _evaluate(config: Config, task: Task) -> None:
    batches = list(zip(*(tensor.split(_EVALUATION_BATCH_SIZE) for tensor in task.held_out), strict=True))
    for _ in evaluate_commits(task.create_model(), batches, config.path):
        pass


def run_fleet(config: Config, scenario: Scenario) -> None:
    """Returns when the run has ended. Raises CrashLoopError if the forks keep failing."""
    site_count = len(set(config.worker_sites))
    task = create_task(scenario.task, worker_count=config.worker_count, site_count=site_count, seed=scenario.seed)
    prepare_for_fork(task)
    workers = [
        ForkedProcess(f"worker-{index}", functools.partial(train_worker, config, task, scenario, index))
        for index in range(config.worker_count)
    ]
    evaluator = ForkedProcess("evaluator", functools.partial(_evaluate, config, task))
    for process in (*workers, evaluator):
        process.start()
    Supervisor([*workers, evaluator], _report).run(tolerated_count=config.worker_count - config.quorum)


if __name__ == "__main__":
    try:
        run_fleet(Config.load(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=Scenario))
    except CrashLoopError as error:
        _report(str(error))
        os._exit(1)
    os._exit(0)  # finalizing torch takes most of a second
