"""Classifies initial values that differ from round 0. journal/hang-40-checkpoint-blocks-resumption.md."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Iterable, Mapping

import numpy as np

from pullpush.config import Config
from pullpush.errors import IntegrityError
from pullpush.launcher.local.local_cluster import list_replica_stores
from pullpush.protocol.layout import Array, is_floating, remove_compile_prefixes
from pullpush.protocol.records import Commit
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.model_state import ModelState, Slicing

_MAX_ROUNDING_ERROR = 1e-3
"""Relative to the norm. Another thread count or CPU changes the rounding of an initializer such as `orthogonal_`."""
_MAX_CHECKPOINT_DISTANCE = 4.0
"""In units of a round's movement: its step plus its spread."""
MIN_SAMPLE_SIZE = 64
_MAX_QUANTILE_ERROR = 50.0
"""The squared distance of two sorted samples of one distribution, in units of its variance. The mean is under 10."""
_QUANTILE_ERROR_PER_VALUE = 0.01
"""Is added for values that are known to be random, since the distance grows with the size of a discrete sample."""
_MAX_SAMPLE_DISTANCE = 2.0
"""In units of the distance between two other samples."""
_MIN_MATRIX_SIDE = 8
_MAX_MATRIX_SIDE = 512
_MAX_SINGULAR_VALUE = 1.2
"""In units of the largest singular value that a matrix of independent values is expected to have."""
_MIN_NARROW_SAMPLE_SIZE = 16
_FALSE_REFUSAL_PROBABILITY = 1e-5
_BFLOAT16_ERROR = 2**-8

Tensors = Mapping[str, Array]


def are_values_equal(first: Array, second: Array) -> bool:
    """Returns whether two tensors differ by no more than rounding errors."""
    if np.array_equal(first, second):
        return True
    if first.shape != second.shape or not is_floating(first):
        return False
    return _compute_distance({"": first}, {"": second}) <= _MAX_ROUNDING_ERROR * _compute_norm([second])


def is_checkpoint_of_run(config: Config, tensors: Tensors, initial: Tensors, *, allow_rising_rate: bool) -> bool:
    """Returns whether `tensors` are as close to a model of the stopped run as its workers' models were.

    Any replica's copy of a round counts, since the servers may have yet to repair the others.
    With `allow_rising_rate`, the open round may have moved further than the committed ones.
    """
    return asyncio.run(_search_rounds(*_open_stopped_run(config), tensors, initial, allow_rising_rate))


def find_unchanged_tensors(config: Config, initial: Tensors) -> set[str]:
    """Returns the names of `initial` that have the same values in the stopped run's last round, if that is intact."""
    source, last_round = _open_stopped_run(config)

    async def read_last_model() -> Tensors:
        manifest = (await source.read_record(0)).manifest
        assert manifest is not None
        state = ModelState(Slicing(manifest))
        async for _ in _replay_rounds(source, state, last_round, last_round):
            pass
        return {remove_compile_prefixes(name): array for name, array in state.get_tensors().items()}

    with contextlib.suppress(IntegrityError):
        model = asyncio.run(read_last_model()) if last_round > 0 else initial
        return {name for name in initial.keys() & model.keys() if are_values_equal(model[name], initial[name])}
    return set()


def _open_stopped_run(config: Config) -> tuple[DirectorySource, int]:
    """Returns the replicas' directories, and the last round that any of them has."""
    stores = sorted(list_replica_stores(config), key=lambda store: -store.find_last_round())
    return DirectorySource(stores), stores[0].find_last_round()


async def _search_rounds(
    source: DirectorySource, last_round: int, tensors: Tensors, initial: Tensors, allow_rising_rate: bool
) -> bool:
    manifest = (await source.read_record(0)).manifest
    assert manifest is not None
    specs = {remove_compile_prefixes(spec.name): spec for spec in manifest.tensors}
    if any(name not in specs or specs[name].shape != array.shape for name, array in tensors.items()):
        return False
    parameters = {name: array for name, array in tensors.items() if specs[name].kind == "parameter"}
    if not parameters or any(specs[name].kind == "constant" for name in tensors):
        return False
    total_size = sum(spec.size for spec in manifest.tensors if spec.kind == "parameter")
    spread_factor = math.sqrt(sum(array.size for array in parameters.values()) / total_size)
    state = ModelState(Slicing(manifest))

    # Replay runs forward from a snapshot, and a checkpoint is usually recent. The ranges overlap by two rounds.
    for stop_round in range(last_round, 0, -manifest.snapshot_interval):
        first_round = max(stop_round - manifest.snapshot_interval - 1, 0)
        previous: Tensors | None = None
        previous_movement = 0.0
        with contextlib.suppress(IntegrityError):  # The rounds before a damaged one can still match.
            async for commit in _replay_rounds(source, state, first_round, stop_round):
                stored = state.get_tensors()
                model = {name: stored[specs[name].name].copy() for name in parameters}
                if previous:
                    movement = _compute_distance(model, previous) + spread_factor * commit.spread
                    limit = _MAX_CHECKPOINT_DISTANCE * movement
                    if commit.round == last_round and allow_rising_rate:
                        limit = _extrapolate_limit(limit, movement, previous_movement, last_round)
                        if not movement and all(np.array_equal(model[name], initial[name]) for name in model):
                            limit = math.inf  # The rate was 0 in every committed round.
                    if _compute_distance(parameters, model) <= limit and _are_correlated(parameters, model):
                        return True
                    previous_movement = movement
                previous = model
    return False


