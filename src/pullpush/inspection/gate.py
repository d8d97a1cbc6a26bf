"""The promotion gate's decision on a run's evaluations, as pure functions. See journal/promotion-gate.md."""

import bisect
import math
import statistics
from collections.abc import Collection, Sequence
from itertools import pairwise
from typing import Literal

from msgspec import Struct

from pullpush.config import GateSettings
from pullpush.inspection.evaluation import EarlierRole, Evaluation

_INTERVAL_COUNT = 10
_MAX_NEIGHBOR_COUNT = 20
"""The most neighbors on each side of an evaluation in its running median."""
_MAX_GAIN_OVER_CHANCE = 0.1
"""The default floor is twice the accuracy of guessing, but exceeds that accuracy by at most this value."""
_UNIMPROVED_FLOOR = 0.9
"""The floor for two classes, no baseline and no gain over round 0. Untrained networks have reached 89%."""

_Series = dict[int, Evaluation]
"""One evaluator's evaluations, in round order."""


class Verdict(Struct, frozen=True):
    """The gate's decision. `unchecked`: the gate is not in force. `incomplete` and `rejected` withhold the model."""

    state: Literal["unchecked", "passed", "incomplete", "rejected"]
    reason: str
    best_round: int | None = None
    """For a rejected model: the best evaluated round, if that reaches the floor and the baseline."""

    @property
    def is_accepted(self) -> bool:
        """Whether the model may be the run's result."""
        return self.state in ("unchecked", "passed")


def get_evaluation_interval(planned_round_count: int) -> int:
    """Returns the most rounds between two evaluations. A longer gap could hide the best model."""
    return math.ceil(planned_round_count / _INTERVAL_COUNT)


def list_missing_rounds(evaluated_rounds: Collection[int], last_round: int, interval: int) -> list[int]:
    """Returns the sorted rounds to evaluate so that 0 and `last_round` are covered and no gap exceeds `interval`."""
    anchors = sorted({0, last_round, *(number for number in evaluated_rounds if number < last_round)})
    fillers = [number for first, last in pairwise(anchors) for number in range(first + interval, last, interval)]
    return sorted({*anchors, *fillers}.difference(evaluated_rounds))


def judge_round(evaluations: Sequence[Evaluation], settings: GateSettings, round_number: int, interval: int) -> Verdict:
    """Returns the newest evaluator's complete verdict. Evaluators are judged separately, as their data may differ."""
    return select_model(evaluations, settings, round_number, interval, use_best=False)[1]


def select_model(
    evaluations: Sequence[Evaluation], settings: GateSettings, last_round: int, interval: int, *, use_best: bool
) -> tuple[int, Verdict]:
    """Returns the round to export, which is `last_round` or the best up to it, and the verdict on that round."""
    all_series = _group_series(evaluations, last_round)
    gaps = [_find_gap(series, settings, last_round, interval) for series in all_series]
    if None not in gaps:
        return last_round, Verdict("incomplete", next(filter(None, gaps), "no round has been evaluated"))
    # An evaluator supersedes only those with the same metric, and a rejection under any metric stands.
    complete = [series for series, gap in zip(all_series, gaps, strict=True) if gap is None]
    if settings.min_accuracy is not None:  # A series without an accuracy can only ask for one.
        complete = [series for series in complete if _get_accuracy(series[0]) is not None] or complete
    newest = {series[0].name: series for series in reversed(complete)}
    selections = [_select_from_series(series, settings, interval, use_best) for series in newest.values()]
    number, verdict = next((selection for selection in selections if not selection[1].is_accepted), selections[0])
    best_rounds = {name: _find_best(series).round for name, series in newest.items()}
    if len(set(best_rounds.values())) == 1:
        return number, verdict
    if use_best:
        rounds = " and ".join(f"round {best_round} by the {name}" for name, best_round in best_rounds.items())
        return number, Verdict("rejected", f"the best model is that of {rounds}")
    return number, Verdict(verdict.state, verdict.reason)


def _get_accuracy(evaluation: Evaluation) -> float | None:
    return evaluation.metrics.get("accuracy", evaluation.accuracy)


def _select_from_series(series: _Series, settings: GateSettings, interval: int, use_best: bool) -> tuple[int, Verdict]:
    last_round = max(series)
    best = _find_best(series)
    best_problem = _find_shortfall(best, series[0], settings)
    if use_best:
        return best.round, _create_verdict(best, best_problem, None)
    last, peak = series[last_round], _find_peak(series, interval)
    problem = _find_shortfall(last, series[0], settings)
    if _is_worse(last, peak.value, settings):
        problem = f"it was {peak.format_value(peak.value)} in round {peak.round} ({_describe_margin(last, settings)})"
    return last_round, _create_verdict(last, problem, None if best_problem else best.round)


def find_ungated_best(evaluations: Sequence[Evaluation], last_round: int) -> Evaluation | None:
    """Returns the best evaluation of the newest evaluator that has come the furthest, for a run without the gate."""
    series = max(_group_series(evaluations, last_round), key=max, default=None)
    return _find_best(series) if series else None


def list_earlier_roles(evaluations: Sequence[Evaluation], last_round: int, interval: int) -> dict[int, EarlierRole]:
    """Returns the rounds that a new evaluator must measure too, since its sparser series could miss them."""
    all_series = _group_series(evaluations, last_round)
    roles: dict[int, EarlierRole] = {_find_best(series).round: "best" for series in all_series}
    return roles | {_find_peak(series, interval).round: "peak" for series in all_series}


