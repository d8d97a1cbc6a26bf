"""The channel of the model's buffers, such as BatchNorm's running statistics."""

import math
from functools import cached_property
from typing import Any

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import RefusedError
from pullpush.protocol.channels.interface import Channel
from pullpush.protocol.layout import Array, is_floating

MAX_SUMMARY_ROWS = 64
"""The median is exact up to this many workers. Beyond it, up to 16 sites send about this many rows in all."""
_SEGMENT_BYTES = 2**14
_INITIAL_STATISTICS = {"running_mean": 0, "running_var": 1}


class BufferChannel(Channel):
    """Commits each element's median, the lower one for integers. A value on which most workers agree stays exact."""

    @property
    def size(self) -> int:
        return self.layout.buffer_size

    def validate_payload(self, payload: Bytes) -> None:
        if name := self.layout.find_non_finite_buffer(payload):
            raise RefusedError("non-finite", f"buffer {name!r} holds NaN or infinity")

    def list_segments(self) -> list[slice]:
        return [
            slice(first, min(first + _SEGMENT_BYTES, span.stop))
            for _, span in self.layout.buffer_runs
            for first in range(span.start, span.stop, _SEGMENT_BYTES)
        ]

    def count_summary_rows(self, row_count: int, contributor_count: int, site_count: int) -> int:
        return len(range(row_count)[_get_summary_ranks(contributor_count, site_count)])

    def summarize_rows(self, rows: Bytes, segment: slice, contributor_count: int, site_count: int) -> Bytes:
        values = rows.view(self._get_dtype(segment))
        ranks = _get_summary_ranks(contributor_count, site_count)
        # The ranks are not symmetric, and BatchNorm's offsets would accumulate their bias. A checksum picks the end.
        if ranks.step > 1 and is_floating(values) and rows.sum(dtype=np.uint8) % 2:
            ranks = slice(-1 - ranks.start, None, -ranks.step)
        return _select_ranks(values, ranks)

    def fill_abstentions(
        self, rows: Bytes, segment: slice, contributor_count: int, site_count: int, byzantine_count: int
    ) -> Bytes:
        """If half of the rows still have a BatchNorm layer's initial statistics, they follow more than 2f others."""
        stride = _get_summary_ranks(contributor_count, site_count).step
        max_byzantine_rows = math.ceil(byzantine_count / stride) + (site_count if stride > 1 else 0)
        for span, initial_value in self._statistics_spans:
            if span.start >= segment.stop or span.stop <= segment.start:
                continue
            values = rows[:, max(span.start - segment.start, 0) : span.stop - segment.start].view(
                self._get_dtype(segment)
            )
            is_initial = values == initial_value
            voter_counts = len(rows) - is_initial.sum(axis=0)
            if (2 * voter_counts <= len(rows)).all():
                columns = np.flatnonzero(voter_counts > 2 * max_byzantine_rows)
                votes = np.where(is_initial, np.nan, values.astype(np.float64))[:, columns]
                values[:, columns] = np.nanquantile(votes, 0.5, axis=0, method="lower") if len(columns) else 0
        return rows

    def combine_rows(self, rows: Bytes, segment: slice) -> Bytes:
        dtype = self._get_dtype(segment)
        middle_rows = _select_ranks(rows.view(dtype), slice((len(rows) - 1) // 2, len(rows) // 2 + 1)).view(dtype)
        median, upper = middle_rows[0], middle_rows[-1]
        if is_floating(median):  # BatchNorm's offsets would accumulate the bias of the lower median.
            midpoint = median.astype(np.float64) / 2 + upper.astype(np.float64) / 2
            median = np.where(median == upper, median, midpoint.astype(dtype))
        result: Bytes = median.view(np.uint8)
        return result

    @cached_property
    def _statistics_spans(self) -> list[tuple[slice, int]]:
        """The byte range and the initial value of each running mean and variance."""
        storage = np.empty(self.size, np.uint8)
        spans = []
        for spec in self.layout.get_specs("buffer"):
            if (initial_value := _INITIAL_STATISTICS.get(spec.name.rpartition(".")[2])) is not None:
                view = self.layout.get_view(spec, storage)
                start = view.ctypes.data - storage.ctypes.data
                spans.append((slice(start, start + view.nbytes), initial_value))
        return spans

    def _get_dtype(self, segment: slice) -> np.dtype[Any]:
        return next(dtype for dtype, span in self.layout.buffer_runs if segment.start < span.stop)


def _get_summary_ranks(contributor_count: int, site_count: int) -> slice:
    """Returns the middle rank of every `stride` ranks, so that each order statistic stands for `stride` workers.

    Each site shifts the median by up to half a stride, so the stride shrinks to keep the sum under an eighth of all.
    """
    stride = min(math.ceil(contributor_count / MAX_SUMMARY_ROWS), max(contributor_count // (4 * site_count), 1))
    return slice((stride - 1) // 2, None, stride)


def _select_ranks(rows: Array, ranks: slice) -> Bytes:
    """Sorts each column, and returns the rows of `ranks` as bytes."""
    columns = rows.T.astype(np.float32 if rows.dtype.kind == "V" else rows.dtype, order="C")  # bfloat16 has kind V
    columns.sort(axis=1)
    return columns.T[ranks].astype(rows.dtype, order="C").view(np.uint8)
