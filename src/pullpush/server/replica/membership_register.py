"""A replica's part in storing the membership: a Paxos acceptor. See journal/committed-membership.md."""

import contextlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from pullpush.errors import IntegrityError, RefusedError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.membership import NO_BALLOT, AcceptedMembership, Ballot
from pullpush.protocol.records import Record, Resumption
from pullpush.protocol.replica_view import find_newest_accepted


class RegisterState(msgspec.Struct, frozen=True):
    """The content of the file `membership` in a replica's directory."""

    promised: Ballot = NO_BALLOT
    accepted: AcceptedMembership | None = None
    ready_move_count: int | None = None
    """The `move_count` of the replica's entry when this directory was last ready, or None if it never was."""

    def merge_state(
        self, promised: Ballot, accepted: AcceptedMembership | None, resumption: Resumption
    ) -> "RegisterState":
        """Returns this state with the higher promise and the newer membership."""
        newest = find_newest_accepted([self.accepted, accepted], resumption)
        return replace(self, promised=max(self.promised, promised), accepted=newest)


def read_register_state(directory: Path) -> RegisterState | None:
    """Returns None if the file is missing or damaged."""
    with contextlib.suppress(IntegrityError):
        return msgspec.json.decode(read_checked(directory / "membership").data, type=RegisterState)
    return None


class MembershipRegister:
    """The stored Paxos state. Call the methods that write in a thread, under the chain's lock."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._stored = read_register_state(directory)
        self.state = self._stored or RegisterState()

    def check_ballot(self, ballot: Ballot) -> None:
        """Raises RefusedError if a later leader has a promise."""
        if ballot < self.state.promised:
            raise RefusedError("conflict", f"the leader of epoch {self.state.promised.epoch} has taken over")

    def adopt_directory(self, name: str, head: Record | None) -> None:
        """Infers `ready_move_count` from `head` in a directory from an archive or an earlier release."""
        if self._stored is None and head and self.state.ready_move_count is None:
            self.state = replace(self.state, ready_move_count=head.get_move_count(name))

    @property
    def is_stored(self) -> bool:
        """Whether the disk has `state`."""
        return self.state == self._stored

    def store_state(self, state: RegisterState) -> None:
        """Replaces `state` durably. Raises OSError, and changes nothing, if the disk does not allow that."""
        if state != self._stored:
            write_checked(self._directory / "membership", [msgspec.json.encode(state)])
        self.state = self._stored = state

    def set_state(self, state: RegisterState) -> None:
        """Like `store_state`, but ignores errors. A failed write looks like an old disk, which no replica trusts."""
        self.state = state
        with contextlib.suppress(OSError):
            self.store_state(state)
