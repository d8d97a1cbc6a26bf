"""`pullpush compare`: one script as a normal run and with every-step synchronization. journal/compare.md."""

import itertools
import math
import re
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from msgspec import Struct

from pullpush.client import Client
from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError
from pullpush.inspection.evaluation import ACCURACY, Evaluation, list_newest_evaluations
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.local.default_directory import RUNS_DIRECTORY
from pullpush.launcher.local.local_options import LocalOptions
from pullpush.launcher.local.script_run import run_script
from pullpush.launcher.topology import get_worker_name
from pullpush.worker.environment import GRADIENT_STORE_VARIABLE

_UNLIMITED_SECONDS = "1e6"
_MAX_RELATIVE_SPREAD = 0.02
BASELINE_OVERRIDES = {
    "algorithm.rule": "mean",
    "algorithm.outer_rate": "1",
    "algorithm.outer_momentum": "0",
    "algorithm.pull": "1",
    "algorithm.push": "0",
    "algorithm.drift_gain": "0",
    "algorithm.drift_decay": "0",
    "algorithm.step_damping": "0",
    "algorithm.batch_norm": "local",
    "algorithm.second_moment": "element",
    "algorithm.upload_bits": "32",
    "algorithm.download_bits": "32",
    "run.step_timeout_seconds": _UNLIMITED_SECONDS,  # A worker that waits for the others' gradients is idle.
}
"""With these, a round commits the workers' common model unchanged."""
_ACCURACY_PATTERN = re.compile(r"(?<![a-z])acc(?:uracy)?(?![a-z]).*?(\d*\.\d+|\d+(?=\s*%))\s*(%?)", re.IGNORECASE)


class RunResult(Struct, frozen=True, kw_only=True):
    """One of the two runs."""

    evaluation: Evaluation
    source: str
    """Where the evaluation was read."""
    steps_mean: float
    """The local steps of all workers in all rounds, divided by the workers and the rounds."""
    output_directory: str


class Comparison(Struct, frozen=True, kw_only=True):
    """`difference` is pullpush's value less the synchronized one; None if either is not finite."""

    pullpush: RunResult
    synchronized: RunResult
    difference: float | None


def compare_script(options: LocalOptions, command: Sequence[str], evaluator_command: Sequence[str]) -> Comparison:
    """Runs or resumes both runs, from the same initial model and with the same steps on the same shards."""
    directory = options.output_directory or _select_new_directory()
    # No deadline cuts a round short, so that both runs see the same samples.
    full_rounds = {"run.deadline_seconds": _UNLIMITED_SECONDS, "run.min_local_steps": str(options.local_steps)}
    for key in (*full_rounds, "run.finish_by", "run.local_steps"):
        if key in options.overrides:
            raise ConfigError(f"--set {key}: in a comparison, every worker takes --local-steps steps in every round")
    local = replace(options, output_directory=directory / "pullpush", overrides={**options.overrides, **full_rounds})
    local_result = _measure_run(local, command, evaluator_command, {})

    run_overrides = {key: text for key, text in local.overrides.items() if not key.startswith("algorithm.")}
    baseline = replace(
        options,
        output_directory=directory / "synchronized",
        warm_start=Config.load(local.directory / CLUSTER_FILE_NAME).initial_model_path,
        overrides=run_overrides | BASELINE_OVERRIDES,
    )
    with tempfile.TemporaryDirectory() as store_directory:
        environment = {GRADIENT_STORE_VARIABLE: store_directory, "GLOO_SOCKET_IFNAME": "lo"}
        baseline_result = _measure_run(baseline, command, evaluator_command, environment)
    _check_synchronized(baseline.directory)

    local_value = local_result.evaluation.value
    baseline_value = baseline_result.evaluation.value
    difference = None if local_value is None or baseline_value is None else local_value - baseline_value
    return Comparison(pullpush=local_result, synchronized=baseline_result, difference=difference)


def format_comparison(comparison: Comparison) -> str:
    """Returns the text of `pullpush compare`."""
    evaluation = comparison.pullpush.evaluation
    lines = [f"{'':<28}{evaluation.metric:>12}  steps per round  source"]
    for label, result in (("pullpush", comparison.pullpush), ("every-step synchronization", comparison.synchronized)):
        lines.append(f"{label:<28}{result.evaluation.format_value():>12}  {result.steps_mean:>15.1f}  {result.source}")
    if (difference := comparison.difference) is not None:
        text = f"{100 * difference:+.2f} points" if evaluation.metric == ACCURACY else f"{difference:+.4g}"
        lines.append(f"{'difference':<26}{text:>14}")
    return "\n".join([*lines, f"Runs: {Path(comparison.pullpush.output_directory).parent}"])


def read_printed_accuracy(log_path: Path) -> tuple[float, str]:
    """Returns the last accuracy in a worker's log, from 0 to 1, and its line. Raises ConfigError if there is none."""
    advice = "print a line such as `test accuracy 87.5%` after the loop, or give --evaluator"
    for line in reversed(log_path.read_text("utf-8", "replace").splitlines()):
        if matches := _ACCURACY_PATTERN.findall(line):
            (number, percent_sign), *others = matches
            if others or float(number) > 100:
                raise ConfigError(f"{log_path}: the line {line!r} does not give one accuracy; {advice}")
            return float(number) / 100 if percent_sign or float(number) > 1 else float(number), line.strip()
    raise ConfigError(f"{log_path} has no accuracy; {advice}")


def _check_synchronized(directory: Path) -> None:
    """Raises ConfigError if the workers' models differed, so that the run was plain averaging and no baseline."""
    with Client(directory / CLUSTER_FILE_NAME) as client:
        first_record = client.get_records(1, 1)[0]
        before = client.get_model(0)
        after = client.get_model(1)
        names = [spec.name for spec in client.get_manifest().tensors if spec.kind == "parameter"]
    step_norm = math.hypot(*(np.linalg.norm(after[name].astype(float) - before[name].astype(float)) for name in names))
    if first_record.commit.spread > _MAX_RELATIVE_SPREAD * step_norm:
        raise ConfigError(
            f"the workers in {directory} did not keep one model; `compare` needs a script that uses pullpush.Worker, "
            "and that changes its parameters only through the optimizer"
        )


def _select_new_directory() -> Path:
    directories = (RUNS_DIRECTORY / f"compare-{number}" for number in itertools.count(1))
    return next(directory for directory in directories if not directory.exists())


def _measure_run(
    options: LocalOptions, command: Sequence[str], evaluator_command: Sequence[str], environment: Mapping[str, str]
) -> RunResult:
    summary = run_script(options, command, evaluator_command, environment)
    if evaluator_command:
        files = RunFiles.locate(options.directory)
        evaluations = list_newest_evaluations(files.read_evaluations({summary["rounds"]: summary["model_hash"]}))
        if not evaluations or evaluations[0].round != summary["rounds"]:
            raise ConfigError(
                f"the evaluator did not evaluate the last round; see {options.directory}/logs/evaluator.log"
            )
        evaluation = evaluations[0]
        source = "the evaluator"
    else:
        accuracy, line = read_printed_accuracy(options.directory / "logs" / f"{get_worker_name(0)}.log")
        evaluation = Evaluation(round=summary["rounds"], model_hash=summary["model_hash"], accuracy=accuracy)
        source = f"worker 0 printed {line!r}"
    steps_mean = summary["steps_mean"] * summary["contributors_mean"] / summary["workers"]
    return RunResult(
        evaluation=evaluation, source=source, steps_mean=steps_mean, output_directory=str(options.directory)
    )
