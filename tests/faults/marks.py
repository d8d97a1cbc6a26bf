"""The marked model: every update is signed, so a committed aggregate shows exactly which updates it contains.

The model is 16 equal tensors, so that every slice has a copy of the marks. Each tensor starts with one quantization
block per phase and worker. In round r, worker w writes a 32-bit mark into the signs of block (r % 4, w), and zeros
into all other mark blocks. The magnitudes vary, so that quantization leaves a residual: if that of a refused update
were kept, it would appear in the same block one round later. The rest of each tensor gets the same update from
every worker.
"""

import blake3
import numpy as np

BLOCK_SIZE = 256
TENSOR_NAMES = [f"layer{index:02}" for index in range(16)]
PHASE_COUNT = 4
AMPLITUDE = 2.0**-6
ABSENT, GARBLED = 0, -1
MIN_VISIBLE_WEIGHT = 1e-3
"""The smallest detectable part of an equal share of the average."""

_MAGNITUDES = (AMPLITUDE * np.random.default_rng(0).uniform(0.5, 1, BLOCK_SIZE)).astype(np.float32)


def create_model(worker_count, parameter_count=0):
    """Returns a model with about `parameter_count` parameters, or as many as the marks need."""
    block_count = max(PHASE_COUNT * worker_count + 1, parameter_count // (len(TENSOR_NAMES) * BLOCK_SIZE))
    tensors = {name: np.zeros((block_count, BLOCK_SIZE), np.float32) for name in TENSOR_NAMES}
    return tensors | {"round_count": np.zeros(1, np.int64)}


def add_update(tensors, worker_count, worker, round_number, mark):
    """Adds one worker's update to `tensors` in place."""
    signs = np.tile((mark >> np.arange(32) & 1) * 2 - 1, BLOCK_SIZE // 32).astype(np.float32)
    shared = np.random.default_rng(round_number).choice(np.float32([-AMPLITUDE, AMPLITUDE]), BLOCK_SIZE)
    for name in TENSOR_NAMES:
        tensors[name][round_number % PHASE_COUNT * worker_count + worker] += signs * _MAGNITUDES
        tensors[name][PHASE_COUNT * worker_count :] += shared
    tensors["round_count"] += 1


def get_probe(tensors):
    """Returns values that differ between any two rounds by more than a worker's offset changes them."""
    return [float(tensors["round_count"][0]), *(float(tensors[name][-1, i]) for i, name in enumerate(TENSOR_NAMES))]


def decode_marks(aggregate, worker_count, round_number):
    """Returns the distinct marks found in each worker's blocks, and the (round, worker) of each older nonzero block."""
    blocks = np.stack([aggregate[name][: PHASE_COUNT * worker_count] for name in TENSOR_NAMES])
    blocks = blocks.reshape(len(TENSOR_NAMES), PHASE_COUNT, worker_count, BLOCK_SIZE)
    is_present = np.abs(blocks).max(axis=-1) > MIN_VISIBLE_WEIGHT * AMPLITUDE / worker_count
    current = blocks[:, round_number % PHASE_COUNT]
    codes = (current > 0).reshape(len(TENSOR_NAMES), worker_count, -1, 32) @ (1 << np.arange(32))
    # A sum of two different updates has magnitudes out of proportion, even where the signs are those of one.
    ratios = np.abs(current) / _MAGNITUDES
    is_clean = (codes == codes[..., :1]).all(axis=-1) & (ratios.min(axis=-1) > 0.6 * ratios.max(axis=-1))
    codes = np.where(is_present[:, round_number % PHASE_COUNT], np.where(is_clean, codes[..., 0], GARBLED), ABSENT)
    marks = {worker: sorted(set(column)) for worker, column in enumerate(codes.T.tolist()) if any(column)}
    traces = [
        (earlier, worker)
        for earlier in range(round_number - PHASE_COUNT + 1, round_number)
        for worker in np.flatnonzero(is_present[:, earlier % PHASE_COUNT].any(axis=0)).tolist()
    ]
    return marks, traces


def hash_model(tensors):
    """The recipe of docs/storage.md."""
    digest = blake3.blake3()
    for name, tensor in sorted(tensors.items()):
        digest.update(f"{name} {tensor.dtype.name} {list(tensor.shape)}\n".encode())
        digest.update(np.ascontiguousarray(tensor).reshape(-1).view(np.uint8))
    return digest.hexdigest()
