"""Makes a script's moving averages of the weights follow the committed models. See journal/moving-averages.md.

The search for undeclared averages runs before the first two rounds, and then for 0.2% of the time. It needs a tensor of
at least 16 values.
"""

import contextlib
import gc
import itertools
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.swa_utils import AveragedModel

from pullpush.errors import ConfigError
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.tensors import get_tensors

Average = nn.Module | Iterable[Tensor] | Callable[[], Any]
"""A copy of a module or of its parameters, or a function that returns one in a form that `_AverageViews` takes."""
Shapes = tuple[Hashable, ...]

_TENSOR_CLASSES = frozenset({Tensor, nn.Parameter})
_SEARCH_TIME_FRACTION = 0.002
_MAX_COPY_COUNT = 64
"""The most copies of one shape to examine. Each slows the search, and a dataset's samples can have a layer's shape."""
_SAMPLE_SIZE = 48
_MIN_FOUND_SIZE = 16
"""The smallest tensor that identifies an average, since any change of a single value is an interpolation."""
_MAX_RELATIVE_ERROR = 1e-3
"""The tolerance for recognizing an average's update, which is an interpolation up to rounding errors."""


class _Pair(NamedTuple):
    """A tensor of a copy, which is `container[key]`, and its source in the model."""

    container: Any
    key: Hashable
    first_tensor: Tensor
    source: Tensor

    def get_copy(self) -> Tensor:
        """Returns the container's current tensor, since a loop may update its average by assigning new tensors."""
        with contextlib.suppress(LookupError):
            if _describe_tensor(tensor := self.container[self.key]) == _describe_tensor(self.source):
                return tensor  # type: ignore[no-any-return]
        return self.first_tensor


class _AverageViews:
    """The parts of the average that `get_average` returns at each access, as tensors with the shapes of `sources`.

    That average is a list or dict of tensors or NumPy arrays, or one flat vector.
    """

    def __init__(self, get_average: Callable[[], Any], sources: list[Tensor]) -> None:
        self._get_average = get_average
        self._sources = sources
        self._offsets = list(itertools.accumulate((source.numel() for source in sources), initial=0))

    def list_items(self) -> list[tuple[Hashable, Any]]:
        """Returns the views by index, or [] if the average does not match `sources` or each call returns a copy."""
        average = self._get_average()
        if isinstance(average, Tensor | np.ndarray):
            is_matching = average.shape == (self._offsets[-1],)
        else:
            is_matching = isinstance(average, list | Mapping) and len(average) == len(self._sources)
        views = [self[index] for index in range(len(self._sources))] if is_matching else []
        return [(index, view) for index, view in enumerate(views) if view.data_ptr() == self[index].data_ptr()]

    def __getitem__(self, index: int) -> Tensor:
        average = self._get_average()
        if isinstance(average, Tensor | np.ndarray):
            start, end = self._offsets[index : index + 2]
            return torch.as_tensor(average)[start:end].view(self._sources[index].shape)
        key = list(average)[index] if isinstance(average, Mapping) else index
        if isinstance(average[key], np.generic):  # Arithmetic on an array without dimensions gives an immutable scalar.
            average[key] = np.asarray(average[key])
        return torch.as_tensor(average[key])


class _Trace:
    """Samples of one tensor, at a round's start and after each of its batches."""

    def __init__(self, get_tensor: Callable[[], Tensor]) -> None:
        self._get_tensor = get_tensor
        size = get_tensor().numel()
        count = min(size, _SAMPLE_SIZE)
        self._indices = torch.arange(count, device=get_tensor().device) * size // count
        self._samples: list[Tensor] = []

    def record(self) -> None:
        tensor = self._get_tensor().detach()
        self._samples.append(tensor.take(self._indices.to(tensor.device)))

    @cached_property
    def values(self) -> Tensor:
        return torch.stack([sample.to(self._indices.device) for sample in self._samples]).to("cpu", torch.float64)


