"""`pullpush run`: a local run whose workers are copies of the user's training command."""

import contextlib
import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.launcher.capture_trace import CaptureSettings, get_trace_path
from pullpush.launcher.initial_model import write_initial_model
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.local_run import LocalRun
from pullpush.launcher.topology import create_worker_processes
from pullpush.worker.environment import Invocation


class _ScriptCapture:
    """Captures the model with the hooks and the workers' PYTHONPATH. journal/wrong-107-capture-environment.md."""

    def __init__(self, command: Sequence[str], warm_start: Path | None, environment: dict[str, str]) -> None:
        self._command = command
        self._warm_start = warm_start
        self._environment = environment
        self._python_path = os.environ.get("PYTHONPATH") or None
        """None while it is unknown, since a wrapper may set its own only where there is none."""

    def write_model(self, config: Config, settings: CaptureSettings) -> None:
        """Writes `run.initial_model` and, if the command loads the hooks, its trace."""
        if self._warm_start:
            self._run_command(config, None)
            return
        if self._python_path is None:
            if re.fullmatch(r"python[\d.]*", Path(self._command[0]).name):  # This usually needs no second start.
                with contextlib.suppress(ConfigError):
                    if self._run_command(config, settings).arguments == list(self._command[1:]):
                        return
            self._python_path = self._run_command(config, None).python_path
        try:
            self._run_command(config, settings)
        except ConfigError:
            if os.environ.get("PYTHONPATH"):
                raise
            self._run_command(config, None)

    def _run_command(self, config: Config, settings: CaptureSettings | None) -> Invocation:
        """Starts the command with the hooks of `settings`, or with none."""
        path = config.initial_model_path
        get_trace_path(path).unlink(missing_ok=True)
        variables = settings.get_environment(path, self._python_path) if settings else {}
        return write_initial_model(config, self._command, self._warm_start, self._environment | variables)


def run_script(options: LocalOptions, command: Sequence[str]) -> dict[str, Any]:
    """Runs or resumes the run, and returns its summary."""
    environment = {"PULLPUSH_SEED": str(options.seed)}
    with LocalRun.open(options, _ScriptCapture(command, options.warm_start, environment).write_model) as run:
        processes = create_worker_processes(run.config, range(options.worker_count), command, run.cluster.log_directory)
        for process in processes:
            process.environment |= environment
        return run.execute(processes, {})
