"""The result of evaluating one committed model: a line of evaluations.jsonl."""

import contextlib
from collections.abc import Iterable, Mapping

import msgspec
from msgspec import Struct


class Evaluation(Struct, frozen=True, kw_only=True):
    """The held-out accuracy of one committed model, from 0 to 1."""

    round: int
    model_hash: str
    accuracy: float
    class_accuracies: list[float | None] = []
    """None for a class without held-out samples."""
    evaluator_started_at: float | None = None
    """Unix time. It identifies one evaluator, and so one held-out set. Releases up to 0.2.3 stored none."""
    baseline_model: str | None = None
    """`gate.baseline_model` when the evaluator started."""
    baseline_accuracy: float | None = None
    """That of `baseline_model`, as the same evaluator measured it."""


def decode_evaluations(lines: Iterable[bytes]) -> list[Evaluation]:
    """Skips the partial lines that a crash leaves."""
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
