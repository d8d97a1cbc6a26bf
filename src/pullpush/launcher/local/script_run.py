"""`pullpush run`: a local run whose workers are copies of the user's training command."""

from collections.abc import Mapping, Sequence

from pullpush.config import Config
from pullpush.launcher.auditors import create_auditor_process
from pullpush.launcher.initial_model import check_baseline_model, write_initial_model
from pullpush.launcher.local.local_cluster import has_stored_final_round
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.local_run import LocalRun, RunResult
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.script_monitor import ScriptPolicy
from pullpush.launcher.topology import create_worker_process


def run_script(
    options: LocalOptions,
    command: Sequence[str],
    policy: ScriptPolicy,
    evaluator_command: Sequence[str],
    *,
    resume: bool,
    extra_environment: Mapping[str, str] | None = None,
) -> RunResult:
    """Runs or resumes a local run. Unless `resume`, the command must still give an existing run's round 0."""
    environment = {"PULLPUSH_SEED": str(options.seed), **(extra_environment or {})}

    def write_model(config: Config) -> None:
        write_initial_model(config, command, options.warm_start, environment)

    with LocalRun.open(options, write_model, compare_model=not resume) as run:
        if not has_stored_final_round(run.config):
            check_baseline_model(run.config)
        indices = range(options.worker_count)

        def create_process(index: int, host: str) -> ManagedProcess:
            process = create_worker_process(run.config, index, indices, command, run.cluster.log_directory, host)
            process.environment |= environment
            return process

        processes = [create_process(index, run.config.worker_hosts[index]) for index in indices]
        logs = run.cluster.log_directory
        auditors = [create_auditor_process(run.config, name, command, logs) for name in run.config.auditors]
        for auditor in auditors:
            auditor.environment |= environment
        return run.execute(processes, create_process, policy, {}, evaluator_command, auditors)
