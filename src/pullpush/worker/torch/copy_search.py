"""Pairs the script's copies of the weights with their sources in the model. See journal/moving-averages.md."""

import contextlib
import gc
import itertools
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from pullpush.errors import ConfigError
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.script_variables import Variable, list_variables
from pullpush.worker.torch.tensors import get_tensors

Shapes = tuple[Hashable, ...]

_TENSOR_CLASSES = frozenset({Tensor, nn.Parameter})
_CONTAINER_CLASSES = list, dict, OrderedDict
_ARRAY_DTYPES = np.float16, np.float32, np.float64, np.int64
_MAX_COPY_COUNT = 64
"""The most copies of one shape to examine. Each slows the search, and a dataset's samples can have a layer's shape."""
MIN_FOUND_SIZE = 16
"""The smallest tensor that identifies an average, since any change of a single value is an interpolation."""
_AVERAGE_ATTRIBUTES = {
    ("torch", "AveragedModel"): "module",
    ("timm", "ModelEma"): "ema",
    ("timm", "ModelEmaV2"): "module",
    ("timm", "ModelEmaV3"): "module",
    ("diffusers", "EMAModel"): "shadow_params",
    ("torch_ema", "ExponentialMovingAverage"): "shadow_params",
    ("ema_pytorch", "EMA"): "ema_model",
}
"""The attribute in which a well-known class keeps its average, by the class's package and name."""


class Pair(NamedTuple):
    """A tensor of a copy, which is `container[key]`, and its source in the model."""

    container: Any
    key: Hashable
    first_tensor: Tensor
    source: Tensor

    def get_copy(self) -> Tensor:
        """Returns the container's current tensor, since a loop may update its average by assigning new tensors."""
        with contextlib.suppress(LookupError, TypeError, ValueError, RuntimeError):  # It is gone, or has another form.
            if _describe_tensor(tensor := self.container[self.key]) == _describe_tensor(self.source):
                return tensor  # type: ignore[no-any-return]
        return self.first_tensor


class Copy(NamedTuple):
    """A copy of some of the model's tensors."""

    pairs: list[Pair]
    name: str | None
    """The name of the script's variable that holds it, if any does."""
    has_average_class: bool = False
    """Whether it belongs to an instance of a class in _AVERAGE_ATTRIBUTES."""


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


def find_copies(model: nn.Module, followed: list[Tensor]) -> list[Copy]:
    """Returns the copies of each module of `model`, except those of the tensors in `followed`.

    Among modules of equal shapes, only the script's updates show which one is a copy's source.
    """
    variables = list_variables()
    module_classes = {type(module) for module in model.modules() if next(module.parameters(), None) is not None}
    found: list[Any] = find_instances(Optimizer, Tensor, *module_classes)
    # Excludes the model's own tensors, any second network that an optimizer trains, and the optimizers' state.
    excluded = [*followed, *get_tensors(model).values(), *(parameter.grad for parameter in model.parameters())]
    for attributes in (vars(part) for part in found if isinstance(part, Optimizer)):
        groups, states = attributes.get("param_groups", []), list(attributes.get("state", {}).values())
        excluded += [tensor for group in groups for tensor in group["params"] if tensor.requires_grad]
        excluded += [value for state in states if isinstance(state, dict) for value in list(state.values())]
    addresses = {tensor.data_ptr() for tensor in excluded if tensor is not None and _describe_tensor(tensor)}
    search = _Search(model, variables, addresses)
    modules = [part for part in found if type(part) in module_classes and "_modules" in vars(part)]
    copies = search.pair_containers(
        (part, get_tensors(part)) for part in modules if not vars(part).get("_initializing")
    )

    # Each container of a copy has a tensor with the shape of some module's largest parameter.
    largest = (max(module.parameters(), key=_rank_parameter, default=None) for module in model.modules())
    probes: dict[Hashable, list[Tensor]] = {_describe_tensor(tensor): [] for tensor in largest if tensor is not None}
    for part in found:
        if (shape := _describe_tensor(part)) and shape in probes and part.data_ptr() not in addresses:
            probes[shape].append(part)
    probed = [tensor for tensors in probes.values() for tensor in tensors[:_MAX_COPY_COUNT]]
    referrers = [*gc.get_referrers(*probed), *(variable.value for variable in variables)]
    own_ids = set(map(id, (found, probed, *probes.values())))
    containers = {id(part): part for part in referrers if type(part) in _CONTAINER_CLASSES and id(part) not in own_ids}
    copies += search.pair_containers((part, part) for part in containers.values() if search.has_source_length(part))
    return copies + search.pair_variables()


