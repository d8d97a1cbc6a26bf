"""Measures one model on held-out data: its accuracy, or a metric of the user's."""

import math
import statistics
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.inspection.evaluation import ACCURACY, Evaluation
from pullpush.protocol.records import Record

Loader = Iterable[Any]
Loaders = Loader | Mapping[str, Loader]
"""One loader, or one for each site."""
Metric = Callable[[nn.Module, Any], float | Tensor]


def get_metric_name(metric: Metric | None) -> str:
    """Returns the name in the evaluations. ACCURACY is reserved, because it implies the range from 0 to 1."""
    if metric is None:
        return ACCURACY
    name = getattr(metric, "__name__", type(metric).__name__).strip("<>")
    return f"custom_{name}" if name in (ACCURACY, "lambda") else name


def measure_accuracy(record: Record, model: nn.Module, loaders: Loaders) -> Evaluation:
    """Returns the accuracy over all samples, by class and by site."""
    site_counts = {}
    if isinstance(loaders, Mapping):
        site_counts = {str(site): _count_correct(model, loader) for site, loader in loaders.items()}
        counts = torch.stack(list(site_counts.values())).sum(0)
    else:
        counts = _count_correct(model, loaders)
    return Evaluation(
        round=record.round,
        model_hash=record.commit.model_hash,
        accuracy=_compute_accuracy(counts),
        site_values={site: _compute_accuracy(counts) for site, counts in site_counts.items()},
        class_accuracies=[correct / total if total else None for correct, total in counts.T.tolist()],
    )


def measure_metric(
    record: Record, model: nn.Module, loaders: Loaders, metric: Metric, lower_is_better: bool
) -> Evaluation:
    """Returns `metric(model, loader)`. With a loader for each site, the value is the mean over the sites."""
    site_values = {}
    if isinstance(loaders, Mapping):
        site_values = {str(site): float(metric(model, loader)) for site, loader in loaders.items()}
        value = statistics.mean(site_values.values())
    else:
        value = float(metric(model, loaders))
    return Evaluation(
        round=record.round,
        model_hash=record.commit.model_hash,
        metric=get_metric_name(metric),
        lower_is_better=lower_is_better,
        value=_get_finite(value),
        site_values={site: _get_finite(site_value) for site, site_value in site_values.items()},
    )


def _get_finite(value: float) -> float | None:
    return value if math.isfinite(value) else None


def _compute_accuracy(counts: Tensor) -> float:
    correct_count, sample_count = counts.sum(1).tolist()
    return float(correct_count / sample_count)


def _count_correct(model: nn.Module, loader: Loader) -> Tensor:
    """Returns two rows: the correct predictions and the samples of each class."""
    device = next(model.parameters()).device
    counts = []
    for inputs, labels in loader:
        logits = model(inputs.to(device))
        labels = labels.to(device)
        class_count = logits.shape[1]
        if labels.is_floating_point() or labels.shape != logits.shape[:1] or not (labels < class_count).all():
            raise ConfigError(
                f"accuracy needs one class index below {class_count} per sample, but the labels are {labels.dtype} "
                f"{list(labels.shape)} with a maximum of {labels.max()}; for another task, pass `metric`"
            )
        correct_labels = labels[logits.argmax(1) == labels]
        counts.append(
            torch.stack([correct_labels.bincount(minlength=class_count), labels.bincount(minlength=class_count)])
        )
    if not counts:
        raise ConfigError("the held-out loader gave no batch; it is empty, or an iterator that cannot restart")
    return torch.stack(counts).sum(0)
