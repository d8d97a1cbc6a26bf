"""A model's BatchNorm layers as flat arrays, with their calls redirected to normalizers."""

import itertools
from collections.abc import Sequence
from contextlib import ExitStack
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor, nn

from pullpush.algorithm.batch_norm.channel_map import ChannelMap, Mask
from pullpush.algorithm.kernels import Doubles
from pullpush.worker.torch.batch_norm_averages import BatchAverages
from pullpush.worker.torch.batch_norm_calls import is_batch_norm, redirect_calls
from pullpush.worker.torch.batch_norm_restoration import RestorationWatcher
from pullpush.worker.torch.joined_factors import LayerJoin
from pullpush.worker.torch.normalizer import Normalizer
from pullpush.worker.torch.ranks import Ranks

MIN_TRACKED_BATCH_COUNT = 20
"""Buffers that have seen fewer batches, as after a trial forward pass, still hold a tenth of their initial values."""


class RedirectedLayers:
    """The BatchNorm layers in order of registration, redirected from each `redirect` until the next `close`."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self.modules: list[Any] = list(filter(is_batch_norm, model.modules()))
        self.epsilons = [float(layer.eps) for layer in self.modules]
        self.channels = ChannelMap([len(layer.running_mean) for layer in self.modules], self.epsilons)
        self.may_normalize_data = _is_first_module_batch_norm(model)
        self._redirection = ExitStack()
        self._is_redirected = False
        self._means: list[Tensor] = []
        """The running means for which `normalizers` were created."""
        self.normalizers = self._create_normalizers()
        self.averages = BatchAverages(self.channels, self.normalizers)
        self._join: LayerJoin | None = None
        self._watcher: RestorationWatcher

    def redirect(self) -> None:
        """Call before each round, since the script may have moved, cast or replaced the layers in the last round."""
        modules: list[Any] = list(filter(is_batch_norm, self._model.modules()))
        if modules != self.modules and [len(layer.running_var) for layer in modules] == self.channels.counts:
            self.close()  # `convert_sync_batchnorm` has given the new layers the aliases as their buffers.
            self.modules, self._means = modules, []
        means = [mean for mean, _ in self.get_buffers()]
        if list(map(id, means)) != list(map(id, self._means)):
            self.close()
            self._means = means
            self._replace_normalizers()
        if not self._is_redirected:
            handlers = {layer: part.normalize for layer, part in zip(self.modules, self.normalizers, strict=True)}
            self._redirection.enter_context(redirect_calls(self._model, handlers))
            self._is_redirected = True
        self._watcher = RestorationWatcher(self.modules, self.normalizers)

    def close(self) -> None:
        """Restores the layers' original behavior. The normalizers keep their state for the next `redirect`."""
        self._redirection.close()
        self._is_redirected = False

    def _replace_normalizers(self) -> None:
        previous, value_counts = self.averages, self.read_value_counts()
        self.normalizers = self._create_normalizers()
        self.averages = BatchAverages(self.channels, self.normalizers)
        self.averages.load_history(previous.recent_moments, previous.sums)
        self.load_value_counts(value_counts)
        self._join = _join_layers(self.normalizers)

    def get_buffers(self) -> list[list[Tensor]]:
        """Returns each layer's running mean and variance."""
        # A redirected layer's attribute `running_mean` is an alias, not the buffer.
        return [[layer._buffers["running_mean"], layer._buffers["running_var"]] for layer in self.modules]

    def read_buffers(self) -> Doubles:
        """Returns the running means and variances."""
        return gather_rows(self.get_buffers())

    def store_buffers(self, values: Doubles) -> Mask:
        """Writes `values` to the layers whose values are all finite in their dtype, and returns those layers."""
        buffers = self.get_buffers()
        limits = np.array([torch.finfo(mean.dtype).max for mean, _ in buffers])[self.channels.layer_indices]
        is_stored: Mask = ~self.channels.find_layers(~(np.abs(values).max(axis=0) <= limits))
        if indices := np.flatnonzero(is_stored).tolist():
            rows = [row.split(self.channels.counts) for row in self._move_rows(values)]
            targets = [buffer for index in indices for buffer in buffers[index]]
            torch._foreach_copy_(targets, [row[index] for index in indices for row in rows])
        return is_stored

    def load_coefficients(self, coefficients: Doubles, averaging_rate: float) -> None:
        """Loads a result of `FleetStatistics.compute_coefficients` into the normalizers."""
        rows = self._move_rows(coefficients)
        targets = [part.coefficients[index] for index in range(len(rows)) for part in self.normalizers]
        torch._foreach_copy_(targets, [part for row in rows for part in row.split(self.channels.counts)])
        for normalizer in self.normalizers:
            normalizer.averaging_rate = averaging_rate
        if self._join:
            self._join.coefficients = rows
            self._join.end_pass()

    def finish_batch(self, is_decaying: bool, ranks: Ranks | None = None) -> None:
        """Call after each batch, with the arguments of `BatchAverages.add_batch`."""
        self._watcher.finish_batch()
        self.averages.add_batch(is_decaying, ranks)
        self.end_pass()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def end_pass(self) -> None:
        """Call after each optimizer step, which may write through `data` and so change no tensor's version."""
        if self._join:
            self._join.end_pass()

    def find_barely_trained_layers(self) -> Mask:
        """Returns the layers that have tracked some batches, but too few for their buffers to be a measurement."""
        counts = np.array([int(getattr(layer, "num_batches_tracked", None) or 0) for layer in self.modules])
        return (counts > 0) & (counts < MIN_TRACKED_BATCH_COUNT)

    def read_layer_values(self, name: str) -> Doubles:
        """Returns the first element of each normalizer's tensor `name`."""
        values: Doubles = gather_rows([[getattr(part, name)[:1]] for part in self.normalizers])[0]
        return values

    def read_value_counts(self) -> Doubles:
        """Returns each layer's values per channel in its largest batch so far."""
        return self.read_layer_values("value_count")

    def load_value_counts(self, value_counts: Doubles) -> None:
        """Loads a result of `read_value_counts` into the normalizers."""
        for normalizer, count in zip(self.normalizers, value_counts.tolist(), strict=True):
            normalizer.load_value_count(count)

    def read_hidden_channels(self) -> Mask:
        """Returns the channels that an earlier layer is known to compute."""
        is_hidden: Mask = gather_rows([[normalizer.is_hidden] for normalizer in self.normalizers])[0] > 0
        return is_hidden

    def reset_call_order(self) -> None:
        """Makes `find_first_layer` consider only later calls."""
        for normalizer in self.normalizers:
            normalizer.reset_call_index()
        for device_index, call_count in enumerate(self._call_counts.values()):
            call_count.fill_(device_index * len(self.modules))  # The first device's layers count as called first.

    def find_first_layer(self) -> tuple[int, bool]:
        """Returns the layer that was called first, and whether a frozen or unused layer is registered before it."""
        call_indices = self.read_layer_values("call_index")
        index = int(np.argmin(call_indices))
        return index, not np.isfinite(call_indices[: index + 1]).all()

    def compute_step_factors(self, optimizer: torch.optim.Optimizer) -> Doubles:
        """Returns `MeanLimits.step_factors`. Assumes that a layer's input is from the preceding module if it fits."""
        momentum = max(float(group["momentum"]) for group in optimizer.param_groups)
        previous_modules = {module: previous for previous, module in itertools.pairwise(self._model.modules())}
        norms = {}
        for index, layer in enumerate(self.modules):
            weight = dict(getattr(previous_modules.get(layer), "_parameters", {}).items()).get("weight")
            if weight is not None and weight.dim() > 1 and len(weight) == self.channels.counts[index]:
                values = weight.detach().flatten().float()
                norms[index] = values.dot(values)[None] / len(values)
        # The curvature is the squared norm of the inputs' mean, which the weights project on a channel.
        divisors = np.zeros(len(self.modules))
        if norms:
            divisors[list(norms)] = (1 - momentum) * gather_rows([[norm] for norm in norms.values()])[0]
        factors: Doubles = np.divide(1, divisors, out=np.full_like(divisors, np.inf), where=divisors > 0)
        return factors[self.channels.layer_indices]

    def _move_rows(self, values: Doubles) -> Sequence[Tensor]:
        """Returns the rows of `values` on the first layer's device, with a single transfer."""
        return torch.from_numpy(values).to(self.averages.template, non_blocking=True).unbind()

    def _create_normalizers(self) -> list[Normalizer]:
        normalizers: list[Normalizer] = []
        self._call_counts = call_counts = dict[torch.device, Tensor]()
        for layer, (mean, _) in zip(self.modules, self.get_buffers(), strict=True):
            first_index = torch.full((1,), float(len(call_counts) * len(self.modules)), device=mean.device)
            call_count = call_counts.setdefault(mean.device, first_index.float())
            own_affine = getattr(layer, "weight", None), getattr(layer, "bias", None)
            may_normalize_data = self.may_normalize_data and not normalizers
            normalizers.append(Normalizer(mean, layer.eps, own_affine, call_count, may_normalize_data))
        return normalizers


