"""The result of evaluating one committed model: a line of evaluations.jsonl."""

import contextlib
import math
from collections.abc import Iterable

import msgspec
from msgspec import Struct

ACCURACY = "accuracy"


class Evaluation(Struct, frozen=True, kw_only=True):
    """One metric of one committed model on held-out data. A value of None was NaN or infinite."""

    round: int
    model_hash: str
    metric: str = ACCURACY
    lower_is_better: bool = False
    value: float | None = None
    site_values: dict[str, float | None] = {}
    """By the name of each loader, if the evaluator has several."""
    accuracy: float | None = None
    """From 0 to 1. It equals `value` for the built-in metric, and is None for any other."""
    class_accuracies: list[float | None] = []
    """None for a class without held-out samples."""
    generation: int = 0
    """Grows when a restarted evaluator measures other values. Only the newest generation of a metric counts."""
    is_backfilled: bool = False
    """Whether its evaluator goes back for the rounds that the gate needs. That of release 0.1.0 did not."""

    def __post_init__(self) -> None:
        if self.accuracy is not None:
            msgspec.structs.force_setattr(self, "value", self.accuracy)

    def get_score(self, site: str | None = None) -> float:
        """Returns the value, or a site's, with the sign that makes higher better. A missing one is the worst."""
        if (value := self._get_value(site)) is None:
            return -math.inf
        return -value if self.lower_is_better else value

    def format_value(self, site: str | None = None) -> str:
        """Returns the value, or a site's, as text."""
        if (value := self._get_value(site)) is None:
            return "not finite"
        return f"{value:.2%}" if self.metric == ACCURACY else f"{value:.4g}"

    def _get_value(self, site: str | None) -> float | None:
        return self.value if site is None else self.site_values.get(site)


def decode_evaluations(lines: Iterable[bytes]) -> list[Evaluation]:
    """Skips the partial lines that a crash leaves."""
    evaluations = []
    for line in lines:
        with contextlib.suppress(ValueError):
            evaluations.append(msgspec.json.decode(line, type=Evaluation))
    return evaluations


def group_by_metric(evaluations: Iterable[Evaluation]) -> dict[str, list[Evaluation]]:
    """Returns each metric's evaluations. Both the metrics and the evaluations keep their order."""
    groups: dict[str, list[Evaluation]] = {}
    for evaluation in evaluations:
        groups.setdefault(evaluation.metric, []).append(evaluation)
    return groups


def list_newest_evaluations(evaluations: Iterable[Evaluation]) -> list[Evaluation]:
    """Returns the evaluation of the highest round for each metric."""
    return [max(series, key=lambda evaluation: evaluation.round) for series in group_by_metric(evaluations).values()]
