"""The commands that follow a run to its end. Each imports what it needs, to start quickly."""

import contextlib
import math
import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from pullpush.cli.options import (
    AllowEarlyExit,
    AsJson,
    BatchNormStart,
    ClusterFilePath,
    Command,
    FinishBy,
    InitialModel,
    Quorum,
    Resume,
    RuleOption,
    Settings,
    StepTimeoutSeconds,
    create_path_option,
    print_result,
)
from pullpush.config import MAX_WORKER_COUNT
from pullpush.errors import ConfigError
from pullpush.inspection.audits import format_indices
from pullpush.inspection.outcome import check_run_outcome


def _refuse_nan(value: float | None) -> float | None:
    if value is not None and math.isnan(value):
        raise typer.BadParameter("nan is not a number")
    return value


Workers = Annotated[int, typer.Option(min=1, max=MAX_WORKER_COUNT, help="Worker processes.")]
Spares = Annotated[int | None, typer.Option(min=0, max=MAX_WORKER_COUNT, help="Replacements for lost workers.")]
Auditors = Annotated[int | None, typer.Option(min=0, max=256, help="Processes that replay the workers' rounds.")]
Sites = Annotated[int | None, typer.Option(min=1, help="Groups of workers, each with an aggregator. At most 26.")]
Rounds = Annotated[int, typer.Option(min=1, max=10**7, help="Rounds in the schedule.")]
LocalSteps = Annotated[int, typer.Option(min=1, max=10**9, help="Optimizer steps per round (H).")]
Seed = Annotated[
    int,
    typer.Option(
        min=0,
        max=2**32 - 1,
        help="Seeds the data order and the demo's task. Under `run`, 0 derives the order from the initial model.",
    ),
]
UseEtcd = Annotated[bool | None, typer.Option("--etcd/--no-etcd", help="Commit log. By default etcd if on PATH.")]
OutputDirectory = Annotated[Path | None, create_path_option("By default a new or unfinished run in runs/.")]

Evaluator = Annotated[str | None, typer.Option(metavar="COMMAND", help="Evaluation script for the promotion gate.")]
MinAccuracy = Annotated[float | None, typer.Option(min=0, max=1, callback=_refuse_nan, help="Reject a lower accuracy.")]
BaselineModel = Annotated[Path | None, create_path_option("A safetensors file that the gate compares the model with.")]
PauseSeconds = Annotated[
    float | None, typer.Option(min=0, max=1e7, callback=_refuse_nan, help="Total of one worker's planned pauses.")
]

_DEMO_SITE_COUNT = 4


def demo(
    workers: Workers = 20,
    sites: Sites = None,
    auditors: Auditors = None,
    spares: Spares = None,
    rounds: Rounds = 30,
    local_steps: LocalSteps = 500,
    quorum: Quorum = None,
    rule: RuleOption = None,
    task: Annotated[
        str, typer.Option(help="mlp, cnn, resnet, mixture, long-tail, minority, site-class or missing-class.")
    ] = "mlp",
    byzantine: Annotated[float, typer.Option(min=0, max=1, help="The fraction of workers that attack.")] = 0.0,
    attack: Annotated[
        str,
        typer.Option(
            help="sign-flip, scale, flip-update, scale-update, noise, shrink, on-off, label-flip or "
            "targeted-label-flip."
        ),
    ] = "sign-flip",
    seed: Seed = 0,
    finish_by: FinishBy = None,
    initial_model: InitialModel = None,
    batch_norm_start: BatchNormStart = None,
    etcd: UseEtcd = None,
    settings: Settings = None,
    output_directory: OutputDirectory = None,
    as_json: AsJson = False,
) -> None:
    """Train a built-in task on a local cluster of real processes, with stragglers and optional attackers.

    With attackers, it starts an auditor for every 25 workers, but at least two, and a spare for each attacker. With
    `--auditors 0`, another `--rule`, or so many attackers that their convictions would pause the run, only the rule
    filters them.
    """
    from pullpush.demo.run import run_demo
    from pullpush.launcher.local.local_options import LocalOptions
    from pullpush.launcher.overrides import parse_overrides

    options = LocalOptions(
        command_name="demo",
        worker_count=workers,
        auditor_count=auditors,
        spare_count=spares,
        overrides=parse_overrides(settings),
        site_count=sites or min(workers, _DEMO_SITE_COUNT),
        rounds=rounds,
        local_steps=local_steps,
        rule=rule,
        seed=seed,
        warm_start=initial_model,
        batch_norm_start=batch_norm_start,
        workload={"--task": task, "--byzantine": byzantine, "--attack": attack},
        quorum=quorum,
        finish_by=finish_by,
        use_etcd=etcd,
        output_directory=output_directory,
        gate={"mode": "off"},  # The demo must export a model even if an attack has ruined it.
    )
    summary, directory = run_demo(options, task, byzantine, attack)
    _print_summary(summary, directory, as_json)


