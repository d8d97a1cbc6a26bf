"""Turns an assignment to one of a worker's arrays into a copy, so that the worker still uploads that array."""

from collections.abc import Mapping
from typing import Any, Self

import numpy as np

from pullpush.protocol.layout import Array


def _copy_into_view(view: Array, array: Array, name: str) -> None:
    """Copies `array` into `view`. Raises ValueError if the shapes differ, where NumPy would broadcast."""
    if array is not view:
        if np.shape(array) != view.shape:
            raise ValueError(f"the array assigned to {name!r} has shape {np.shape(array)}; expected {view.shape}")
        view[...] = array


class ViewDict(dict[str, Array]):
    """Views by name. Assigning to an entry copies the values into its view."""

    def __init__(self, views: Mapping[str, Array]) -> None:
        super().__init__(views)
        self._views = dict(self)
        self._assignments: dict[str, tuple[Array, bytes]] = {}
        """The array last assigned to each entry, and its content at that time."""
        self._assigned_mapping: Mapping[str, Array] = {}
        self._assigned_entries: dict[str, Array] = {}
        """The entries of the mapping last assigned as a whole, at that time."""

    def __setitem__(self, name: str, array: Array) -> None:
        if (view := self._views.get(name)) is None:
            raise ValueError(f"entry {name!r} cannot be added: the run has no tensor of that name")
        if array is not view:
            _copy_into_view(view, array, name)
            self._assignments[name] = array, np.asarray(array).tobytes()
        super().__setitem__(name, view)

    def __ior__(self, arrays: Any) -> Self:  # type: ignore[override,misc]
        self.update(arrays)
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """Makes copies and pickles plain dicts."""
        return dict, (dict(self),)

    def update(self, *arguments: Any, **arrays: Array) -> None:
        """Assigns each entry; `dict.update` would bypass `__setitem__`."""
        for name, array in dict(*arguments, **arrays).items():
            self[name] = array

    def assign_entries(self, arrays: Mapping[str, Array]) -> None:
        """Like `update`, but raises ValueError unless `arrays` has every entry."""
        self._check_names(arrays)
        self.update(arrays)
        self._assigned_mapping, self._assigned_entries = arrays, dict(arrays)

    def check_assignments(self) -> None:
        """Raises ValueError if an entry was removed, or if an assigned array was modified instead of its view."""
        self._check_names(self)
        modified = {
            name: array
            for name, (array, content) in self._assignments.items()
            if np.asarray(array).tobytes() != content
        }
        for name, entry in self._assigned_entries.items():
            if (array := self._assigned_mapping.get(name, entry)) is not entry:
                modified[name] = array
        self._assignments, self._assigned_entries = {}, {}
        for name, array in modified.items():
            if not np.array_equal(array, self[name]):
                raise ValueError(
                    f"the array or dict assigned to {name!r} was modified after the assignment copied it; "
                    "assign it again before finish_round, or assign a copy"
                )

    def _check_names(self, arrays: Mapping[str, Array]) -> None:
        if names := arrays.keys() ^ self._views.keys():
            raise ValueError(f"entry {min(names)!r} was added to `tensors` or removed from it")