def _extrapolate_limit(limit: float, movement: float, previous_movement: float, last_round: int) -> float:
    """Returns the limit for the round that was open, whose rate may be far higher during a warm-up."""
    if last_round == 1 or (movement and not previous_movement):  # After one round, its growth is unknown.
        return math.inf
    return limit * movement / previous_movement if movement > previous_movement else limit


async def _replay_rounds(source: DirectorySource, state: ModelState, first: int, last: int) -> AsyncIterator[Commit]:
    """Yields the commits of rounds `first` to `last`, each while `state` holds its model."""
    snapshot_round = await source.load_newest_snapshot(state, first)
    for round_number in range(snapshot_round, last + 1):
        commit = (await source.read_record(round_number)).commit
        if round_number > snapshot_round:
            await source.replay_commits(state, [commit])
        if round_number >= first:
            yield commit


def could_be_sample(initial: Array, first: Array, second: Array) -> bool:
    """Returns whether the random initializer that gave `first` and `second` could have given `initial`."""
    if not initial.shape == first.shape == second.shape:
        return False
    if are_values_equal(second, initial):
        return True
    if is_floating(initial) and _is_constant(initial) and not (_is_constant(first) or _is_constant(second)):
        return False
    return initial.size < MIN_SAMPLE_SIZE or (
        _have_same_quantiles(first, initial, _MAX_QUANTILE_ERROR + _QUANTILE_ERROR_PER_VALUE * initial.size)
        and _compute_distance({"": first}, {"": initial})
        <= _MAX_SAMPLE_DISTANCE * _compute_distance({"": first}, {"": second})
    )


def _is_constant(array: Array) -> bool:
    return bool((array == array.flat[0]).all())


def _have_same_quantiles(array: Array, initial: Array, max_error: float) -> bool:
    new, old = (np.sort(values.astype(np.float64), axis=None) for values in (array, initial))
    return bool(np.square(new - old).sum() <= max_error * old.var())


def is_resampled(tensors: Tensors, initial: Tensors) -> bool:
    """Returns whether `tensors` and `initial` are untrained samples of the same distributions, from any generator."""
    if any(array.shape != initial[name].shape for name, array in tensors.items()):
        return False
    samples = {name: array for name, array in tensors.items() if array.size >= MIN_SAMPLE_SIZE}
    if not all(_have_same_quantiles(array, initial[name], _MAX_QUANTILE_ERROR) for name, array in samples.items()):
        return False
    # Two models that were trained by one recipe pass the test above too.
    matrices = [array.reshape(len(array), -1) for name in samples for array in (tensors[name], initial[name])]
    matrices = [matrix for matrix in matrices if min(matrix.shape) >= _MIN_MATRIX_SIDE]
    if not matrices:
        return _are_narrow_matrices_resampled(tensors, initial)
    return all(map(_is_untrained, matrices)) and not _are_correlated(samples, initial)


def _are_narrow_matrices_resampled(tensors: Tensors, initial: Tensors) -> bool:
    """Tests matrices such as a head with few classes, whose largest singular value does not show training."""
    weights = {name: array for name, array in tensors.items() if array.ndim > 1}
    matrices = [array.reshape(len(array), -1) for name in weights for array in (tensors[name], initial[name])]
    samples = {name: array for name, array in tensors.items() if name in weights or array.size >= MIN_SAMPLE_SIZE}
    return (
        sum(array.size for array in weights.values()) >= _MIN_NARROW_SAMPLE_SIZE
        and all(map(_has_uniform_bound, matrices))
        and not _are_correlated(samples, initial)
    )


def _has_uniform_bound(matrix: Array) -> bool:
    """Returns whether the largest magnitude is just under the bound of PyTorch's default or Xavier's initializer."""
    maximum = float(np.abs(matrix.astype(np.float64)).max())
    min_ratio = _FALSE_REFUSAL_PROBABILITY ** (1 / matrix.size)
    bounds = 1 / math.sqrt(matrix.shape[1]), math.sqrt(6 / sum(matrix.shape))
    return any(min_ratio - _BFLOAT16_ERROR <= maximum / bound <= 1 + _BFLOAT16_ERROR for bound in bounds)


def _is_untrained(matrix: Array) -> bool:
    """Training adds singular values above those of independent values."""
    block = matrix[:_MAX_MATRIX_SIDE, :_MAX_MATRIX_SIDE].astype(np.float64)
    expected = block.std() * sum(map(math.sqrt, block.shape))
    return bool(np.linalg.norm(block - block.mean(), 2) <= _MAX_SINGULAR_VALUE * expected)


def _are_correlated(first: Tensors, second: Tensors) -> bool:
    """Requires a cosine of 0.5 at equal norms. With large local steps, the distance admits unrelated models."""
    norm = _compute_norm(array for name in first for array in (first[name], second[name]))
    return _compute_distance(first, second) <= norm / math.sqrt(2)


def _compute_distance(first: Tensors, second: Tensors) -> float:
    return _compute_norm(first[name].astype(np.float64) - second[name].astype(np.float64) for name in first)


def _compute_norm(arrays: Iterable[Array]) -> float:
    return math.hypot(*(np.linalg.norm(array.astype(np.float64)) for array in arrays))
