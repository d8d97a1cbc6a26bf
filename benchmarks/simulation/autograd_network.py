"""Trains a module that the kernels of backprop.py cannot express, a hundred times more slowly."""

import numpy as np
import torch
from torch import nn

from benchmarks.simulation import backprop
from benchmarks.simulation.network import Network, create_aligned_zeros
from pullpush.worker.torch.batch_norm_calls import is_batch_norm, redirect_calls
from pullpush.worker.torch.normalizer import Normalizer


class AutogradNetwork(Network):
    """Takes its gradients from PyTorch, with the product's BatchNorm layers."""

    def _prepare_layers(self, input_shape: tuple[int, ...], batch_size: int) -> None:
        self._gradient = create_aligned_zeros(len(self.initial_parameters))
        self._vectors[0] = self.initial_parameters
        for parameter, offset in self._offsets.items():
            values = slice(offset, offset + parameter.numel())
            parameter.data = torch.from_numpy(self._vectors[0, values]).view_as(parameter)
            parameter.grad = torch.from_numpy(self._gradient[values]).view_as(parameter)

    def _take_steps(self, shard, samples, adjustment, parameters, normalization, correction, *step_state) -> None:
        offsets, margin = adjustment
        share = np.float32(1 / samples.shape[1])
        with redirect_calls(self.module.train(), self._create_handlers(*normalization)):
            for step, batches in enumerate(samples):
                self._gradient[:] = 0
                for batch in batches:
                    inputs, labels = (torch.from_numpy(array[batch]) for array in shard)
                    logit_shifts = torch.from_numpy(offsets) - margin * nn.functional.one_hot(labels, len(offsets))
                    nn.functional.cross_entropy(self.module(inputs) + logit_shifts, labels).backward()
                backprop.take_step(parameters, self._gradient, share, correction, *step_state, step)
        self.module.eval()

    def _create_handlers(self, averages, averaging_rate, coefficients) -> dict:
        layers = filter(is_batch_norm, self.module.modules())
        layer_averages = torch.from_numpy(averages).split([2 * count for count in self.channel_counts])
        layer_coefficients = torch.from_numpy(coefficients.T.copy()).split(self.channel_counts, dim=1)
        handlers = {}
        for layer, values, rows in zip(layers, layer_averages, layer_coefficients, strict=True):
            normalizer = Normalizer(layer.running_mean, layer.eps, float(averaging_rate))
            normalizer.mean, normalizer.variance = values.chunk(2)
            normalizer.coefficients = list(rows)
            handlers[layer] = normalizer.normalize
        return handlers


def create_network(module: nn.Sequential, input_shape: tuple[int, ...], batch_size: int) -> Network:
    """Returns the faster kind of network that can train `module`."""
    is_nested = any(list(child.children()) for child in module)
    return (AutogradNetwork if is_nested else Network)(module, input_shape, batch_size)
