"""Finds what a loader holds: its nested datasets and transforms, their generators, and their settings."""

import pickle
import random
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from types import FunctionType
from typing import Any

import numpy as np
import torch
from torch.utils.data import Dataset

from pullpush.worker.torch.referenced_values import list_reachable_objects, list_referents

_GENERATOR_CLASSES = torch.Generator, random.Random, np.random.RandomState, np.random.Generator


class OwnGenerators:
    """The script's own generators, each with the index of its seed. Generators with equal states share an index.

    Equal seeds are how a script gives an image and its mask the same augmentation.
    """

    def __init__(self) -> None:
        self.members: list[tuple[Any, int]] = []
        self._searched: list[Any] = []
        """The generators in the owners' attributes at the last search for partners."""
        self._partners: list[Any] = []

    def collect_from(self, owners: Collection[object], *, includes_partners: bool = False) -> None:
        """Replaces `members` by the generators of `owners`.

        Generators that shared an index keep sharing one, so a validation that draws from them changes no batch. With
        `includes_partners`, it adds each generator that the owners' code can reach and that equals one of theirs.
        """
        generators = {id(value): value for owner in owners for value in list_values(owner) if _is_generator(value)}
        if includes_partners:
            if list(generators) != list(map(id, self._searched)):
                self._searched = list(generators.values())
                self._partners = self._find_partners(owners)
            generators |= {id(partner): partner for partner in self._partners}
        previous_indices = {id(generator): index for generator, index in self.members}
        first_indices: dict[bytes | int, int] = {}
        self.members = []
        for index, generator in enumerate(generators.values()):
            state = _serialize_state(generator)
            keys = state, previous_indices.get(id(generator), state)
            seed_index = min(first_indices.get(key, index) for key in keys)
            first_indices.update(dict.fromkeys(keys, seed_index))
            self.members.append((generator, seed_index))

    def _find_partners(self, owners: Iterable[object]) -> list[Any]:
        states = set(map(_serialize_state, self._searched))
        known_ids = set(map(id, self._partners))
        candidates = filter(_is_generator, list_reachable_objects(owners))
        return [value for value in candidates if id(value) in known_ids or _serialize_state(value) in states]


class LoaderSettings:
    """A snapshot of what a loader's datasets, transforms and collation read.

    That is their attributes, their classes' attributes, their functions' variables, and the scalars within those.
    """

    def __init__(self, loader: object) -> None:
        self._loader = loader
        self._values = self._list_settings()

    def has_changed(self) -> bool:
        """Returns whether an attribute was assigned another value, or a transform was added or removed."""
        values = self._list_settings()
        return len(values) != len(self._values) or not all(map(_is_same_value, values, self._values))

    def _list_settings(self) -> list[object]:
        loader = self._loader
        roots = [getattr(loader, name, None) for name in ("collate_fn", "worker_init_fn", "num_workers")]
        owners = list_nested_owners([getattr(loader, "dataset", loader), *roots])
        values = [value for owner in owners for value in list_values(owner)]
        values += [value for owner_class in dict.fromkeys(map(type, owners)) for value in list_referents(owner_class)]
        functions = [value for value in owners + values if type(value) is FunctionType]
        values += [value for function in functions for value in list_referents(function)]
        return owners + values + [scalar for value in values for scalar in _list_scalars(value)]


def list_nested_owners(roots: Iterable[object]) -> list[object]:
    """Returns `roots`, and the datasets and transforms that they hold, as in `Subset`, `ConcatDataset` or `Compose`."""
    owners = list(roots)
    known_ids = set(map(id, owners))
    for owner in owners:
        for value in list_values(owner):
            if _is_owner(value) and id(value) not in known_ids:
                known_ids.add(id(value))
                owners.append(value)
    return owners


def list_values(owner: object) -> Iterator[object]:
    """Yields the attributes of `owner`, with each list or dict of transforms or generators replaced by its members."""
    if isinstance(owner, partial):
        yield from (owner.func, *owner.args, *owner.keywords.values())
    for value in getattr(owner, "__dict__", {}).values():
        members: Collection[object] = ()
        if isinstance(value, list | tuple | dict):
            members = value.values() if isinstance(value, dict) else value
        # The first member decides, so that a list of a million samples is not searched.
        first = next(iter(members), None)
        yield from members if callable(first) or _is_owner(first) or _is_generator(first) else [value]


def _list_scalars(value: object) -> list[object]:
    """Returns the scalar items or attributes of `value`, such as a configuration object."""
    if _is_generator(value):
        return []
    members = list_referents(value)
    members += [item for member in members if type(member) is dict for item in list_referents(member)]
    return [member for member in members if type(member) in (bool, int, float, str)]


def _is_owner(value: object) -> bool:
    return isinstance(value, Dataset) or (callable(value) and not isinstance(value, type))


def _is_generator(value: object) -> bool:
    return type(value) in _GENERATOR_CLASSES


def _is_same_value(one: object, other: object) -> bool:
    return one is other or (type(one) is type(other) and isinstance(one, int | float | str) and one == other)


def _serialize_state(generator: Any) -> bytes:
    if isinstance(generator, torch.Generator):
        return generator.get_state().numpy().tobytes()
    if isinstance(generator, random.Random):
        return pickle.dumps(generator.getstate())
    is_legacy = isinstance(generator, np.random.RandomState)
    return pickle.dumps(generator.get_state(legacy=False) if is_legacy else generator.bit_generator.state)
