"""`pullpush run`: a local run whose workers are copies of the user's training command."""

import os
from collections.abc import Sequence
from typing import Any

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.launcher.capture_trace import CaptureSettings
from pullpush.launcher.initial_model import write_initial_model
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.local_run import LocalRun
from pullpush.launcher.topology import create_worker_processes


def run_script(options: LocalOptions, command: Sequence[str]) -> dict[str, Any]:
    """Runs or resumes the run, and returns its summary."""
    environment = {"PULLPUSH_SEED": str(options.seed)}

    def capture_initial_model(config: Config, settings: CaptureSettings) -> None:
        variables = {} if options.warm_start else settings.get_environment(config.initial_model_path)
        try:
            write_initial_model(config, command, options.warm_start, environment | variables)
        except ConfigError:
            if not variables or os.environ.get("PYTHONPATH"):
                raise
            # A wrapper may set its own PYTHONPATH only where there is none.
            write_initial_model(config, command, options.warm_start, environment)

    with LocalRun.open(options, capture_initial_model) as run:
        processes = create_worker_processes(run.config, range(options.worker_count), command, run.cluster.log_directory)
        for process in processes:
            process.environment |= environment
        return run.execute(processes, {})
