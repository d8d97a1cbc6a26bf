"""`pullpush run`: a local run whose workers are copies of the user's training command."""

from collections.abc import Sequence

from pullpush.config import Config
from pullpush.launcher.initial_model import write_initial_model
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.local_run import LocalRun, RunResult
from pullpush.launcher.script_monitor import ScriptPolicy
from pullpush.launcher.topology import create_worker_processes


def run_script(
    options: LocalOptions,
    command: Sequence[str],
    policy: ScriptPolicy,
    evaluator_command: Sequence[str],
    *,
    resume: bool,
) -> RunResult:
    """Runs or resumes the run. Unless `resume`, the command must still give an existing run's round 0."""
    environment = {"PULLPUSH_SEED": str(options.seed)}

    def write_model(config: Config) -> None:
        write_initial_model(config, command, options.warm_start, environment)

    with LocalRun.open(options, write_model, compare_model=not resume) as run:
        processes = create_worker_processes(run.config, range(options.worker_count), command, run.cluster.log_directory)
        for process in processes:
            process.environment |= environment
        return run.execute(processes, policy, {}, evaluator_command)
