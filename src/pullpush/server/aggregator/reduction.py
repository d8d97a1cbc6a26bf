"""An aggregator's arithmetic for one slice of one attempt.

Results depend only on the plan, the payloads and the parent round's residuals.
"""

from abc import ABC, abstractmethod
from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.codec import (
    SEGMENT_BLOCKS,
    Encoded,
    compute_weighted_sum,
    encode,
    get_encoded_size,
    list_segments,
)
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.algorithm.sum_encoding import RESIDUAL_BITS, encode_with_feedback
from pullpush.protocol.channels.interface import Channel
from pullpush.protocol.messages import ReducePlan
from pullpush.protocol.records import AttemptId
from pullpush.storage.model_state import Slicing

_COORDINATE_CHUNK_BLOCKS = 32


@dataclass
class Residuals:
    """An aggregator's quantization errors in one slice of one attempt, as payloads of segments."""

    attempt_id: AttemptId
    owner: str
    site_sum: Bytes
    aggregate: Bytes
    """The owner's residual. The next round's owner fetches it, so a change of owner does not alter the aggregate."""


class Reduction(ABC):
    """Sums one slice. Each source reduces its contributions to a site sum, and the owner combines the site sums.

    Both steps work on independent segments, in any thread.
    """

    plan: ReducePlan
    segment_sizes: list[int]
    """The bytes in each segment of the aggregate."""
    site_sum_size: int
    """The size in bytes of the site sum that this aggregator sends to the owner."""
    summing_sources: list[str]
    """The sources whose site sums the owner needs, in summation order."""
    measures_links: bool
    """Whether the site sums of all sources have one size, so that their arrival times compare the site links."""
    parent_residuals: Residuals | None = None
    residuals: Residuals | None = None
    """This attempt's residuals, or None without error feedback. They are complete once the aggregate is."""

    @abstractmethod
    def split_site_sum(self, size: int) -> list[int]:
        """Returns the bytes in each segment of a site sum of `size` bytes."""

    @abstractmethod
    def sum_segment(self, name: str, index: int) -> Bytes:
        """Returns one segment of the site sum of aggregator `name`."""

    @abstractmethod
    def combine_segment(self, index: int, site_segments: list[Bytes]) -> Bytes:
        """Returns one segment of the aggregate, given that segment of each of `summing_sources`."""

    def order_for_storage(self, segments: list[Bytes]) -> list[Bytes]:
        """Returns views of the aggregate's segments that, concatenated, are the payload that replicas store."""
        return segments


def create_reduction(
    settings: ResolvedSettings,
    slicing: Slicing,
    plan: ReducePlan,
    payloads: list[Bytes],
    parent_residuals: Residuals | None = None,
) -> Reduction:
    """Returns the reduction of `payloads`, which `plan.tokens` name."""
    if channel := slicing.get_channel(plan.slice_index):
        return ChannelReduction(channel.bind_plan(plan.statistics) if plan.statistics else channel, plan, payloads)
    return ParameterReduction(settings, slicing, plan, payloads, parent_residuals)


class ChannelReduction(Reduction):
    """The reduction of a channel, such as the buffers. A site sum consists of the channel's summary rows."""

    measures_links = False

    def __init__(self, channel: Channel, plan: ReducePlan, payloads: list[Bytes]) -> None:
        self.plan = plan
        self._channel = channel
        self._payloads = payloads
        self._segments = channel.list_segments()
        self.segment_sizes = [segment.stop - segment.start for segment in self._segments]
        row_count = channel.count_summary_rows(len(plan.tokens), plan.contributor_count, len(plan.sources))
        self.site_sum_size = row_count * channel.size
        self.summing_sources = plan.sources

    def split_site_sum(self, size: int) -> list[int]:
        row_count = size // self._channel.size
        return [row_count * segment_size for segment_size in self.segment_sizes]

    def sum_segment(self, name: str, index: int) -> Bytes:
        segment = self._segments[index]
        rows = np.array([payload[segment] for payload in self._payloads], np.uint8)
        rows = rows.reshape(-1, self.segment_sizes[index])
        summary = self._channel.summarize_rows(rows, segment, self.plan.contributor_count, len(self.plan.sources))
        return summary.reshape(-1)

    def combine_segment(self, index: int, site_segments: list[Bytes]) -> Bytes:
        rows = np.concatenate(site_segments).reshape(-1, self.segment_sizes[index])
        return self._channel.combine_rows(rows, self._segments[index])


