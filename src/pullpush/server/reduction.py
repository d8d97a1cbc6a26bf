"""An aggregator's arithmetic for one slice of one attempt. Results depend only on the plan and the payloads."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from pullpush.algorithm.codec import Encoded, get_encoded_size
from pullpush.algorithm.coordinate_wise import aggregate_buffer, compute_trimmed_mean, select_order_statistics
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats
from pullpush.config import Config
from pullpush.protocol.layout import Array
from pullpush.protocol.messages import ReducePlan
from pullpush.protocol.model_state import Slicing

MAX_BUFFER_ROWS = 64
"""Buffers get an exact median up to this many workers. Beyond it, the sites send about this many order statistics."""
_SUM_CHUNK_BLOCKS = 512  # 512 KiB of the total stays in the L2 cache while the payloads stream past.
_RANK_CHUNK_BLOCKS = 32

_executor = ThreadPoolExecutor(min(os.cpu_count() or 1, 4))


def get_buffer_stride(contributor_count: int) -> int:
    """Returns how many workers each order statistic of a site's buffers stands for."""
    return -(-contributor_count // MAX_BUFFER_ROWS)


class Reduction:
    """Each source reduces the contributions that it holds to a site sum; the owner combines the site sums."""

    def __init__(self, config: Config, slicing: Slicing, plan: ReducePlan, payloads: list[Bytes]) -> None:
        self._config, self._settings = config, config.algorithm
        self._slicing, self._plan, self._payloads = slicing, plan, payloads
        self._index = plan.slice_index

    def compute_site_sum(self, name: str) -> Bytes:
        """Returns what aggregator `name` gives the owner: nothing if it holds nothing, or if the rule gathers."""
        if self._payloads and self._index == self._slicing.buffer_index:
            stride = get_buffer_stride(self._plan.contributor_count)
            return self._reduce_buffers(np.stack(self._payloads), lambda rows: select_order_statistics(rows, stride))
        if not self._payloads or self._settings.is_coordinate_wise:
            return np.empty(0, np.uint8)
        tensors = self._slicing.layout.block_tensors[self._slicing.block_ranges[self._index]]
        tensors = tensors - tensors[0]
        weights = np.frombuffer(self._plan.weights, np.float32).reshape(len(self._payloads), tensors[-1] + 1)
        add = self._create_adder(self._payloads, self._settings.upload_bits, weights, tensors)
        return self._encode(add, _SUM_CHUNK_BLOCKS, self._settings.site_sum_bits, 1 + self._plan.sources.index(name))

    def compute_aggregate(self, site_sums: list[Bytes]) -> Bytes:
        """Returns the slice of the aggregate, given every source's site sum in plan order."""
        settings = self._settings
        if self._index == self._slicing.buffer_index:
            summaries = np.concatenate(site_sums).reshape(-1, self._slicing.layout.buffer_size)
            return self._reduce_buffers(summaries, lambda rows: aggregate_buffer(rows)[None])
        if settings.is_coordinate_wise:
            return self._encode(self._create_ranker(), _RANK_CHUNK_BLOCKS, settings.download_bits, 0)
        columns = np.zeros(self._slicing.get_value_count(self._index) // BLOCK_SIZE, int)
        add = self._create_adder(site_sums, settings.site_sum_bits, np.ones((len(site_sums), 1), np.float32), columns)
        return self._encode(add, _SUM_CHUNK_BLOCKS, settings.download_bits, 0)

    def _open(self, payloads: list[Bytes], bits: int) -> list[Encoded]:
        return [Encoded(payload, self._slicing.get_value_count(self._index), bits) for payload in payloads]

    def _create_adder(
        self, payloads: list[Bytes], bits: int, weights: Floats, block_columns: Array
    ) -> Callable[[slice], Floats]:
        """Block b of payload i has the weight `weights[i, block_columns[b]]`."""
        sources = self._open(payloads, bits)

        def add(blocks: slice) -> Floats:
            total = np.zeros((blocks.stop - blocks.start) * BLOCK_SIZE, np.float32)
            for source, block_weights in zip(sources, weights.take(block_columns[blocks], axis=1), strict=True):
                source.add_blocks(blocks.start, block_weights, total)
            return total

        return add

    def _create_ranker(self) -> Callable[[slice], Floats]:
        sources = self._open(self._payloads, self._settings.upload_bits)
        trim_count = len(sources) if self._settings.rule == "median" else self._config.byzantine_count

        def rank(blocks: slice) -> Floats:
            rows = np.empty((len(sources), (blocks.stop - blocks.start) * BLOCK_SIZE), np.float32)
            for source, row in zip(sources, rows, strict=True):
                source.decode_blocks(blocks.start, row)
            return compute_trimmed_mean(rows, trim_count)

        return rank

    def _encode(self, compute: Callable[[slice], Floats], chunk_blocks: int, bits: int, stage: int) -> Bytes:
        """Computes and encodes the slice in independent chunks, on several threads."""
        value_count = self._slicing.get_value_count(self._index)
        result = Encoded(np.empty(get_encoded_size(value_count, bits), np.uint8), value_count, bits)
        block_count, seed = value_count // BLOCK_SIZE, (self._plan.round * 1009 + self._index) * 101 + stage

        def encode_chunk(first: int) -> None:
            result.encode_blocks(first, compute(slice(first, min(first + chunk_blocks, block_count))), seed)

        list(_executor.map(encode_chunk, range(0, block_count, chunk_blocks)))
        return result.payload

    def _reduce_buffers(self, rows: Bytes, reduce: Callable[[Array], Array]) -> Bytes:
        """Applies `reduce` to the columns of each dtype, in rows of buffer bytes. Returns its rows, concatenated."""
        runs = self._slicing.layout.buffer_runs
        parts = [np.ascontiguousarray(reduce(rows[:, span].view(dtype))).view(np.uint8) for dtype, span in runs]
        return np.concatenate(parts, axis=1).reshape(-1)
