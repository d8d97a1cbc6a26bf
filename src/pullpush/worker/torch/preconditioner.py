"""Shrinks each layer's gradient along the strongest directions of its inputs, in the same way on every worker.

Along those directions a worker converges to the optimum of its own shard within a round, so its update is biased. This
is a low-rank form of FOOF (Benzing, 2022, arXiv:2201.12250). It is off unless `Worker(input_shape=...)` is given, since
only the script knows what its model accepts. Turn it on for skewed shards: journal/input-preconditioner.md.
"""

import operator
import random
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from numbers import Integral
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from pullpush.algorithm.settings import ResolvedSettings
from pullpush.errors import ConfigError
from pullpush.protocol.layout import Array
from pullpush.worker.torch.gradient_masks import GradientMasks

RANK = 16
"""The largest eigenvalues of a layer's input covariance are lowered to the eigenvalue of this rank."""
_MIN_STEP_FACTOR = 0.01
"""The smallest factor on a direction's step, so that a layer whose inputs have a rank below RANK still trains."""
_SCALE_RANGE = (1.3, 1.0)
_SCALE_OUTER_GAINS = (2.0, 4.0)
"""The factor on a transformed gradient falls between these outer gains. Without it, the shorter steps cost a run that
is too short to converge up to 3 points. A factor of 2 diverges at high learning rates.
"""
_MAX_SQUARED_NORM = 1.005
"""The limit on the squared spectral norm of a state's directions. Below it, no gradient is enlarged or reversed."""
_MEASUREMENT_INTERVALS = {0: 1, 4: 4, 64: 8, 128: 16}
"""The rounds between two measurements, from each round on. The early rounds change the model most."""
_SAMPLE_COUNT = 128
_MAX_ROW_COUNT = 4096
_SUBSPACE_SIZE = 32
_ITERATION_COUNT = 3
_MODULE_ATTRIBUTES = frozenset(vars(nn.Module()))


class Basis(NamedTuple):
    """A weight's gradient G, as [outputs, fan-in], becomes `G + G @ directions @ changes`."""

    directions: Tensor
    changes: Tensor


class _Spectrum(NamedTuple):
    """A layer's orthonormal directions as [fan-in, rank], and the factor on each; both are float32 on the CPU."""

    directions: Tensor
    factors: Tensor

    def create_basis(self, weight: Tensor) -> Basis:
        """Returns the transformation, with the device and the dtype of `weight`."""
        return Basis(self.directions.to(weight), (self.directions * (self.factors - 1)).T.contiguous().to(weight))


def get_source_round(round_number: int) -> int:
    """Returns the round whose committed model gives the bases of round `round_number`.

    It precedes the parent round, so that a worker can measure it while it waits for the parent's commit.
    """
    newest = max(round_number - 2, 0)
    return newest - newest % max(interval for first, interval in _MEASUREMENT_INTERVALS.items() if first <= newest)


def compute_gradient_scale(settings: ResolvedSettings) -> float:
    """Returns the factor on each transformed gradient. It is 1 if the outer step lengthens the updates enough."""
    return round(
        float(np.interp(settings.outer_rate / (1 - settings.outer_momentum), _SCALE_OUTER_GAINS, _SCALE_RANGE)), 2
    )


def _draw_noise(*shape: int) -> Tensor:
    """Returns the same standard Gaussian values on every worker."""
    return torch.randn(shape, generator=torch.Generator().manual_seed(0), dtype=torch.float32, device="cpu")


