"""Measures the held-out accuracy of committed models while a run goes on."""

import contextlib
from collections.abc import Iterable, Iterator
from os import PathLike

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from pullpush.client import Client
from pullpush.errors import ConfigError, UnavailableError
from pullpush.inspection.run_files import Evaluation, RunFiles
from pullpush.protocol.layout import Layout, TensorSpec, remove_compile_prefixes
from pullpush.protocol.records import Record
from pullpush.worker.torch.tensors import convert_to_tensor, describe_tensors, get_tensors

Batches = Iterable[tuple[Tensor, Tensor]]


def evaluate_commits(model: nn.Module, loader: Batches, run: str | PathLike[str]) -> Iterator[Evaluation]:
    """Loads committed models into the classifier `model` and yields their accuracy, ending with the final one.

    `loader` gives (inputs, labels) and `run` is a cluster file, an output directory or an archive. Rounds that commit
    during an evaluation are skipped, and outages delay it. Each result is appended to evaluations.jsonl beside
    the cluster file, where `status`, `report` and `metrics` find it.
    """
    files = RunFiles.locate(run)
    specs = describe_tensors(get_tensors(model))
    with Client(files.source) as client:
        next_round = 0
        for record in client.follow_commits():
            while record.round >= next_round:
                with contextlib.suppress(UnavailableError):
                    _check_model(Layout(client.get_manifest().tensors), specs)
                    head = client.get_head()
                    evaluation = evaluate_record(client, head, model, loader)
                    files.append_evaluation(evaluation)
                    next_round = head.round + 1
                    yield evaluation


def _check_model(layout: Layout, specs: Iterable[TensorSpec]) -> None:
    """Compares names, dtypes, shapes and ties. Which parameters were frozen does not affect an evaluation."""
    kinds = {remove_compile_prefixes(spec.name): spec.kind for spec in layout.specs}
    layout.check_specs(replace(spec, kind=kinds.get(spec.name, spec.kind)) for spec in specs)


@torch.no_grad()
def evaluate_record(client: Client, record: Record, model: nn.Module, loader: Batches) -> Evaluation:
    """Loads one committed model into `model`, puts it in evaluation mode and measures its accuracy."""
    model.train()  # A module may keep values derived from its weights for as long as it is in evaluation mode.
    tensors = get_tensors(model)
    for name, array in client.get_model(record.round).items():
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
    return Evaluation(
        round=record.round,
        model_hash=record.commit.model_hash,
        accuracy=sum(correct_counts) / sum(sample_counts),
        class_accuracies=[
            correct / total if total else None for correct, total in zip(correct_counts, sample_counts, strict=True)
        ],
    )
