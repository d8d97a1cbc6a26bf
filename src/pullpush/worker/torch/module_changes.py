"""Keeps or refuses what a script writes to its module between rounds. See journal/module-between-rounds.md."""

from collections.abc import Mapping

import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.worker.torch.batch_norm_calls import is_batch_norm
from pullpush.worker.torch.ranks import Ranks
from pullpush.worker.torch.tensors import get_tensors

MAX_KEPT_FRACTION = 0.05
"""A parameter's largest change, relative to its norm, that joins the round's update as a step would. The outer momentum
repeats an update up to 20 times, so it would carry a replaced tensor far beyond its new value. No exact test tells a
constraint from a replacement.
"""
_MAX_ROUNDING_FRACTION = torch.finfo(torch.bfloat16).eps / 2
"""The largest relative error of a conversion to a narrower dtype and back."""
_STATISTIC_NAMES = "running_mean", "running_var", "num_batches_tracked"


class ModuleChanges:
    """The changes from which one round starts: the new values of buffers, and the differences of parameters."""

    def __init__(self, model: nn.Module, layout: Layout, *, is_audited: bool) -> None:
        self._model = model
        self._specs = [spec for spec in layout.specs if spec.tied_to is None]
        self._is_audited = is_audited
        self._schedule_round = 0
        self._buffers: dict[str, Tensor] = {}
        self._differences: dict[str, Tensor] = {}
        # A trial forward pass before the loop changes BatchNorm's statistics, and `check_initial_values` has the rest.
        tensors, layers = get_tensors(model), self._find_statistics()
        self._initial_buffers = {
            spec.name: tensors[spec.name].detach().clone()
            for spec in layout.get_specs("buffer")
            if id(tensors[spec.name]) not in layers
        }

    def begin_round(self, schedule_round: int) -> None:
        """Call before the module is overwritten. Keeps the changes while the schedule has not advanced.

        The first call records the buffers that were assigned since the construction. After round 0, a commit has those.
        """
        if schedule_round != self._schedule_round:
            self._schedule_round = schedule_round
            self.clear()
        initial_buffers, self._initial_buffers = self._initial_buffers, {}
        if initial_buffers and schedule_round == 0:
            self.record(initial_buffers)

    def copy_tensors(self) -> dict[str, Tensor]:
        """Returns the module's current values, for `record`."""
        tensors = get_tensors(self._model)
        return {spec.name: tensors[spec.name].detach().clone() for spec in self._specs}

    @torch.no_grad()
    def record(self, previous_values: Mapping[str, Tensor]) -> None:
        """Records how the module differs from `previous_values`. Raises ConfigError if a change cannot be kept."""
        tensors, layers = get_tensors(self._model), self._find_statistics()
        for spec in self._specs:
            if spec.name not in previous_values:
                continue
            tensor = tensors[spec.name]
            previous = previous_values[spec.name].to(tensor)
            if tensor.shape != previous.shape:
                raise ConfigError(f"{spec} got the shape {list(tensor.shape)} between two rounds; shapes must stay")
            # The second test is slower, and accepts the NaN of a local model that has diverged.
            if torch.equal(tensor, previous) or torch.allclose(tensor, previous, rtol=0, atol=0, equal_nan=True):
                continue
            if spec.kind == "buffer":
                self._record_buffer(spec, tensor, layers.get(id(tensor)))
            else:
                self._record_parameter(spec, tensor.float() - previous.float(), previous.float())

    @torch.no_grad()
    def apply(self) -> None:
        """Call after the module has been set to the commit or to the round's start."""
        if not (self._buffers or self._differences):
            return
        tensors = get_tensors(self._model)
        for name, values in self._buffers.items():
            tensors[name].copy_(values)
        for name, difference in self._differences.items():
            tensors[name].add_(difference.to(tensors[name].device))

    def share_changes(self, ranks: Ranks) -> None:
        """Gives every rank the changes of rank 0, which alone calls `on_round_start`."""

        def export_changes() -> list[dict[str, Tensor]]:
            return [{name: value.cpu() for name, value in part.items()} for part in (self._buffers, self._differences)]

        if ranks.count > 1:
            self._buffers, self._differences = ranks.call_on_first(export_changes)

    def clear(self) -> None:
        """Forgets the changes."""
        self._buffers, self._differences = {}, {}

    def _find_statistics(self) -> dict[int, nn.Module]:
        """Returns the BatchNorm layers by the ids of their statistics."""
        return {
            id(buffer): layer
            for layer in filter(is_batch_norm, self._model.modules())
            for name, buffer in layer.named_buffers(recurse=False)
            if name in _STATISTIC_NAMES
        }

    def _record_buffer(self, spec: TensorSpec, tensor: Tensor, layer: nn.Module | None) -> None:
        if not self._is_audited:
            self._buffers[spec.name] = tensor.clone()
        elif layer is None or not layer.training:  # Otherwise the next batches replace it, as in plain PyTorch.
            raise _create_audit_error(spec)

    def _record_parameter(self, spec: TensorSpec, difference: Tensor, previous: Tensor) -> None:
        fraction = float(difference.norm() / previous.norm())
        if spec.kind == "parameter" and not self._is_audited and fraction <= MAX_KEPT_FRACTION:
            self._differences[spec.name] = difference
        elif fraction <= _MAX_ROUNDING_FRACTION:
            return
        elif spec.kind == "constant":
            raise ConfigError(
                f"frozen parameter {spec.name!r} changed between two rounds, but the run keeps its value of round 0; "
                "restore it before the next batch, or register it as a buffer"
            )
        elif fraction <= MAX_KEPT_FRACTION:
            raise _create_audit_error(spec)
        else:
            raise ConfigError(
                f"parameter {spec.name!r} changed by {fraction:.0%} of its norm between two rounds, but a round can "
                f"start at most {MAX_KEPT_FRACTION:.0%} from the committed model; restore it before the next batch, "
                "change a copy of the model, or load the weights before creating the Worker"
            )


def _create_audit_error(spec: TensorSpec) -> ConfigError:
    return ConfigError(
        f"{spec.kind} {spec.name!r} changed outside the loop over the batches, which an auditor cannot replay; assign "
        "it before creating the Worker or inside that loop, and validate a copy of the model if validation changes it"
    )
