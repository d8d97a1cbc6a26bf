"""`pullpush demo`: a local run whose workers train a built-in task."""

import math
import sys
from typing import Any

import msgspec

from pullpush.client import Client
from pullpush.config import Config, get_worker_name
from pullpush.demo.attacks import ATTACK_NAMES
from pullpush.demo.tasks import TASKS, create_task
from pullpush.demo.training import Scenario
from pullpush.errors import ConfigError
from pullpush.inspection.report import write_report
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.local_run import LocalRun
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.script_monitor import ScriptPolicy
from pullpush.launcher.topology import MIN_WORKER_NICENESS
from pullpush.storage.model_file import conform_tensors, load_model, save_model
from pullpush.transport.credentials import HOST_VARIABLE
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors


def run_demo(options: LocalOptions, task_name: str, byzantine_fraction: float, attack: str) -> dict[str, Any]:
    """Runs or resumes the demo, writes its report and returns its summary."""
    for option, value, names in (("--task", task_name, TASKS), ("--attack", attack, ATTACK_NAMES)):
        if value not in names:
            raise ConfigError(f"{option} {value} is unknown; use one of {', '.join(names)}")
    if math.isnan(byzantine_fraction):
        raise ConfigError("--byzantine must be a fraction from 0 to 1")
    attacker_count = 0
    if byzantine_fraction > 0:
        # The epsilon keeps a product such as 0.29 * 100 = 28.999... from being rounded down.
        attacker_count = max(int(byzantine_fraction * options.worker_count + 1e-9), 1)
    scenario = Scenario(task=task_name, seed=options.seed, attack=attack, attacker_count=attacker_count)
    task = create_task(task_name, worker_count=options.worker_count, site_count=options.site_count, seed=options.seed)

    def write_initial_model(config: Config) -> None:
        tensors = get_tensors(task.create_model())
        specs = describe_tensors(tensors)
        arrays = convert_to_arrays(tensors)
        if options.warm_start:
            arrays = conform_tensors(load_model(options.warm_start)[0], specs, str(options.warm_start))
        save_model(config.initial_model_path, arrays, specs)

    with LocalRun.open(options, write_initial_model, task.shard_sizes) as run:
        path = run.config.path
        scenario_json = msgspec.json.encode(scenario).decode()
        command = [sys.executable, "-P", "-m", "pullpush.demo.fleet", str(path), scenario_json]
        environment = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")
        log_path = run.cluster.log_directory / "workers.log"
        fleet = ManagedProcess("workers", command, log_path, environment)

        def create_spare(index: int, host: str) -> ManagedProcess:
            name = get_worker_name(index)
            log_path = run.cluster.log_directory / f"{name}.log"
            spare_environment = environment | {HOST_VARIABLE: host}
            return ManagedProcess(
                name, [*command, str(index)], log_path, spare_environment, niceness=MIN_WORKER_NICENESS
            )

        policy = ScriptPolicy(allow_early_exit=True)  # The forks share one status file.
        summary = run.execute([fleet], create_spare, policy, {"attackers": list(range(attacker_count))}).summary
        report_path = options.directory / "report.html"
        with Client(run.config) as client:
            write_report(client, RunFiles.locate(path), report_path)
    return summary | {"report": str(report_path)}
