"""The promotion gate: whether a run's evaluations accept its model. Pure functions. journal/promotion-gate.md."""

import bisect
import math
from collections.abc import Collection, Sequence
from itertools import pairwise
from typing import Literal

from msgspec import Struct

from pullpush.config import GateSettings
from pullpush.inspection.evaluation import ACCURACY, Evaluation, group_by_metric

GateState = Literal["unchecked", "passing", "passed", "incomplete", "regressed"]

_DEFAULT_MARGIN = 0.02
_DEFAULT_LOSS_MARGIN = 0.05
"""For a metric where lower is better. A loss changes by about 10% where the accuracy changes by 2 points."""
_SITE_MARGIN_FACTOR = 2.5
_MAX_NEIGHBOR_COUNT = 20
"""On each side of an evaluation, for its median."""
_CHECKPOINT_COUNT = 10
_MIN_TOLERATED_LAG_ROUNDS = 20


class Verdict(Struct, frozen=True, kw_only=True):
    """`passing` is `passed` for a run that has not finished. `unchecked` means that the gate is not in force."""

    state: GateState
    reason: str
    best_round: int | None = None
    """By the metric that was recorded first. Of equally good rounds, the newest."""


def get_evaluation_interval(planned_round_count: int) -> int:
    """Returns the most rounds between two evaluations. A longer gap could hide the best model."""
    return math.ceil(planned_round_count / _CHECKPOINT_COUNT)


def list_missing_rounds(evaluated_rounds: Collection[int], head_round: int, interval: int) -> list[int]:
    """Returns the rounds to evaluate, in order, so that round 0 and the head are, and no gap exceeds `interval`."""
    anchors = sorted({0, head_round, *(number for number in evaluated_rounds if number < head_round)})
    fillers = [number for first, last in pairwise(anchors) for number in range(first + interval, last, interval)]
    return sorted({*anchors, *fillers}.difference(evaluated_rounds))


def find_best_evaluation(evaluations: Sequence[Evaluation]) -> Evaluation:
    """Returns the best of one metric's evaluations."""
    return max(evaluations, key=lambda evaluation: (evaluation.get_score(), evaluation.round))


def judge_evaluations(
    evaluations: Sequence[Evaluation],
    settings: GateSettings,
    *,
    head_round: int,
    is_final: bool,
    planned_round_count: int,
    has_evaluator_started: bool,
    is_evaluator_running: bool,
) -> Verdict:
    """Returns the verdict on the head. Before the final round, the newest evaluation stands for the head.

    The evaluations of each metric are in round order.
    """
    metrics = list(group_by_metric(evaluations).values())
    best_round = find_best_evaluation(metrics[0]).round if metrics else None
    if settings.mode == "off":
        return Verdict(state="unchecked", reason='gate.mode is "off"', best_round=best_round)
    if not metrics:
        if settings.mode == "auto" and not has_evaluator_started:
            return Verdict(state="unchecked", reason="no evaluator has started")
        return Verdict(state="incomplete", reason="no round has been evaluated")
    interval = get_evaluation_interval(planned_round_count)
    for series in metrics:
        if (series[-1].round == head_round or not is_final) and (
            reason := _find_regression(series, settings, interval)
        ):
            return Verdict(state="regressed", reason=reason, best_round=best_round)
    # Release 0.1.0 never went back for a round, so its gaps do not mean that its evaluator failed.
    is_backfilled = any(evaluation.is_backfilled for evaluation in evaluations)
    gap_state: GateState = "incomplete" if is_backfilled or settings.mode == "required" else "unchecked"
    for series in metrics:
        rounds = {evaluation.round for evaluation in series}
        if is_final and (missing := list_missing_rounds(rounds, head_round, interval)):
            noun = "round" if len(missing) == 1 else "rounds"
            reason = f"{series[0].metric} was not evaluated for {noun} {', '.join(map(str, missing))}"
            return Verdict(state=gap_state, reason=reason, best_round=best_round)
        is_lagging = head_round - max(rounds) > max(2 * interval, _MIN_TOLERATED_LAG_ROUNDS)
        if not is_final and (is_lagging or not is_evaluator_running):
            cause = "lags" if is_evaluator_running else "is not running"
            reason = f"the evaluator {cause}; {series[0].metric} was last evaluated for round {max(rounds)}"
            return Verdict(state=gap_state, reason=reason, best_round=best_round)
    best = find_best_evaluation(metrics[0])
    reason = f"the best {best.metric} is {best.format_value()}, in round {best.round}"
    return Verdict(state="passed" if is_final else "passing", reason=reason, best_round=best_round)


def _find_regression(series: Sequence[Evaluation], settings: GateSettings, interval: int) -> str | None:
    newest = series[-1]
    if newest.value is None:
        return f"{newest.metric} is not finite in round {newest.round}"
    best = find_best_evaluation(_list_running_medians(series, None, interval))
    margin = _get_default_margin(best) if settings.margin is None else settings.margin
    if _is_worse(newest, best, None, margin):
        return _describe_regression(newest, best, None, f"gate.margin = {margin:.3g}")
    site_margin = _SITE_MARGIN_FACTOR * margin if settings.site_margin is None else settings.site_margin
    for site in newest.site_values:
        # An untrained model can score well on one site, by always predicting that site's most frequent class.
        alternatives = [
            evaluation
            for evaluation in _list_running_medians(series, site, interval)
            if not _is_worse(evaluation, newest, None, margin)
        ]
        site_best = max(alternatives, key=lambda evaluation: evaluation.get_score(site), default=newest)
        if newest.site_values[site] is None or _is_worse(newest, site_best, site, site_margin):
            return _describe_regression(newest, site_best, site, f"gate.site_margin = {site_margin:.3g}")
    return None


def _get_default_margin(best: Evaluation) -> float:
    if best.metric == ACCURACY:  # Only accuracy has a known scale.
        return _DEFAULT_MARGIN
    return (_DEFAULT_LOSS_MARGIN if best.lower_is_better else _DEFAULT_MARGIN) * abs(best.get_score())


def _list_running_medians(series: Sequence[Evaluation], site: str | None, interval: int) -> list[Evaluation]:
    """Returns the median of each evaluation and its neighbors within `interval / 2` rounds, and round 0 itself.

    The best of many noisy evaluations exceeds an equally good final model by chance, and a median does so far less.
    Round 0 is not selected for its value, and a bad night can destroy it within one round.
    """
    rounds = [evaluation.round for evaluation in series]
    scores = [evaluation.get_score(site) for evaluation in series]
    medians = [series[0]] if rounds[0] == 0 else []
    for index, round_number in enumerate(rounds):
        start = max(bisect.bisect_left(rounds, round_number - interval // 2), index - _MAX_NEIGHBOR_COUNT)
        stop = min(bisect.bisect_right(rounds, round_number + interval // 2), index + _MAX_NEIGHBOR_COUNT + 1)
        neighbors = sorted(range(start, stop), key=scores.__getitem__)
        medians.append(series[neighbors[len(neighbors) // 2]])
    return medians


def _is_worse(evaluation: Evaluation, reference: Evaluation, site: str | None, margin: float) -> bool:
    difference = reference.get_score(site) - evaluation.get_score(site)
    return difference > margin and not math.isclose(difference, margin)


def _describe_regression(newest: Evaluation, best: Evaluation, site: str | None, limit: str) -> str:
    subject = newest.metric if site is None else f"{newest.metric} on site {site}"
    return (
        f"{subject} is {newest.format_value(site)} in round {newest.round}, but was {best.format_value(site)} in "
        f"round {best.round} ({limit})"
    )
