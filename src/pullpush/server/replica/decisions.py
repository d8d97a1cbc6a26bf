"""The operator's decisions that are in no record yet, as one replica stores them."""

import contextlib
from collections.abc import Set
from pathlib import Path

import msgspec

from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.records import NO_RESUMPTION, Resumption


class _Content(msgspec.Struct, frozen=True):
    revoked: frozenset[int] = frozenset()
    resumption: Resumption = NO_RESUMPTION


class OperatorDecisions:
    """The revoked workers and the newest resumption. Both only grow, so replicas merge each other's."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "decisions"
        self._content = _Content()
        with contextlib.suppress(IntegrityError):  # The peers have copies.
            self._content = msgspec.json.decode(read_checked(self._path).data, type=_Content)

    @property
    def revoked(self) -> frozenset[int]:
        """The revoked workers."""
        return self._content.revoked

    @property
    def resumption(self) -> Resumption:
        """The newest resumption."""
        return self._content.resumption

    def is_new(self, revoked: Set[int], resumption: Resumption) -> bool:
        """Returns whether `merge_decisions` would change anything."""
        return not revoked <= self.revoked or self._is_successor(resumption)

    def merge_decisions(self, revoked: Set[int], resumption: Resumption) -> None:
        """Merges the decisions durably."""
        newest = resumption if self._is_successor(resumption) else self.resumption
        content = _Content(self.revoked.union(revoked), newest)
        write_checked(self._path, [msgspec.json.encode(content)])
        self._content = content

    def _is_successor(self, resumption: Resumption) -> bool:
        return resumption != self.resumption and resumption.includes(self.resumption.generation)
