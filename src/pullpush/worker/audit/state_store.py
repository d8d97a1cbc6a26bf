"""The starting states that a worker keeps on its local disk, for auditors and for its own next round."""

import contextlib
import io
import logging
import os
import shutil
import threading
from collections.abc import Container, Mapping
from pathlib import Path
from typing import BinaryIO, NamedTuple

from pullpush.algorithm.audit.picks import RETAINED_STATE_COUNT
from pullpush.files import sync_directory
from pullpush.protocol.layout import Array
from pullpush.worker.audit.state_file import StateWriter, read_safetensors_pieces, read_state
from pullpush.worker.state import CarriedState

_logger = logging.getLogger(__name__)


class StoredState(NamedTuple):
    """A file named `<round>-<previous_nonce>-<state_hash>.state`."""

    round: int
    previous_nonce: str
    """The nonce of the sealed contribution that produced the state."""
    state_hash: str
    path: Path
    content: bytes | None = None
    """The file's bytes, if it could not be written."""

    def open_file(self) -> BinaryIO:
        """Returns the file for reading. Raises OSError."""
        return self.path.open("rb") if self.content is None else io.BytesIO(self.content)

    def read_state(self) -> CarriedState:
        """Raises OSError or ValueError if the file is damaged; the caller checks the hash."""
        if self.content is None:
            return read_state(self.path)
        return CarriedState.from_bytes(b"".join(read_safetensors_pieces(self.open_file())))


class StateStore:
    """The state files of one worker. No method raises OSError: a state that cannot be written stays in memory."""

    def __init__(self, worker_directory: Path, run_id: str) -> None:
        self._directory = worker_directory / run_id
        self._temporary_path = self._directory / "incomplete"
        self._restart_path = self._directory / "restarted-after"
        self._writer = StateWriter(self._temporary_path)
        self._unwritten: dict[Path, bytes] = {}
        """Replaced as a whole, since other threads read it."""
        self._unsynced: set[Path] = set()
        self._sync_lock = threading.Lock()
        self._has_warned = False
        for other in worker_directory.glob("*"):
            if other != self._directory:
                shutil.rmtree(other, ignore_errors=True)

    def list_states(self) -> list[StoredState]:
        """Returns the stored states, oldest first."""
        unwritten = self._unwritten
        names = ((path.stem.split("-"), path) for path in {*self._directory.glob("[0-9]*-*-*.state"), *unwritten})
        return sorted(
            StoredState(int(parts[0]), parts[1], parts[2], path, unwritten.get(path)) for parts, path in names
        )

    def stage_arrays(self, arrays: Mapping[str, Array]) -> None:
        """Hashes and writes a part of the next state. `save_state` does not read those array objects again."""
        self._writer = StateWriter(self._temporary_path)
        self._writer.add_arrays(arrays)

    def save_state(
        self, state: CarriedState, round_number: int, previous_nonce: str, retained_rounds: Container[int]
    ) -> str:
        """Stores the starting state of `round_number` and returns its hash. Deletes the states that no audit needs.

        An earlier state with the same `previous_nonce` belongs to a round that was not sealed.
        """
        writer, self._writer = self._writer, StateWriter(self._temporary_path)
        state_hash = writer.finish(state)
        path = self._directory / f"{round_number}-{previous_nonce}-{state_hash}.state"
        others = [stored for stored in self.list_states() if stored.path != path]
        sealed = [other for other in others if other.round < round_number and other.previous_nonce != previous_nonce]
        if not writer.error:
            try:
                self._temporary_path.replace(path)
                self._unsynced.add(path)
            except OSError as error:
                writer.move_to_memory(error)
        if writer.error:
            self._unwritten = self._unwritten | {path: writer.buffer.getvalue()}
            if not self._has_warned:
                self._has_warned = True
                _logger.warning("cannot write to %s, so states stay in memory: %s", path.parent, writer.error)
        for other in others:
            if other not in sealed[1 - RETAINED_STATE_COUNT :] and (
                other.round not in retained_rounds or other not in sealed
            ):
                self._recycle_file(other.path)
        return state_hash

    def sync_states(self) -> None:
        """Makes the stored states survive a power loss. Returns at once if another thread is doing so."""
        if not self._sync_lock.acquire(blocking=False):
            return
        while self._unsynced:
            with contextlib.suppress(OSError), self._unsynced.pop().open("rb") as file:
                os.fsync(file.fileno())
                sync_directory(self._directory)
        self._sync_lock.release()

    def load_successor(self, previous_nonce: str, round_number: int) -> CarriedState | None:
        """Returns the state with which `round_number` follows the contribution `previous_nonce`, if it is intact."""
        for stored in self.list_states():
            if stored.previous_nonce == previous_nonce and stored.round <= round_number:
                with contextlib.suppress(OSError, ValueError):
                    state = stored.read_state()
                    if state.compute_hash() == stored.state_hash:
                        return state if stored.round == round_number else state.drop_offset()
        return None

    def register_restart(self, previous_nonce: str) -> bool:
        """Returns whether this is the first restart after the contribution `previous_nonce`.

        A state determines the next batch, so reusing a state on which the script crashes would end every restart.
        """
        with contextlib.suppress(OSError):
            if not self._restart_path.exists() or self._restart_path.read_bytes() != previous_nonce.encode():
                self._restart_path.write_text(previous_nonce)
                return True
        return False

    def remove_files(self) -> None:
        """Deletes all states."""
        self._unwritten = {}
        shutil.rmtree(self._directory.parent, ignore_errors=True)

    def _recycle_file(self, path: Path) -> None:
        """Keeps `path` for the next state to overwrite.

        Unlinks first, since ext4 flushes a file renamed over another.
        """
        self._unwritten = {key: content for key, content in self._unwritten.items() if key != path}
        with contextlib.suppress(OSError):
            if path.exists():
                self._temporary_path.unlink(missing_ok=True)
                path.rename(self._temporary_path)
