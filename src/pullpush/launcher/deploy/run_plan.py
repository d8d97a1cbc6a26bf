"""Recommends H, the round count and the aggregator count. journal/round-model.md has the evidence for each constant."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import asdict, dataclass

from pullpush.launcher.deploy.findings import Finding
from pullpush.launcher.deploy.round_model import RoundModel
from pullpush.server.coordinator.pacing import EXPORT_RESERVE_SECONDS
from pullpush.server.coordinator.round_state import DEADLINE_FACTOR

_COMPUTE_PER_OVERHEAD = 1.5
"""In a fixed time, accuracy is highest when a round's local steps take about this multiple of the rest of it."""
_MIN_LOCAL_STEPS = 50
"""In a shorter round, the inner optimizer's momentum limits the outer one: see algorithm/defaults.py."""
_MIN_GAIN_PER_DOUBLING = 0.1
"""Twice the aggregators are recommended only if they take this fraction off the round time."""


@dataclass(frozen=True)
class PlanInputs:
    """What the operator and the replicas add to the model."""

    step_seconds: float
    """Of the median worker."""
    window_seconds: float | None
    remaining_round_count: int
    """Of the cluster file's run."""
    max_round_count: int
    """The most rounds of a new run that fit on every replica's disk."""


def choose_local_steps(model: RoundModel, inputs: PlanInputs) -> int:
    """Returns the H that gives the best accuracy in a fixed time."""
    overhead_seconds = model.predict_round(0).round_seconds
    return max(round(_COMPUTE_PER_OVERHEAD * overhead_seconds / inputs.step_seconds), _MIN_LOCAL_STEPS)


def choose_aggregator_count(model: RoundModel, compute_seconds: float) -> int:
    """Returns the aggregator hosts per site, as a power of two."""
    largest_site_size = max(Counter(model.config.worker_sites).values())
    count = 1
    while 2 * count <= largest_site_size:
        round_seconds = model.predict_round(compute_seconds, count).round_seconds
        if model.predict_round(compute_seconds, 2 * count).round_seconds > (1 - _MIN_GAIN_PER_DOUBLING) * round_seconds:
            break
        count *= 2
    return count


def check_plan(model: RoundModel, inputs: PlanInputs) -> Iterator[Finding]:
    """Yields the prediction for the cluster file, the recommended size of a run, and the recommended aggregators."""
    yield _predict_run(model, inputs)
    recommendation = _recommend_size(model, inputs)
    yield recommendation
    compute_seconds = recommendation.figures["local_steps"] * inputs.step_seconds
    count = choose_aggregator_count(model, compute_seconds)
    round_seconds = model.predict_round(compute_seconds, count).round_seconds
    message = (
        f"recommended aggregator hosts per site: {count}, for a round of {round_seconds:,.1f} s at that H; "
        f"the slowest host sends {8 * model.network.host_bytes_per_second / 1e6:,.0f} Mbit/s"
    )
    yield Finding("ok", "plan", message, {"aggregators_per_site": count, "round_seconds": round_seconds})


def _format_duration(seconds: float) -> str:
    return f"{seconds / 3600:,.1f} h" if seconds >= 3600 else f"{seconds / 60:.1f} min"


def _describe_round(model: RoundModel, local_steps: int, step_seconds: float) -> tuple[str, dict[str, float]]:
    prediction = model.predict_round(local_steps * step_seconds)
    text = (
        f"a round takes {prediction.round_seconds:,.1f} s, with {prediction.sync_seconds:,.1f} s of sync time and "
        f"{prediction.utilization:.0%} utilization"
    )
    figures = {name: getattr(prediction, name) for name in ("round_seconds", "sync_seconds", "utilization")}
    return text, {"local_steps": local_steps, **figures}


def _predict_run(model: RoundModel, inputs: PlanInputs) -> Finding:
    run = model.config.run
    local_steps = run.local_steps
    if run.deadline_seconds:
        deadline_steps = math.floor(run.deadline_seconds / inputs.step_seconds)
        local_steps = min(local_steps, max(deadline_steps, model.config.min_local_steps))
    text, figures = _describe_round(model, local_steps, inputs.step_seconds)
    run_seconds = inputs.remaining_round_count * figures["round_seconds"]
    figures["rounds"] = inputs.remaining_round_count
    figures |= {f"{name}_seconds": seconds for name, seconds in asdict(model.cpu_seconds).items()}
    message = f"at {local_steps:,} steps, {text}; {figures['rounds']:,} rounds take {_format_duration(run_seconds)}"
    if inputs.window_seconds is not None and run_seconds > inputs.window_seconds:
        return Finding("warning", "plan", f"{message}, but {_format_duration(inputs.window_seconds)} remain", figures)
    return Finding("ok", "plan", message, figures)


def _recommend_size(model: RoundModel, inputs: PlanInputs) -> Finding:
    best_local_steps = choose_local_steps(model, inputs)
    if inputs.window_seconds is None:
        text, figures = _describe_round(model, best_local_steps, inputs.step_seconds)
        message = f"recommended: local_steps = {best_local_steps}; {text}; --finish-by also gives the round count"
        return Finding("ok", "plan", message, figures)

    available_seconds = inputs.window_seconds - EXPORT_RESERVE_SECONDS
    shortest_round_seconds = available_seconds / max(inputs.max_round_count, 1)
    compute_seconds = (shortest_round_seconds - model.predict_round(0).round_seconds) / DEADLINE_FACTOR
    local_steps = max(best_local_steps, math.ceil(compute_seconds / inputs.step_seconds))
    text, figures = _describe_round(model, local_steps, inputs.step_seconds)
    figures["rounds"] = max(math.floor(available_seconds / figures["round_seconds"]), 0)
    window = _format_duration(inputs.window_seconds)
    if not figures["rounds"]:
        return Finding("warning", "plan", f"no round of {local_steps:,} steps fits in {window}: {text}", figures)
    message = f"recommended for {window}: local_steps = {local_steps} and rounds = {figures['rounds']}; {text}"
    if local_steps > best_local_steps:
        best_round_seconds = model.predict_round(best_local_steps * inputs.step_seconds).round_seconds
        message += (
            f"; with more disk space on the replicas, or `archive --follow --keep-rounds`, local_steps = "
            f"{best_local_steps} and rounds = {math.floor(available_seconds / best_round_seconds)} would be better"
        )
    return Finding("ok", "plan", message, figures)
