"""Averages the batches' BatchNorm statistics without their outliers: see journal/batch-norm-outliers.md."""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import torch
from torch import Tensor

from pullpush.algorithm.batch_norm.channel_map import ChannelMap
from pullpush.algorithm.kernels import Doubles
from pullpush.worker.torch.normalizer import Normalizer
from pullpush.worker.torch.ranks import Ranks

MAX_DEVIATION_FACTOR = 1.5
"""Two batches agree in a layer if, in its median channel, the first's root mean square distance from the second's mean
is within this factor of the second's deviation. No exact test exists: a valid rare class looks like a corrupt batch.
"""
RECENT_BATCH_COUNT = 6
MIN_AGREEING_COUNT = 2
"""A batch that agrees with fewer recent batches is an outlier, so a lasting change counts from its third batch."""
_MAX_QUEUED_COUNT = 8
"""The batches that are judged in a row, while the operators' code is in the CPU's caches. No result depends on it."""


class BatchAverages:
    """The moving averages of all layers, on the first layer's device. Adding a batch does not synchronize with it."""

    def __init__(self, channels: ChannelMap, normalizers: Sequence[Normalizer]) -> None:
        self._normalizers = normalizers
        template = torch.cat([normalizer.mean.to(normalizers[0].mean.device) for normalizer in normalizers])
        self.template = template[:0]
        """An empty tensor with the device and the dtype of the averages."""
        self._layer_indices = torch.tensor(channels.layer_indices, device=template.device)
        self._group_size = math.gcd(*channels.counts)
        """The size of groups of adjacent channels that never span two layers. A sum by layer first sums each group."""
        self._channel_counts = template.new_tensor(channels.counts)
        self._epsilons = template.new_tensor([part.epsilon for part in normalizers])[self._layer_indices]
        self._recent_moments = template.new_full((RECENT_BATCH_COUNT, 2, len(template)), torch.nan)
        self._sums = template.new_zeros(5, len(template))
        self._queued_batches: list[tuple[Tensor, float, bool]] = []
        self._judgments: list[tuple[Tensor, Tensor]] = []
        self.may_have_call = np.zeros(len(normalizers), np.bool_)
        """By layer: False only if `sums` has no call of the layer. Reading this array needs no device sync."""
        self._count_versions = [part.batch_count._version for part in normalizers]
        self._has_one_device = all(part.mean.device == template.device for part in normalizers)
        self._eager = template.new_zeros(3, len(template))
        """The `eager_averages` of all layers if they have one device, and the last batch's eager calls."""
        self._eager_counts = [0] * len(normalizers)
        if self._has_one_device:
            for normalizer, (mean, variance) in zip(
                normalizers, self._eager[:2].split(channels.counts, 1), strict=True
            ):
                normalizer.eager_averages = mean, variance

    def add_batch(self, is_decaying: bool = True, ranks: Ranks | None = None) -> None:
        """Adds the normalizers' moments since the last call. Unless `is_decaying`, all batches weigh the same."""
        decay = 1 - self._normalizers[0].averaging_rate
        has_ranks = ranks is not None and ranks.count > 1
        if not (has_ranks or self._may_have_pending_call()):  # All layers may be frozen.
            return
        pending = self._take_pending(decay)
        if ranks and has_ranks:
            pending = _pool_ranks(ranks.gather_tensors(pending.flatten()).view(ranks.count, 3, -1), decay)
        self._queued_batches.append((pending, decay, is_decaying))
        if len(self._queued_batches) == _MAX_QUEUED_COUNT:
            self._add_queued_batches()

    @property
    def sums(self) -> Tensor:
        """Five rows: the weighted means and variances, the weights, and the counts of calls and of batches."""
        self._add_queued_batches()
        return self._sums

    @property
    def recent_moments(self) -> Tensor:
        """The moments of each layer's last batches, newest first, including outliers."""
        self._add_queued_batches()
        return self._recent_moments

    @contextmanager
    def ignore_further_calls(self) -> Iterator[None]:
        """Within the block, the layers that have measured a call of this batch measure no other."""
        for normalizer, version in zip(self._normalizers, self._count_versions, strict=True):
            normalizer.is_suspended = normalizer.eager_batch_count > 0 or normalizer.batch_count._version != version
        try:
            yield
        finally:
            for normalizer in self._normalizers:
                normalizer.is_suspended = False

    def read_moments(self, accepts_outliers: bool = False) -> tuple[Doubles, Doubles]:
        """Returns the averages and each channel's forward calls since `reset`; NaN and 0 without a measurement.

        A layer that has had nothing but outliers gets their median, if they are several or `accepts_outliers`.
        """
        sums = self.sums.cpu().double().numpy()
        moments = sums[:2] / np.where(sums[2] > 0, sums[2], np.nan)
        has_only_outliers = (sums[2] == 0) & (sums[4] > (0 if accepts_outliers else MIN_AGREEING_COUNT))
        if has_only_outliers.any():
            recent = self.recent_moments.cpu().double().numpy()[..., has_only_outliers]
            is_current = np.arange(RECENT_BATCH_COUNT)[:, None, None] < sums[4, has_only_outliers]
            moments[:, has_only_outliers] = np.nanmedian(np.where(is_current, recent, np.nan), axis=0)
        return moments, sums[3] * np.isfinite(moments[0])

    def take_outlier_flags(self) -> list[bool]:
        """Returns whether each batch since the last call was an outlier in any layer. It waits for the device."""
        self._add_queued_batches()
        judgments, self._judgments = self._judgments, []
        masks = [torch.stack(column) for column in zip(*judgments, strict=True)]
        return (masks[0] != masks[1]).any(1).tolist() if masks else []

    def reset(self) -> None:
        """Discards the batches so far, except as the reference for outliers."""
        self.sums.zero_()
        self._eager[:2].zero_()
        for normalizer in self._normalizers:
            normalizer.reset_averages()
        self.may_have_call[:] = False
        self._count_versions = [part.batch_count._version for part in self._normalizers]

    def load_history(self, recent_moments: Tensor, sums: Tensor) -> None:
        """Copies the arguments into `self.recent_moments` and `self.sums`."""
        self.recent_moments.copy_(recent_moments)
        self.sums.copy_(sums)
        self.may_have_call[:] = True

    def _add_queued_batches(self) -> None:
        batches, self._queued_batches = self._queued_batches, []
        for batch in batches:
            self._add_moments(*batch)

    def _add_moments(self, pending: Tensor, decay: float, is_decaying: bool) -> None:
        weights = 1 - decay ** pending[2]
        moments = pending[:2] / weights  # NaN for a layer that has not been called
        is_valid, is_typical = self._judge_batch(moments)
        weights *= is_typical
        if is_decaying:
            self._sums[:3] *= 1 - weights
        self._sums += torch.stack([*(weights * moments), weights, pending[2], is_valid]).where(is_valid, 0)
        shifted = torch.cat([moments[None], self._recent_moments[:-1]])
        shifted[1] = moments.where(shifted[1].isnan(), shifted[1])  # A first batch counts twice, to confirm the second.
        self._recent_moments = shifted.where(is_valid, self._recent_moments)

    def _may_have_pending_call(self) -> bool:
        pairs = zip(self._normalizers, self._count_versions, strict=True)
        return any(
            part.eager_batch_count or part.is_captured or part.batch_count._version != old for part, old in pairs
        )

    def _take_pending(self, decay: float) -> Tensor:
        """Returns each channel's moving averages and its number of calls, and resets them."""
        normalizers = self._normalizers
        eager_counts = [part.eager_batch_count for part in normalizers]
        if eager_counts != self._eager_counts:
            self._eager_counts = eager_counts
            self._eager[2] = torch.tensor(eager_counts).to(self._eager, non_blocking=True)[self._layer_indices]
        pending = self._eager.clone()
        self._eager[:2].zero_()
        # A compiled call runs no Python, but raises the version of the count that it changes.
        versions = [part.batch_count._version for part in normalizers]
        self.may_have_call |= np.add(eager_counts, versions) > self._count_versions
        if versions != self._count_versions or not self._has_one_device or any(p.is_captured for p in normalizers):
            tensors = [getattr(part, name) for name in ("mean", "variance", "batch_count") for part in normalizers]
            is_local = self._has_one_device
            plain = torch.cat(tensors if is_local else [tensor.to(pending.device) for tensor in tensors]).view(3, -1)
            if is_local:  # Weighs them as if the eager calls had come last.
                plain[:2] *= decay ** pending[2]
            pending += plain
            torch._foreach_zero_(tensors)
            self._count_versions = [part.batch_count._version for part in normalizers]
        for normalizer in normalizers:
            normalizer.eager_batch_count = 0
        return pending

    def _judge_batch(self, moments: Tensor) -> tuple[Tensor, Tensor]:
        """Returns masks of the channels whose layer has finite moments, and whose layer's moments are no outlier."""
        means, variances = self._recent_moments.unbind(1)
        ratios = (means - moments[0]).square_().add_(moments[1] + self._epsilons).div_(variances + self._epsilons)
        # Single channels are not judged, since a rare feature or a nearly dead channel is an outlier whenever it fires.
        bounds = ratios <= MAX_DEVIATION_FACTOR**2, ratios >= MAX_DEVIATION_FACTOR**-2
        flags = torch.cat([moments.sum(0, keepdim=True).isfinite(), *bounds]).to(ratios.dtype)
        counts = flags.new_zeros(len(flags), len(self._channel_counts))
        group_counts = flags.view(len(flags), -1, self._group_size).sum(2)
        counts.index_add_(1, self._layer_indices[:: self._group_size], group_counts)
        is_valid = counts[0] == self._channel_counts
        is_agreeing = (2 * counts[1:] >= self._channel_counts).view(2, RECENT_BATCH_COUNT, -1).all(0)
        is_typical = is_valid & (is_agreeing.sum(0) >= MIN_AGREEING_COUNT)
        self._judgments.append((is_valid, is_typical))
        return is_valid[self._layer_indices], is_typical[self._layer_indices]


def _pool_ranks(pending: Tensor, decay: float) -> Tensor:
    """Returns the ranks' pooled moments, as if one rank had seen them in the largest rank's number of calls."""
    call_counts = pending[:, 2].amax(0, keepdim=True)
    moments = pending[:, :2].sum(0) / (1 - decay ** pending[:, 2]).sum(0)
    return torch.cat([moments * (1 - decay**call_counts), call_counts])
