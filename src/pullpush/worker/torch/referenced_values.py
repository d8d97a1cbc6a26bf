"""Lists what an object's code can read besides its attributes: closures, global variables and class attributes."""

import dis
import functools
import gc
import itertools
import sys
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from torch import Tensor

_LIBRARIES = (sys.stdlib_module_names | {"numpy", "torch", __name__.partition(".")[0]}) - {"__main__"}
_MAX_OBJECT_COUNT = 20_000
_MAX_ITEM_COUNT = 64
"""The most items to list of one container. These limits bound the time, since an attribute may hold a whole dataset."""


def list_reachable_objects(roots: Iterable[object]) -> list[object]:
    """Returns `roots`, and the objects that they or their code refer to, nearest first."""
    objects = list(roots)
    known_ids = set(map(id, objects))
    for owner in objects:
        if len(objects) > _MAX_OBJECT_COUNT:
            break
        for value in list_referents(owner):
            if id(value) not in known_ids and type(value) not in (int, float, str, bytes):
                known_ids.add(id(value))
                objects.append(value)
    return objects


def list_referents(owner: Any) -> list[object]:
    """Returns what `owner` refers to directly, without running the script's code."""
    owner_class = type(owner)
    if owner_class is FunctionType:
        return list(_generate_variables(owner))
    if issubclass(owner_class, type):
        bases = [base for base in owner.__mro__ if not is_library_module(base.__module__)]
        return [value for base in bases for name, value in vars(base).items() if name != "__slotnames__"]
    if issubclass(owner_class, ModuleType | Tensor | CodeType):
        return []
    if issubclass(owner_class, dict):
        return list(itertools.islice(dict.values(owner), _MAX_ITEM_COUNT))
    for container_class in list, tuple, set:
        if issubclass(owner_class, container_class):
            return list(itertools.islice(container_class.__iter__(owner), _MAX_ITEM_COUNT))
    return gc.get_referents(owner)


def is_library_module(name: object) -> bool:
    """Returns whether the module `name` belongs to Python, NumPy, torch or this package."""
    return str(name).partition(".")[0] in _LIBRARIES


def _generate_variables(function: FunctionType) -> Iterator[object]:
    yield from gc.get_referents(*function.__closure__ or ())
    yield from function.__defaults__ or ()
    yield from (function.__kwdefaults__ or {}).values()
    if is_library_module(function.__globals__.get("__name__")):
        return
    for name, *attributes in _list_global_paths(function.__code__):
        value = function.__globals__.get(name)
        for attribute in attributes:
            if type(value) is not ModuleType or is_library_module(value.__name__):
                break
            value = vars(value).get(attribute)
        yield value


@functools.cache
def _list_global_paths(code: CodeType) -> list[list[str]]:
    """Returns each global name that `code` loads, with the attributes that it then loads from that value."""
    paths: list[list[str]] = []
    path: list[str] = []
    for instruction in dis.get_instructions(code):
        if instruction.opname == "LOAD_GLOBAL":
            paths.append(path := [instruction.argval])
        elif instruction.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            path.append(instruction.argval)
        elif instruction.opname != "EXTENDED_ARG":
            path = []
    nested = (constant for constant in code.co_consts if isinstance(constant, CodeType))
    return paths + [path for constant in nested for path in _list_global_paths(constant)]
