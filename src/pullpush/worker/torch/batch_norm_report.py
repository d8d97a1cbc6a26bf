"""Translates between a model's BatchNorm modules and the layer indices of reports and commits."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from torch import nn

from pullpush.algorithm.batch_norm.channel_map import Mask
from pullpush.algorithm.kernels import Doubles
from pullpush.protocol.batch_norm import (
    MAX_EPSILON_COUNT,
    SAMPLED_CHANNEL_COUNT,
    BatchNormReport,
    FirstLayerSample,
    list_layers,
    pack_mask,
)
from pullpush.worker.torch.tensors import describe_tensors, get_tensors


class LayerCatalog:
    """Masks and `index` arguments refer to `modules`. A module whose buffers are not in the state dict is ignored."""

    def __init__(self, model: nn.Module, modules: Sequence[Any]) -> None:
        tensors = get_tensors(model)
        self.layers = list_layers(describe_tensors(tensors))
        indices = {id(tensors[layer.mean.name]): index for index, layer in enumerate(self.layers)}
        self._indices = np.array([indices.get(id(module._buffers["running_mean"]), -1) for module in modules])
        self._epsilons = np.array([module.eps for module in modules], np.float64)

    def create_mask(self, layer_indices: Iterable[int]) -> Mask:
        """Returns the modules of the layers that a commit lists."""
        return np.isin(self._indices, list(layer_indices))

    def create_sample(
        self, index: int, offsets: Doubles, is_pretrained: bool, is_hidden: bool
    ) -> FirstLayerSample | None:
        """Returns a sample of module `index`'s result of `measure_offsets`, or None if it has not been measured."""
        if self._indices[index] < 0 or not np.isfinite(offsets).all():
            return None
        means, log_deviations = offsets[:, :: -(-offsets.shape[1] // SAMPLED_CHANNEL_COUNT)]
        values = np.clip([means, np.exp(log_deviations)], -1e38, 1e38).astype("<f4").tobytes()
        return FirstLayerSample(
            layer=int(self._indices[index]), is_pretrained=is_pretrained, values=values, is_hidden=is_hidden
        )

    def create_report(
        self, callers: Mask, can_rebase: Mask | None, sample: FirstLayerSample | None, has_centered_inputs: bool | None
    ) -> BatchNormReport:
        """Returns the round's report. `can_rebase` is None unless the round was a calibration round."""
        epsilons = []
        if can_rebase is not None:
            for epsilon in np.unique(self._epsilons[self._epsilons > 0])[:MAX_EPSILON_COUNT].tolist():
                epsilons.append((epsilon, self._pack_mask(can_rebase & (self._epsilons == epsilon))))
        return BatchNormReport(
            callers=self._pack_mask(callers),
            is_calibration=can_rebase is not None,
            epsilons=tuple(epsilons),
            first_layer=sample,
            has_centered_inputs=has_centered_inputs,
        )

    def _pack_mask(self, mask: Mask) -> bytes:
        return pack_mask(np.isin(np.arange(len(self.layers)), self._indices[mask]))
