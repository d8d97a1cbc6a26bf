"""Names the variables and attributes that a script may assign between epochs, equally in each of its processes."""

import argparse
import ctypes
import inspect
import math
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from types import CodeType, FrameType, FunctionType, ModuleType, NoneType, SimpleNamespace
from typing import Any, Literal, NamedTuple

from torch import nn
from torch.utils.data import Dataset, Sampler

_LIBRARY_PATHS = (*map(sysconfig.get_path, ("stdlib", "purelib", "platlib")), "<frozen")
_PACKAGE = __name__.partition(".")[0]
_MODULE_ATTRIBUTES = frozenset(vars(nn.Module()))
_MAX_LITERAL_LENGTH = 256
"""The most items or characters of a stored value, or of a searched dict. It bounds the record's size and the time."""

Root = Literal["model", "loader", "script"]


class Setting(NamedTuple):
    """One attribute, item or variable of `owner`. `value` is the `repr` of a literal, or else identifies the object."""

    root: Root
    owner: Any
    key: str
    value: object
    component_names: tuple[str, ...]
    """The class's or function's name, if the value is a dataset, a sampler or a callable, or each of a list's."""

    @property
    def literal(self) -> str | None:
        """The text from which `ast.literal_eval` restores the value, if there is one."""
        return self.value if isinstance(self.value, str) else None

    def assign_value(self, value: object) -> None:
        """Assigns the attribute, the item or the variable."""
        if isinstance(self.owner, FrameType):
            self.owner.f_locals[self.key] = value
            if sys.version_info < (3, 13):  # Before PEP 667, `f_locals` is a copy.
                ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(self.owner), ctypes.c_int(0))
        elif isinstance(self.owner, dict):
            self.owner[self.key] = value
        else:
            setattr(self.owner, self.key, value)


def is_script_code(code: CodeType) -> bool:
    """Returns whether `code` is from a file outside Python's library and the installed packages."""
    return not code.co_filename.startswith(_LIBRARY_PATHS)


def list_script_frames() -> list[FrameType]:
    """Returns the calling frames that belong to no installed library."""
    frames, frame = [], inspect.currentframe()
    while frame:
        if is_script_code(frame.f_code) and str(frame.f_globals.get("__name__")).partition(".")[0] != _PACKAGE:
            frames.append(frame)
        frame = frame.f_back
    return frames


def read_settings(model: nn.Module, loader: object, frames: Iterable[FrameType]) -> dict[str, Setting]:
    """Returns the attributes of the model's modules and the loader's parts, and the variables of `frames`.

    It includes the members of a variable that is a dict, a namespace, a callable or an instance of the script's class.
    """
    settings: dict[str, Setting] = {}
    known_ids: set[int] = set()

    def add_owners(root: Root, pending: list[tuple[str, Any]]) -> None:
        for path, owner in pending:
            if id(owner) in known_ids:
                continue
            known_ids.add(id(owner))
            for key, value in _generate_members(owner):
                if key.startswith("_"):  # It is only compared, since it may belong with a public attribute.
                    settings[f"{path}.{key}"] = Setting(root, owner, key, [_describe_value(value, [])], ())
                    continue
                parts = _list_components(value)
                names = tuple((part if type(part) is FunctionType else type(part)).__qualname__ for _, part in parts)
                settings[f"{path}.{key}"] = Setting(root, owner, key, _describe_value(value, parts), names)
                pending += [(f"{path}.{key}{suffix}", part) for suffix, part in parts]
                if root == "script" and id(owner) in scope_ids and _holds_settings(value):
                    pending.append((f"{path}.{key}", value))

    scopes: list[tuple[str, Any]] = [(str(frame.f_globals.get("__name__")), frame.f_globals) for frame in frames]
    scopes += [(frame.f_code.co_qualname, frame) for frame in frames if frame.f_code.co_flags & inspect.CO_NEWLOCALS]
    scope_ids = {id(scope) for _, scope in scopes}
    add_owners("model", [("model", model)])
    add_owners("loader", [("loader", loader)])
    add_owners("script", scopes)
    return settings


def _generate_members(owner: Any) -> Iterator[tuple[str, Any]]:
    """Runs none of the script's code. A module's mode is excluded, since each validation changes it."""
    if type(owner) is FrameType:
        members = dict(variables := owner.f_locals)
        # The frame would keep this copy, and so an old batch. A fourth reference is the script's own `locals()`.
        if type(variables) is dict and sys.getrefcount(variables) <= 3:
            for name in owner.f_code.co_varnames:
                variables.pop(name, None)
    elif type(owner) is dict:
        members = dict(owner)
    else:
        try:
            members = dict(object.__getattribute__(owner, "__dict__"))
        except (AttributeError, TypeError):
            return
        if issubclass(type(owner), nn.Module):
            own = {key: value for key, value in members.items() if key not in _MODULE_ATTRIBUTES}
            members = own | members.get("_modules", {}) | members.get("_buffers", {})
    for key, value in members.items():
        if type(key) is str and not key.startswith("__") and "." not in key:
            yield key, value


def _is_component(value: object) -> bool:
    value_class = type(value)
    is_candidate = issubclass(value_class, Dataset | Sampler) or callable(value)
    return is_candidate and not issubclass(value_class, type | ModuleType)


def _list_components(value: Any) -> list[tuple[str, Any]]:
    """Returns `value` or its members, each with the suffix of its name. The first member decides for a list."""
    if type(value) in (list, tuple):
        return [(f"[{index}]", item) for index, item in enumerate(value)] if value and _is_component(value[0]) else []
    return [("", value)] if _is_component(value) else []


def _holds_settings(value: Any) -> bool:
    if type(value) is dict:
        return len(value) <= _MAX_LITERAL_LENGTH
    module_name = type(value).__module__
    path = getattr(sys.modules.get(module_name), "__file__", None)
    is_own = path and not path.startswith(_LIBRARY_PATHS) and module_name.partition(".")[0] != _PACKAGE
    return bool(is_own) or type(value) in (argparse.Namespace, SimpleNamespace)


def _is_literal(value: Any) -> bool:
    if type(value) in (str, tuple):
        return len(value) <= _MAX_LITERAL_LENGTH and (type(value) is str or all(map(_is_literal, value)))
    if type(value) is int:
        return value.bit_length() <= _MAX_LITERAL_LENGTH
    return type(value) in (bool, NoneType) or (type(value) is float and math.isfinite(value))


def _describe_value(value: Any, components: list[tuple[str, Any]]) -> object:
    """Keeps no reference, which would keep the memory of a value that the script deletes."""
    if _is_literal(value):
        return repr(value)
    return [id(part) for _, part in components] or (id(value), len(value) if type(value) in (list, dict, set) else 0)
