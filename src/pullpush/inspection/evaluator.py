"""Measures the held-out accuracy, or the user's own metrics, of committed models while a run goes on."""

import contextlib
import math
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from os import PathLike
from typing import Any, SupportsFloat

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from pullpush.client import Client
from pullpush.errors import ConfigError, UnavailableError
from pullpush.inspection.evaluation import EarlierRole, Evaluation
from pullpush.inspection.gate import get_evaluation_interval, list_earlier_roles, list_missing_rounds
from pullpush.inspection.promotion import Gate
from pullpush.inspection.run_files import RunFiles
from pullpush.protocol.class_list import ClassList, find_class_conflict
from pullpush.protocol.layout import Array, Layout, TensorSpec, remove_compile_prefixes
from pullpush.protocol.records import Record
from pullpush.protocol.training_metrics import MAX_METRIC_COUNT, MAX_NAME_BYTES, is_valid_name
from pullpush.storage.model_file import conform_tensors, load_model
from pullpush.worker.environment import CLUSTER_FILE_VARIABLE
from pullpush.worker.torch.class_names import find_class_labels
from pullpush.worker.torch.tensors import convert_to_tensor, describe_tensors, get_tensors

Batches = Iterable[tuple[Tensor, Tensor]]
MetricFunction = Callable[[nn.Module, Any], Mapping[str, SupportsFloat]]


def evaluate_commits(
    model: nn.Module,
    loader: Any,
    run: str | PathLike[str] | None = None,
    *,
    metrics: MetricFunction | None = None,
    lower_is_better: bool | None = None,
    class_names: Iterable[str] | None = None,
) -> Iterator[Evaluation]:
    """Loads each newest committed model into the classifier `model` and yields its accuracy, until the run ends.

    `loader` gives (inputs, labels). `run` is a cluster file, an output directory or an archive; the default is the run
    that started this script with `--evaluator`. Each result is stored in evaluations.jsonl beside the cluster file, and
    on the replicas. Round 0 and a round in every tenth of the run are also evaluated and stored, because the promotion
    gate needs them. During a server outage, the iterator waits.

    `metrics(model, loader)` replaces the accuracy, and returns values by name. The gate judges the first value, so
    `metrics` requires `lower_is_better`.

    `class_names` has the class of each label index, by default from the loader's dataset. Raises ConfigError if the
    workers number the classes differently.
    """
    if (metrics is None) != (lower_is_better is None):
        raise ConfigError("give `metrics` and `lower_is_better` together, or neither for the accuracy")

    def measure_model(arrays: Mapping[str, Array]) -> Evaluation:
        _load_arrays(model, arrays)
        with torch.no_grad():
            if metrics is None:
                return _measure_accuracy(model, loader)
            values = _convert_metrics(metrics(model, loader))
        return Evaluation(round=0, model_hash="", metrics=values, lower_is_better=bool(lower_is_better))

    if not (path := run or os.environ.get(CLUSTER_FILE_VARIABLE)):
        raise ConfigError("no run to evaluate: pass `run`, or start the script with --evaluator")
    labels = find_class_labels(loader) if class_names is None else enumerate(map(str, class_names))
    classes = ClassList.from_entries(labels)
    files = RunFiles.locate(path)
    with Client(files.source) as client:
        files.append_evaluations([])
        evaluator = _Evaluator(client, files, model, measure_model, classes)
        next_round = 0
        for record in client.follow_commits():
            while record.round >= next_round:
                with contextlib.suppress(UnavailableError):
                    evaluation = evaluator.evaluate_up_to(client.find_last_committed()[0])
                    next_round = evaluation.round + 1
                    yield evaluation


