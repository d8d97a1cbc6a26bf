"""Classifies initial values that differ from round 0. journal/hang-40-checkpoint-blocks-resumption.md."""

import contextlib
import math
from collections.abc import Iterable, Mapping

import numpy as np

from pullpush.client.model_loader import ModelLoader
from pullpush.client.reader import RunReader
from pullpush.config import Config
from pullpush.protocol.layout import Array, remove_compile_prefixes

_MAX_CHECKPOINT_DISTANCE = 4.0
"""In units of a round's step plus its spread. The next round can be three times as long during a warm-up."""
_MIN_SAMPLE_SIZE = 64
_MAX_QUANTILE_ERROR = 50.0
"""The squared distance of two sorted samples of one distribution, in units of its variance. The mean is under 10."""

Tensors = Mapping[str, Array]


def is_checkpoint_of_run(config: Config, tensors: Tensors) -> bool:
    """Returns whether `tensors` are as close to a committed model of the stopped run as its workers' models were."""
    with contextlib.closing(RunReader(config, timeout_seconds=0)) as reader:
        loader = ModelLoader(reader)
        manifest = loader.get_state().slicing.manifest
        specs = {remove_compile_prefixes(spec.name): spec for spec in manifest.tensors}
        if any(name not in specs or specs[name].shape != array.shape for name, array in tensors.items()):
            return False
        parameters = {name: array for name, array in tensors.items() if specs[name].kind == "parameter"}
        if not parameters or any(specs[name].kind == "constant" for name in tensors):
            return False
        total_size = sum(spec.size for spec in manifest.tensors if spec.kind == "parameter")
        spread_factor = math.sqrt(sum(array.size for array in parameters.values()) / total_size)

        def load_parameters(round_number: int) -> tuple[Tensors, float]:
            spread = loader.load_round(round_number).commit.spread
            model = loader.get_state().get_tensors()
            return {name: model[specs[name].name].copy() for name in parameters}, spread_factor * spread

        # Replay runs forward from a snapshot, and a checkpoint is usually recent.
        last_round = reader.find_last_committed_round()[0]
        for first_round in reversed(range(0, last_round, manifest.snapshot_interval)):
            previous = load_parameters(first_round)[0]
            for round_number in range(first_round + 1, min(first_round + manifest.snapshot_interval, last_round) + 1):
                model, spread = load_parameters(round_number)
                limit = _MAX_CHECKPOINT_DISTANCE * (_compute_distance(model, previous) + spread)
                if _compute_distance(parameters, model) <= limit and _are_correlated(parameters, model):
                    return True
                previous = model
    return False


def is_resampled(tensors: Tensors, initial: Tensors) -> bool:
    """Returns whether `tensors` are another sample of the distributions of `initial`, as after a change of seed."""
    if any(array.shape != initial[name].shape for name, array in tensors.items()):
        return False
    samples = {name: array for name, array in tensors.items() if array.size >= _MIN_SAMPLE_SIZE}
    for name, array in samples.items():
        new, old = (np.sort(values.astype(np.float64), axis=None) for values in (array, initial[name]))
        if not np.square(new - old).sum() <= _MAX_QUANTILE_ERROR * old.var():
            return False
    return bool(samples) and not _are_correlated(samples, initial)


def _are_correlated(first: Tensors, second: Tensors) -> bool:
    """Requires a cosine of 0.5 at equal norms. With large local steps, the distance admits unrelated models."""
    norm = _compute_norm(array for name in first for array in (first[name], second[name]))
    return _compute_distance(first, second) <= norm / math.sqrt(2)


def _compute_distance(first: Tensors, second: Tensors) -> float:
    return _compute_norm(first[name].astype(np.float64) - second[name].astype(np.float64) for name in first)


def _compute_norm(arrays: Iterable[Array]) -> float:
    return math.hypot(*(np.linalg.norm(array.astype(np.float64)) for array in arrays))
