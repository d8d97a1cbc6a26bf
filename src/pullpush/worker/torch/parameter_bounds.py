"""Repeats the loop's clamps on each model that the worker loads. See journal/bugs/wrong-1104-clamped-parameter.md."""

import contextlib
import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from pullpush.algorithm.outer.interface import TensorBounds
from pullpush.protocol.layout import Array, Layout
from pullpush.protocol.parameter_bounds import MAX_BOUND, MAX_BOUND_COUNT
from pullpush.worker.torch.call_observer import CallObserver
from pullpush.worker.torch.tensors import get_tensors

Bounds = tuple[float, float]
_UNBOUNDED = -math.inf, math.inf
_ARGUMENT_NAMES = {"clamp": ("min", "max"), "clip": ("min", "max"), "clamp_min": ("min",), "clamp_max": ("max",)}


class ParameterBounds:
    """The scalar bounds to which the loop clamps whole parameters after a round's first step, and which then hold."""

    def __init__(self, model: nn.Module) -> None:
        self.by_name: dict[str, Bounds] = {}
        self.is_pending = False
        """Whether `begin_observation` is due after a step, and `finish_observation` after that step's batch."""
        self._model = model
        self._observer = CallObserver(self._record_call)
        self._shapes = {parameter.shape for parameter in model.parameters()}
        self._results: dict[object, tuple[Tensor, Bounds]] = {}
        """The clamped tensors by address. The reference keeps an address from being reused."""

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def begin_observation(self) -> None:
        """Call after each step of the batch."""
        self._observer.start()

    @torch.no_grad()
    def finish_observation(self) -> None:
        """Replaces `by_name` by the observed clamps that the parameters still satisfy."""
        results, self.by_name = self._results, {}
        self.close()
        for name, tensor in get_tensors(self._model).items() if results else ():
            entry = results.get(_get_address(tensor)) if tensor.requires_grad else None
            if entry:
                self.by_name[name] = entry[1]
        self.drop_violated_bounds()

    @torch.no_grad()
    def drop_violated_bounds(self) -> None:
        """Call after a round's last step. The loop no longer applies a bound that its parameter now violates."""
        tensors = get_tensors(self._model) if self.by_name else {}
        self.by_name = {
            name: bounds
            for name, bounds in self.by_name.items()
            if torch.allclose(tensors[name], tensors[name].clamp(*bounds), rtol=0, atol=0, equal_nan=True)
        }

    def close(self) -> None:
        """Ends any observation."""
        self._observer.stop()
        self._results, self.is_pending = {}, False

    @torch.no_grad()
    def clamp_parameters(self) -> None:
        """Call after loading a model into the module."""
        tensors = get_tensors(self._model) if self.by_name else {}
        for name, bounds in self.by_name.items():
            tensors[name].clamp_(*bounds)

    def clamp_values(self, values: Mapping[str, Tensor]) -> dict[str, Tensor]:
        """Returns a model's `values` as `clamp_parameters` would leave them."""
        return {
            name: value.clamp(*self.by_name[name]) if name in self.by_name else value for name, value in values.items()
        }

    def create_report(self, layout: Layout) -> TensorBounds:
        """Returns `by_name` for the upload's header."""
        specs = layout.get_specs("parameter") if self.by_name else []
        entries = [(index, *self.by_name[spec.name]) for index, spec in enumerate(specs) if spec.name in self.by_name]
        entries = entries[:MAX_BOUND_COUNT]
        return tuple((index, max(lower, -MAX_BOUND), min(upper, MAX_BOUND)) for index, lower, upper in entries)

    def export_state(self) -> dict[str, Array]:
        """See `StateHolder`."""
        return {name: np.array(bounds, np.float64) for name, bounds in self.by_name.items()}

    def import_state(self, state: Mapping[str, Array]) -> None:
        """See `StateHolder`."""
        tensors = get_tensors(self._model) if state else {}
        for name, array in state.items():
            if name not in tensors or array.shape != (2,) or not _are_valid(tensors[name], *array.tolist()):
                raise ValueError(f"the bounds of {name!r} fit no parameter")
        self.by_name = {name: (float(array[0]), float(array[1])) for name, array in state.items()}

    def _record_call(self, function: Any, arguments: Sequence[Any], keywords: dict[str, Any], result: Any) -> None:
        name = getattr(function, "__name__", "").removesuffix("_")
        if name not in (*_ARGUMENT_NAMES, "relu", "copy") or not arguments or not isinstance(result, Tensor):
            return
        # The script's call has succeeded, so no form of its arguments may raise here: a bound may have several values,
        # and a number or a sparse or wrapped tensor has no address.
        with contextlib.suppress(Exception), torch.no_grad():
            if result.shape not in self._shapes:
                return
            source = arguments[1 if name == "copy" else 0]
            lower, upper = self._results.get(_get_address(source), (source, _UNBOUNDED))[1]
            limits = dict(zip(_ARGUMENT_NAMES.get(name, ()), arguments[1:], strict=False)) | keywords
            if (limit := 0 if name == "relu" else limits.get("min")) is not None:
                lower = max(lower, float(limit))
            if (limit := limits.get("max")) is not None:
                upper = min(upper, float(limit))
            if (lower, upper) != _UNBOUNDED and _are_valid(result, lower, upper):
                self._results[_get_address(result)] = result.detach(), (lower, upper)


def _get_address(tensor: Tensor) -> object:
    return tensor.device, tensor.data_ptr(), tensor.shape


def _are_valid(tensor: Tensor, lower: float, upper: float) -> bool:
    """Returns whether `tensor.clamp(lower, upper)` is defined, and keeps finite values finite."""
    if not tensor.is_floating_point():
        return False
    largest = torch.finfo(tensor.dtype).max
    return lower <= upper and all(
        abs(bound) <= largest or bound == none for bound, none in zip((lower, upper), _UNBOUNDED, strict=True)
    )