class _Evaluator:
    """The evaluations of one call of `evaluate_commits`, which the gate compares only with each other."""

    def __init__(
        self,
        client: Client,
        files: RunFiles,
        model: nn.Module,
        measure: Callable[[Mapping[str, Array]], Evaluation],
        classes: ClassList,
    ) -> None:
        self._client = client
        self._files = files
        self._model = model
        self._measure = measure
        self._settings = files.load_gate_settings()
        self._started_at = time.time()
        self._baseline_accuracy: float | None = None
        self._evaluations: dict[int, Evaluation] = {}
        self._published_count = 0
        self._earlier_roles: dict[int, EarlierRole] = {}
        self._classes = classes
        self._unchecked_round = 1

    def evaluate_up_to(self, head: Record) -> Evaluation:
        """Evaluates the earlier rounds that the gate lacks, then `head`. May be called again after UnavailableError."""
        manifest = self._client.get_manifest()
        interval = get_evaluation_interval(manifest.settings["run.rounds"])
        if not self._evaluations:
            self._publish_evaluations(0)  # Tells other machines that the run has an evaluator.
            _check_model(Layout(manifest.tensors), describe_tensors(get_tensors(self._model)))
            if self._settings.baseline_model and self._settings.mode != "off":
                self._baseline_accuracy = self._measure_baseline(self._settings.baseline_model)
            earlier = Gate(self._client, self._files).read_gated_evaluations() or []
            self._earlier_roles = list_earlier_roles(earlier, head.round, interval)
        self._check_classes(head.round)
        rounds = list_missing_rounds(self._evaluations, head.round, interval)
        # `head` is last, so that the series is complete only once it has the earlier evaluators' best rounds too.
        roles = {number: role for number, role in self._earlier_roles.items() if role == "peak" or number not in rounds}
        rounds = sorted({*rounds, *roles} - self._evaluations.keys())
        for round_number in rounds[-1:] if self._settings.mode == "off" else rounds:
            (record,) = self._client.get_records(round_number, round_number)
            evaluation = replace(
                self._measure(self._client.get_model(round_number)),
                round=round_number,
                model_hash=record.commit.model_hash,
                evaluator_started_at=self._started_at,
                baseline_model=None if self._baseline_accuracy is None else self._settings.baseline_model,
                baseline_accuracy=self._baseline_accuracy,
                earlier_role=roles.get(round_number) if round_number else None,
            )
            self._files.append_evaluations([evaluation])
            self._evaluations[round_number] = evaluation
            self._publish_evaluations(self._published_count)
        # A replica may have been emptied or replaced since it received the earlier evaluations.
        self._publish_evaluations(0 if head.commit.is_final else self._published_count)
        return self._evaluations[head.round]

    def _check_classes(self, last_round: int) -> None:
        """Raises ConfigError if the records up to `last_round` give a label index of the loader another class."""
        if self._classes.entries and self._unchecked_round <= last_round:
            for record in self._client.get_records(self._unchecked_round, last_round):
                if conflict := find_class_conflict(self._classes.entries, record.classes):
                    raise ConfigError(
                        f"in the held-out data, {conflict}; give it the workers' `class_to_idx`, or, if the script "
                        "maps the labels itself, pass the resulting classes as `evaluate_commits(..., class_names=...)`"
                    )
            self._unchecked_round = last_round + 1

    def _publish_evaluations(self, first_index: int) -> None:
        evaluations = list(self._evaluations.values())
        if first_index == 0 or first_index < len(evaluations):
            self._client.publish_evaluation_lines(list(map(msgspec.json.encode, evaluations[first_index:])))
        self._published_count = len(evaluations)

    def _measure_baseline(self, name: str) -> float | None:
        path = self._files.cluster_file.parent / name
        arrays = conform_tensors(load_model(path)[0], describe_tensors(get_tensors(self._model)), str(path))
        return self._measure(arrays).value


def _check_model(layout: Layout, specs: Iterable[TensorSpec]) -> None:
    """Compares names, dtypes, shapes and ties. Which parameters were frozen does not affect an evaluation."""
    kinds = {remove_compile_prefixes(spec.name): spec.kind for spec in layout.specs}
    layout.check_specs(replace(spec, kind=kinds.get(spec.name, spec.kind)) for spec in specs)


@torch.no_grad()
def _load_arrays(model: nn.Module, arrays: Mapping[str, Array]) -> None:
    model.train()  # A module may keep values derived from its weights for as long as it is in evaluation mode.
    tensors = get_tensors(model)
    for name, array in arrays.items():
        tensors[name].copy_(convert_to_tensor(array))
    model.eval()


def _convert_metrics(values: object) -> dict[str, float | None]:
    if not (isinstance(values, Mapping) and 0 < len(values) <= MAX_METRIC_COUNT and all(map(is_valid_name, values))):
        raise ConfigError(
            f"`metrics` returned {values!r:.200}; expected 1 to {MAX_METRIC_COUNT} numbers by name, as in "
            f'{{"loss": 0.3}}, with printable names of up to {MAX_NAME_BYTES} bytes'
        )
    return {name: float(value) if math.isfinite(value) else None for name, value in values.items()}


def _measure_accuracy(model: nn.Module, loader: Batches) -> Evaluation:
    """Returns the accuracy in total and by class. The caller fills in `round` and `model_hash`."""
    device = next(model.parameters()).device
    counts = []
    for inputs, labels in loader:
        logits = model(inputs.to(device))
        labels = labels.to(device)
        correct_labels = labels[logits.argmax(1) == labels]
        class_count = logits.shape[1]
        counts.append(
            torch.stack([correct_labels.bincount(minlength=class_count), labels.bincount(minlength=class_count)])
        )
    if not counts:
        raise ConfigError("the held-out loader gave no batch; it is empty, or an iterator that cannot restart")
    correct_counts, sample_counts = torch.stack(counts).sum(0).tolist()
    counts_by_class = zip(correct_counts, sample_counts, strict=True)
    class_accuracies = [correct / total if total else None for correct, total in counts_by_class]
    accuracy = sum(correct_counts) / sum(sample_counts)
    return Evaluation(round=0, model_hash="", accuracy=accuracy, class_accuracies=class_accuracies)