def _join_layers(normalizers: Sequence[Normalizer]) -> LayerJoin | None:
    """Returns a LayerJoin, or None for mixed layers or under DDP, whose gradient reduction a join would delay."""
    template = normalizers[0].mean
    gains, biases = ([part.own_affine[index] for part in normalizers] for index in range(2))
    is_uniform = all(
        isinstance(tensor, nn.Parameter) and (tensor.device, tensor.dtype) == (template.device, template.dtype)
        for tensor in gains + biases
    )
    if not is_uniform or (torch.distributed.is_available() and torch.distributed.is_initialized()):
        return None
    join = LayerJoin(cast(list[Tensor], gains), cast(list[Tensor], biases))
    for index, normalizer in enumerate(normalizers):
        normalizer.join = join, index
    return join


def gather_rows(tensors_by_layer: Sequence[Sequence[Tensor]]) -> Doubles:
    """Returns a row for each of a layer's tensors, with one transfer from the device."""
    device = tensors_by_layer[0][0].device
    joined = torch.cat([torch.stack(list(tensors)).to(device) for tensors in tensors_by_layer], dim=1)
    return joined.detach().cpu().double().numpy()


def _is_first_module_batch_norm(model: nn.Module) -> bool:
    """Returns whether the first module is a BatchNorm layer, ignoring embeddings and modules without parameters."""
    for module in model.modules():
        has_parameters = bool(dict(nn.Module.named_parameters(module, recurse=False)))
        if is_batch_norm(module) or (has_parameters and not isinstance(module, nn.Embedding | nn.EmbeddingBag)):
            return is_batch_norm(module)
    return False
