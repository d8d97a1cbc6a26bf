"""The result of evaluating one committed model: a line of evaluations.jsonl."""

import contextlib
import math
from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec
from msgspec import Struct

EarlierRole = Literal["peak", "best"]


class Evaluation(Struct, frozen=True, kw_only=True):
    """The held-out accuracy of one committed model, from 0 to 1, or else the user's own metrics for the model."""

    round: int
    model_hash: str
    accuracy: float | None = None
    class_accuracies: list[float | None] = []
    """None for a class without held-out samples."""
    evaluator_started_at: float | None = None
    """The evaluator's start as Unix time, which identifies the evaluator and thus its held-out set. None in files of
    releases up to 0.2.3.
    """
    baseline_model: str | None = None
    """`gate.baseline_model` when the evaluator started."""
    baseline_accuracy: float | None = None
    """The same evaluator's accuracy for `baseline_model`. With `metrics`, the baseline's value of the first metric."""
    metrics: dict[str, float | None] = {}
    """The user's metrics by name. The gate judges the first metric. None stands for NaN or infinity."""
    lower_is_better: bool = False
    earlier_role: EarlierRole | None = None
    """Set if the round was evaluated because it is an earlier evaluator's best stretch or best round."""

    @property
    def name(self) -> str:
        """The name of the value that the gate judges."""
        return next(iter(self.metrics), "accuracy")

    @property
    def value(self) -> float | None:
        """The value that the gate judges."""
        return self.metrics.get(self.name, self.accuracy)

    @property
    def score(self) -> float:
        """`value`, with a sign such that higher is better."""
        return self.compute_score(self.value)

    def compute_score(self, value: float | None) -> float:
        """Returns the `score` of another value of this metric."""
        return -math.inf if value is None else -value if self.lower_is_better else value

    def format_value(self, value: float | None) -> str:
        """Returns a value of this metric as text."""
        return "not finite" if value is None else f"{value:.4g}" if self.metrics else f"{value:.2%}"


def decode_evaluations(lines: Iterable[bytes]) -> list[Evaluation]:
    """Decodes the `lines` of evaluations.jsonl, and skips the partial lines that a crash leaves."""
    evaluations = []
    for line in lines:
        with contextlib.suppress(ValueError):
            evaluations.append(msgspec.json.decode(line, type=Evaluation))
    return evaluations


def select_evaluations(evaluations: Iterable[Evaluation], model_hashes: Mapping[int, str]) -> list[Evaluation]:
    """Returns the newest evaluator's evaluation of each of the models in `model_hashes`, in round order."""
    ordered = sorted(evaluations, key=lambda evaluation: (evaluation.round, evaluation.evaluator_started_at or 0))
    matching = (evaluation for evaluation in ordered if model_hashes.get(evaluation.round) == evaluation.model_hash)
    return list({evaluation.round: evaluation for evaluation in matching}.values())
