"""An aggregator's arithmetic for one slice of one attempt. Results depend only on the plan and the payloads."""

import numpy as np

from pullpush.algorithm.codec import compute_weighted_sum, decode_columns, encode
from pullpush.algorithm.coordinate_wise import aggregate_buffer, compute_trimmed_mean
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats
from pullpush.config import Config
from pullpush.protocol.messages import ReducePlan
from pullpush.protocol.model_state import Slicing

_COLUMN_CHUNK = 64 * BLOCK_SIZE


class Reduction:
    """Sums, or for coordinate-wise rules ranks, the contributions that one aggregator holds."""

    def __init__(self, config: Config, slicing: Slicing, plan: ReducePlan, payloads: list[Bytes]) -> None:
        self._config, self._settings = config, config.algorithm
        self._slicing, self._plan, self._payloads = slicing, plan, payloads
        self._index = plan.slice_index
        self._total: Floats

    def _get_dither_seed(self, stage: int) -> int:
        return (self._plan.round * 1009 + self._index) * 101 + stage

    def sum_contributions(self) -> None:
        """Reduces the held contributions. Call it before the other methods."""
        if self._index == self._slicing.buffer_index:
            return
        bits, value_count = self._settings.upload_bits, self._slicing.get_value_count(self._index)
        self._total = np.empty(value_count, np.float32)
        if self._settings.is_coordinate_wise:
            trim_count = len(self._payloads) if self._settings.rule == "median" else self._config.byzantine_count
            for first in range(0, value_count, _COLUMN_CHUNK):
                columns = slice(first, first + _COLUMN_CHUNK)
                rows = decode_columns(self._payloads, value_count, bits, columns)
                self._total[columns] = compute_trimmed_mean(rows, trim_count)
        else:
            tensors = self._slicing.layout.block_tensors[self._slicing.block_ranges[self._index]]
            tensors = tensors - tensors[0]
            weights = np.frombuffer(self._plan.weights, np.float32).reshape(len(self._payloads), tensors[-1] + 1)
            compute_weighted_sum(self._payloads, bits, weights.take(tensors, axis=1), self._total)

    def encode_site_sum(self, name: str) -> Bytes:
        """Returns what aggregator `name` sends to the owner."""
        seed = self._get_dither_seed(1 + self._plan.sources.index(name))
        return encode(self._total, self._settings.site_sum_bits, dither_seed=seed)

    def encode_aggregate(self, site_sums: list[Bytes]) -> Bytes:
        """Returns the slice of the aggregate, given the other sources' sums in plan order."""
        if self._index == self._slicing.buffer_index:
            layout, result = self._slicing.layout, np.zeros_like(self._payloads[0])
            for spec in layout.get_specs("buffer"):
                rows = np.stack([layout.get_view(spec, payload).reshape(-1) for payload in self._payloads])
                layout.get_view(spec, result)[...] = aggregate_buffer(rows).reshape(spec.shape)
            return result
        if site_sums:
            ones = np.ones((len(site_sums), len(self._total) // BLOCK_SIZE), np.float32)
            self._total += compute_weighted_sum(
                site_sums, self._settings.site_sum_bits, ones, np.empty_like(self._total)
            )
        return encode(self._total, self._settings.download_bits, dither_seed=self._get_dither_seed(0))