class _Follower:
    """A copy of some of the model's tensors. It is a moving average once the script has interpolated it toward them."""

    def __init__(self, pairs: list[_Pair], *, is_average: bool) -> None:
        self.pairs = pairs
        self.is_average = is_average
        self._round_start: tuple[Tensor, ...] | None = None
        self._decay = 1.0
        self._has_started = False

    def begin_round(self, traces: dict[int, _Trace]) -> None:
        """Adds a tensor of the copy and its source to `traces`, which all followers share."""
        # The last large tensor has dense gradients, unlike an embedding.
        self._sampled_pair = pair = max(
            reversed(self.pairs), key=lambda pair: (pair.source.requires_grad, min(pair.source.numel(), _SAMPLE_SIZE))
        )
        traces[id(pair.first_tensor)], traces[id(pair.source)] = _Trace(pair.get_copy), _Trace(lambda: pair.source)
        if self._has_started:
            self._round_start = tuple(pair.get_copy().detach().clone() for pair in self.pairs)

    def measure_decay(self, traces: dict[int, _Trace]) -> None:
        """Measures the fraction of the copy that the script's updates in this round have kept."""
        pair, self._decay = self._sampled_pair, 1.0
        averages = traces[id(pair.first_tensor)].values
        if torch.equal(averages[0], averages[-1]):
            return
        sources = traces[id(pair.source)].values
        changes = averages.diff(dim=0)
        # A loop updates its average after the optimizer's step, or before it as in MoCo.
        paths = torch.stack([sources[1:], sources[:-1]]) - averages[:-1]
        fractions = (paths * changes).sum(2) / paths.square().sum(2)
        errors, choices = (fractions[..., None] * paths - changes).norm(dim=2).nan_to_num(torch.inf).min(0)
        fractions = fractions.gather(0, choices[None])[0]
        rounding_errors = torch.finfo(pair.first_tensor.dtype).eps * averages[1:].norm(dim=1)
        sizes = changes.norm(dim=1)
        is_interpolation = errors <= _MAX_RELATIVE_ERROR * sizes + rounding_errors
        is_partial = (fractions > 0) & (fractions < 1 - _MAX_RELATIVE_ERROR)  # A snapshot moves the whole way.
        self.is_average |= bool((is_interpolation & is_partial & (sizes > 4 * rounding_errors)).any())
        self._decay = float((1 - fractions[fractions.isfinite()]).prod().clamp(0, 1))

    @torch.no_grad()
    def follow_commit(self) -> None:
        """Moves the average toward the sources, which must hold the committed model. The first commit replaces it."""
        if self._has_started and not self._round_start:
            return
        for index, pair in enumerate(self.pairs):
            average = pair.get_copy().copy_(pair.source)
            if self._round_start and average.is_floating_point():
                average.lerp_(self._round_start[index].to(average), self._decay)
        self._round_start, self._has_started = None, True


class MovingAverages:
    """Replaces a round's updates of an average, which follow the local steps, by one update toward the commit.

    `declared` has averages and their sources. Copies of any module of the model are found without a declaration.
    """

    def __init__(self, model: nn.Module, declared: Iterable[tuple[Average, nn.Module]]) -> None:
        self._model = model
        self._followers: list[_Follower] = []
        self._traces: dict[int, _Trace] = {}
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
            if inner_tensors := [pair.first_tensor for pair in pairs if id(pair.first_tensor) in model_ids]:
                self.inner_tensors += inner_tensors
            else:
                self._followers.append(_Follower(pairs, is_average=True))

    @property
    def has_averages(self) -> bool:
        """Whether any copy is known to be an average, so that `follow_commit` must be called."""
        return any(follower.is_average for follower in self._followers)

    def find_copies(self) -> None:
        """Call between rounds. Searches the process for copies, in its first two rounds and then rarely."""
        started_at = time.monotonic()
        self._call_count += 1
        if self._call_count > 2 and started_at < self._next_search_at:
            return
        self._followers = [follower for follower in self._followers if follower.is_average]
        known_pairs = [pair for follower in self._followers for pair in follower.pairs]
        # `first_tensor` is the key of a pair's trace, so no other follower may have it after the script replaced it.
        followed = [tensor for pair in known_pairs for tensor in (pair.first_tensor, pair.get_copy())]
        self._followers += [_Follower(pairs, is_average=False) for pairs in _find_copies(self._model, followed)]
        self._next_search_at = started_at + (time.monotonic() - started_at) / _SEARCH_TIME_FRACTION

    def begin_round(self) -> None:
        """Call when the model holds the round's start."""
        self._traces = {}
        for follower in self._followers:
            follower.begin_round(self._traces)
        self.record_batch()

    def record_batch(self) -> None:
        """Call after each batch. It does not synchronize with the device."""
        for trace in self._traces.values():
            trace.record()

    def finish_round(self) -> None:
        """Call after the round's last batch."""
        for follower in self._followers:
            follower.measure_decay(self._traces)

    def follow_commit(self) -> None:
        """Call when the model holds a committed model."""
        for follower in self._followers:
            if follower.is_average:
                follower.follow_commit()


