"""Notes whether the script itself calls `set_epoch` of a loader or a dataset, as it does for a curriculum."""

import contextlib
import functools
import inspect
import weakref
from contextvars import ContextVar
from typing import Any

_is_own_call = ContextVar("is_own_call", default=False)
_called_objects: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
_wrappers: weakref.WeakSet[Any] = weakref.WeakSet()


def watch_set_epoch(component: object) -> None:
    """Wraps the method in the class, since an instance attribute would reach copies of `component`."""
    method = inspect.getattr_static(type(component), "set_epoch", None)
    if not inspect.isfunction(method) or method in _wrappers:
        return

    @functools.wraps(method)
    def set_epoch(self: object, *arguments: Any, **options: Any) -> Any:
        if not _is_own_call.get():
            with contextlib.suppress(TypeError):  # A class with `__slots__` may have no weak references.
                _called_objects[id(self)] = self
        return method(self, *arguments, **options)

    _wrappers.add(set_epoch)
    type(component).set_epoch = set_epoch  # type: ignore[attr-defined]


def is_set_by_script(component: object) -> bool:
    """Returns whether the script has called `component.set_epoch` since `watch_set_epoch`."""
    return id(component) in _called_objects


def call_set_epoch(component: Any, epoch: int) -> None:
    """Calls `component.set_epoch` on the worker's behalf."""
    token = _is_own_call.set(True)
    try:
        component.set_epoch(epoch)
    finally:
        _is_own_call.reset(token)
