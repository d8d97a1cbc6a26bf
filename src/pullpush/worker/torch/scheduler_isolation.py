"""Copies a scheduler with all that its code reads, so that stepping the copy changes nothing of the script's.

The script's functions run on stand-ins for its objects. A call into a library with state, such as a logger, is skipped,
and any use of its result raises TypeError, so no rate depends on a skipped call's result.
"""

import builtins
import copy
import inspect
from collections import deque
from collections.abc import Callable
from functools import partial
from types import BuiltinFunctionType, CellType, FunctionType, MethodType, ModuleType, NoneType
from typing import Any, NoReturn, Self

import numpy as np
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler

from pullpush.worker.torch.referenced_values import is_library_module
from pullpush.worker.torch.script_settings import is_script_code

_STATELESS_PACKAGES = "bisect", "builtins", "math", "numpy", "operator", "torch", "warnings"
_STATEFUL_NAMES = {"distributed", "input", "manual_seed", "open", "print", "random", "save", "savetxt", "savez"}
"""The members of those packages that have effects."""
_CONSTANT_CLASSES = int, float, str, bytes, range, NoneType, np.number, np.bool_, np.ufunc


def isolate_scheduler(scheduler: LRScheduler) -> Any:
    """Returns the copy, whose class is a copy too, and whose `optimizer` has copies of the groups."""
    return _Isolation().copy_value(scheduler)


class _Skipped:
    """A skipped function, and its result."""

    def __call__(self, *arguments: object, **options: object) -> Self:
        return self

    def __bool__(self, *_: object) -> NoReturn:
        raise TypeError("the scheduler uses the result of a skipped call")

    __getattr__ = __setattr__ = __enter__ = __call__  # type: ignore[assignment]
    __eq__ = __hash__ = __bool__

    def __exit__(self, *_: object) -> None:
        pass


_SKIPPED = _Skipped()


class _StandIn:
    """Copies each attribute of an object, a class or a module when it is first read, and keeps assignments."""

    def __init__(self, get_attribute: Callable[[Any, str], Any]) -> None:
        self.__get_attribute = get_attribute

    def __getattr__(self, name: str) -> Any:
        return self.__get_attribute(self, name)

    __call__ = staticmethod(_SKIPPED)


class _Namespace(dict[str, Any]):
    """The global or built-in variables of a copied function."""

    def __init__(self, get_variable: Callable[[str], Any], **variables: Any) -> None:
        super().__init__(variables)
        self._get_variable = get_variable

    def __missing__(self, name: str) -> Any:
        self[name] = self._get_variable(name)
        return self[name]


