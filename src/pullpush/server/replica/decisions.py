"""The operator's decisions that are in no record yet, as one replica stores them."""

import contextlib
from collections.abc import Set
from pathlib import Path

import msgspec

from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.records import NO_RESUMPTION, Resumption
from pullpush.protocol.roster import Revocation
from pullpush.storage.archive import read_archived_revocations
from pullpush.storage.store import Store


class _Content(msgspec.Struct, frozen=True):
    revoked: frozenset[Revocation] = frozenset()
    resumption: Resumption = NO_RESUMPTION
    holds: frozenset[Resumption] = frozenset()
    was_held: bool = False
    """Whether this replica held its head for `resumption`. False if it copied the resumption from a peer."""
    dropped_generations: frozenset[int] = frozenset()


class OperatorDecisions:
    """The revoked hosts and the newest resumption. Replicas merge each other's."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "decisions"
        self._content = _Content()
        with contextlib.suppress(IntegrityError):  # The peers have copies.
            self._content = msgspec.json.decode(read_checked(self._path).data, type=_Content)
        with contextlib.suppress(IntegrityError):  # The directory may have been restored from an archive.
            revoked = self.revoked.union(read_archived_revocations(Store(directory)))
            self._content = msgspec.structs.replace(self._content, revoked=revoked)

    @property
    def revoked(self) -> frozenset[Revocation]:
        """The revoked hosts."""
        return self._content.revoked

    @property
    def resumption(self) -> Resumption:
        """The newest resumption."""
        return self._content.resumption

    @property
    def holds(self) -> frozenset[Resumption]:
        """The pending resumptions, which may be final on a peer. This replica stores no round that they discard."""
        return self._content.holds

    @property
    def held_generations(self) -> tuple[int, ...]:
        """The generations of `holds`, and of `resumption` if this replica held its head for it."""
        held = (*self.holds, self.resumption) if self._content.was_held else self.holds
        return tuple(resumption.generation for resumption in held)

    @property
    def dropped_generations(self) -> frozenset[int]:
        """The generations of the resumptions that `replace_resumption` has replaced."""
        return self._content.dropped_generations

    def is_new(self, revoked: Set[Revocation], resumption: Resumption) -> bool:
        """Returns whether `merge_decisions` would change anything."""
        return self._merge_content(revoked, resumption) != self._content

    def merge_decisions(self, revoked: Set[Revocation], resumption: Resumption) -> None:
        """Merges the decisions durably."""
        self._write_content(self._merge_content(revoked, resumption))

    def replace_resumption(self, resumption: Resumption) -> None:
        """Durably replaces a resumption that the run has overtaken. See `ReplicaView.overtaken_generations`."""
        dropped_generations = self.dropped_generations | {self.resumption.generation}
        self._write_content(_Content(self.revoked, resumption, self.holds, dropped_generations=dropped_generations))

    def set_holds(self, holds: frozenset[Resumption]) -> None:
        """Replaces `holds` durably."""
        self._write_content(msgspec.structs.replace(self._content, holds=holds))

    def _merge_content(self, revoked: Set[Revocation], resumption: Resumption) -> _Content:
        newest = self.resumption
        if resumption.knows_generation(newest.generation):
            newest = resumption.add_superseded(newest.superseded or ())
        holds = frozenset(hold for hold in self.holds if not newest.knows_generation(hold.generation))
        was_held = newest.generation in self.held_generations
        return _Content(self.revoked.union(revoked), newest, holds, was_held, self.dropped_generations)

    def _write_content(self, content: _Content) -> None:
        write_checked(self._path, [msgspec.json.encode(content)])
        self._content = content
