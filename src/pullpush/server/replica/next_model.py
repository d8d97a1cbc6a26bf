"""Hashes the model that an aggregate would give, without a copy of the state. See journal/replica-memory.md."""

import bisect
import math
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from pullpush.algorithm.codec import SEGMENT_BLOCKS, Encoded
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.errors import RefusedError
from pullpush.protocol.layout import DTYPES, Array, Layout, TensorSpec
from pullpush.protocol.parameter_bounds import clamp_parameters
from pullpush.storage.model_state import ModelState, format_tensor_line

DIVERGED_RMS = 1e4
DIVERGED_GROWTH = 10.0
BATCH_VALUES = 2**18
"""A batch stays in the cache until it is hashed, and the allocator reuses its memory without page faults."""
_THREAD_COUNT = 3


class _Piece(NamedTuple):
    """The values `start` to `stop` of a tensor. `line` precedes them in the hash."""

    line: Bytes
    spec: TensorSpec
    start: int
    stop: int
    span: tuple[int, int] | None
    """For a parameter: the piece's range in the flat array, including the padding of the last block."""


class NextModel:
    """Derives the tensors in batches, in the order of the model hash, on threads that run ahead of the hash."""

    def __init__(self, state: ModelState) -> None:
        self._state = state
        self._batches = _plan_batches(state.slicing.layout)

    def compute_hash(self, payloads: list[Bytes], coefficients: OuterCoefficients, *, is_committed: bool) -> str:
        """Returns the next model's hash. Unless `is_committed`, refuses a non-finite model or a jump of its RMS.

        The state is not modified, except temporarily in a calibration round.
        """
        state, slicing = self._state, self._state.slicing
        if coefficients.rebased_layers is not None:
            return self._hash_rebased_model(payloads, coefficients, is_committed=is_committed)
        buffers = np.zeros_like(state.channel_values["buffers"])
        for index, name in slicing.channel_names.items():
            if name == "buffers":
                slicing.channels[name].apply_aggregate(payloads[index], state.channel_values[name], buffers)
        digest, squared_norm = blake3(), 0.0
        pending: deque[Future[tuple[list[Bytes], float]]] = deque()
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            for number, batch in enumerate(self._batches, 1):
                arguments = batch, payloads, coefficients, buffers, is_committed
                pending.append(executor.submit(self._derive_batch, *arguments))
                while len(pending) > _THREAD_COUNT * (number < len(self._batches)):
                    parts, batch_squares = pending.popleft().result()
                    for part in parts:
                        digest.update(part.data)
                    squared_norm += batch_squares
        if not is_committed:
            _check_growth(squared_norm, state.parameters)
        return digest.hexdigest()

    def _hash_rebased_model(self, payloads: list[Bytes], coefficients: OuterCoefficients, *, is_committed: bool) -> str:
        state = self._state
        specs = [spec for layer in state.slicing.batch_norm_layers for spec in layer.affine or ()]
        changed = [state.channel_values["buffers"], *(state.views[spec.name] for spec in specs)]
        originals = [array.copy() for array in changed]
        try:
            state.apply_aggregate(payloads, coefficients)
            squared_norm, tensors = _sum_squares(state.parameters), state.get_tensors()
            for spec in () if is_committed else specs:
                _check_finite(spec, tensors[spec.name])
            model_hash = state.compute_hash()
        finally:
            for array, original in zip(changed, originals, strict=True):
                array[...] = original
        if not is_committed:
            _check_growth(squared_norm, state.parameters)
        return model_hash

    def _derive_batch(
        self,
        batch: list[_Piece],
        payloads: list[Bytes],
        coefficients: OuterCoefficients,
        buffers: Bytes,
        is_committed: bool,
    ) -> tuple[list[Bytes], float]:
        """Returns the bytes that the batch adds to the hash, and the sum of the squares of its untied parameters."""
        layout = self._state.slicing.layout
        spans = sorted(piece.span for piece in batch if piece.span)
        values, positions = self._derive_spans(spans, payloads, coefficients)
        squared_norm = _sum_squares(values)
        parts = []
        for line, spec, start, stop, span in batch:
            if span:
                tensor = values[positions[span] : positions[span] + stop - start]
                if spec.dtype != "float32" or not math.isfinite(squared_norm):
                    with np.errstate(over="ignore"):
                        tensor = tensor.astype(DTYPES[spec.dtype])
                    if not is_committed:
                        _check_finite(spec, tensor)
            else:
                storage = buffers if spec.kind == "buffer" else self._state.constants
                tensor = layout.get_view(spec, storage).reshape(-1)[start:stop]
            parts += [line, tensor.view(np.uint8)]
        tied_spans = (piece.span for piece in batch if piece.span and piece.spec.tied_to is not None)
        tied_squares = sum(_sum_squares(values[positions[span] :][: span[1] - span[0]]) for span in tied_spans)
        return parts, max(squared_norm - tied_squares, 0) if math.isfinite(squared_norm) else math.inf

    def _derive_spans(
        self, spans: list[tuple[int, int]], payloads: list[Bytes], coefficients: OuterCoefficients
    ) -> tuple[Floats, dict[tuple[int, int], int]]:
        """Returns the next values of the ascending `spans` of the parameters, and each span's offset in the result."""
        state, slicing = self._state, self._state.slicing
        runs: list[list[int]] = []  # Adjacent spans are merged into one outer step.
        positions, position = {}, 0
        for start, stop in spans:
            positions[start, stop], position = position, position + stop - start
            if runs and runs[-1][1] == start:
                runs[-1][1] = stop
            else:
                runs.append([start, stop])
        values, position = np.empty(position, np.float32), 0
        update, *scratch = np.empty((1 + len(state.optimizer_state), SEGMENT_BLOCKS * BLOCK_SIZE), np.float32)
        for start, stop in runs:
            length = stop - start
            while start < stop:
                index = bisect.bisect(slicing.block_ranges, start // BLOCK_SIZE, key=lambda blocks: blocks.stop)
                blocks = slicing.block_ranges[index]
                count = min(stop - start, len(update), blocks.stop * BLOCK_SIZE - start)
                encoded = Encoded(payloads[index], slicing.get_value_count(index), slicing.manifest.download_bits)
                encoded.decode_blocks(start // BLOCK_SIZE - blocks.start, update[:count])
                slicing.outer_optimizer.apply_step(
                    update[:count],
                    coefficients,
                    state.parameters[start : start + count],
                    {name: array[start : start + count] for name, array in state.optimizer_state.items()},
                    values[position : position + count],
                    {name: array[:count] for name, array in zip(state.optimizer_state, scratch, strict=True)},
                )
                start, position = start + count, position + count
            clamp_parameters(slicing.layout, coefficients.bounds, values[position - length : position], stop - length)
        return values, positions


def _plan_batches(layout: Layout) -> list[list[_Piece]]:
    batches: list[list[_Piece]] = [[]]
    value_count = 0
    for spec in sorted(layout.specs, key=lambda spec: spec.name):
        line = np.frombuffer(format_tensor_line(spec.name, DTYPES[spec.dtype], spec.shape), np.uint8)
        for start in range(0, max(spec.size, 1), BATCH_VALUES):
            if value_count >= BATCH_VALUES:
                batches.append([])
                value_count = 0
            stop = min(start + BATCH_VALUES, spec.size)
            offset = layout.get_offset(spec)
            span = offset + start, offset + math.ceil(stop / BLOCK_SIZE) * BLOCK_SIZE
            piece = _Piece(line[:0] if start else line, spec, start, stop, span if spec.kind == "parameter" else None)
            batches[-1].append(piece)
            value_count += stop - start
    return batches


def _sum_squares(values: Floats) -> float:
    with np.errstate(over="ignore", invalid="ignore"):
        return float(values @ values)


def _check_finite(spec: TensorSpec, tensor: Array) -> None:
    if not np.isfinite(tensor).all():
        raise RefusedError("diverged", f"tensor {spec.name!r} would hold NaN or infinity")


def _check_growth(squared_norm: float, parameters: Floats) -> None:
    """Refuses a model whose RMS explodes. Workers might not notice, since their updates could stay finite."""
    size = math.sqrt(squared_norm / len(parameters))
    if size > DIVERGED_RMS:
        previous = math.sqrt(_sum_squares(parameters) / len(parameters))
        if size > DIVERGED_GROWTH * previous > 0:
            raise RefusedError("diverged", f"the parameters' RMS would grow from {previous:.3g} to {size:.3g}")
