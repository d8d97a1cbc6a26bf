"""The evaluator that `run` and `wait` start for `--evaluator`, and restart when it fails."""

import shlex
import shutil
from collections.abc import Sequence
from typing import Self

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.inspection.console import print_message
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.supervisor import Supervisor
from pullpush.launcher.topology import MIN_WORKER_NICENESS
from pullpush.worker.environment import CLUSTER_FILE_VARIABLE


def parse_evaluator_command(text: str | None) -> list[str]:
    """Splits `--evaluator` into words; [] if it was omitted. Raises ConfigError unless it names a program."""
    if text is None:
        return []
    try:
        command = shlex.split(text)
    except ValueError as error:
        raise ConfigError(f"--evaluator {text!r}: {error}") from None
    if not command or not shutil.which(command[0]):
        raise ConfigError(f'--evaluator {text!r} names no program; expected a command such as "python evaluate.py"')
    return command


class EvaluatorProcess:
    """A context manager that runs `command`, or nothing if that is empty. Its output goes to logs/evaluator.log."""

    def __init__(self, config: Config, command: Sequence[str]) -> None:
        self._files = RunFiles(config.path, config.path)
        environment = {CLUSTER_FILE_VARIABLE: str(config.path), "PYTHONUNBUFFERED": "1"}
        log_path = config.resolve_path("logs", "evaluator.log")
        process = ManagedProcess("evaluator", command, log_path, environment, niceness=MIN_WORKER_NICENESS)
        self._processes = [process] if command else []
        self._supervisor = Supervisor(self._processes, print_message)
        self._has_reported_crash_loop = False

    def __enter__(self) -> Self:
        for process in self._processes:
            self._files.append_evaluations([])  # Enables the gate even if the script fails at its first line.
            process.start()
        return self

    def __exit__(self, *_: object) -> None:
        stop_processes(self._processes)

    def poll(self) -> bool | None:
        """Restarts the evaluator if it has failed. Returns whether it may still evaluate, or None if there is none."""
        self._supervisor.poll()
        failure = self._supervisor.get_crash_loops().get("evaluator")
        if failure and not self._has_reported_crash_loop:
            print_message(f"The evaluator keeps failing, so the promotion gate will reject the model; {failure}")
        self._has_reported_crash_loop = failure is not None
        return not self._supervisor.is_finished and failure is None if self._processes else None
