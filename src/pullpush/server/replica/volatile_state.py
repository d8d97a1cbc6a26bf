"""State that outlives a replica's process, but not its launcher. See journal/bugs/loss-1-two-etcd-clusters.md.

The state is in an unlinked file, so unlike a disk it cannot be restored to older content.
"""

import contextlib
import os
import zlib

import msgspec

from pullpush.protocol.log_id import LogId
from pullpush.protocol.name_claims import NameClaim
from pullpush.server.replica.membership_register import RegisterState

DESCRIPTOR_VARIABLE = "PULLPUSH_VOLATILE_STATE_FD"


class VolatileState(msgspec.Struct, frozen=True):
    """The values that a replica has acknowledged, and that a single ready peer may have missed."""

    log_id: LogId
    register: RegisterState
    claim: NameClaim | None = None
    """This machine's claim to the replica's name. Unlike a file on a disk, it is never copied to another machine."""
    known_claims: tuple[NameClaim, ...] = ()


class VolatileStateFile:
    """The file that the launcher passes in DESCRIPTOR_VARIABLE. `state` is None if it is absent, empty or partial."""

    def __init__(self) -> None:
        self._descriptor = int(os.environ.get(DESCRIPTOR_VARIABLE, -1))
        self.state: VolatileState | None = None
        with contextlib.suppress(OSError, zlib.error):
            content = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0)
            self.state = msgspec.json.decode(zlib.decompress(content), type=VolatileState)

    def write_state(self, state: VolatileState) -> None:
        """Replaces the content. An interrupted or failed write leaves no valid state, never the previous one."""
        if state != self.state:
            self.state = state
            content = zlib.compress(msgspec.json.encode(state))
            with contextlib.suppress(OSError):
                os.ftruncate(self._descriptor, 0)
                os.pwrite(self._descriptor, content, 0)
