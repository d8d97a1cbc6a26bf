"""The newest commit that a worker has begun to download, kept across restarts. See journal/chain-mark.md."""

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec
from msgspec import Struct

from pullpush.config import Config
from pullpush.errors import IntegrityError, RefusedError
from pullpush.files import append_digest, compute_hash, read_checked, write_in_place
from pullpush.protocol.messages import Announcement, JoinReply, WorkerReport
from pullpush.protocol.records import NO_RESUMPTION, AttemptId, Commit, Resumption
from pullpush.transport.credentials import AUTHORITY, find_worker_identity, get_credentials_path
from pullpush.worker.connection import Connection

_RETRY_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class _Mark(Struct, frozen=True):
    authority_hash: str
    """Identifies the run by its certificate authority, since servers that restart on empty disks draw a new run id."""
    commit_id: AttemptId
    model_hash: str
    resumption: Resumption
    """The newest resumption when the commit was the head. A later resumption clears the mark."""


class ChainMark:
    """Keeps a worker out of a history that lacks a commit that its host has verified. No method raises OSError.

    The marks of all the host's indices count, since servers with old disks may give a spare another index.
    """

    def __init__(self, config: Config, index: int, directory: Path) -> None:
        self._path = directory / find_worker_identity(config, index).name / f"worker-{index}"
        self._authority_hash = compute_hash(get_credentials_path(config, f"{AUTHORITY}.pem").read_bytes())
        self._has_warned = False

    async def join_run(self, connection: Connection) -> JoinReply:
        """Joins once the leader's history has each marked commit that the operator's `resume` has not cleared."""
        marks = self._load_marks()
        has_logged = False
        while True:
            generation = (await connection.wait_for_head(0)).generation
            valid_marks = [mark for mark in marks if mark.resumption.knows_generation(generation)]
            if not valid_marks:
                return await connection.join_run()
            with contextlib.suppress(RefusedError):
                for mark in valid_marks:
                    reply = await connection.join_run(mark.commit_id, is_fork_fatal=False)
                return reply
            if not has_logged:
                _logger.warning(
                    "worker %d has verified round %d with the model hash %s, which the servers' history lacks; it "
                    "waits for the replicas that hold that round, or for `pullpush resume`",
                    connection.index,
                    mark.commit_id.round,
                    mark.model_hash,
                )
            has_logged = True
            await connection.send_report(WorkerReport("forked", mark.commit_id.round))
            await asyncio.sleep(_RETRY_SECONDS)

    def save_commit(self, commit: Commit, announcement: Announcement | None) -> None:
        """Marks `commit` if it is the announced head. A `resume` may already have discarded any other commit."""
        if commit.round == 0 or announcement is None or announcement.head != commit:
            return
        mark = _Mark(self._authority_hash, commit.id, commit.model_hash, announcement.resumption or NO_RESUMPTION)
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            write_in_place(self._path, append_digest([msgspec.json.encode(mark)]))
        except OSError as error:
            if not self._has_warned:
                _logger.warning("cannot store the newest verified round: %s", error)
            self._has_warned = True

    def _load_marks(self) -> list[_Mark]:
        """Returns the host's newest mark of each generation, skipping marks that are damaged or from another run."""
        marks = []
        for path in self._path.parent.glob("worker-*"):
            with contextlib.suppress(IntegrityError):
                marks.append(msgspec.json.decode(read_checked(path).data, type=_Mark))
        marks.sort(key=lambda mark: mark.commit_id)
        own_marks = (mark for mark in marks if mark.authority_hash == self._authority_hash)
        return list({mark.resumption.generation: mark for mark in own_marks}.values())
