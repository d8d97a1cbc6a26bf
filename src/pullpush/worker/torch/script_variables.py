"""Lists the training script's variables, whose names identify an object in every process of the script."""

import contextlib
import inspect
import itertools
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from functools import partial
from types import FrameType, FunctionType, ModuleType
from typing import Any

from torch import Tensor, nn

_MAX_DEPTH = 64
"""The most attributes and items after a variable. It bounds the recursion of `Variable.get_value`."""
_MAX_VARIABLE_COUNT = 20_000
_MAX_ITEM_COUNT = 64
"""The most items to list of one container. These limits bound the time, since a variable may hold a whole dataset."""
_MODULE_ATTRIBUTES = frozenset(vars(nn.Module()))
_PACKAGE = __name__.partition(".")[0]


@dataclass(frozen=True)
class Variable:
    """A variable, or an attribute or item of one. `get_value` raises LookupError or TypeError if it is gone."""

    name: str
    value: Any
    get_value: Callable[[], Any]

    def __getitem__(self, key: Any) -> Any:
        """Returns an item of the variable's current value."""
        return self.get_value()[key]


def list_variables() -> list[Variable]:
    """Returns the objects that the calling functions can reach, each once and under its shortest name."""
    variables: dict[int, Variable] = {}
    pending = deque((name, get_scope(), get_scope, 0) for name, get_scope in _list_scopes())
    while pending and len(variables) < _MAX_VARIABLE_COUNT:
        name, scope, get_scope, depth = pending.popleft()
        for key, value in list(scope.items()) if isinstance(scope, dict) else enumerate(scope):
            if id(value) in variables or not isinstance(key, str | int) or _is_irrelevant(key, type(value)):
                continue
            variable = variables[id(value)] = Variable(f"{name}.{key}", value, partial(_get_member, get_scope, key))
            if depth < _MAX_DEPTH and (members := _get_members(value)):
                pending.append((variable.name, members, partial(_read_members, variable.get_value), depth + 1))
    return list(variables.values())


def _list_scopes() -> Iterator[tuple[str, Callable[[], Any]]]:
    frame = inspect.currentframe()
    while frame:
        if (module := str(frame.f_globals.get("__name__"))).partition(".")[0] != _PACKAGE:
            yield frame.f_code.co_qualname, partial(_read_locals, frame)
            yield module, frame.f_globals.copy
        frame = frame.f_back


def _read_locals(frame: FrameType) -> dict[str, Any]:
    return dict(frame.f_locals)


def _get_member(get_scope: Callable[[], Any], key: Hashable) -> Any:
    return get_scope()[key]


def _read_members(get_value: Callable[[], Any]) -> Any:
    return _get_members(get_value())


def _is_irrelevant(key: str | int, value_class: type) -> bool:
    """Returns whether a member holds no weights of the script. `isinstance` could run the code of a lazy proxy."""
    if issubclass(value_class, (str, bytes, int, float, type, ModuleType, type(None))) or str(key).startswith("__"):
        return True
    return any(str(base.__module__).partition(".")[0] == _PACKAGE for base in value_class.__mro__)


def _get_members(value: Any) -> dict[Any, Any] | list[Any] | None:
    """Returns the items, the attributes or the closure of `value`, without running any of the script's code."""
    value_class = type(value)
    if issubclass(value_class, dict):
        return dict(list(itertools.islice(dict.items(value), _MAX_ITEM_COUNT)))
    if value_class in (list, tuple):
        return list(value[:_MAX_ITEM_COUNT])
    if value_class is FunctionType:
        closure = {}
        for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):  # The variable is unassigned.
                closure[name] = cell.cell_contents
        return closure
    if issubclass(value_class, Tensor):
        return None
    try:
        attributes = dict(object.__getattribute__(value, "__dict__"))
    except (AttributeError, TypeError):
        return None
    if issubclass(value_class, nn.Module):
        own = {name: member for name, member in attributes.items() if name not in _MODULE_ATTRIBUTES}
        return own | dict(attributes.get("_modules", {}))
    return attributes