class _Search:
    """Pairs objects with the model's modules. Skips the tensors at `addresses`, to which it adds the paired tensors."""

    def __init__(self, model: nn.Module, variables: list[Variable], addresses: set[int]) -> None:
        self._variables = {id(variable.value): variable for variable in variables}
        self._addresses = addresses
        self._average_ids = {
            id(getattr(variable.value, attribute, None))
            for variable in variables
            for base in type(variable.value).__mro__
            if (attribute := _AVERAGE_ATTRIBUTES.get((str(base.__module__).partition(".")[0], base.__name__)))
        }
        self._sources: defaultdict[Shapes, dict[Hashable, list[Tensor]]] = defaultdict(dict)
        self._states: defaultdict[Hashable, list[dict[str, Tensor]]] = defaultdict(list)
        """The state dicts of the model's modules, by each of their keys."""
        for module in model.modules():
            for tensors in filter(None, _list_copyable_tensors(module)):
                self._sources[_describe_tensors(tensors)][tuple(map(id, tensors))] = tensors
            for name in (state := get_tensors(module)):
                self._states[name].append(state)
        self._lengths = set(map(len, self._sources))

    def has_source_length(self, container: Any) -> bool:
        """Returns False if `container` is certain to be no copy, without reading all of its items."""
        has_names = isinstance(container, dict) and next(iter(container), None) in self._states
        return has_names or len(container) in self._lengths

    def pair_containers(self, containers: Iterable[tuple[Any, Any]]) -> list[Copy]:
        """Pairs lists and dicts of tensors. Each follows the script's object that holds it, or itself."""
        copies = []
        for owner, container in sorted(containers, key=lambda entry: len(entry[1]), reverse=True):
            items, variable = _list_items(container), self._variables.get(id(owner))
            # Each update may assign a new container to the variable.
            current = variable if variable and owner is container else container
            candidates = [_pair_tensors(current, items, sources) for sources in self._list_sources(items)]
            copies += self._create_copies(candidates, owner)
        return copies

    def pair_variables(self) -> list[Copy]:
        """Pairs the variables that hold a list or dict of NumPy arrays, a flat vector or a copy of one matrix."""
        by_shapes: defaultdict[Hashable, list[list[Tensor]]] = defaultdict(list)
        matrices: defaultdict[Hashable, dict[int, Tensor]] = defaultdict(dict)
        for sources in (sources for group in self._sources.values() for sources in group.values()):
            by_shapes[tuple(tuple(source.shape) for source in sources)].append(sources)
            by_shapes[sum(source.numel() for source in sources)].append(sources)
            for source in sources:
                matrices[tuple(source.shape)][id(source)] = source
        copies = []
        # A container has a shorter name than its items, so it comes first.
        for variable in self._variables.values():
            value, get_average = variable.value, variable.get_value
            if type(value) in _CONTAINER_CLASSES and len(value) in self._lengths:
                arrays = [array for _, array in _list_items(value)]
                if not all(map(_is_numeric_array, arrays)):
                    continue
                matches = by_shapes.get(tuple(array.shape for array in arrays), [])
            elif not self._is_candidate(value):
                continue
            elif value.ndim > 1:
                get_average = partial(_get_as_list, get_average)
                matches = [[source] for source in matrices.get(tuple(value.shape), {}).values()]
            else:
                matches = by_shapes.get(len(value), []) if value.ndim else []
            views = [(_AverageViews(get_average, sources), sources) for sources in matches]
            candidates = [_pair_matching_tensors(view, view.list_items(), sources) for view, sources in views]
            copies += self._create_copies(candidates, value)
        return copies

    def _is_candidate(self, value: Any) -> bool:
        """Excludes a tensor at a skipped address as a whole, since its later parts have other addresses."""
        is_array = _is_numeric_array(value) or _describe_tensor(value)
        return bool(is_array) and torch.as_tensor(value).data_ptr() not in self._addresses

    def _list_sources(self, items: list[tuple[Hashable, Any]]) -> list[list[Tensor]]:
        """Returns the lists of tensors that match `items` by their keys, or otherwise by their order."""
        named = _list_named_sources(items, self._states.get(items[0][0], [])) if items else []
        return named or list(self._sources.get(_describe_tensors(tensor for _, tensor in items), {}).values())

    def _create_copies(self, candidates: list[list[Pair]], owner: Any) -> list[Copy]:
        addresses, variable = self._addresses, self._variables.get(id(owner))
        candidates = [[pair for pair in pairs if pair.first_tensor.data_ptr() not in addresses] for pairs in candidates]
        candidates = [pairs for pairs in candidates if any(map(_is_testable, pairs))]
        addresses.update(pair.first_tensor.data_ptr() for pairs in candidates for pair in pairs)
        return [
            Copy(pairs, variable.name if variable else None, id(owner) in self._average_ids) for pairs in candidates
        ]