def run(
    command: Command,
    workers: Workers = 4,
    sites: Sites = None,
    auditors: Auditors = None,
    spares: Spares = None,
    rounds: Rounds = 20,
    local_steps: LocalSteps = 500,
    quorum: Quorum = None,
    rule: RuleOption = None,
    seed: Seed = 0,
    finish_by: FinishBy = None,
    initial_model: InitialModel = None,
    batch_norm_start: BatchNormStart = None,
    etcd: UseEtcd = None,
    settings: Settings = None,
    output_directory: OutputDirectory = None,
    pause_seconds: PauseSeconds = None,
    evaluator: Evaluator = None,
    min_accuracy: MinAccuracy = None,
    baseline_model: BaselineModel = None,
    resume: Resume = False,
    allow_early_exit: AllowEarlyExit = False,
    step_timeout_seconds: StepTimeoutSeconds = None,
    as_json: AsJson = False,
) -> None:
    """Train with your script on a local cluster: one copy per worker, with RANK and WORLD_SIZE set.

    Servers and workers run on loopback with mutual TLS and fsync, and are restarted if they die. The output directory
    gets the model, the summary, the logs and every committed round.

    Repeating the command resumes its run, in which only `--quorum`, `--finish-by`, `--pause-seconds` and the gate's
    options may change. Once that run has finished or its deadline has passed, the command starts a new one, unless
    `--output-directory` names the old one. It refuses to resume if committed rounds are missing from the disk.
    """
    from pullpush.launcher.evaluator_process import parse_evaluator_command
    from pullpush.launcher.local.local_options import LocalOptions
    from pullpush.launcher.local.script_run import run_script
    from pullpush.launcher.overrides import parse_overrides
    from pullpush.launcher.script_monitor import ScriptPolicy

    evaluator_command = parse_evaluator_command(evaluator)
    if baseline_model and not baseline_model.is_file():
        raise ConfigError(f"--baseline-model {baseline_model} is not a file")
    gate = {"min_accuracy": min_accuracy, "baseline_model": baseline_model and str(baseline_model.absolute())}
    options = LocalOptions(
        command_name="run",
        worker_count=workers,
        auditor_count=auditors,
        spare_count=spares,
        overrides=parse_overrides(settings),
        site_count=sites or 1,
        rounds=rounds,
        local_steps=local_steps,
        rule=rule,
        seed=seed,
        warm_start=initial_model,
        batch_norm_start=batch_norm_start,
        workload={"command": command},
        quorum=quorum,
        finish_by=finish_by,
        use_etcd=etcd,
        output_directory=output_directory,
        pause_seconds=pause_seconds,
        gate={key: value for key, value in gate.items() if value is not None},
    )
    policy = ScriptPolicy(allow_early_exit=allow_early_exit, step_timeout_seconds=step_timeout_seconds)
    result = run_script(options, command, policy, evaluator_command, resume=resume)
    _print_summary(result.summary, options.directory, as_json)
    if result.script_error:
        raise result.script_error


