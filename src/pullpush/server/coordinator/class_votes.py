"""Finds the workers whose label indices mean other classes than the others'. See journal/class-lists.md."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator

from pullpush.protocol.class_list import ClassEntry, ClassList, describe_meaning, group_meanings

_Claim = tuple[int | str | None, tuple[Hashable, ...]]
"""A label index with its names, a name with its label indices, or None with the digest of a whole list."""


def _list_claims(classes: ClassList) -> Iterator[_Claim]:
    """Yields the label indices in ascending order first, so that a conflict names the first difference."""
    yield from ((key, tuple(values)) for key, values in group_meanings(classes.entries).items())
    yield None, (classes.digest,)


def _describe_conflict(
    classes: ClassList, claim: _Claim, other_values: tuple[Hashable, ...], opponent_count: int
) -> str:
    key, values = claim
    if key is None:
        return f"its {classes.count} classes are not exactly those of {opponent_count} other workers"
    other = ", ".join(map(ascii, other_values[:4]))
    return f"{describe_meaning(key, values)}, but {opponent_count} other workers disagree, most often with {other}"


class ClassVotes:
    """The class lists of the connected workers.

    A shard may lack classes if its remaining classes keep their indices.
    """

    def __init__(self) -> None:
        self._lists: dict[int, ClassList] = {}
        self._counts = defaultdict[int | str | None, Counter[tuple[Hashable, ...]]](Counter)
        self._unjudged: set[int] = set()
        self.version = 0
        """Grows with each added list."""

    def add_list(self, worker: int, classes: ClassList) -> None:
        """Replaces the worker's vote."""
        self.remove_list(worker)
        self._lists[worker] = classes
        self._unjudged.add(worker)
        self.version += 1
        for key, values in _list_claims(classes):
            self._counts[key][values] += 1

    def remove_list(self, worker: int) -> None:
        """Forgets the worker's vote, if it has one."""
        self._unjudged.discard(worker)
        if classes := self._lists.pop(worker, None):
            for key, values in _list_claims(classes):
                self._counts[key][values] -= 1
                if not self._counts[key][values]:
                    del self._counts[key][values]
                if not self._counts[key]:
                    del self._counts[key]

    def list_agreed_entries(self, byzantine_count: int) -> set[ClassEntry]:
        """Returns the entries that more than f workers, and most of those with that label index, have declared."""
        entries: set[ClassEntry] = set()
        for key, counts in self._counts.items():
            names, count = counts.most_common(1)[0]
            if isinstance(key, int) and count > max(byzantine_count, counts.total() / 2):
                entries.update(ClassEntry(key, str(name)) for name in names)
        return entries

    def judge_new_list(self, worker: int, byzantine_count: int) -> str | None:
        """Describes the first claim of `worker` that more than f workers, and at least half of the voters, contradict.

        Call it after a commit, when a quorum has voted. Each list is judged once. A truncated list must equal the other
        lists, since it may differ in the entries that it omits.
        """
        if worker not in self._unjudged:
            return None
        self._unjudged.remove(worker)
        classes = self._lists[worker]
        for key, values in _list_claims(classes):
            counts = self._counts[key]
            opponent_count = counts.total() - counts[values]
            if opponent_count >= max(byzantine_count + 1, counts[values]) and not (key is None and classes.is_complete):
                other_values = next(other for other, _ in counts.most_common(2) if other != values)
                return _describe_conflict(classes, (key, values), other_values, opponent_count)
        return None
