"""Copies a module's tensors to and from the flat arrays, with few transfers if they are on a device."""

import itertools
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor

from pullpush.errors import ConfigError
from pullpush.protocol.layout import Array, Layout, TensorSpec
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.torch.tensors import convert_to_tensor, is_parameter

_INTEGER_DTYPES = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


class Transfer:
    """Copies in place, so that ties and the optimizer's references hold. Frozen tensors are copied only once."""

    def __init__(self, worker: ArrayWorker) -> None:
        self._worker = worker
        self._layout = worker.layout
        self._staging_buffers: dict[str, Tensor] = {}
        self._checksums: list[int] | None = None

    @torch.no_grad()
    def load_model(self, tensors: Mapping[str, Tensor]) -> None:
        """Copies the worker's tensors into the module's."""
        worker = self._worker
        specs = self._layout.get_specs("parameter")
        parameters = [tensors[spec.name] for spec in specs]
        values = self._copy_to_device("parameters", worker.parameters, parameters[0])
        torch._foreach_copy_(parameters, [get_parameter_view(self._layout, spec, values) for spec in specs])
        for spec, parameter in zip(specs, parameters, strict=True):
            if parameter.element_size() < 4:  # Rounding must not count as an update.
                rounded = convert_to_tensor(worker.tensors[spec.name]).to(parameter.dtype)
                convert_to_tensor(self._layout.get_view(spec, worker.start)).copy_(rounded)
        buffer_specs = self._layout.get_specs("buffer")
        _copy_joined([tensors[spec.name] for spec in buffer_specs], self._list_host_tensors(buffer_specs))
        if self._checksums is None:
            for spec in self._layout.get_specs("constant"):
                tensors[spec.name].copy_(convert_to_tensor(worker.tensors[spec.name]))
            self._checksums = self._compute_checksums(tensors)

    def load_correction(self, parameter: Tensor) -> Tensor:
        """Returns the flat drift correction on the device of `parameter`. On the CPU it shares the worker's memory."""
        return self._copy_to_device("correction", self._worker.correction, parameter)

    @torch.no_grad()
    def store_model(self, tensors: Mapping[str, Tensor]) -> None:
        """Copies the module's parameters and buffers into the worker's tensors. Raises ConfigError if it cannot."""
        self._check_tensors(tensors)
        specs = self._layout.get_specs("parameter")
        parameters = [tensors[spec.name] for spec in specs]
        device = parameters[0].device
        host_values = torch.from_numpy(self._worker.parameters)
        values = host_values if parameters[0].is_cpu else torch.zeros_like(host_values, device=device)
        torch._foreach_copy_([get_parameter_view(self._layout, spec, values) for spec in specs], parameters)
        if values is not host_values:
            host_values.copy_(self._get_staging_buffer("parameters", device).copy_(values))
        buffer_specs = self._layout.get_specs("buffer")
        _copy_joined(self._list_host_tensors(buffer_specs), [tensors[spec.name] for spec in buffer_specs])

    def _list_host_tensors(self, specs: list[TensorSpec]) -> list[Tensor]:
        return [convert_to_tensor(self._worker.tensors[spec.name]) for spec in specs]

    def _get_staging_buffer(self, name: str, device: torch.device) -> Tensor:
        # Pinning the arrays themselves would save a copy, but a loader's fork may detach their pages from the device.
        if name not in self._staging_buffers:
            options: dict[str, Any] = {"dtype": torch.float32, "device": "cpu", "pin_memory": device.type == "cuda"}
            self._staging_buffers[name] = torch.empty(self._layout.value_count, **options)
        return self._staging_buffers[name]

    def _copy_to_device(self, name: str, values: Array, parameter: Tensor) -> Tensor:
        if parameter.is_cpu:
            return torch.from_numpy(values)
        device = parameter.device
        # `store_model` waits for the device before the buffer gets other values.
        staging_buffer = self._get_staging_buffer(name, device).copy_(torch.from_numpy(values))
        return staging_buffer.to(device, non_blocking=staging_buffer.is_pinned())

    def _compute_checksums(self, tensors: Mapping[str, Tensor]) -> list[int]:
        """Sums the bits of each frozen tensor on its device. A version counter would miss a change through `data`."""
        sums = []
        for spec in self._layout.get_specs("constant"):
            tensor = tensors[spec.name].detach()
            dtype = _INTEGER_DTYPES[tensor.element_size()]
            sums.append(tensor.view(dtype).sum(dtype=dtype).long())
        return torch.stack([value.to(sums[0].device) for value in sums]).tolist() if sums else []

    def _check_tensors(self, tensors: Mapping[str, Tensor]) -> None:
        synchronized_ids = {id(tensors[spec.name]) for spec in self._layout.specs}
        for name, tensor in tensors.items():
            if is_parameter(tensor) and id(tensor) not in synchronized_ids:
                raise ConfigError(
                    f"parameter {name!r} was added after Worker(), so it would be neither averaged nor exported; "
                    "create it before the Worker, with lr=0 until it should train"
                )
        for spec in self._layout.specs:
            if (shape := tensors[spec.name].shape) != spec.shape:
                raise ConfigError(
                    f"{spec} now has the shape {list(shape)}, but round 0 fixes every shape; run one forward pass "
                    "before creating the Worker, or register a cache with persistent=False"
                )
        checksums = zip(self._checksums or [], self._compute_checksums(tensors), strict=True)
        for spec, (expected, actual) in zip(self._layout.get_specs("constant"), checksums, strict=True):
            if actual != expected:
                raise ConfigError(
                    f"frozen parameter {spec.name!r} changed, but the run keeps its value of round 0; if it belongs "
                    "to a moving average, pass moving_averages={average: source} to Worker, and otherwise set "
                    "requires_grad before creating the Worker (with lr=0 until it should train)"
                )


def get_parameter_view(layout: Layout, spec: TensorSpec, values: Tensor) -> Tensor:
    """Returns a parameter's part of a flat tensor."""
    return layout.get_view(spec, values)  # type: ignore[arg-type, return-value]


def _copy_joined(destinations: list[Tensor], sources: list[Tensor]) -> None:
    """Copies small tensors with one transfer for each dtype and pair of devices."""

    def get_kind(pair: tuple[Tensor, Tensor]) -> str:
        return f"{pair[0].device} {pair[1].device} {pair[1].dtype}"

    for _, group in itertools.groupby(sorted(zip(destinations, sources, strict=True), key=get_kind), key=get_kind):
        pairs = list(group)
        joined = torch.cat([source.flatten() for _, source in pairs]).to(pairs[0][0].device)
        for (destination, _), part in zip(pairs, joined.split([source.numel() for _, source in pairs]), strict=True):
            destination.copy_(part.view(destination.shape))
