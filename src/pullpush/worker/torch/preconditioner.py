"""Shrinks each layer's gradient along the strongest directions of its inputs, in the same way on every worker.

Along those directions a worker converges to the optimum of its own shard within a round, so its update is biased. This
is a low-rank form of FOOF (Benzing, 2022, arXiv:2201.12250). It is off unless `Worker(input_shape=...)` is given, since
only the script knows what its model accepts. Turn it on for skewed shards: journal/input-preconditioner.md.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from numbers import Integral
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError

RANK = 16
"""The largest eigenvalues of a layer's input covariance are lowered to the eigenvalue of this rank."""
_MIN_STEP_FACTOR = 0.01
"""The smallest factor on a direction's step, so that a layer whose inputs have a rank below RANK still trains."""
_SAMPLE_COUNT = 128
_MAX_ROW_COUNT = 4096
_SUBSPACE_SIZE = 32
_ITERATION_COUNT = 3
_MODULE_ATTRIBUTES = frozenset(vars(nn.Module()))


class Basis(NamedTuple):
    """A weight's gradient G, as [outputs, fan-in], becomes `G + G @ directions @ changes`."""

    directions: Tensor
    changes: Tensor


def _draw_noise(*shape: int) -> Tensor:
    """Returns the same standard Gaussian values on every worker."""
    return torch.randn(shape, generator=torch.Generator().manual_seed(0), dtype=torch.float32, device="cpu")


