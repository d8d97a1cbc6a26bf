"""Maps a `torch.nn.Sequential` to the flat parameter vector of the product and to the kernels of backprop.py."""

from typing import get_args

import numpy as np
import torch
from torch import nn

from benchmarks.simulation import backprop
from pullpush.algorithm.adjusted_loss import Adjustment
from pullpush.algorithm.fleet_statistics import FleetStatistics
from pullpush.algorithm.kernels import BLOCK_SIZE, Doubles, Floats, Indices
from pullpush.algorithm.settings import SecondMoment
from pullpush.demo.resnet import ResidualBlock
from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.worker.torch.preconditioner import RANK, Basis
from pullpush.worker.torch.second_moment import select_averaged_parameters


def create_aligned_zeros(*shape: int) -> Floats:
    """Returns zeros that start on a cache line; a vector load that spans two lines takes twice as long."""
    values = np.zeros(np.prod(shape) + 16, np.float32)
    return values[-values.ctypes.data % 64 // 4 :][: np.prod(shape)].reshape(shape)


def _create_layout(module: nn.Module) -> Layout:
    """Returns the layout of the parameters and the BatchNorm statistics, without the batch counters."""
    specs = [TensorSpec(name, "float32", tuple(tensor.shape)) for name, tensor in module.named_parameters()]
    for name, tensor in module.named_buffers():
        if tensor.is_floating_point():
            specs.append(TensorSpec(name, "float32", tuple(tensor.shape), "buffer"))
    return Layout(specs)


class _LayerTableBuilder:
    """Collects the rows of `backprop.LAYER`, and the input indices of the convolutions."""

    def __init__(self, offsets: dict[nn.Parameter, int]) -> None:
        self.layers: list[dict[str, int]] = []
        self.patches: list[int] = []
        self._offsets = offsets
        self._statistics_offset = 0

    def add_layers(self, module: nn.Sequential, sample: torch.Tensor, source: int) -> int:
        """Takes `module`'s input and the index of the workspace that holds it, and returns the index of its output."""
        for child in module:
            output = child(sample)
            if isinstance(child, ResidualBlock):
                first = len(self.layers)
                shortcut = self.add_layers(child.shortcut, sample, source)
                source = self.add_layers(child.body, sample, source)
                self.layers[first]["shares_source"] = True
                self.layers[-1] |= {"shortcut": shortcut, "has_relu": True}
            elif isinstance(child, nn.Linear | nn.Conv2d):
                self._add_linear_map(child, sample, source, position_count=output[0, 0].numel())
                source = len(self.layers)
            elif isinstance(child, nn.BatchNorm2d):
                offsets = {"bias": self._offsets[child.bias], "gain": self._offsets[child.weight]}
                self.layers[-1] |= offsets | {"statistics": self._statistics_offset}
                self._statistics_offset += 2 * child.num_features
            elif isinstance(child, nn.ReLU):
                self.layers[-1]["has_relu"] = True
            sample = output
        return source

    def _add_linear_map(
        self, module: nn.Linear | nn.Conv2d, sample: torch.Tensor, source: int, position_count: int
    ) -> None:
        layer = dict.fromkeys(("gain", "patches", "shortcut"), -1) | {
            "statistics": 0,
            "has_relu": 0,
            "shares_source": 0,
        }
        layer |= {"weight": self._offsets[module.weight], "bias": self._offsets.get(module.bias), "source": source}
        layer |= {
            "channel_count": len(module.weight),
            "fan_in": module.weight[0].numel(),
            "position_count": position_count,
        }
        if isinstance(module, nn.Conv2d):
            indices = torch.arange(1.0, sample.numel() + 1).reshape(sample.shape)
            table = nn.functional.unfold(indices, module.kernel_size, padding=module.padding, stride=module.stride)
            layer["patches"] = len(self.patches)
            self.patches += (table.flatten().long() - 1).tolist()
        self.layers.append(layer)


class Network:
    """Trains flat copies of `module`'s parameters and BatchNorm statistics in batches of `batch_size`."""

    def __init__(self, module: nn.Sequential, input_shape: tuple[int, ...], batch_size: int) -> None:
        self.module = module.eval()
        block_counts = [-(-parameter.numel() // BLOCK_SIZE) for parameter in module.parameters()]
        self.layout = _create_layout(module)
        self.block_tensors = self.layout.block_tensors
        self._offsets = dict(zip(module.parameters(), BLOCK_SIZE * np.cumsum([0, *block_counts[:-1]]), strict=True))
        self._averaged_ranges = {kind: self._get_averaged_ranges(kind) for kind in get_args(SecondMoment)}
        self._buffers = [buffer for buffer in module.buffers() if buffer.is_floating_point()]
        self.initial_parameters = self.flatten([parameter.detach() for parameter in module.parameters()])
        self.initial_statistics = torch.cat([torch.zeros(0), *self._buffers]).numpy()
        self.channel_counts = [len(buffer) for buffer in self._buffers[::2]]
        is_variance = np.repeat(np.arange(len(self._buffers)) % 2, [len(buffer) for buffer in self._buffers])
        self.statistics_indices = np.argsort(is_variance, kind="stable").reshape(2, -1)
        """Of the means and the variances among the statistics."""

        builder = _LayerTableBuilder(self._offsets)
        builder.add_layers(module, torch.zeros(1, *input_shape), source=0)
        table = np.array(
            [tuple(layer[name] for name in backprop.LAYER.names) for layer in builder.layers], backprop.LAYER
        )
        row_size = batch_size * (np.maximum(table["fan_in"], table["channel_count"]) * table["position_count"]).max()
        row_size = max(row_size, (table["fan_in"] * table["channel_count"]).max())
        workspaces = create_aligned_zeros(len(table) + 1, backprop.WORKSPACE_ROW_COUNT, row_size + 80)
        gradients = create_aligned_zeros(2, len(self.initial_parameters))
        self._kernel_state = (
            table,
            np.array(builder.patches, np.int64),
            workspaces,
            gradients,
            create_aligned_zeros(0, 3, 16),
        )
        self._vectors = create_aligned_zeros(2, len(self.initial_parameters))

    def create_fleet_statistics(self, local_steps: int) -> FleetStatistics:
        """Returns one worker's state for the BatchNorm layers."""
        return FleetStatistics(self.channel_counts, [backprop.EPSILON] * len(self.channel_counts), local_steps)

    def _get_averaged_ranges(self, second_moment: SecondMoment) -> Indices:
        """Returns the first and the end index of each tensor that gets one second moment."""
        averaged = select_averaged_parameters(self.module, second_moment)
        ranges = [(first, first + tensor.numel()) for tensor, first in self._offsets.items() if tensor in averaged]
        return np.array(ranges, np.int64).reshape(-1, 2)

    def flatten(self, tensors: list[torch.Tensor]) -> Floats:
        """Concatenates one tensor per parameter, each padded to whole blocks."""
        return np.concatenate([np.pad(tensor.numpy().ravel(), (0, -tensor.numel() % BLOCK_SIZE)) for tensor in tensors])

    def load(self, parameters: Floats, statistics: Floats) -> nn.Sequential:
        """Returns the module, in evaluation mode, holding these values."""
        for parameter, offset in self._offsets.items():
            parameter.data.view(-1)[:] = torch.from_numpy(parameters[offset : offset + parameter.numel()])
        sizes = [len(buffer) for buffer in self._buffers]
        for buffer, values in zip(
            self._buffers, torch.from_numpy(statistics).split(sizes) if sizes else (), strict=True
        ):
            buffer.copy_(values)
        return self.module

    def load_bases(self, bases: dict[torch.Tensor, Basis], scale: float = 1.0) -> None:
        """Makes `train` precondition the gradients of these weights, and multiply them by `scale`."""
        table = self._kernel_state[0]
        matrices = create_aligned_zeros(len(table), 3, RANK * table["fan_in"].max())
        matrices[:, 2, 0] = 1
        for weight, (directions, changes) in bases.items():
            index = table["weight"].tolist().index(self._offsets[weight])
            matrices[index, 0].reshape(-1, RANK)[: len(directions), : len(changes)] = directions.numpy()
            matrices[index, 1, : changes.numel()] = changes.flatten().numpy()
            matrices[index, 2, 0] = scale
        self._kernel_state = *self._kernel_state[:-1], matrices

    def train(
        self,
        shard: tuple[Floats, Indices],
        samples: Indices,
        parameters: Floats,
        statistics: Floats,
        optimizer: "Optimizer",
        learning_rate: float,
        *,
        adjustment: Adjustment,
        correction: Floats | float = 0.0,
        fleet: FleetStatistics | None = None,
    ) -> None:
        """Advances `parameters`, `statistics` and `optimizer` by a step for each `samples[step, batch, :]`.

        With `fleet`, BatchNorm trains on its coefficients and reports to it, and `statistics` is left unchanged.
        """
        aligned_parameters, aligned_correction = self._vectors
        aligned_parameters[:] = parameters
        aligned_correction[:] = correction
        rates = np.float32(learning_rate), np.float32(optimizer.weight_decay)
        averaged_ranges = self._averaged_ranges[optimizer.second_moment]
        inputs = shard[0].reshape(len(shard[0]), -1)
        labels = shard[1]

        def run_steps(first: int, last: int, averages: Floats, averaging_rate: float, coefficients: Doubles) -> None:
            state = *rates, optimizer.step_count, first, optimizer.moments, averaged_ranges
            normalization = averages, np.float32(averaging_rate), coefficients.T.astype(np.float32, order="C")
            arguments = tuple(adjustment), aligned_parameters, normalization, aligned_correction, state
            backprop.train(self._kernel_state, inputs, labels, samples[first:last], *arguments)
            optimizer.step_count += last - first

        if fleet is None:
            plain_coefficients = np.repeat([[1.0], [0.0], [0.0]], sum(self.channel_counts), axis=1)
            run_steps(0, len(samples), statistics, 0.1, plain_coefficients)
        else:
            averages = np.zeros_like(statistics)
            first = 0
            while first < len(samples):
                # After the first window, only the last record matters, since nothing validates within a round.
                last = min(fleet.get_next_step_count(first), len(samples)) if first < fleet.window else len(samples)
                run_steps(first, last, averages, fleet.averaging_rate, fleet.compute_coefficients())
                fleet.record(last, averages[self.statistics_indices], last * samples.shape[1])
                first = last
        parameters[:] = aligned_parameters


class Optimizer:
    """The state of `torch.optim.SGD(momentum=0.9)`, or of `torch.optim.AdamW` if `name` is "adamw"."""

    def __init__(self, name: str, weight_decay: float, parameter_count: int, second_moment: str = "element") -> None:
        self.second_moment = second_moment
        self.weight_decay = weight_decay
        self.step_count = 0
        self.moments = create_aligned_zeros({"sgd": 1, "adamw": 2}[name], parameter_count)