class ParameterReduction(Reduction):
    """The reduction of a slice of the parameters. A site sum is a weighted sum.

    A coordinate-wise rule has no site sums, since the owner holds every contribution.
    """

    measures_links = True

    def __init__(
        self,
        settings: ResolvedSettings,
        slicing: Slicing,
        plan: ReducePlan,
        payloads: list[Bytes],
        parent_residuals: Residuals | None = None,
    ) -> None:
        self.plan = plan
        self._settings = settings
        self._rule = create_rule(settings)
        self._slicing = slicing
        self._payloads = payloads
        self._segments = list_segments(slicing.get_value_count(plan.slice_index))
        self.segment_sizes = self._list_sizes(settings.download_bits)
        self.summing_sources = [] if self._rule.is_coordinate_wise else plan.sources
        self.site_sum_size = 0
        if plan.tokens and not self._rule.is_coordinate_wise:
            self.site_sum_size = slicing.get_payload_size(plan.slice_index, settings.site_sum_bits)
        if settings.has_sum_feedback:
            size = slicing.get_payload_size(plan.slice_index, RESIDUAL_BITS)
            self.parent_residuals = parent_residuals
            # The pages of an array that this aggregator does not write take no memory.
            site_sum, aggregate = np.zeros(size, np.uint8), np.zeros(size, np.uint8)
            self.residuals = Residuals(AttemptId(plan.round, plan.attempt), plan.owner, site_sum, aggregate)

    def split_site_sum(self, size: int) -> list[int]:
        return self._list_sizes(self._settings.site_sum_bits) if size else []

    def sum_segment(self, name: str, index: int) -> Bytes:
        blocks = self._segments[index]
        tensors = self._slicing.layout.block_tensors[self._slicing.block_ranges[self.plan.slice_index]]
        tensor_weights = np.frombuffer(self.plan.weights, np.float32).reshape(len(self._payloads), -1)
        weights = tensor_weights.take(tensors[blocks] - tensors[0], axis=1)
        total = np.empty(_count_values(blocks), np.float32)
        compute_weighted_sum(self._payloads, self._settings.upload_bits, weights, total, blocks.start)
        return self._encode_segment(total, blocks, self._settings.site_sum_bits, 1 + self.plan.sources.index(name))

    def combine_segment(self, index: int, site_segments: list[Bytes]) -> Bytes:
        blocks = self._segments[index]
        total = np.empty(_count_values(blocks), np.float32)
        if self._rule.is_coordinate_wise:
            self._combine_coordinates(blocks, total)
        else:
            weights = np.ones((len(site_segments), blocks.stop - blocks.start), np.float32)
            compute_weighted_sum(site_segments, self._settings.site_sum_bits, weights, total)
        return self._encode_segment(total, blocks, self._settings.download_bits, 0)

    def order_for_storage(self, segments: list[Bytes]) -> list[Bytes]:
        """Returns the scales of all segments, followed by the codes of all segments."""
        sections = [
            Encoded(segment, _count_values(blocks), self._settings.download_bits).get_sections(slice(0, SEGMENT_BLOCKS))
            for segment, blocks in zip(segments, self._segments, strict=True)
        ]
        return [floats for floats, _ in sections] + [codes for _, codes in sections]

    def _list_sizes(self, bits: int) -> list[int]:
        return [get_encoded_size(_count_values(blocks), bits) for blocks in self._segments]

    def _combine_coordinates(self, blocks: slice, output: Floats) -> None:
        value_count = self._slicing.get_value_count(self.plan.slice_index)
        sources = [Encoded(payload, value_count, self._settings.upload_bits) for payload in self._payloads]
        chunk_size = _COORDINATE_CHUNK_BLOCKS * BLOCK_SIZE
        for first in range(0, len(output), chunk_size):
            target = output[first : first + chunk_size]
            rows = np.empty((len(sources), len(target)), np.float32)
            for source, row in zip(sources, rows, strict=True):
                source.decode_blocks(blocks.start + first // BLOCK_SIZE, row)
            target[:] = self._rule.combine_coordinates(rows, self.plan.byzantine_count)

    def _encode_segment(self, values: Floats, blocks: slice, bits: int, stage: int) -> Bytes:
        """Quantizes `values`. `stage` is 0 for the aggregate, and 1 plus the source's index for a site sum."""
        seed = (self.plan.round * 1009 + self.plan.slice_index) * 101 + stage + 7919 * blocks.start
        if self.residuals is None:
            return encode(values, bits, "peak", dither_seed=seed)
        block_size = get_encoded_size(BLOCK_SIZE, RESIDUAL_BITS)

        def select_segment(residuals: Residuals) -> Bytes:
            payload = residuals.site_sum if stage else residuals.aggregate
            return payload[blocks.start * block_size : blocks.stop * block_size]

        residual = select_segment(self.parent_residuals) if self.parent_residuals else None
        term_count = len(self._payloads if stage else self.summing_sources)
        return encode_with_feedback(
            values, bits, residual, select_segment(self.residuals), seed if term_count > 1 else None
        )


def _count_values(blocks: slice) -> int:
    count: int = (blocks.stop - blocks.start) * BLOCK_SIZE
    return count
