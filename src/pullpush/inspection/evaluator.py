"""Measures the held-out accuracy of committed models while a run goes on."""

import contextlib
import os
import time
from collections.abc import Iterable, Iterator, Mapping
from os import PathLike

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from pullpush.client import Client
from pullpush.errors import ConfigError, UnavailableError
from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.gate import get_evaluation_interval, list_missing_rounds
from pullpush.inspection.run_files import RunFiles
from pullpush.protocol.layout import Array, Layout, TensorSpec, remove_compile_prefixes
from pullpush.protocol.records import Record
from pullpush.storage.model_file import conform_tensors, load_model
from pullpush.worker.environment import CLUSTER_FILE_VARIABLE
from pullpush.worker.torch.tensors import convert_to_tensor, describe_tensors, get_tensors

Batches = Iterable[tuple[Tensor, Tensor]]


def evaluate_commits(model: nn.Module, loader: Batches, run: str | PathLike[str] | None = None) -> Iterator[Evaluation]:
    """Loads the newest committed model into the classifier `model` and yields its accuracy, until the final one.

    `loader` gives (inputs, labels). `run` is a cluster file, an output directory or an archive; by default the run
    whose `--evaluator` this is. Each result is stored in evaluations.jsonl beside the cluster file and on the replicas.
    So are those of round 0 and of a round in every tenth of the run, which the promotion gate needs. Outages delay it.
    """
    if not (path := run or os.environ.get(CLUSTER_FILE_VARIABLE)):
        raise ConfigError("no run to evaluate: pass `run`, or start the script with --evaluator")
    files = RunFiles.locate(path)
    with Client(files.source) as client:
        files.append_evaluations([])
        evaluator = _Evaluator(client, files, model, loader)
        next_round = 0
        for record in client.follow_commits():
            while record.round >= next_round:
                with contextlib.suppress(UnavailableError):
                    evaluation = evaluator.evaluate_up_to(client.find_last_committed()[0])
                    next_round = evaluation.round + 1
                    yield evaluation


class _Evaluator:
    """The evaluations of one call of `evaluate_commits`, which the gate compares only with each other."""

    def __init__(self, client: Client, files: RunFiles, model: nn.Module, loader: Batches) -> None:
        self._client = client
        self._files = files
        self._model = model
        self._loader = loader
        self._settings = files.load_gate_settings()
        self._started_at = time.time()
        self._baseline_accuracy: float | None = None
        self._evaluations: dict[int, Evaluation] = {}
        self._published_count = 0

    def evaluate_up_to(self, head: Record) -> Evaluation:
        """Evaluates the earlier rounds that the gate lacks, and then `head`. Repeat it after UnavailableError."""
        manifest = self._client.get_manifest()
        if not self._evaluations:
            self._publish_evaluations(0)  # Tells other machines that the run has an evaluator.
            _check_model(Layout(manifest.tensors), describe_tensors(get_tensors(self._model)))
            if self._settings.baseline_model and self._settings.mode != "off":
                self._baseline_accuracy = self._measure_baseline(self._settings.baseline_model)
        interval = get_evaluation_interval(manifest.settings["run.rounds"])
        rounds = list_missing_rounds(self._evaluations, head.round, interval)
        for round_number in rounds[-1:] if self._settings.mode == "off" else rounds:
            (record,) = self._client.get_records(round_number, round_number)
            evaluation = replace(
                evaluate_record(self._client, record, self._model, self._loader),
                evaluator_started_at=self._started_at,
                baseline_model=None if self._baseline_accuracy is None else self._settings.baseline_model,
                baseline_accuracy=self._baseline_accuracy,
            )
            self._files.append_evaluations([evaluation])
            self._evaluations[round_number] = evaluation
            self._publish_evaluations(self._published_count)
        # A replica may have been emptied or replaced since it got the earlier ones.
        self._publish_evaluations(0 if head.commit.is_final else self._published_count)
        return self._evaluations[head.round]

    def _publish_evaluations(self, first_index: int) -> None:
        evaluations = list(self._evaluations.values())
        if first_index == 0 or first_index < len(evaluations):
            self._client.publish_evaluation_lines(list(map(msgspec.json.encode, evaluations[first_index:])))
        self._published_count = len(evaluations)

    def _measure_baseline(self, name: str) -> float:
        path = self._files.cluster_file.parent / name
        arrays = conform_tensors(load_model(path)[0], describe_tensors(get_tensors(self._model)), str(path))
        return _measure_accuracy(self._model, arrays, self._loader)[0]


def _check_model(layout: Layout, specs: Iterable[TensorSpec]) -> None:
    """Compares names, dtypes, shapes and ties. Which parameters were frozen does not affect an evaluation."""
    kinds = {remove_compile_prefixes(spec.name): spec.kind for spec in layout.specs}
    layout.check_specs(replace(spec, kind=kinds.get(spec.name, spec.kind)) for spec in specs)


def evaluate_record(client: Client, record: Record, model: nn.Module, loader: Batches) -> Evaluation:
    """Loads one committed model into `model`, puts it in evaluation mode and measures its accuracy."""
    accuracy, class_accuracies = _measure_accuracy(model, client.get_model(record.round), loader)
    return Evaluation(
        round=record.round, model_hash=record.commit.model_hash, accuracy=accuracy, class_accuracies=class_accuracies
    )


@torch.no_grad()
def _measure_accuracy(
    model: nn.Module, arrays: Mapping[str, Array], loader: Batches
) -> tuple[float, list[float | None]]:
    """Returns the accuracy of `model` with the values of `arrays`, in total and by class."""
    model.train()  # A module may keep values derived from its weights for as long as it is in evaluation mode.
    tensors = get_tensors(model)
    for name, array in arrays.items():
        tensors[name].copy_(convert_to_tensor(array))
    model.eval()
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
    return sum(correct_counts) / sum(sample_counts), class_accuracies