def compare(
    command: Command,
    workers: Workers = 4,
    rounds: Rounds = 20,
    local_steps: LocalSteps = 500,
    seed: Seed = 0,
    initial_model: InitialModel = None,
    settings: Settings = None,
    output_directory: Annotated[Path | None, create_path_option("By default a new one in runs/.")] = None,
    evaluator: Evaluator = None,
    as_json: AsJson = False,
) -> None:
    """Show what local steps cost your script: train it as `run` does, and with gradients averaged at every step.

    Both runs have the same initial model and batches, and `--evaluator` measures each. The second keeps your learning
    rate, and its BatchNorm and gradient clipping stay per worker, so a tuned synchronous run can do better.
    """
    from pullpush.launcher.evaluator_process import parse_evaluator_command
    from pullpush.launcher.local.comparison import compare_script, format_comparison
    from pullpush.launcher.local.local_options import LocalOptions
    from pullpush.launcher.overrides import parse_overrides

    options = LocalOptions(
        command_name="compare",
        worker_count=workers,
        site_count=1,
        rounds=rounds,
        local_steps=local_steps,
        rule=None,
        seed=seed,
        warm_start=initial_model,
        workload={"command": command},
        quorum=None,
        finish_by=None,
        use_etcd=False,
        output_directory=output_directory,
        overrides=parse_overrides(settings),
    )
    runs = compare_script(options, command, parse_evaluator_command(evaluator))
    print_result(as_json, runs, format_comparison(runs))


def wait(
    cluster_file: ClusterFilePath,
    evaluator: Evaluator = None,
    tensorboard: Annotated[Path | None, create_path_option("A directory for the training metrics.")] = None,
    as_json: AsJson = False,
) -> None:
    """Follow a deployed run to its end, and write the model and the summary beside the cluster file.

    Stopping it does not affect the run. It waits for stopped servers, and refuses to replace another run's files.
    """
    from pullpush.launcher.deploy.wait import wait_for_run
    from pullpush.launcher.evaluator_process import parse_evaluator_command

    evaluator_command = parse_evaluator_command(evaluator)
    if tensorboard:
        from pullpush.inspection.tensorboard_log import TensorBoardLog

        with contextlib.closing(TensorBoardLog(tensorboard)) as log:
            summary = wait_for_run(cluster_file, evaluator_command, log.write_record)
    else:
        summary = wait_for_run(cluster_file, evaluator_command)
    _print_summary(summary, cluster_file.parent, as_json)


def _print_summary(summary: dict[str, Any], directory: Path, as_json: bool) -> None:
    formats = {
        "rounds": "{} rounds",
        "wall_seconds": "{:.1f} s",
        "accuracy": "accuracy {:.1%}",
        "utilization": "utilization {:.0%}",
        "sync_seconds_median": "median sync time {:.3f} s",
    }
    figures = ", ".join(text.format(summary[name]) for name, text in formats.items() if summary.get(name) is not None)
    lines = [figures, f"Model:  {directory / summary['model_file']}", f"Hash:   {summary['model_hash']}"]
    if summary["gate"]["state"] != "unchecked":
        lines.append(f"Gate:   {summary['gate']['state']}: {summary['gate']['reason']}")
    if counts := summary.get("audit_verdicts"):
        convicted = f"; convicted {format_indices(indices)}" if (indices := summary["convicted_workers"]) else ""
        lines.append(f"Audits: {counts.get('passed', 0)} passed{convicted}")
    if "report" in summary:
        lines.append(f"Report: {summary['report']}")
    print_result(as_json, summary | {"output_directory": str(directory)}, "\n".join(lines))
    for warning in summary["warnings"]:
        print(f"Warning: {warning}", file=sys.stderr)
    if summary["degradations"] and not summary["is_final"]:  # For a final model, `check_run_outcome` raises them.
        print(f"Warning: {'; '.join(summary['degradations'])}", file=sys.stderr)
    check_run_outcome(summary, directory)