def _group_series(evaluations: Sequence[Evaluation], last_round: int) -> list[_Series]:
    """Returns each evaluator's series up to `last_round`, the newest evaluator first."""
    series: dict[float, _Series] = {}
    for evaluation in sorted(evaluations, key=lambda evaluation: evaluation.round):
        if evaluation.round <= last_round:
            series.setdefault(evaluation.evaluator_started_at or 0, {})[evaluation.round] = evaluation
    return [series[key] for key in sorted(series, reverse=True)]


def _find_gap(series: _Series, settings: GateSettings, last_round: int, interval: int) -> str | None:
    """Returns what `series` lacks for a verdict, or None."""
    if missing := list_missing_rounds(series, last_round, interval):
        noun = "round" if len(missing) == 1 else "rounds"
        return f"the evaluator has not measured {noun} {', '.join(map(str, missing))}"
    if settings.baseline_model not in (None, series[last_round].baseline_model):
        return f"the evaluator has not measured gate.baseline_model = {settings.baseline_model!r}"
    return None


def _create_verdict(evaluation: Evaluation, problem: str | None, best_round: int | None) -> Verdict:
    summary = f"the {evaluation.name} is {evaluation.format_value(evaluation.value)} in round {evaluation.round}"
    return Verdict("rejected", f"{summary}, but {problem}", best_round) if problem else Verdict("passed", summary)


def _find_best(series: _Series) -> Evaluation:
    """Ties go to the latest round."""
    return max(series.values(), key=lambda evaluation: (evaluation.score, evaluation.round))


def _find_peak(series: _Series, interval: int) -> Evaluation:
    """Returns the evaluation that stands for the run's best stretch."""
    regular = [evaluation for evaluation in series.values() if evaluation.earlier_role is None]
    earlier_peaks = [evaluation for evaluation in series.values() if evaluation.earlier_role == "peak"]
    medians = _list_running_medians(regular or list(series.values()), interval)
    return max(medians + earlier_peaks, key=lambda evaluation: evaluation.score)


def _find_shortfall(evaluation: Evaluation, initial: Evaluation, settings: GateSettings) -> str | None:
    """Returns why the model is below the baseline or the floor, or None if it is not."""
    baseline = evaluation.baseline_accuracy
    if evaluation.value is None:
        return "a model needs a finite value"
    if settings.baseline_model and _is_worse(evaluation, baseline, settings):
        return f"gate.baseline_model has {evaluation.format_value(baseline)} ({_describe_margin(evaluation, settings)})"
    if settings.min_accuracy is not None:
        if (accuracy := _get_accuracy(evaluation)) is None:
            return 'gate.min_accuracy needs a metric named "accuracy"'
        return f"gate.min_accuracy = {settings.min_accuracy:g}" if accuracy < settings.min_accuracy else None
    # A model that ignores its input has a mean of 1 / class count, however unequal the classes are.
    accuracies = [accuracy for accuracy in evaluation.class_accuracies if accuracy is not None]
    if len(accuracies) < 2:
        return None
    chance, mean = 1 / len(accuracies), statistics.fmean(accuracies)
    needs_gain = len(accuracies) == 2 and not settings.baseline_model
    is_unimproved = needs_gain and not _is_worse(initial, evaluation.value, settings)
    floor = _UNIMPROVED_FLOOR if is_unimproved else chance + min(chance, _MAX_GAIN_OVER_CHANCE)
    if mean < floor:
        return (
            f"its mean over the classes is {mean:.2%}, guessing gives {chance:.2%}, and without gate.min_accuracy the "
            f"floor is {floor:.2%}{' for a model that has not improved on round 0' * is_unimproved}"
        )
    return None


def _is_worse(evaluation: Evaluation, reference_value: float | None, settings: GateSettings) -> bool:
    """A user's metric has no fixed range, so its `margin` is a fraction of the value that it is compared with."""
    scale = abs(reference_value or 0) if evaluation.metrics else 1
    margin = max(settings.margin * scale, settings.absolute_margin)
    difference = evaluation.compute_score(reference_value) - evaluation.score
    return difference > margin and not math.isclose(difference, margin)


def _describe_margin(evaluation: Evaluation, settings: GateSettings) -> str:
    has_absolute = evaluation.metrics or settings.absolute_margin
    absolute = f", gate.absolute_margin = {settings.absolute_margin:g}" if has_absolute else ""
    return f"gate.margin = {settings.margin:g}{absolute}"


def _list_running_medians(evaluations: Sequence[Evaluation], interval: int) -> list[Evaluation]:
    """Returns round 0, and the median of each evaluation and its neighbors within `interval / 2` rounds.

    The best of many noisy evaluations exceeds an equally good final model by chance, which a median does far less.
    Round 0 is included without a median, because bad data can destroy the initial model within one round.
    """
    rounds = [evaluation.round for evaluation in evaluations]
    medians = [evaluations[0]]
    for index, round_number in enumerate(rounds):
        start = max(bisect.bisect_left(rounds, round_number - interval // 2), index - _MAX_NEIGHBOR_COUNT)
        stop = min(bisect.bisect_right(rounds, round_number + interval // 2), index + _MAX_NEIGHBOR_COUNT + 1)
        neighbors = sorted(evaluations[start:stop], key=lambda evaluation: evaluation.score)
        medians.append(neighbors[len(neighbors) // 2])
    return medians
