"""What workers report about their BatchNorm layers, and what a commit states about them."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct, structs
from numpy.typing import NDArray

from pullpush.config import Config
from pullpush.protocol.layout import MAX_TENSOR_COUNT, TensorSpec, remove_compile_prefixes

SAMPLED_CHANNEL_COUNT = 32
MAX_EPSILON_COUNT = 4
"""This limit and SAMPLED_CHANNEL_COUNT keep a report within an HTTP header."""
MAX_INPUT_FEATURE_COUNT = 4096
InputMean = Annotated[bytes, Meta(max_length=4 * MAX_INPUT_FEATURE_COUNT)]
"""The float32 mean of each input feature of the model's first `nn.Linear`; empty if it is unknown or not needed."""

LayerMask = Annotated[bytes, Meta(max_length=MAX_TENSOR_COUNT // 16)]
"""A result of `pack_mask`, with one bit for each layer of `list_layers`."""


@dataclass(frozen=True)
class Layer:
    """The state dict entries of a layer with running statistics."""

    name: str
    mean: TensorSpec
    variance: TensorSpec
    affine: tuple[TensorSpec, TensorSpec] | None
    """The weight and the bias, if both are trainable and belong to this layer alone."""


class FirstLayerSample(Struct, frozen=True, kw_only=True):
    """Some channels of the layer that runs first, normalized by the committed buffers, before it has trained."""

    layer: Annotated[int, Meta(ge=0, le=MAX_TENSOR_COUNT)]
    is_pretrained: bool
    values: Annotated[bytes, Meta(max_length=8 * SAMPLED_CHANNEL_COUNT)]
    """The float32 means, then the deviations."""
    is_hidden: bool = False
    """Whether a frozen layer may run before this one, whose buffers may then have drifted in the earlier training."""


class BatchNormReport(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A worker's claims about one round."""

    callers: LayerMask = b""
    """The layers whose buffers the worker has measured."""
    is_calibration: bool = False
    """Whether the update is zero, and the buffers of `callers` are the worker's moments under the committed model."""
    calibration_step_count: Annotated[int, Meta(ge=0, le=2**32)] = 0
    """The steps taken in a calibration round, whose header claims at least `min_local_steps`."""
    epsilons: Annotated[
        tuple[tuple[Annotated[float, Meta(gt=0, le=1e6)], LayerMask], ...], Meta(max_length=MAX_EPSILON_COUNT)
    ] = ()
    """In a calibration round: each `eps`, with a mask of its layers that apply their own weight and bias."""
    first_layer: FirstLayerSample | None = None
    has_centered_inputs: bool | None = None
    """The worker's vote on whether the inputs are centered. None once the fleet has decided."""
    input_mean: InputMean = b""
    """Sent with the vote, under an adaptive optimizer."""


class BatchNormState(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The fleet's decisions so far. Layers are indices into `list_layers`."""

    start: Literal["keep", "reset"] | None = None
    """`run.batch_norm_start` in round 0. Layers that do not fit when they are unfrozen change None to "reset"."""
    unmeasured_layers: tuple[int, ...] = ()
    """The layers that have not had more than 2f callers in any round."""
    has_centered_inputs: bool | None = None
    input_mean: InputMean = b""
    """The median of the workers' means, if the inputs are not centered."""
    undone_step_count: int = 0
    """The median worker's steps in all calibration rounds, by which the end of the run is shorter."""


NO_BATCH_NORM_STATE = BatchNormState()


class StatisticsPlan(Struct, frozen=True, kw_only=True):
    """Leader to aggregator: how to reduce the layers' buffers in one attempt."""

    abstentions: list[bytes]
    """For each token of the plan, the mask of the layers in which its row is ignored."""
    stride: int
    """The number of workers for which a summary row stands."""
    hostile_row_count: int
    """The most summary rows that can hold a hostile value."""
    is_calibration: bool

    def select_rows(self, rows: Iterable[int]) -> "StatisticsPlan":
        """Returns the plan for an aggregator that holds the contributions at the indices `rows`."""
        return structs.replace(self, abstentions=[self.abstentions[row] for row in rows])


def list_layers(specs: Iterable[TensorSpec]) -> list[Layer]:
    """Returns the layers in the order of their names. Stored records refer to this order."""
    by_name = {remove_compile_prefixes(spec.name): spec for spec in specs}
    alias_counts = Counter(spec.tied_to or spec.name for spec in by_name.values())
    layers = []
    for name, mean in sorted(by_name.items()):
        if name.rpartition(".")[2] != "running_mean" or mean.tied_to or len(mean.shape) != 1:
            continue
        prefix = name.removesuffix("running_mean")
        variance, weight, bias = (by_name.get(prefix + suffix) for suffix in ("running_var", "weight", "bias"))
        if variance is None or variance.shape != mean.shape or variance.tied_to:
            continue
        if not all(spec.kind == "buffer" and "float" in spec.dtype for spec in (mean, variance)):
            continue
        own = [
            spec
            for spec in (weight, bias)
            if spec
            and (spec.kind, spec.shape, alias_counts[spec.name]) == ("parameter", mean.shape, alias_counts[mean.name])
        ]
        layers.append(Layer(prefix.removesuffix("."), mean, variance, (own[0], own[1]) if len(own) == 2 else None))
    return layers


def create_first_state(config: Config, specs: Iterable[TensorSpec]) -> BatchNormState | None:
    """Returns the state of round 0, or None if no layer trains on the fleet's statistics."""
    layer_count = len(list_layers(specs))
    if config.algorithm.batch_norm != "fleet" or not layer_count:
        return None
    return BatchNormState(start=config.run.batch_norm_start, unmeasured_layers=tuple(range(layer_count)))


def pack_mask(mask: NDArray[np.bool_]) -> bytes:
    """Returns one bit for each layer."""
    return np.packbits(mask).tobytes()


def unpack_mask(packed: bytes, layer_count: int) -> NDArray[np.bool_]:
    """Inverts `pack_mask`. Missing bits are False."""
    return np.unpackbits(np.frombuffer(packed.ljust(layer_count // 8 + 1, b"\0"), np.uint8), count=layer_count) > 0
