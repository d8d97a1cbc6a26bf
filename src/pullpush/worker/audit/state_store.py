"""The starting states that a worker keeps on its local disk, for auditors and for its own next round."""

import contextlib
import logging
import shutil
from collections.abc import Container, Mapping
from pathlib import Path
from typing import NamedTuple

from pullpush.algorithm.audit.picks import RETAINED_STATE_COUNT
from pullpush.protocol.layout import Array
from pullpush.worker.audit.state_file import StateWriter, read_state
from pullpush.worker.state import CarriedState

_logger = logging.getLogger(__name__)


class StoredState(NamedTuple):
    """A file named `<round>-<previous_nonce>-<state_hash>.state`."""

    round: int
    previous_nonce: str
    """The nonce of the sealed contribution that produced the state."""
    state_hash: str
    path: Path


class StateStore:
    """The state files of one worker. No method raises OSError: without files a worker resets and misses audits.

    The files are not fsynced. They survive a killed process, and a state that a power loss damages counts as missing.
    """

    def __init__(self, worker_directory: Path, run_id: str) -> None:
        self._directory = worker_directory / run_id
        self._temporary_path = self._directory / "incomplete"
        self._restart_path = self._directory / "restarted-after"
        self._writer = StateWriter(self._temporary_path)
        self._has_warned = False
        for other in worker_directory.glob("*"):
            if other != self._directory:
                shutil.rmtree(other, ignore_errors=True)

    def list_states(self) -> list[StoredState]:
        """Returns the stored states, oldest first."""
        names = ((path.stem.split("-"), path) for path in self._directory.glob("[0-9]*-*-*.state"))
        return sorted(StoredState(int(fields[0]), fields[1], fields[2], path) for fields, path in names)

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
        try:
            others = [stored for stored in self.list_states() if stored.path != path]
            sealed = [
                other for other in others if other.round < round_number and other.previous_nonce != previous_nonce
            ]
            if not writer.error:
                self._temporary_path.replace(path)
            for other in others:
                if other not in sealed[1 - RETAINED_STATE_COUNT :] and (
                    other.round not in retained_rounds or other not in sealed
                ):
                    self._recycle_file(other.path)
            if writer.error:
                raise writer.error
        except OSError as error:
            if not self._has_warned:
                self._has_warned = True
                _logger.warning("cannot store a state in %s, so this worker will fail audits: %s", path.parent, error)
        return state_hash

    def load_successor(self, previous_nonce: str, round_number: int) -> CarriedState | None:
        """Returns the state with which `round_number` follows the contribution `previous_nonce`, if it is intact."""
        for stored in self.list_states():
            if stored.previous_nonce == previous_nonce and stored.round <= round_number:
                with contextlib.suppress(OSError, ValueError):
                    state = read_state(stored.path)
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
        shutil.rmtree(self._directory.parent, ignore_errors=True)

    def _recycle_file(self, path: Path) -> None:
        """Keeps `path` for the next state to overwrite.

        Unlinks first, since ext4 flushes a file renamed over another.
        """
        self._temporary_path.unlink(missing_ok=True)
        path.rename(self._temporary_path)
