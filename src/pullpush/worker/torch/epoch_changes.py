"""Repeats or refuses the assignments of the epochs that a restart skips. See journal/loader-changes.md.

The top of an epoch is the script's code before its first batch. A restart runs the top of its own epoch on the initial
values, and only then gets the recorded ones, so no guard there misses its condition.
"""

import ast
import contextlib
from collections.abc import Mapping
from types import FrameType
from typing import Any

import msgspec
from torch import nn

from pullpush.files import compute_hash
from pullpush.worker.torch.script_settings import Setting, list_script_frames, read_settings

_HEAP_TYPE_FLAG = 1 << 9
_IMMUTABLE_TYPE_FLAG = 1 << 8


class Change(msgspec.Struct, frozen=True):
    """The last assignment of a setting at the top of an epoch."""

    epoch: int
    literal: str | None
    """See `Setting.literal`. None if the value cannot be stored."""
    structure: str = ""
    """For a part of the model or the loader: the digest of its classes and literals, which a restart must have too."""


class EpochChanges:
    """Call `begin_top` and `finish_top` in turn. `changes` has what earlier processes recorded."""

    def __init__(self, model: nn.Module, changes: Mapping[str, Change], recorded_epoch: int | None) -> None:
        self.changes = dict(changes)
        self._model = model
        self._recorded_epoch = recorded_epoch
        """The last epoch whose top an earlier process finished. None after this process's first top."""
        self._frames: list[FrameType] = []
        self._settings: dict[str, Setting] = {}
        self._initial_values: dict[str, object] = {}
        self._epoch: int | None = None
        self._patches = contextlib.ExitStack()
        self._observed_ids: set[int] = set()
        self._reads: set[tuple[int, str]] = set()
        self._writes: set[tuple[int, str]] = set()

    def close(self) -> None:
        """Stops observing the script's objects."""
        self._patches.close()
        self._frames, self._settings = [], {}

    def begin_top(self, epoch: int, loader: object) -> None:
        """Forgets the settings that any code has changed since the previous top, such as counters and metrics."""
        self._frames = list_script_frames()
        for name in self._update_settings(loader):
            self.changes.pop(name, None)
        if self._epoch is None:
            self._initial_values = {name: setting.value for name, setting in self._settings.items()}
            if (
                self._recorded_epoch is None or epoch < self._recorded_epoch
            ):  # The run has returned to an earlier round.
                self.changes = {}
            self._observe_owners([setting.owner for setting in self._locate_changes().values()])
        self._epoch = epoch

    def finish_top(self, loader: object) -> str | None:
        """Records the top's assignments. Returns the name of a replaced part that this restart lacks, if any."""
        assert self._epoch is not None
        self._patches.close()
        previous = self._settings
        changed_names = self._update_settings(loader)
        if self._recorded_epoch is not None:
            if missing_name := self._restore_changes(changed_names):
                return missing_name
            self._update_settings(loader)
            self._recorded_epoch = None
        for name in changed_names:
            setting = self._settings[name]
            if (setting.root == "script" and name not in previous) or setting.value == self._initial_values.get(name):
                self.changes.pop(name, None)
            else:
                is_part = setting.root != "script" and setting.component_names
                self.changes[name] = Change(self._epoch, setting.literal, self._hash_structure(name) if is_part else "")
        return None

    def list_stored_changes(self) -> dict[str, Change]:
        """Omits the variables that the current top assigned, such as the epoch's number, since a restart repeats it."""
        return {
            name: change
            for name, change in self.changes.items()
            if change.epoch != self._epoch or (name in self._settings and self._settings[name].root != "script")
        }

    def _update_settings(self, loader: object) -> list[str]:
        """Returns the names whose values have changed since the last call. Forgets those of replaced owners."""
        previous, self._settings = self._settings, read_settings(self._model, loader, self._frames)
        previous_ids = {id(setting.owner) for setting in previous.values()}
        changed_names = []
        for name, setting in self._settings.items() if previous else ():
            if id(setting.owner) in previous_ids and (name not in previous or previous[name].value != setting.value):
                changed_names.append(name)
        for name, setting in self._locate_changes().items() if previous else ():
            if id(setting.owner) not in previous_ids:
                del self.changes[name]
        return changed_names

    def _hash_structure(self, name: str) -> str:
        parts = [
            (other.removeprefix(name), setting.literal, setting.component_names)
            for other, setting in self._settings.items()
            if (other == name or other.startswith((f"{name}.", f"{name}["))) and not setting.key.startswith("_")
        ]
        return compute_hash(msgspec.json.encode(parts))

    def _restore_changes(self, changed_names: list[str]) -> str | None:
        """Restores the recorded settings that this top has not assigned.

        In the recorded epoch, those are exactly the values that its first batch had. In a later epoch, the top might
        have replaced a recorded value, so only attributes that it has provably neither read nor written are restored.
        """
        is_same_epoch = self._epoch == self._recorded_epoch
        stale = {}
        for name, setting in self._locate_changes().items():
            access = id(setting.owner), setting.key
            is_unread = access[0] in self._observed_ids and access not in self._reads
            if name not in changed_names and access not in self._writes and (is_same_epoch or is_unread):
                stale[name] = setting
        self.changes = {name: self.changes[name] for name in stale}
        missing = {name: change for name, change in self.changes.items() if change.literal is None}
        # A literal may describe a member that the same top gave its owner, as a length describes a cache.
        incomplete = {(id(stale[name].owner), change.epoch) for name, change in missing.items()}
        for name, change in self.changes.items():
            if change.literal is not None and (id(stale[name].owner), change.epoch) not in incomplete:
                stale[name].assign_value(ast.literal_eval(change.literal))
        parts = {name: change.structure for name, change in missing.items() if change.structure}
        return next((name for name, structure in parts.items() if structure != self._hash_structure(name)), None)

    def _locate_changes(self) -> dict[str, Setting]:
        """Returns the setting of each change whose owner exists. The owner may lack the attribute so far."""
        siblings = {name.removesuffix(setting.key): setting for name, setting in self._settings.items()}
        paths = {name: name.rpartition(".") for name in self.changes}
        return {
            name: siblings[f"{path}."]._replace(key=key)
            for name, (path, _, key) in paths.items()
            if f"{path}." in siblings
        }

    def _observe_owners(self, owners: list[Any]) -> None:
        """Records each access to an attribute of `owners`, until `finish_top`. A dict or a frame cannot be observed."""
        flags = _HEAP_TYPE_FLAG | _IMMUTABLE_TYPE_FLAG
        owners = [owner for owner in owners if type(owner).__flags__ & flags == _HEAP_TYPE_FLAG]
        self._observed_ids = set(map(id, owners))
        for owner_class in dict.fromkeys(map(type, owners)):
            self._observe_method(owner_class, "__getattribute__", self._reads)
            self._observe_method(owner_class, "__setattr__", self._writes)

    def _observe_method(self, owner_class: type, method_name: str, accesses: set[tuple[int, str]]) -> None:
        method = getattr(owner_class, method_name)

        def record_access(owner: object, key: str, *values: object) -> Any:
            accesses.add((id(owner), key))
            return method(owner, key, *values)

        if method_name in vars(owner_class):
            self._patches.callback(setattr, owner_class, method_name, method)
        else:
            self._patches.callback(delattr, owner_class, method_name)
        setattr(owner_class, method_name, record_access)
