"""The marked model: every update is signed, so a committed aggregate shows exactly which updates it contains.

The model is 16 equal tensors, so that every slice has a copy of the marks. Each tensor starts with one quantization
block per phase and worker. In round r, worker w writes a 32-bit mark into the signs of block (r % 4, w), and zeros
into all other mark blocks. The magnitudes vary, so that quantization leaves a residual: if that of a refused update
were kept, it would appear in the same block one round later. The rest of each tensor gets the same update from
every worker, with a random sign per block, so that a misplaced segment shows. One buffer holds the mark too.

A median removes the marks. Under a coordinate-wise rule, each tensor is therefore followed by a block of samples, which
every worker fills with random integers that its mark seeds. Their median identifies the updates that it was taken over.

A model that really trains carries one such tensor beside its own, scaled down so far that it cannot affect the weights.
"""

import blake3
import numpy as np
from msgspec import Struct

BLOCK_SIZE = 256
TENSOR_NAMES = [f"layer{index:02}" for index in range(16)]
SAMPLE_NAMES = [f"{name}.samples" for name in TENSOR_NAMES]
COORDINATE_WISE_RULES = ("median", "trimmed_mean")
EMBEDDED_NAME = "marks"
BUFFER_NAMES = ["round_count", "worker_mark"]
PHASE_COUNT = 4
AMPLITUDE = 2.0**-6
ABSENT = 0
GARBLED = -1
MIN_VISIBLE_WEIGHT = 1e-3
"""The smallest detectable part of an equal share of the average."""

_MAGNITUDES = (AMPLITUDE * np.random.default_rng(0).uniform(0.5, 1, BLOCK_SIZE)).astype(np.float32)
# Exact at 4 bits. One value alone sets the scale: with ties, error feedback doubles rounding errors in every round.
_SHARED_MAGNITUDES = AMPLITUDE * np.float32([1] + [6 / 8] * (BLOCK_SIZE - 1))
_SCALES = dict.fromkeys(TENSOR_NAMES, 1.0) | {EMBEDDED_NAME: 2.0**-24}


class Average(Struct):
    """What an aggregate shows of its weights. A range is the lowest and the highest over the whole model."""

    shared_range: tuple[float, float]
    weight_ranges: dict[int, tuple[float, float]]
    buffer_mark: int
    peak_weights: dict[int, float] = {}
    """At the largest value of each worker's first mark, so with that value's quantization error."""


def _get_scales(tensors):
    return {name: scale for name, scale in _SCALES.items() if name in tensors}


