"""Notes whether the script itself calls `set_epoch` of a loader or a dataset, as it does for a curriculum."""

import contextlib
import functools
import inspect
import weakref
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any

from pullpush.worker.torch.loader_contents import LoaderSettings

_is_own_call = ContextVar("is_own_call", default=False)
_called_objects: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
_wrappers: weakref.WeakSet[Any] = weakref.WeakSet()
_stream_settings: weakref.WeakValueDictionary[int, "StreamSettings"] = weakref.WeakValueDictionary()


class StreamSettings(LoaderSettings):
    """Ignores what a stream's `set_epoch` changes, since a reopened stream would get the worker's epoch again."""

    def __init__(self, loader: object) -> None:
        self._was_changed = False
        self._is_ignoring = False
        for component in loader, getattr(loader, "dataset", loader):
            watch_set_epoch(component)
            _stream_settings[id(component)] = self
        super().__init__(loader)  # The snapshot includes the class attribute that `watch_set_epoch` replaces.

    def has_changed(self) -> bool:
        return self._was_changed or (not self._is_ignoring and super().has_changed())

    @contextlib.contextmanager
    def ignore_changes(self) -> Iterator[None]:
        """Excludes the block's changes from `has_changed`. Blocks may be nested."""
        self._was_changed = self.has_changed()
        was_ignoring, self._is_ignoring = self._is_ignoring, True
        try:
            yield
        finally:
            self._values, self._is_ignoring = self._list_settings(), was_ignoring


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
        settings = _stream_settings.get(id(self))
        with settings.ignore_changes() if settings else contextlib.nullcontext():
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
