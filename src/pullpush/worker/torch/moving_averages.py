"""Makes a script's moving averages of the weights follow the committed models. See journal/moving-averages.md."""

import gc
import itertools
import time
from collections import OrderedDict
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.swa_utils import AveragedModel

from pullpush.errors import ConfigError
from pullpush.protocol.layout import remove_compile_prefixes
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.tensors import get_tensors

Average = nn.Module | Iterable[Tensor]
"""A copy of a module, or of its parameters."""

_SEARCH_TIME_FRACTION = 0.002
_MAX_PROBE_COUNT = 64
"""The search takes longer with each, and a dataset's samples can have the shape of a small model's parameter."""
_SAMPLE_SIZE = 48
_MIN_FOUND_SIZE = 16
"""Any change of a single value is an interpolation."""
_MAX_RELATIVE_ERROR = 1e-3
"""An update of an average is an interpolation, exact but for rounding."""


class _Follower:
    """A copy of some of the model's tensors. It is a moving average once the script has interpolated it toward them."""

    def __init__(self, pairs: list[tuple[Tensor, Tensor]], *, is_average: bool) -> None:
        self.pairs = pairs
        """Each tensor of the copy, and its source."""
        self.is_average = is_average
        self._round_start: tuple[Tensor, ...] | None = None
        self._decay = 1.0
        self._has_started = False
        self._samples: list[Tensor] = []

    def begin_round(self) -> None:
        # The last large tensor has dense gradients, unlike an embedding.
        self._sampled_pair = max(
            reversed(self.pairs), key=lambda pair: (pair[1].requires_grad, min(pair[1].numel(), _SAMPLE_SIZE))
        )
        size = self._sampled_pair[1].numel()
        count = min(size, _SAMPLE_SIZE)
        self._indices = [(torch.arange(count) * size // count).to(tensor.device) for tensor in self._sampled_pair]
        self._samples = []
        self.record_batch()
        if self._has_started:
            self._round_start = tuple(average.detach().clone() for average, _ in self.pairs)

    def record_batch(self) -> None:
        self._samples += map(Tensor.take, map(Tensor.detach, self._sampled_pair), self._indices)

    def measure_decay(self) -> None:
        """Finds the part of the copy that the script's updates in this round have kept."""
        averages, sources = (torch.stack(self._samples[index::2]).to("cpu", torch.float64) for index in range(2))
        changes = averages.diff(dim=0)
        # A loop updates its average after the optimizer's step, or before it as in MoCo.
        paths = torch.stack([sources[1:], sources[:-1]]) - averages[:-1]
        fractions = (paths * changes).sum(2) / paths.square().sum(2)
        errors, choices = (fractions[..., None] * paths - changes).norm(dim=2).nan_to_num(torch.inf).min(0)
        fractions = fractions.gather(0, choices[None])[0]
        rounding_errors = torch.finfo(self._sampled_pair[0].dtype).eps * averages[1:].norm(dim=1)
        sizes = changes.norm(dim=1)
        is_interpolation = errors <= _MAX_RELATIVE_ERROR * sizes + rounding_errors
        is_partial = (fractions > 0) & (fractions < 1 - _MAX_RELATIVE_ERROR)  # A snapshot moves the whole way.
        self.is_average |= bool((is_interpolation & is_partial & (sizes > 4 * rounding_errors)).any())
        self._samples = []
        self._decay = float((1 - fractions[fractions.isfinite()]).prod().clamp(0, 1))

    @torch.no_grad()
    def follow_commit(self) -> None:
        """The sources must hold the committed model. The first commit replaces whatever this process started with."""
        if self._has_started and not self._round_start:
            return
        for index, (average, source) in enumerate(self.pairs):
            average.copy_(source)
            if self._round_start and average.is_floating_point():
                average.lerp_(self._round_start[index].to(average), self._decay)
        self._round_start, self._has_started = None, True


class MovingAverages:
    """Replaces each round's updates of an average, which follow this worker's steps, by one toward the commit.

    `declared` has averages and their sources. Copies of the model, its tensors or a child are found without that.
    """

    def __init__(self, model: nn.Module, declared: Iterable[tuple[Average, nn.Module]]) -> None:
        self._model = model
        self._followers: list[_Follower] = []
        self._call_count = 0
        self._next_search_at = 0.0
        model_ids = set(map(id, model.parameters()))
        wrapped = [
            tensor for part in model.modules() if isinstance(part, AveragedModel) for tensor in part.parameters()
        ]
        self.inner_tensors: list[Tensor] = [tensor for tensor in wrapped if not tensor.requires_grad]
        """The parameters of the averages that are a part of the model, which the run synchronizes as buffers."""
        for average, source in declared:
            pairs = _pair_declared_tensors(average, source)
            if any(id(tensor) not in model_ids for tensor in source.parameters()):
                raise ConfigError(f"moving_averages: the source {type(source).__name__} is not a part of the model")
            if inner_tensors := [tensor for tensor, _ in pairs if id(tensor) in model_ids]:
                self.inner_tensors += inner_tensors
            else:
                self._followers.append(_Follower(pairs, is_average=True))

    @property
    def has_averages(self) -> bool:
        """Whether `follow_commit` has anything to do."""
        return any(follower.is_average for follower in self._followers)

    def find_copies(self) -> None:
        """Call between rounds. Searches the process for copies, in its first two rounds and then rarely."""
        started_at = time.monotonic()
        self._call_count += 1
        if self._call_count > 2 and started_at < self._next_search_at:
            return
        self._followers = [follower for follower in self._followers if follower.is_average]
        model, *children = (getattr(part, "_orig_mod", part) for part in (self._model, *self._model.children()))
        children = [child for child in children if any(tensor.requires_grad for tensor in child.parameters())]
        found: list[Any] = find_instances(Optimizer, Tensor, *map(type, (model, *children)))
        # The model's own tensors are no copy, and neither is a second network of the same architecture.
        groups = [
            group for part in found if isinstance(part, Optimizer) for group in vars(part).get("param_groups", [])
        ]
        trained = [tensor for group in groups for tensor in group["params"] if tensor.requires_grad]
        trained += get_tensors(model).values()
        modules = [part for part in found if isinstance(part, nn.Module)]
        containers = _find_containers([part for part in found if type(part) in (Tensor, nn.Parameter)], model)
        for sources, copies in ([model], modules), (children, modules), ([model], containers):
            known = [*trained, *(tensor for follower in self._followers for tensor, _ in follower.pairs)]
            addresses = {tensor.data_ptr() for tensor in known}
            # Among children of equal shapes, only the script's updates show which one is a copy's source.
            for source, copy in itertools.product(sources, copies):
                if type(copy) is type(source) or not isinstance(copy, nn.Module):
                    pairs = [pair for pair in _pair_tensors(copy, source) if pair[0].data_ptr() not in addresses]
                    if any(tensor.requires_grad and tensor.numel() >= _MIN_FOUND_SIZE for _, tensor in pairs):
                        self._followers.append(_Follower(pairs, is_average=False))
        self._next_search_at = started_at + (time.monotonic() - started_at) / _SEARCH_TIME_FRACTION

    def begin_round(self) -> None:
        """Call when the model holds the round's start."""
        for follower in self._followers:
            follower.begin_round()

    def record_batch(self) -> None:
        """Call after each batch. It does not wait for the device."""
        for follower in self._followers:
            follower.record_batch()

    def finish_round(self) -> None:
        """Call after the round's last batch."""
        for follower in self._followers:
            follower.measure_decay()

    def follow_commit(self) -> None:
        """Call when the model holds a committed model."""
        for follower in self._followers:
            if follower.is_average:
                follower.follow_commit()


def _find_containers(tensors: list[Tensor], model: nn.Module) -> list[Any]:
    """Returns the lists and dicts that hold a tensor with the shape of the model's largest trainable parameter."""
    shape = max(model.parameters(), key=lambda parameter: (parameter.requires_grad, parameter.numel())).shape
    probes = [tensor for tensor in tensors if not tensor.is_nested and tensor.shape == shape][:_MAX_PROBE_COUNT]
    return [referrer for referrer in gc.get_referrers(*probes) if type(referrer) in (list, dict, OrderedDict)]


def _pair_tensors(copy: Any, source: nn.Module) -> list[tuple[Tensor, Tensor]]:
    """Returns nothing unless `copy` has the shapes of the state dict, the parameters or the trainable parameters."""
    parameters = {remove_compile_prefixes(name): parameter for name, parameter in source.named_parameters()}
    trainable = {name: parameter for name, parameter in parameters.items() if parameter.requires_grad}
    copy = get_tensors(copy) if isinstance(copy, nn.Module) else copy
    copies = list(copy.values() if isinstance(copy, Mapping) else copy)
    for sources in get_tensors(source), parameters, trainable:
        if len(copies) == len(sources) and all(map(_has_same_shape, copies, sources.values())):
            pairs = zip(copies, sources.values(), strict=True)
            return list({id(pair[0]): pair for pair in pairs if pair[0] is not pair[1]}.values())
    return []


def _has_same_shape(tensor: object, source: Tensor) -> bool:
    if not isinstance(tensor, Tensor) or type(tensor) not in (Tensor, nn.Parameter):
        return False
    is_dense = tensor.layout == torch.strided and not tensor.is_meta and not tensor.is_nested
    return is_dense and tensor.shape == source.shape and tensor.is_floating_point() == source.is_floating_point()


def _pair_declared_tensors(average: Average, source: nn.Module) -> list[tuple[Tensor, Tensor]]:
    # torch's AveragedModel and timm's ModelEmaV3 hold the copy in `module`.
    if pairs := _pair_tensors(getattr(average, "module", average), source):
        return pairs
    raise ConfigError(
        f"moving_averages: the {type(average).__name__} does not have the shapes of its source {type(source).__name__}"
    )