def create_model(worker_count, parameter_count=0, names=TENSOR_NAMES, rule=None):
    """Returns a model with about `parameter_count` parameters, or as many as the marks need."""
    block_count = max(PHASE_COUNT * worker_count + 1, parameter_count // (len(names) * BLOCK_SIZE))
    tensors = {name: np.zeros((block_count, BLOCK_SIZE), np.float32) for name in names}
    if rule in COORDINATE_WISE_RULES:
        tensors |= {name: np.zeros(BLOCK_SIZE, np.float32) for name in SAMPLE_NAMES}
    return tensors | {name: np.zeros(1, np.int64) for name in BUFFER_NAMES}


def generate_samples(round_number, mark):
    """Returns integers that 4 bits encode exactly. The first sets the scale; its alternating sign bounds its sum."""
    return np.r_[8 * (-1) ** round_number, np.random.default_rng(mark).integers(-6, 7, BLOCK_SIZE - 1)]


def decode_samples(aggregate):
    """Returns the distinct blocks of samples in an aggregate."""
    return sorted({tuple((aggregate[name] / AMPLITUDE).tolist()) for name in SAMPLE_NAMES if name in aggregate})


def _iterate_shared_updates(tensors, worker_count, round_number):
    """Yields each tensor's blocks after the marks, and the update that every worker adds to them."""
    generator = np.random.default_rng(round_number)
    for name, scale in _get_scales(tensors).items():
        blocks = tensors[name][PHASE_COUNT * worker_count :]
        block_signs, value_signs = (generator.choice(np.float32([-1, 1]), size) for size in blocks.shape)
        yield blocks, np.outer(block_signs, scale * _SHARED_MAGNITUDES * value_signs)


def add_update(tensors, worker_count, worker, round_number, mark, factor=1.0):
    """Adds one worker's update, times `factor`, to `tensors` in place."""
    signs = np.tile((mark >> np.arange(32) & 1) * 2 - 1, BLOCK_SIZE // 32).astype(np.float32)
    for name, scale in _get_scales(tensors).items():
        tensors[name][round_number % PHASE_COUNT * worker_count + worker] += factor * scale * signs * _MAGNITUDES
    for blocks, update in _iterate_shared_updates(tensors, worker_count, round_number):
        blocks += factor * update
    for name in tensors.keys() & SAMPLE_NAMES:
        tensors[name] += factor * AMPLITUDE * generate_samples(round_number, mark)
    tensors["round_count"] += 1
    tensors["worker_mark"][:] = mark


def get_probe(tensors):
    """Returns values that differ between any two rounds by more than a worker's offset changes them."""
    values = (
        float(tensors[name][-1, index]) / scale for index, (name, scale) in enumerate(_get_scales(tensors).items())
    )
    return [float(tensors["round_count"][0]), *values]


def decode_marks(aggregate, worker_count, round_number, *, is_precise=True):
    """Returns the distinct marks found in each worker's blocks, and the (round, worker) of each older nonzero block.

    Without `is_precise`, the aggregate has kept only the marks' signs.
    """
    scales = _get_scales(aggregate)
    blocks = np.stack([aggregate[name][: PHASE_COUNT * worker_count] / scale for name, scale in scales.items()])
    blocks = blocks.reshape(len(scales), PHASE_COUNT, worker_count, BLOCK_SIZE)
    is_present = np.abs(blocks).max(axis=-1) > MIN_VISIBLE_WEIGHT * AMPLITUDE / worker_count
    current = blocks[:, round_number % PHASE_COUNT]
    codes = (current > 0).reshape(len(scales), worker_count, -1, 32) @ (1 << np.arange(32))
    # A sum of two different updates has magnitudes out of proportion, even where the signs are those of one.
    ratios = np.abs(current) / _MAGNITUDES
    is_clean = (codes == codes[..., :1]).all(axis=-1) & (ratios.min(axis=-1) > 0.6 * is_precise * ratios.max(axis=-1))
    codes = np.where(is_present[:, round_number % PHASE_COUNT], np.where(is_clean, codes[..., 0], GARBLED), ABSENT)
    marks = {worker: sorted(set(column)) for worker, column in enumerate(codes.T.tolist()) if any(column)}
    traces = [
        (earlier, worker)
        for earlier in range(round_number - PHASE_COUNT + 1, round_number)
        for worker in np.flatnonzero(is_present[:, earlier % PHASE_COUNT].any(axis=0)).tolist()
    ]
    return marks, traces


def measure_average(aggregate, worker_count, round_number, workers):
    """Returns the weights that an aggregate gives to the shared update and to the marks of `workers`."""
    bounds = []
    for blocks, update in _iterate_shared_updates(aggregate, worker_count, round_number):
        bounds += _get_range(blocks / update)
    first_block = round_number % PHASE_COUNT * worker_count
    # An upload's quantization error is orthogonal to its block.
    products = np.stack([np.abs(aggregate[name][first_block:][:worker_count]) @ _MAGNITUDES for name in TENSOR_NAMES])
    weight_ranges = {worker: _get_range(products[:, worker] / (_MAGNITUDES @ _MAGNITUDES)) for worker in workers}
    peaks = np.abs(aggregate[TENSOR_NAMES[0]][first_block:, _MAGNITUDES.argmax()]) / _MAGNITUDES.max()
    peak_weights = {worker: float(peaks[worker]) for worker in workers}
    return Average(_get_range(bounds), weight_ranges, int(aggregate["worker_mark"][0]), peak_weights)


def _get_range(values):
    return float(np.min(values)), float(np.max(values))


def hash_model(tensors):
    """The recipe of docs/storage.md."""
    digest = blake3.blake3()
    for name, tensor in sorted(tensors.items()):
        digest.update(f"{name} {tensor.dtype.name} {list(tensor.shape)}\n".encode())
        digest.update(np.ascontiguousarray(tensor).reshape(-1).view(np.uint8))
    return digest.hexdigest()