def _compute_padding(layer: nn.Conv2d, inputs: Tensor, axis: int) -> int:
    """Returns the padding along `axis`: at least enough for one patch, since a subclass may pad in its `forward`."""
    extent = layer.dilation[axis] * (layer.kernel_size[axis] - 1) + 1
    padding = layer.padding[axis] if isinstance(layer.padding, tuple) else extent // 2 * (layer.padding == "same")
    return max(padding, (extent - inputs.shape[2 + axis] + 1) // 2)


def _unfold_inputs(layer: nn.Linear | nn.Conv2d, inputs: Tensor) -> Tensor:
    """Returns the vectors that `layer` multiplies by its weight, as rows: at most about _MAX_ROW_COUNT of them."""
    if isinstance(layer, nn.Conv2d):
        inputs = inputs.reshape(-1, *inputs.shape[-3:])
        sample_count = 1 + _MAX_ROW_COUNT * layer.stride[0] * layer.stride[1] // inputs[0, 0].numel()
        padding = _compute_padding(layer, inputs, axis=0), _compute_padding(layer, inputs, axis=1)
        inputs = nn.functional.unfold(
            inputs[:sample_count], layer.kernel_size, layer.dilation, padding, layer.stride
        ).mT
    rows = inputs.reshape(-1, inputs.shape[-1])
    return rows[:: max(len(rows) // _MAX_ROW_COUNT, 1)].float()


def _compute_basis(rows: Tensor) -> Basis | None:
    """Runs a subspace iteration on `rows.T @ rows`. Returns None if the rows are zero or not finite."""
    rows = rows / rows.abs().max()
    size = min(_SUBSPACE_SIZE, *rows.shape)
    subspace = _draw_noise(rows.shape[1], size).to(rows)
    for _ in range(_ITERATION_COUNT):
        subspace = torch.linalg.qr(rows.T @ (rows @ subspace)).Q
    projections = rows @ subspace
    covariance = (projections.T @ projections).cpu().double()
    if not covariance.isfinite().all():
        return None
    values, vectors = (result.flip(-1)[..., : min(RANK, size // 2 + 1)] for result in torch.linalg.eigh(covariance))
    values = values.clamp(min=_MIN_STEP_FACTOR * float(values[0]))
    directions = subspace @ vectors.to(rows)
    return Basis(directions, (directions * (values[-1] / values - 1).to(rows)).T.contiguous())


@contextmanager
def _use_evaluation_mode(model: nn.Module) -> Iterator[None]:
    """Sets evaluation mode, and then restores the modules' attributes, in which models such as LeViT cache values.

    It calls no override of `train`, which may merge weights or freeze parameters.
    """
    states = {module: (module.training, vars(module).copy()) for module in model.modules()}
    try:
        for module, (_, attributes) in states.items():
            for name in attributes.keys() - _MODULE_ATTRIBUTES:
                if type(attributes[name]) in (dict, list):
                    vars(module)[name] = attributes[name].copy()
            module.training = False
        yield
    finally:
        for module, (is_training, attributes) in states.items():
            vars(module).clear()
            vars(module).update(attributes)
            module.training = is_training  # A TorchScript module stores it elsewhere.


class Preconditioner:
    """Covers the weights of `nn.Linear` and of `nn.Conv2d` without groups. It carries no state between rounds."""

    def __init__(self, model: nn.Module, input_shape: Sequence[int]) -> None:
        is_shape = isinstance(input_shape, Sequence) and all(
            isinstance(size, Integral) and size > 0 for size in input_shape
        )
        if not (is_shape and input_shape):
            raise ConfigError(
                f"input_shape must be the shape of one sample, such as (3, 224, 224), got {input_shape!r}"
            )
        if not hasattr(torch.compiler, "set_stance"):
            raise ConfigError(f"input_shape needs torch 2.6 or later, got {torch.__version__}")
        self.bases: dict[Tensor, Basis] = {}
        self._model = model
        self._layers = [
            layer
            for layer in model.modules()
            if isinstance(layer, nn.Linear | nn.Conv2d) and getattr(layer, "groups", 1) == 1
            if "weight" in dict(layer.named_parameters(recurse=False))
        ]
        if not self._layers:
            raise ConfigError("input_shape has no effect on a model without an nn.Linear or nn.Conv2d; leave it out")
        # A worker's own samples would give each worker other directions, which costs up to 18 points.
        self._noise = _draw_noise(_SAMPLE_COUNT, *input_shape)
        try:
            self.measure_inputs()
        except Exception as error:
            raise ConfigError(
                f"input_shape={tuple(input_shape)} does not fit the model, which must accept one floating-point tensor "
                f"of shape {tuple(self._noise.shape)} in evaluation mode: {type(error).__name__}: {error}"
            ) from error
        if not self.bases:
            raise ConfigError("input_shape has no effect: the model called no nn.Linear or nn.Conv2d; leave it out")

    def measure_inputs(self) -> None:
        """Call while the module holds the committed model. Runs it on Gaussian noise, in evaluation mode."""
        self.bases = {}
        # Some layers, such as the observers of quantization, change their buffers in evaluation mode too.
        buffers = {name: buffer.clone() for name, buffer in self._model.named_buffers()}
        hooks = [layer.register_forward_pre_hook(self._record_basis, with_kwargs=True) for layer in self._layers]
        self._noise = noise = self._noise.to(self._layers[0].weight)
        device = noise.device
        try:
            # A compiled graph would not call the hooks. The script's loop may run under autocast.
            with (
                _use_evaluation_mode(self._model),
                torch.no_grad(),
                torch.compiler.set_stance("force_eager"),
                torch.autocast(device.type, enabled=False),
            ):
                torch.func.functional_call(self._model, buffers, (noise.clone(),))
        finally:
            for hook in hooks:
                hook.remove()

    @torch.no_grad()
    def transform_gradients(self, optimizer: torch.optim.Optimizer) -> None:
        """Call before each step of `optimizer`."""
        for group in optimizer.param_groups:
            for weight in group["params"]:
                if (basis := self.bases.get(weight)) and (gradient := weight.grad) is not None:
                    if not gradient.is_contiguous():
                        gradient += (gradient.flatten(1) @ basis.directions @ basis.changes).view(gradient.shape)
                        continue
                    rows = gradient.flatten(1)
                    rows.addmm_(rows.mm(basis.directions).to(rows.dtype), basis.changes)  # Autocast may be on.

    def _record_basis(self, layer: nn.Linear | nn.Conv2d, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        inputs = next(iter((*arguments, *options.values())))
        if inputs.numel() and (basis := _compute_basis(_unfold_inputs(layer, inputs))):
            self.bases[layer.weight] = Basis(*(matrix.to(layer.weight.dtype) for matrix in basis))
