"""The membership that a replica's cluster file proposes, and the round in which the replica saw it change."""

import contextlib
from pathlib import Path

import msgspec

from pullpush.config import Config
from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.membership import FileVersion, Membership
from pullpush.storage.store import Store


class MembershipProposal:
    """A host that is restored from an image gets this file back with its cluster file, and so reports no edit."""

    def __init__(self, directory: Path, config: Config) -> None:
        self._path = directory / "proposal"
        self._config = config
        self._membership = Membership.from_config(config)
        self._stored: tuple[Membership, int] | None = None
        with contextlib.suppress(IntegrityError):
            self._stored = msgspec.json.decode(read_checked(self._path).data, type=tuple[Membership, int])
        self._seen = self._stored or (self._membership, 0)
        # The disk may be an old image, so an edit from before this start is as old as the disk's last round.
        self._record_edit(Store(directory).find_last_round() + 1)

    @property
    def is_stored(self) -> bool:
        """Whether the disk has the newest edit."""
        return self._stored == self._seen

    def resolve_membership(self, config: Config, open_round: int | None) -> tuple[Membership, FileVersion]:
        """Returns what `config` proposes, and its version. `open_round` is None until the replica is ready."""
        if config is not self._config:
            self._config = config
            self._membership = Membership.from_config(config)
        if open_round is not None:
            self._record_edit(open_round)
        return self._membership, FileVersion(config.run.revision or 0, self._seen[1])

    def _record_edit(self, open_round: int) -> None:
        """The round never decreases, even after `pullpush resume`, and 0 means that there was no edit."""
        if self._membership != self._seen[0]:
            self._seen = self._membership, max(open_round, self._seen[1], 1)

    def store_edit(self) -> None:
        """Stores the newest edit durably."""
        seen = self._seen
        write_checked(self._path, [msgspec.json.encode(seen)])
        self._stored = seen
