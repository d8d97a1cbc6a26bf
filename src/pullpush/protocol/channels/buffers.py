"""The channel of the model's buffers, such as BatchNorm's running statistics."""

import copy
import math
from functools import cached_property
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.batch_norm.calibration import pool_moments
from pullpush.algorithm.kernels import Bytes
from pullpush.errors import RefusedError
from pullpush.protocol.batch_norm import Layer, StatisticsPlan, list_layers, unpack_mask
from pullpush.protocol.channels.interface import Channel
from pullpush.protocol.layout import DTYPES, Array

MAX_SUMMARY_ROWS = 64
"""The median is exact up to this many workers. With more, up to 16 sites send about this many rows in total."""
_SEGMENT_BYTES = 2**14


class BufferChannel(Channel):
    """Commits each element's lower median, which is a value that some worker has sent.

    Running statistics instead get the midpoint of the two middle values among the layer's callers. In a calibration
    round the uploads are the workers' own moments, and are pooled.
    """

    _plan: StatisticsPlan | None = None

    @property
    def size(self) -> int:
        return self.layout.buffer_size

    def bind_plan(self, plan: StatisticsPlan) -> "BufferChannel":
        _ = self._layer_bounds  # Fills the cache, which the copies then share.
        bound = copy.copy(self)
        bound._plan = plan
        return bound

    def validate_payload(self, payload: Bytes) -> None:
        if name := self.layout.find_non_finite_buffer(payload):
            raise RefusedError("non-finite", f"buffer {name!r} holds NaN or infinity")

    def list_segments(self) -> list[slice]:
        if self._plan and self._plan.is_calibration:  # A layer's means and variances are pooled together.
            return [slice(0, self.size)]
        return [
            slice(first, min(first + _SEGMENT_BYTES, span.stop))
            for _, span in self.layout.buffer_runs
            for first in range(span.start, span.stop, _SEGMENT_BYTES)
        ]

    def count_summary_rows(self, row_count: int, contributor_count: int, site_count: int) -> int:
        return len(range(row_count)[self._get_summary_ranks(contributor_count, site_count)])

    def summarize_rows(self, rows: Bytes, segment: slice, contributor_count: int, site_count: int) -> Bytes:
        """Returns evenly spaced order statistics of each element. An abstention is NaN, which sorts last."""
        summaries = []
        for values, layer_indices in self._split_runs(rows, segment):
            ranks = self._get_summary_ranks(contributor_count, site_count)
            has_statistics = (layer_indices >= 0).any()
            # The ranks are not symmetric, and BatchNorm's offsets would accumulate that bias. So a checksum of the rows
            # decides from which end the ranks count.
            if ranks.step > 1 and has_statistics and rows.sum(dtype=np.uint8) % 2:
                ranks = slice(-1 - ranks.start, None, -ranks.step)
            if has_statistics and self._plan and any(map(any, self._plan.abstentions)):
                # The other buffers have layer index -1, which selects the padding bit.
                masks = np.array([unpack_mask(mask, len(self._layers) + 1) for mask in self._plan.abstentions])
                values = np.where(masks[:, layer_indices], np.array(np.nan, values.dtype), values)
            summaries.append(_sort_columns(values)[ranks].astype(values.dtype, order="C").view(np.uint8))
        return np.concatenate(summaries, axis=1)

    def combine_rows(self, rows: Bytes, segment: slice) -> Bytes:
        medians = [_compute_medians(values, indices >= 0) for values, indices in self._split_runs(rows, segment)]
        result = np.concatenate([median.view(np.uint8) for median in medians])
        if self._plan and self._plan.is_calibration:
            for layer in self._layers:
                specs = layer.mean, layer.variance
                means, variances = np.array(
                    [[self.layout.get_view(spec, row) for row in rows] for spec in specs], float
                )
                for spec, values in zip(
                    specs, pool_moments(means, variances, self._plan.hostile_row_count), strict=True
                ):
                    largest = float(ml_dtypes.finfo(DTYPES[spec.dtype]).max)  # type: ignore[no-untyped-call]
                    self.layout.get_view(spec, result)[:] = np.minimum(values, largest)
        return result

    @cached_property
    def _layers(self) -> list[Layer]:
        return list_layers(self.layout.specs)

    @cached_property
    def _layer_bounds(self) -> tuple[NDArray[np.int64], NDArray[np.int16]]:
        """The ascending offsets at which a running mean or variance starts or ends, and the layer index from each on.

        The index is -1 outside of those statistics.
        """
        spans = [
            (self.layout.get_byte_range(spec), index)
            for index, layer in enumerate(self._layers)
            for spec in (layer.mean, layer.variance)
        ]
        bounds = {0: -1} | {span.stop: -1 for span, _ in spans}
        bounds |= {span.start: index for span, index in spans if span.start < span.stop}
        return np.array(sorted(bounds), np.int64), np.array([bounds[offset] for offset in sorted(bounds)], np.int16)

    def _split_runs(self, rows: Bytes, segment: slice) -> list[tuple[Array, NDArray[np.int16]]]:
        """Returns the segment's values of each dtype as [row, element], with each element's layer index."""
        runs = []
        offsets, layer_indices = self._layer_bounds
        for dtype, span in self.layout.buffer_runs:
            first, end = max(span.start, segment.start), min(span.stop, segment.stop)
            if first < end:
                values = rows[:, first - segment.start : end - segment.start].view(dtype)
                positions = np.searchsorted(offsets, np.arange(first, end, dtype.itemsize), side="right") - 1
                runs.append((values, layer_indices[positions]))
        return runs

    def _get_summary_ranks(self, contributor_count: int, site_count: int) -> slice:
        """Returns the middle rank of every `stride` ranks, so that each order statistic stands for `stride` workers."""
        stride = self._plan.stride if self._plan else compute_summary_stride(contributor_count, site_count)
        return slice((stride - 1) // 2, None, stride)


def compute_summary_stride(contributor_count: int, site_count: int) -> int:
    """Returns the workers per summary row. The sites together shift the median by under an eighth of the rows."""
    return min(math.ceil(contributor_count / MAX_SUMMARY_ROWS), max(contributor_count // (4 * site_count), 1))


def _sort_columns(rows: Array) -> NDArray[Any]:
    columns = rows.T.astype(np.float32 if rows.dtype.kind == "V" else rows.dtype, order="C")  # bfloat16 has kind V
    columns.sort(axis=1)
    return columns.T


def _compute_medians(rows: Array, is_statistic: NDArray[np.bool_]) -> Array:
    """Returns the lower medians, and the midpoints where `is_statistic`. NaN is an abstention."""
    ranked = _sort_columns(rows)
    if not is_statistic.any():
        return np.array(ranked[(len(rows) - 1) // 2], rows.dtype)
    counts = len(rows) - np.isnan(ranked).sum(axis=0)
    lower, upper = np.take_along_axis(ranked, np.stack([(counts - 1) // 2, counts // 2]), axis=0)
    # BatchNorm's offsets would accumulate the bias of the lower median.
    midpoint = lower.astype(np.float64) / 2 + upper.astype(np.float64) / 2
    return np.asarray(np.where(is_statistic & (lower != upper), midpoint, lower), rows.dtype)
