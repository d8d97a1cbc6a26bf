"""`pullpush compare`: one script as a normal run and with every-step synchronization. journal/compare.md."""

import itertools
import math
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from msgspec import Struct

from pullpush.client import Client
from pullpush.config import CLUSTER_FILE_NAME, Config, get_worker_name
from pullpush.errors import ConfigError
from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.script_run import run_script
from pullpush.launcher.script_monitor import DEFAULT_POLICY
from pullpush.worker.environment import GRADIENT_STORE_VARIABLE

BASELINE_SETTINGS = {
    "algorithm.outer_rate": "1",
    "algorithm.outer_momentum": "0",
    "algorithm.pull": "1",
    "algorithm.push": "0",
    "algorithm.drift_gain": "0",
    "algorithm.drift_decay": "0",
    "algorithm.batch_norm": "local",
    "algorithm.second_moment": "element",
    "algorithm.upload_bits": "32",
    "algorithm.download_bits": "32",
    "run.clip_gradients": "false",
}
"""With these settings and the rule `mean`, a round commits the workers' common model unchanged."""
_MAX_RELATIVE_SPREAD = 0.02
"""The leader measures the spread from float32 norms, so it is not exactly zero for identical updates."""


class ComparedRun(Struct, frozen=True):
    """One of the two runs."""

    output_directory: str
    evaluation: Evaluation | None
    """The final model's evaluation, with `--evaluator`."""
    last_output_line: str
    """The last output line of worker 0, where a script usually prints its test result."""


def compare_script(
    options: LocalOptions, command: Sequence[str], evaluator_command: Sequence[str]
) -> dict[str, ComparedRun]:
    """Trains both runs from the same initial model, with the same steps on the same batches."""
    default_directories = (Path("runs", f"compare-{number}") for number in itertools.count(1))
    directory = options.output_directory or next(path for path in default_directories if not path.exists())
    # No deadline cuts a round short, and a worse model is a result, not a failure.
    shared = {"run.deadline_seconds": "1e6", "run.min_local_steps": str(options.local_steps), "gate.mode": "off"}
    shared["run.quorum"] = str(options.worker_count)
    if keys := options.overrides.keys() & {*shared, "run.finish_by"}:
        raise ConfigError(f"--set {min(keys)}: in a comparison, every worker takes every step of every round")
    local = replace(options, output_directory=directory / "pullpush", overrides={**options.overrides, **shared})
    runs = {"pullpush": _measure_run(local, command, evaluator_command, {})}
    baseline = replace(
        options,
        rule="mean",
        output_directory=directory / "synchronized",
        warm_start=Config.load(local.directory / CLUSTER_FILE_NAME).initial_model_path,
        overrides={**local.overrides, **BASELINE_SETTINGS},
    )
    with tempfile.TemporaryDirectory() as store_directory:
        environment = {GRADIENT_STORE_VARIABLE: store_directory, "GLOO_SOCKET_IFNAME": "lo"}
        runs["synchronized"] = _measure_run(baseline, command, evaluator_command, environment)
    _check_synchronized(baseline.directory)
    return runs


def format_comparison(runs: Mapping[str, ComparedRun]) -> str:
    """Returns the text of `pullpush compare`."""
    lines = []
    for name, run in runs.items():
        result = f"worker 0 printed {run.last_output_line!r}" if run.last_output_line else "worker 0 printed nothing"
        if evaluation := run.evaluation:
            result = f"{evaluation.name} {evaluation.format_value(evaluation.value)}"
        lines.append(f"{name:<14}{result}  ({run.output_directory})")
    local, baseline = (run.evaluation for run in runs.values())
    if local and baseline and local.value is not None and baseline.value is not None:
        difference = local.value - baseline.value
        text = f"{difference:+.4g}" if local.metrics else f"{100 * difference:+.2f} points"
        lines.append(f"{'difference':<14}{text}")
    return "\n".join(lines)


def _check_synchronized(directory: Path) -> None:
    """Raises ConfigError if the workers' models differed, so that the run is not a synchronized baseline."""
    with Client(directory / CLUSTER_FILE_NAME) as client:
        record, before, after = client.get_records(1, 1)[0], client.get_model(0), client.get_model(1)
        names = [spec.name for spec in client.get_manifest().tensors if spec.kind == "parameter"]
    step_norm = math.hypot(*(np.linalg.norm(after[name].astype(float) - before[name].astype(float)) for name in names))
    if record.commit.spread > _MAX_RELATIVE_SPREAD * step_norm:
        raise ConfigError(
            f"the workers in {directory} did not keep one model; `compare` needs a script that uses pullpush.Worker, "
            "and that changes its parameters only through the optimizer"
        )


def _measure_run(
    options: LocalOptions, command: Sequence[str], evaluator_command: Sequence[str], environment: Mapping[str, str]
) -> ComparedRun:
    summary, error = run_script(
        options, command, DEFAULT_POLICY, evaluator_command, resume=False, extra_environment=environment
    )
    if error:
        raise error
    logs = options.directory / "logs"
    evaluations = RunFiles.locate(options.directory).read_evaluations({summary["rounds"]: summary["model_hash"]})
    if evaluator_command and not evaluations:
        raise ConfigError(f"the evaluator did not evaluate the last round; see {logs / 'evaluator.log'}")
    last_line = (logs / f"{get_worker_name(0)}.log").read_text("utf-8", "replace").strip().rpartition("\n")[2]
    return ComparedRun(str(options.directory), evaluations[0] if evaluations else None, last_line[-200:])