def _find_copies(model: nn.Module, followed: list[Tensor]) -> list[list[_Pair]]:
    """Pairs each module, list and dict of the process with each module of `model` that has the same shapes.

    Among modules of equal shapes, only the script's updates show which one is a copy's source.
    """
    sources: defaultdict[Shapes, dict[Hashable, list[Tensor]]] = defaultdict(dict)
    for tensors in (tensors for module in model.modules() for tensors in _list_copyable_tensors(module) if tensors):
        sources[_describe_tensors(tensors)][tuple(map(id, tensors))] = tensors
    module_classes = {type(module) for module in model.modules() if next(module.parameters(), None) is not None}
    found: list[Any] = find_instances(Optimizer, Tensor, *module_classes)
    # Excludes the model's own tensors, any second network that an optimizer trains, and the optimizers' state.
    excluded = [*followed, *get_tensors(model).values(), *(parameter.grad for parameter in model.parameters())]
    for attributes in (vars(part) for part in found if isinstance(part, Optimizer)):
        groups, states = attributes.get("param_groups", []), list(attributes.get("state", {}).values())
        excluded += [tensor for group in groups for tensor in group["params"] if tensor.requires_grad]
        excluded += [value for state in states if isinstance(state, dict) for value in list(state.values())]
    addresses = {tensor.data_ptr() for tensor in excluded if tensor is not None and _describe_tensor(tensor)}
    modules = [part for part in found if type(part) in module_classes and "_modules" in vars(part)]
    states = [get_tensors(module) for module in modules if not vars(module).get("_initializing")]
    copies = _pair_containers(states, sources, addresses)

    # Each container of a copy has a tensor with the shape of some module's largest parameter.
    largest = (max(module.parameters(), key=_rank_parameter, default=None) for module in model.modules())
    probes: dict[Hashable, list[Tensor]] = {_describe_tensor(tensor): [] for tensor in largest if tensor is not None}
    for part in found:
        if (shape := _describe_tensor(part)) and shape in probes and part.data_ptr() not in addresses:
            probes[shape].append(part)
    probed = [tensor for tensors in probes.values() for tensor in tensors[:_MAX_COPY_COUNT]]
    containers = [part for part in gc.get_referrers(*probed) if type(part) in (list, dict, OrderedDict)]
    own_ids, lengths = set(map(id, (found, probed, *probes.values()))), set(map(len, sources))
    containers = [part for part in containers if len(part) in lengths and id(part) not in own_ids]
    return copies + _pair_containers(containers, sources, addresses)


def _rank_parameter(parameter: Tensor) -> tuple[bool, int]:
    return parameter.requires_grad, parameter.numel()


def _pair_containers(
    containers: list[Any], sources: Mapping[Shapes, Mapping[Hashable, list[Tensor]]], addresses: set[int]
) -> list[list[_Pair]]:
    """Pairs `containers` with `sources`. Skips the tensors at `addresses`, to which it adds the paired tensors."""
    copies = []
    for container in sorted(containers, key=len, reverse=True):
        items = _list_items(container)
        shapes = _describe_tensors(tensor for _, tensor in items)
        candidates = [
            [pair for pair in _pair_tensors(container, items, tensors) if pair.first_tensor.data_ptr() not in addresses]
            for tensors in sources.get(shapes, {}).values()
        ]
        candidates = [pairs for pairs in candidates if any(map(_is_testable, pairs))]
        copies += candidates
        addresses.update(pair.first_tensor.data_ptr() for pairs in candidates for pair in pairs)
    return copies


def _is_testable(pair: _Pair) -> bool:
    return pair.source.requires_grad and pair.source.numel() >= _MIN_FOUND_SIZE


def _list_copyable_tensors(source: nn.Module) -> list[list[Tensor]]:
    """Returns what a copy of `source` may hold: the state dict, the parameters or the trainable parameters."""
    parameters = list[Tensor](source.parameters())
    return [list(get_tensors(source).values()), parameters, [tensor for tensor in parameters if tensor.requires_grad]]


def _list_items(container: Any) -> list[tuple[Hashable, Any]]:
    return list(container.items() if isinstance(container, Mapping) else enumerate(container))


def _describe_tensor(tensor: Any) -> Hashable:
    """Returns what a copy shares with its source, or None for anything but a dense tensor."""
    is_plain = type(tensor) in _TENSOR_CLASSES
    is_dense = is_plain and tensor.layout == torch.strided and not tensor.is_meta and not tensor.is_nested
    return (tensor.shape, tensor.is_floating_point()) if is_dense else None


def _describe_tensors(tensors: Iterable[Any]) -> Shapes:
    return tuple(map(_describe_tensor, tensors))


def _pair_tensors(container: Any, items: list[tuple[Hashable, Any]], sources: list[Tensor]) -> list[_Pair]:
    pairs = [_Pair(container, *item, source) for item, source in zip(items, sources, strict=True)]
    copied = [pair for pair in pairs if pair.first_tensor is not pair.source and _describe_tensor(pair.source)]
    return list({id(pair.first_tensor): pair for pair in copied}.values())


def _pair_declared_tensors(average: Average, source: nn.Module) -> list[_Pair]:
    copy: Any = getattr(average, "module", average)  # torch's AveragedModel and timm's ModelEmaV3 hold the copy there.
    if isinstance(copy, nn.Module):
        copy = get_tensors(copy)
    elif not (callable(copy) or isinstance(copy, list | Mapping)):
        copy = [] if isinstance(copy, Tensor | np.ndarray) else list(copy)
    for sources in _list_copyable_tensors(source):
        container = _AverageViews(copy, sources) if callable(copy) else copy
        items = container.list_items() if callable(copy) else _list_items(container)
        has_same_shapes = _describe_tensors(sources) == _describe_tensors(tensor for _, tensor in items)
        if has_same_shapes and (pairs := _pair_tensors(container, items, sources)):
            return pairs
    raise ConfigError(
        f"moving_averages: the {type(average).__name__} does not have the shapes of its source "
        f"{type(source).__name__}; for NumPy arrays or a flat vector, pass a function that returns them without a copy"
    )
