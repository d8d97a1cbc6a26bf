"""The promotion gate's decision on a run's evaluations, as pure functions. See journal/promotion-gate.md."""

import bisect
import math
import statistics
from collections.abc import Collection, Sequence
from itertools import pairwise
from typing import Literal

from msgspec import Struct

from pullpush.config import GateSettings
from pullpush.inspection.evaluation import Evaluation

_INTERVAL_COUNT = 10
_MAX_NEIGHBOR_COUNT = 20
"""The most neighbors on each side of an evaluation in its running median."""
_MAX_GAIN_OVER_CHANCE = 0.1
"""The default floor is twice the accuracy of guessing, but exceeds that accuracy by at most this value."""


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
    series: dict[float, dict[int, Evaluation]] = {}
    for evaluation in sorted(evaluations, key=lambda evaluation: evaluation.round):
        if evaluation.evaluator_started_at is not None and evaluation.round <= round_number:
            series.setdefault(evaluation.evaluator_started_at, {})[evaluation.round] = evaluation
    verdicts = [_judge_series(series[key], settings, round_number, interval) for key in sorted(series, reverse=True)]
    verdicts.append(Verdict("incomplete", "no round has been evaluated"))
    return next((verdict for verdict in verdicts if verdict.state != "incomplete"), verdicts[0])


def _judge_series(series: dict[int, Evaluation], settings: GateSettings, round_number: int, interval: int) -> Verdict:
    if missing := list_missing_rounds(series, round_number, interval):
        noun = "round" if len(missing) == 1 else "rounds"
        return Verdict("incomplete", f"the evaluator has not measured {noun} {', '.join(map(str, missing))}")
    last, evaluations = series[round_number], list(series.values())
    if settings.baseline_model not in (None, last.baseline_model):
        return Verdict(
            "incomplete", f"the evaluator has not measured gate.baseline_model = {settings.baseline_model!r}"
        )
    summary = f"the {last.name} is {last.format_value(last.value)} in round {last.round}"
    peak = max(_list_running_medians(evaluations, interval), key=lambda evaluation: evaluation.score)
    # A user's metric has no fixed range and may end near zero, so its margin is a fraction of the larger of its initial
    # and peak values.
    scale = max(abs(series[0].value or 0), abs(peak.value or 0)) if last.metrics else 1
    margin = settings.margin * scale
    problem = _find_shortfall(last, settings, margin)
    if _is_worse(last.score, peak.score, margin):
        problem = f"it was {peak.format_value(peak.value)} in round {peak.round} (gate.margin = {settings.margin:g})"
    if problem is None:
        return Verdict("passed", summary)
    best = find_best_evaluation(evaluations)
    best_round = None if _find_shortfall(best, settings, margin) else best.round
    return Verdict("rejected", f"{summary}, but {problem}", best_round)


def find_best_evaluation(evaluations: Sequence[Evaluation]) -> Evaluation:
    """Returns the best evaluation of the newest evaluator. Ties go to the latest round."""
    return max(evaluations, key=lambda entry: (entry.evaluator_started_at or 0, entry.score, entry.round))


def _find_shortfall(evaluation: Evaluation, settings: GateSettings, margin: float) -> str | None:
    """Returns why the model is below the baseline or the floor, or None if it is not."""
    baseline = evaluation.baseline_accuracy
    if evaluation.value is None:
        return "a model needs a finite value"
    if settings.baseline_model and _is_worse(evaluation.score, evaluation.compute_score(baseline), margin):
        return f"gate.baseline_model has {evaluation.format_value(baseline)} (gate.margin = {settings.margin:g})"
    if settings.min_accuracy is not None:
        if (accuracy := evaluation.metrics.get("accuracy", evaluation.accuracy)) is None:
            return 'gate.min_accuracy needs a metric named "accuracy"'
        return f"gate.min_accuracy = {settings.min_accuracy:g}" if accuracy < settings.min_accuracy else None
    # A model that ignores its input has a mean of 1 / class count, however unequal the classes are.
    accuracies = [accuracy for accuracy in evaluation.class_accuracies if accuracy is not None]
    if len(accuracies) < 2:
        return None
    chance, mean = 1 / len(accuracies), statistics.fmean(accuracies)
    if mean < (floor := chance + min(chance, _MAX_GAIN_OVER_CHANCE)):
        return (
            f"its mean over the classes is {mean:.2%}, guessing gives {chance:.2%}, and without gate.min_accuracy the "
            f"floor is {floor:.2%}"
        )
    return None


def _is_worse(score: float, reference: float, margin: float) -> bool:
    return reference - score > margin and not math.isclose(reference - score, margin)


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
