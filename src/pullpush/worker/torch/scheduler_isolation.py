"""Decides whether a scheduler's own `step` can change anything but the scheduler and its optimizer's options."""

import dis
from types import BuiltinFunctionType, FunctionType, ModuleType, NoneType
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler

from pullpush.worker.torch.referenced_values import is_library_module, list_referents

_STATELESS_PACKAGES = "bisect", "builtins", "math", "numpy", "torch", "warnings"
_CONSTANT_CLASSES = int, float, str, range, NoneType, np.number, np.ufunc


def is_isolated(scheduler: LRScheduler) -> bool:
    """Returns whether its attributes are plain data or schedulers, and its code reads only constants besides them."""
    pending: list[tuple[Any, bool]] = [(scheduler, True)]
    known = {(id(scheduler.optimizer), True)}
    for value, is_attribute in pending:
        if (id(value), is_attribute) not in known:
            known.add((id(value), is_attribute))
            if (members := _list_members(value, is_attribute)) is None:
                return False
            pending += members
    return True


def _list_members(value: Any, is_attribute: bool) -> list[tuple[object, bool]] | None:
    """Returns what `value` gives access to, each with its `is_attribute`. None if a change of it cannot be undone."""
    if isinstance(value, _CONSTANT_CLASSES) or (is_attribute and isinstance(value, np.ndarray)):
        return []
    if isinstance(value, Tensor):
        return [] if is_attribute and value.numel() == 1 and not value.is_shared() else None
    if isinstance(value, tuple) or (is_attribute and isinstance(value, list | set | dict)):
        return [(member, is_attribute) for member in (value.values() if isinstance(value, dict) else value)]
    if isinstance(value, LRScheduler) and is_attribute:
        return [(vars(value), True), (type(value), False)]
    if isinstance(value, type) and issubclass(value, LRScheduler):
        bases = [base for base in value.__mro__ if not is_library_module(base.__module__)]
        entries = [entry for base in bases for entry in vars(base).items()]
        return [(member, False) for name, member in entries if callable(member) or not name.startswith("__")]
    if isinstance(value, property | staticmethod | classmethod):
        return [(value.fget if isinstance(value, property) else value.__func__, False)]
    if isinstance(value, FunctionType) and not is_library_module(value.__module__):
        operations = {instruction.opname for instruction in dis.get_instructions(value)}
        assigns_variable = "STORE_GLOBAL" in operations or any(
            instruction.opname == "STORE_DEREF" and instruction.argval in value.__code__.co_freevars
            for instruction in dis.get_instructions(value)
        )
        is_open = assigns_variable or "IMPORT_NAME" in operations
        return None if is_open else [(member, False) for member in list_referents(value)]
    if isinstance(value, ModuleType | FunctionType | BuiltinFunctionType | type):
        module_name = value.__name__ if isinstance(value, ModuleType) else value.__module__
        return [] if str(module_name).lstrip("_").partition(".")[0] in _STATELESS_PACKAGES else None
    return None
