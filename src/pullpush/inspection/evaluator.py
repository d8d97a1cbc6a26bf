"""Follows a run and evaluates enough of its committed models for the promotion gate."""

import contextlib
import math
import os
from collections.abc import Callable, Iterator, Mapping
from os import PathLike

import torch
from msgspec.structs import replace
from torch import nn

from pullpush.client import Client
from pullpush.errors import ConfigError, UnavailableError
from pullpush.inspection.archived_rounds import read_round
from pullpush.inspection.evaluation import Evaluation, group_by_metric
from pullpush.inspection.evaluation_publisher import publish_evaluations
from pullpush.inspection.gate import find_best_evaluation, get_evaluation_interval, list_missing_rounds
from pullpush.inspection.measurement import Loaders, Metric, get_metric_name, measure_accuracy, measure_metric
from pullpush.inspection.run_files import RunFiles
from pullpush.protocol.layout import Layout
from pullpush.protocol.records import Record
from pullpush.worker.environment import CLUSTER_FILE_VARIABLE
from pullpush.worker.torch.tensors import convert_to_tensor, describe_tensors, get_tensors

_REPEAT_TOLERANCE = 0.002
"""The relative difference between two evaluations of one model up to which they count as using the same data."""


def evaluate_commits(
    model: nn.Module,
    loader: Loaders,
    run: str | PathLike[str] | None = None,
    *,
    metric: Metric | None = None,
    lower_is_better: bool | None = None,
) -> Iterator[Evaluation]:
    """Loads the newest committed model into `model` and yields its evaluation, again and again until the final one.

    Each result is appended to evaluations.jsonl beside the cluster file. So are those of round 0 and of at least one
    round in every tenth of the run, which the promotion gate needs. Outages delay it.

    Args:
        loader: Gives (inputs, labels), or whatever `metric` takes. A mapping has a loader for each site.
        run: A cluster file, an output directory or an archive. By default the run whose `--evaluator` this is.
        metric: A function of the model and one loader, in place of the accuracy.
        lower_is_better: Required with `metric`, since a wrong guess would make the gate accept the worst model.
    """
    if (metric is None) != (lower_is_better is None):
        raise ConfigError("give `metric` and `lower_is_better` together, or neither for the accuracy")
    if isinstance(loader, Mapping) and not loader:
        raise ConfigError("`loader` is an empty mapping; give a loader for each site")
    if not (path := run or os.environ.get(CLUSTER_FILE_VARIABLE)):
        raise ConfigError("no run to evaluate: pass `run`, or start the script with --evaluator")
    files = RunFiles.locate(path)
    specs = describe_tensors(get_tensors(model))
    with Client(files.source) as client, files.attach_evaluator(), publish_evaluations(files):
        series = _Series(
            client,
            files,
            get_metric_name(metric),
            lambda record: evaluate_record(client, record, model, loader, metric, bool(lower_is_better)),
        )
        next_round = 0
        for record in client.follow_commits():
            while record.round >= next_round:
                with contextlib.suppress(UnavailableError):
                    Layout(client.get_manifest().tensors).check_specs(specs)
                    evaluation = series.advance_to(client.get_head())
                    next_round = evaluation.round + 1
                    yield evaluation


class _Series:
    """The evaluations of one metric, including those from before this process started."""

    def __init__(self, client: Client, files: RunFiles, name: str, evaluate: Callable[[Record], Evaluation]) -> None:
        self._client = client
        self._files = files
        self._name = name
        self._evaluate = evaluate
        self._generation = 0
        self._rounds: set[int] | None = None

    def advance_to(self, head: Record) -> Evaluation:
        """Evaluates the earlier rounds that the gate lacks, and then `head`."""
        if self._rounds is None:
            self._rounds = self._resume_series(head)
        interval = get_evaluation_interval(self._client.get_manifest().settings["run.rounds"])
        for round_number in list_missing_rounds(self._rounds | {head.round}, head.round, interval):
            self._append_evaluation(self._client.get_records(round_number, round_number)[0])
            self._rounds.add(round_number)
        evaluation = self._append_evaluation(head)
        self._rounds.add(head.round)
        return evaluation

    def _resume_series(self, head: Record) -> set[int]:
        """Returns the rounds whose evaluations remain valid: none, if the best one cannot be repeated."""
        records = self._client.get_records(0, head.round)
        if not (earlier := group_by_metric(self._files.read_record_evaluations(records)).get(self._name)):
            return set()
        best = find_best_evaluation(earlier)
        repeated = self._evaluate(records[best.round])
        self._generation = best.generation
        is_repeated = math.isclose(repeated.get_score(), best.get_score(), rel_tol=_REPEAT_TOLERANCE)
        if is_repeated and repeated.site_values.keys() == best.site_values.keys():
            return {evaluation.round for evaluation in earlier}
        self._generation += 1
        self._store_evaluation(repeated)
        return {best.round}

    def _append_evaluation(self, record: Record) -> Evaluation:
        return self._store_evaluation(self._evaluate(record))

    def _store_evaluation(self, evaluation: Evaluation) -> Evaluation:
        evaluation = replace(evaluation, generation=self._generation, is_backfilled=True)
        self._files.append_evaluation(evaluation)
        return evaluation


@torch.no_grad()
def evaluate_record(
    client: Client,
    record: Record,
    model: nn.Module,
    loader: Loaders,
    metric: Metric | None = None,
    lower_is_better: bool = False,
) -> Evaluation:
    """Loads one committed model into `model`, puts it in evaluation mode and measures it."""
    tensors = get_tensors(model)
    arrays = read_round(client, record.round, lambda source: source.get_model(record.round))
    for name, array in arrays.items():
        tensors[name].copy_(convert_to_tensor(array))
    model.eval()
    if metric is None:
        return measure_accuracy(record, model, loader)
    return measure_metric(record, model, loader, metric, lower_is_better)