class _Isolation:
    def __init__(self) -> None:
        self._copies: dict[int, tuple[Any, Any]] = {}
        """Each original and its copy. The reference keeps an id from being reused."""
        self._packages: set[str] = set()
        """The packages that define the scheduler's classes, whose functions count as the script's."""
        self._builtins = _Namespace(
            lambda name: _SKIPPED if name in _STATEFUL_NAMES else vars(builtins)[name],
            __import__=lambda *arguments: self.copy_value(__import__(*arguments)),
        )

    def copy_value(self, value: Any) -> Any:
        value_class = type(value)
        if issubclass(value_class, _CONSTANT_CLASSES):
            return value
        if id(value) in self._copies:
            return self._copies[id(value)][1]
        if (issubclass(value_class, np.ndarray) and value.dtype != object) or (
            value_class is Tensor and value.dim() <= 1
        ):
            return self._register(value, value.detach().clone() if isinstance(value, Tensor) else np.array(value))
        if value_class in (tuple, set, frozenset, deque):
            return self._register(value, value_class(map(self.copy_value, value)))
        if issubclass(value_class, list | dict) and is_library_module(value_class.__module__):
            duplicate = self._register(value, copy.copy(value))
            duplicate.clear()
            if isinstance(value, list):
                duplicate.extend(map(self.copy_value, value))
            for key, member in value.items() if isinstance(value, dict) else ():
                if (key_copy := self.copy_value(key)) is not _SKIPPED:  # A key can be one of the script's modules.
                    duplicate[key_copy] = self.copy_value(member)
            return duplicate
        if issubclass(value_class, LRScheduler):
            return self._copy_scheduler(value)
        if issubclass(value_class, type) and issubclass(value, LRScheduler):
            return self._copy_class(value)
        if value_class is FunctionType and self._is_own(value):
            return self._copy_function(value)
        if value_class is MethodType:
            is_copied = isinstance(value.__self__, LRScheduler) or self._is_own(value.__func__)
            return MethodType(*map(self.copy_value, (value.__func__, value.__self__))) if is_copied else _SKIPPED
        if value_class is partial:
            return partial(*self.copy_value((value.func, *value.args)), **self.copy_value(value.keywords))
        if value_class in (property, staticmethod, classmethod):
            return value_class(
                *self.copy_value((value.fget, value.fset) if value_class is property else (value.__func__,))
            )
        if issubclass(value_class, FunctionType | BuiltinFunctionType | type) and _is_stateless(value):
            return value
        if inspect.isdatadescriptor(value):  # A slot, or an attribute of a compiled class.
            return _SKIPPED
        return self._register(value, _StandIn(partial(self._copy_attribute, value)))

    def _register(self, value: Any, duplicate: Any) -> Any:
        self._copies[id(value)] = value, duplicate
        return duplicate

    def _is_own(self, function: Any) -> bool:
        if type(function) is not FunctionType or is_library_module(name := function.__globals__.get("__name__")):
            return False
        return is_script_code(function.__code__) or str(name).partition(".")[0] in self._packages

    def _copy_scheduler(self, original: LRScheduler) -> Any:
        # The worker's subclass only counts the calls of `step`, which is a bound method there.
        bases = [base for base in type(original).__mro__ if not inspect.ismethod(vars(base).get("step"))]
        self._packages |= {base.__module__.partition(".")[0] for base in bases}
        duplicate = self._register(original, object.__new__(self._copy_class(bases[0])))
        vars(duplicate).update({name: self.copy_value(value) for name, value in vars(original).items()})
        return duplicate

    def _copy_class(self, original: type) -> Any:
        if is_library_module(original.__module__):
            return original
        bases = tuple(map(self._copy_class, original.__bases__))
        if id(original) not in self._copies:
            duplicate = self._register(original, type(original.__name__, bases, {"__module__": original.__module__}))
            for name, member in vars(original).items():
                if type(member) is FunctionType or not name.startswith(("__", "_abc_")):
                    setattr(duplicate, name, self.copy_value(member))
        return self._copies[id(original)][1]

    def _copy_function(self, original: FunctionType) -> FunctionType:
        variables = original.__globals__
        if id(variables) not in self._copies:
            get_variable = lambda name: self.copy_value(variables[name])  # noqa: E731
            self._register(variables, _Namespace(get_variable, __builtins__=self._builtins))
        new_cells = [cell for cell in original.__closure__ or () if id(cell) not in self._copies]
        for cell in new_cells:
            self._register(cell, CellType())
        closure = tuple(map(self.copy_value, original.__closure__ or ()))
        duplicate = FunctionType(original.__code__, self.copy_value(variables), None, None, closure)
        self._register(original, duplicate)
        duplicate.__defaults__, duplicate.__kwdefaults__ = self.copy_value(
            (original.__defaults__, original.__kwdefaults__)
        )
        for cell in new_cells:
            self.copy_value(cell).cell_contents = self.copy_value(cell.cell_contents)
        return duplicate

    def _copy_attribute(self, owner: Any, stand_in: Any, name: str) -> Any:
        """Runs no code of `owner`, except the script's own on `stand_in`."""
        defaults = [_SKIPPED] * hasattr(type(owner), "__getattr__")
        value = inspect.getattr_static(owner, name, *defaults)
        duplicate: Any
        function = value.fget if type(value) is property else value
        if type(owner) is ModuleType and owner.__name__.partition(".")[0] in _STATELESS_PACKAGES and callable(value):
            duplicate = _SKIPPED if _STATEFUL_NAMES & {name, *owner.__name__.split(".")} else value
        elif value is _SKIPPED or (type(function) is FunctionType and not self._is_own(function)):
            duplicate = _SKIPPED  # A library's method, such as the optimizer's `step`.
        else:
            duplicate = self.copy_value(value)
        if hasattr(type(duplicate), "__get__") and value is inspect.getattr_static(type(owner), name, None):
            return duplicate.__get__(stand_in)
        setattr(stand_in, name, duplicate)
        return duplicate


def _is_stateless(value: Any) -> bool:
    """Returns whether `value` is a function or class of a stateless package. A built-in method has no module."""
    names = str(value.__module__).lstrip("_").split(".")
    return names[0] in _STATELESS_PACKAGES and not _STATEFUL_NAMES & {value.__name__, *names}
