"""The label index of each class name, which all workers of a run must agree on. See journal/class-lists.md."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Struct

from pullpush.files import compute_hash

MAX_CLASS_COUNT = 4096
MAX_NAME_BYTES = 100
MAX_CLASS_LIST_BYTES = MAX_CLASS_COUNT * 128
"""The largest size of an encoded `ClassList`."""


class ClassEntry(NamedTuple):
    """A label index and one of its names. A name can have several indices too, as `crane` has in ImageNet."""

    label: int
    name: Annotated[str, Meta(max_length=MAX_NAME_BYTES)]


class ClassList(Struct, frozen=True):
    """One worker's classes."""

    entries: Annotated[tuple[ClassEntry, ...], Meta(max_length=MAX_CLASS_COUNT)]
    """The entries in sorted order, omitting those beyond MAX_CLASS_COUNT or MAX_NAME_BYTES."""
    count: int
    digest: Annotated[str, Meta(max_length=64)]
    """Hash of all entries. Like `count`, it includes the omitted entries."""

    @classmethod
    def from_entries(cls, entries: Iterable[tuple[int, str]]) -> "ClassList":
        """Returns the list of these label indices and names. A name may hold the surrogates of a file name."""
        unique = sorted({ClassEntry(label, name.encode(errors="backslashreplace").decode()) for label, name in entries})
        short = [entry for entry in unique if len(entry.name.encode()) <= MAX_NAME_BYTES]
        return cls(tuple(short[:MAX_CLASS_COUNT]), len(unique), compute_hash(msgspec.msgpack.encode(unique)))

    @property
    def is_complete(self) -> bool:
        """Whether no entry is omitted."""
        return len(self.entries) == self.count


def group_meanings(entries: Iterable[ClassEntry]) -> dict[int | str, list[int | str]]:
    """Returns the names of each label index, and then the label indices of each name."""
    names, labels = defaultdict[int | str, list[int | str]](list), defaultdict[int | str, list[int | str]](list)
    for label, name in entries:
        names[label].append(name)
        labels[name].append(label)
    return {**names, **labels}


def describe_meaning(key: int | str, values: Iterable[object]) -> str:
    """Returns an item of `group_meanings` as a clause."""
    subject = f"label index {key} is the class" if isinstance(key, int) else f"the class {key!a} has the label index"
    return f"{subject} {', '.join(map(ascii, list(values)[:4]))}"


def find_class_conflict(entries: Iterable[ClassEntry], worker_entries: Iterable[ClassEntry]) -> str | None:
    """Describes the first label index or name of `entries` to which `worker_entries` gives only other meanings."""
    expected = group_meanings(worker_entries)
    for key, values in group_meanings(entries).items():
        if key in expected and set(values).isdisjoint(expected[key]):
            return f"{describe_meaning(key, values)}, but for the workers, {describe_meaning(key, expected[key])}"
    return None