def _get_as_list(get_value: Callable[[], Any]) -> list[Any]:
    return [get_value()]


def _is_numeric_array(value: Any) -> bool:
    """Returns whether `value` is a NumPy scalar, or an array whose memory a tensor can share."""
    if type(value) is np.ndarray:
        return value.dtype in _ARRAY_DTYPES and value.flags.writeable and min(value.strides, default=0) >= 0
    return type(value) in _ARRAY_DTYPES


def _list_named_sources(items: list[tuple[Hashable, Any]], states: list[dict[str, Tensor]]) -> list[list[Tensor]]:
    """Returns the sources in each of `states` that has all keys of `items`, with their shapes."""
    shapes = _describe_tensors(tensor for _, tensor in items) if states else ()
    matches = [[state[str(key)] for key, _ in items] for state in states if all(key in state for key, _ in items)]
    return [sources for sources in matches if _describe_tensors(sources) == shapes]


def _rank_parameter(parameter: Tensor) -> tuple[bool, int]:
    return parameter.requires_grad, parameter.numel()


def _is_testable(pair: Pair) -> bool:
    return pair.source.requires_grad and pair.source.numel() >= MIN_FOUND_SIZE


def _list_copyable_tensors(source: nn.Module) -> list[list[Tensor]]:
    """Returns what a copy of `source` may hold: its entries in either usual order, or a usual subset of them."""
    parameters = list[Tensor](source.parameters())
    orders = [list(get_tensors(source).values()), [*parameters, *source.buffers()]]
    floating = [[tensor for tensor in order if tensor.is_floating_point()] for order in orders]
    return [orders[0], parameters, [tensor for tensor in parameters if tensor.requires_grad], orders[1], *floating]


def _list_items(container: Any) -> list[tuple[Hashable, Any]]:
    return list(container.items() if isinstance(container, Mapping) else enumerate(container))


def _describe_tensor(tensor: Any) -> Hashable:
    """Returns what a copy shares with its source, or None for anything but a dense tensor."""
    is_plain = type(tensor) in _TENSOR_CLASSES
    is_dense = is_plain and tensor.layout == torch.strided and not tensor.is_meta and not tensor.is_nested
    return (tensor.shape, tensor.is_floating_point()) if is_dense else None


def _describe_tensors(tensors: Iterable[Any]) -> Shapes:
    return tuple(map(_describe_tensor, tensors))


def _pair_tensors(container: Any, items: list[tuple[Hashable, Any]], sources: list[Tensor]) -> list[Pair]:
    pairs = [Pair(container, *item, source) for item, source in zip(items, sources, strict=True)]
    copied = [pair for pair in pairs if pair.first_tensor is not pair.source and _describe_tensor(pair.source)]
    return list({id(pair.first_tensor): pair for pair in copied}.values())


def _pair_matching_tensors(container: Any, items: list[tuple[Hashable, Any]], sources: list[Tensor]) -> list[Pair]:
    has_same_shapes = _describe_tensors(sources) == _describe_tensors(tensor for _, tensor in items)
    return _pair_tensors(container, items, sources) if has_same_shapes else []


def pair_declared_tensors(average: object, source: nn.Module) -> list[Pair]:
    """Pairs an entry of `moving_averages`. Raises ConfigError if `average` is no writable copy of `source`."""
    copy: Any = getattr(average, "module", average)  # torch's AveragedModel and timm's ModelEmaV3 hold the copy there.
    if isinstance(copy, nn.Module):
        copy = get_tensors(copy)
    elif not (callable(copy) or isinstance(copy, list | Mapping)):
        copy = [] if isinstance(copy, Tensor | np.ndarray) else list(copy)
    current = copy() if callable(copy) else copy
    state = get_tensors(source)
    has_names = isinstance(current, Mapping) and current.keys() <= state.keys()
    for sources in [[state[name] for name in current]] if has_names else _list_copyable_tensors(source):
        container = _AverageViews(copy, sources) if callable(copy) else copy
        items = container.list_items() if callable(copy) else _list_items(container)
        if pairs := _pair_matching_tensors(container, items, sources):
            return pairs
    raise ConfigError(
        f"moving_averages: the {type(average).__name__} does not have the shapes of its source "
        f"{type(source).__name__}; for NumPy arrays or a flat vector, pass a function that returns them without a copy"
    )
