"""`pullpush demo`: a local run whose workers train a built-in task."""

import dataclasses
import math
import sys
from pathlib import Path
from typing import Any

import msgspec

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.client import Client
from pullpush.config import Config, get_worker_name
from pullpush.demo.attacker import DEMO_ATTACK_NAMES
from pullpush.demo.tasks import TASKS, create_task
from pullpush.demo.training import Scenario
from pullpush.errors import ConfigError
from pullpush.inspection.console import print_message
from pullpush.inspection.report import write_report
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.auditors import AUDITED_RULE
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.local_run import LocalRun
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.script_monitor import ScriptPolicy
from pullpush.launcher.topology import MIN_WORKER_NICENESS
from pullpush.storage.model_file import conform_tensors, load_model, save_model
from pullpush.transport.credentials import HOST_VARIABLE
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors

_MIN_AUDITOR_COUNT = 2
_WORKERS_PER_AUDITOR = 25


def add_default_defenses(options: LocalOptions, attacker_count: int) -> LocalOptions:
    """Returns `options` with auditors and a spare per attacker, unless `options` sets other counts or another rule."""
    if not attacker_count or options.auditor_count == 0 or options.rule not in (None, AUDITED_RULE):
        return options
    limit = max(AlgorithmSettings().get_byzantine_count(options.worker_count), 1)
    if attacker_count > limit and not (options.auditor_count or options.rule):
        print_message(f"More than {limit} convictions pause a run, so {attacker_count} attackers meet only the filter")
        return options
    return dataclasses.replace(
        options,
        default_auditor_count=max(options.worker_count // _WORKERS_PER_AUDITOR, _MIN_AUDITOR_COUNT),
        spare_count=attacker_count if options.spare_count is None else options.spare_count,
    )


def run_demo(
    options: LocalOptions, task_name: str, byzantine_fraction: float, attack: str
) -> tuple[dict[str, Any], Path]:
    """Runs or resumes the demo and writes its report. Returns its summary and its output directory."""
    for option, value, names in (("--task", task_name, TASKS), ("--attack", attack, DEMO_ATTACK_NAMES)):
        if value not in names:
            raise ConfigError(f"{option} {value} is unknown; use one of {', '.join(names)}")
    if math.isnan(byzantine_fraction):
        raise ConfigError("--byzantine must be a fraction from 0 to 1")
    attacker_count = 0
    if byzantine_fraction > 0:
        # The epsilon keeps a product such as 0.29 * 100 = 28.999... from being rounded down.
        attacker_count = max(int(byzantine_fraction * options.worker_count + 1e-9), 1)
    options = add_default_defenses(options, attacker_count)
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
        auditors = [
            ManagedProcess(name, [*command, name], run.cluster.log_directory / f"{name}.log", environment)
            for name in run.config.auditors
        ]
        fields = {"attackers": list(range(attacker_count))}
        summary = run.execute([fleet], create_spare, policy, fields, auditor_processes=auditors).summary
        report_path = options.directory / "report.html"
        with Client(run.config) as client:
            write_report(client, RunFiles.locate(path), report_path)
    return summary | {"report": str(report_path)}, options.directory