def _get_fan_in(layer: nn.Linear | nn.Conv2d) -> int:
    return layer.weight.shape[1:].numel()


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
        height, width = (_compute_padding(layer, inputs, axis) for axis in range(2))
        inputs = nn.functional.pad(inputs[:sample_count], (width, width, height, height))
        # `nn.functional.unfold` takes ten times as long on small images.
        for axis, (size, stride, step) in enumerate(zip(layer.kernel_size, layer.stride, layer.dilation, strict=True)):
            inputs = inputs.unfold(2 + axis, step * (size - 1) + 1, stride)[..., ::step]
        inputs = inputs.movedim(1, 3).flatten(3)
    rows = inputs.reshape(-1, inputs.shape[-1])
    return rows[:: max(len(rows) // _MAX_ROW_COUNT, 1)].float()


def _compute_spectrum(rows: Tensor) -> _Spectrum | None:
    """Runs a subspace iteration on `rows.T @ rows`. Returns None if the rows are zero or not finite."""
    rows = rows / torch.stack(rows.aminmax()).abs().max()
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
    return _Spectrum((subspace.cpu().double() @ vectors).float(), (values[-1] / values).float())


def _import_spectrum(directions: Array, factors: Array, fan_in: int) -> _Spectrum:
    """Raises ValueError unless the arrays, which may be a hostile worker's, only shrink up to RANK directions."""
    has_shape = factors.ndim == 1 and 0 < len(factors) <= RANK and directions.shape == (fan_in, len(factors))
    if not (has_shape and directions.dtype == factors.dtype == np.float32):
        raise ValueError(f"directions of shape {directions.shape} and factors of shape {factors.shape} do not fit")
    is_bounded = np.isfinite(directions).all() and ((factors >= 0.999 * _MIN_STEP_FACTOR) & (factors <= 1)).all()
    if not (is_bounded and np.linalg.norm(directions.astype(np.float64), 2) ** 2 <= _MAX_SQUARED_NORM):
        raise ValueError(f"the directions must be orthonormal, with factors from {_MIN_STEP_FACTOR} to 1")
    return _Spectrum(torch.tensor(directions, device="cpu"), torch.tensor(factors, device="cpu"))


@contextmanager
def _use_seeded_generators(device: torch.device) -> Iterator[None]:
    """Seeds the global generators and then restores them, for a model that draws in evaluation mode."""
    python_state, numpy_state = random.getstate(), np.random.get_state()
    try:
        with torch.random.fork_rng([device] if device.type == "cuda" else []):
            torch.default_generator.manual_seed(1)
            if device.type == "cuda":
                torch.cuda.default_generators[device.index].manual_seed(1)
            np.random.seed(1)
            random.seed(1)
            yield
    finally:
        random.setstate(python_state)
        np.random.set_state(numpy_state)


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
    """Covers the weights of `nn.Linear` and of `nn.Conv2d` without groups. It is a `StateHolder`."""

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
        self.masks = GradientMasks()
        self._spectra: dict[int, _Spectrum] = {}
        """By index in `_layers`."""
        self._measured_round: int | None = None
        """The round whose committed model gave `_spectra`; None if they are of another model."""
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

    def has_bases_for(self, round_number: int) -> bool:
        """Returns whether the measured model is that of `get_source_round`, or a later one, as after a restart."""
        measured = self._measured_round
        return measured is not None and get_source_round(round_number) <= measured < round_number

    def measure_inputs(self, committed_round: int | None = None, values: Mapping[Tensor, Tensor] | None = None) -> None:
        """Runs the model of round `committed_round` on Gaussian noise, in evaluation mode, and sets `bases`.

        `values` has that model's value for each of the module's tensors that holds another. Neither is changed.
        """
        self._spectra, self._measured_round, self.bases = {}, None, {}
        # Some layers change tensors in evaluation mode too: a quantization observer, or an Embedding with `max_norm`.
        copies = {name: buffer.clone() for name, buffer in self._model.named_buffers()}
        for name, tensor in (*self._model.named_parameters(), *self._model.named_buffers()):
            if values and tensor in values:
                copies[name] = torch.empty_like(tensor).copy_(values[tensor])
        hooks = [
            layer.register_forward_pre_hook(partial(self._record_spectrum, index), with_kwargs=True)
            for index, layer in enumerate(self._layers)
        ]
        self._noise = noise = self._noise.to(self._layers[0].weight)
        try:
            # A compiled graph would not call the hooks. The script's loop may run under autocast.
            with (
                _use_evaluation_mode(self._model),
                _use_seeded_generators(noise.device),
                torch.no_grad(),
                torch.compiler.set_stance("force_eager"),
                torch.autocast(noise.device.type, enabled=False),
            ):
                torch.func.functional_call(self._model, copies, (noise.clone(),))
        finally:
            for hook in hooks:
                hook.remove()
        self._measured_round = committed_round
        self.update_bases()

    def update_bases(self) -> None:
        """Call before each round, since the script may have moved, cast or replaced the weights."""
        previous, self.bases = self.bases, {}
        for index, spectrum in sorted(self._spectra.items()):
            basis = previous.get(weight := self._layers[index].weight)
            is_current = basis and (basis.changes.device, basis.changes.dtype) == (weight.device, weight.dtype)
            self.bases[weight] = basis if basis and is_current else spectrum.create_basis(weight)

    def export_state(self) -> dict[str, Array]:
        """See `StateHolder`. The state is empty before the first measurement of a committed model."""
        if self._measured_round is None:
            return {}
        return {"round": np.array(self._measured_round, np.int64)} | {
            f"{index}.{name}": tensor.numpy()
            for index, spectrum in self._spectra.items()
            for name, tensor in spectrum._asdict().items()
        }

    def import_state(self, state: Mapping[str, Array]) -> None:
        """See `StateHolder`."""
        self._measured_round, self.bases = operator.index(state["round"]) if state else None, {}
        self._spectra = {
            index: _import_spectrum(state[f"{index}.directions"], state[f"{index}.factors"], _get_fan_in(layer))
            for index, layer in enumerate(self._layers)
            if f"{index}.directions" in state
        }
        if unknown_names := state.keys() - self.export_state().keys():
            raise ValueError(f"the state has the unknown {min(unknown_names)!r}")

    @torch.no_grad()
    def transform_gradients(self, optimizer: torch.optim.Optimizer, scale: float = 1.0) -> None:
        """Call before each step of `optimizer`, with the result of `compute_gradient_scale`.

        The zeros of a gradient stay zero, unless `masks` has found that the script does not mask it.
        """
        for group in optimizer.param_groups:
            for weight in group["params"]:
                if (basis := self.bases.get(weight)) and (gradient := weight.grad) is not None:
                    if weight in self.masks.hooks:
                        self.masks.compare_gradient(weight, gradient)
                    is_zero = None if weight in self.masks.unmasked_weights else gradient == 0
                    rows = gradient.flatten(1)
                    if gradient.is_contiguous():
                        products = rows.mm(basis.directions)  # Autocast may be on.
                        products = products if products.dtype is rows.dtype else products.to(rows.dtype)
                        rows.addmm_(products, basis.changes, beta=scale, alpha=scale)
                    else:
                        gradient += (rows @ basis.directions @ basis.changes).view(gradient.shape)
                        if scale != 1:
                            gradient *= scale
                    if is_zero is not None:
                        gradient.masked_fill_(is_zero, 0)

    def _record_spectrum(
        self, index: int, layer: nn.Linear | nn.Conv2d, arguments: tuple[Any, ...], options: dict[str, Any]
    ) -> None:
        inputs = next(iter((*arguments, *options.values())))
        has_rows = inputs.numel() and (rows := _unfold_inputs(layer, inputs)).shape[1] == _get_fan_in(layer)
        if has_rows and (spectrum := _compute_spectrum(rows)):
            self._spectra[index] = spectrum
