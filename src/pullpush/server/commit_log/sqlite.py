"""The commit log of a run on one machine: a SQLite file that its coordinators and replicas share."""

import asyncio
import contextlib
import logging
import sqlite3
import threading
import time
import zlib
from collections.abc import Callable, Set
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from pullpush.errors import IntegrityError, UnavailableError
from pullpush.files import check_pinned_paths, create_directory
from pullpush.protocol.messages import RunFailure
from pullpush.protocol.records import Record
from pullpush.protocol.roster import Dismissal, Revocation
from pullpush.server.commit_log.interface import (
    LEASE_SECONDS,
    CommitLog,
    DeposedError,
    decode_failure,
    decode_head,
    decode_revocation,
    encode_failure,
    encode_head,
    encode_revocation,
    get_head_id,
)

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS log (id INTEGER PRIMARY KEY, leader, epoch, renewed_at, head_id, head);
CREATE TABLE IF NOT EXISTS revoked (worker INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS revocations AS SELECT worker, ~worker AS complement FROM revoked;
CREATE TABLE IF NOT EXISTS failure (id INTEGER PRIMARY KEY, content);
INSERT OR IGNORE INTO log VALUES (0, NULL, {first_epoch}, 0, '', NULL);
"""
"""The table `revoked` is from release 0.1.0. `revocations` replaces it, and has a column that reveals damage."""
_EPOCHS_PER_FILE = 10**9
"""Each file has its own range of epochs, so that a new file fences the leader of a damaged one."""
_DAMAGE_CODES = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
"""A damaged header or schema gives SQLITE_ERROR or SQLITE_READONLY."""

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class _Row(NamedTuple):
    leader: str | None
    epoch: int
    renewed_at: float
    head_id: str
    head: bytes | None


def _read_row(connection: sqlite3.Connection) -> tuple[_Row, Record | None]:
    """Returns the log's only row and its head. Raises IntegrityError if they are damaged."""
    rows = connection.execute("SELECT leader, epoch, renewed_at, head_id, head FROM log").fetchall()
    try:
        [row] = msgspec.convert(rows, tuple[_Row])
    except msgspec.ValidationError as error:
        raise IntegrityError(str(error)) from None
    head = decode_head(row.head) if row.head else None
    if row.head_id != get_head_id(head):
        raise IntegrityError(f"the head's id is not {get_head_id(head)!r}")
    return row, head


def _compute_complement(revocation: str | int) -> int:
    return ~(zlib.crc32(revocation.encode()) if isinstance(revocation, str) else revocation)


def _read_revoked(connection: sqlite3.Connection) -> set[Revocation]:
    """Returns the revocations. Raises IntegrityError for a damaged row, since a wrong revocation is permanent."""
    rows = connection.execute("SELECT worker, complement FROM revocations").fetchall()
    revocations = [value.decode(errors="replace") if isinstance(value, bytes) else value for value, _ in rows]
    for revocation, (_, complement) in zip(revocations, rows, strict=True):
        if not isinstance(revocation, int | str) or complement != _compute_complement(revocation):
            raise IntegrityError("a revocation differs from its complement")
    return {decode_revocation(value) if str(value).startswith("!") else value for value in revocations}


class SqliteLog(CommitLog):
    """The commit log in SQLite. Each change is one statement. The lease uses the machine's monotonic clock.

    A damaged file is left unchanged. The process that finds the damage creates its successor, `<path>.1`, `<path>.2`
    and so on, to which every process then moves. The next leader restores the head from the replicas.
    """

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._file_index = 0
        self._lock = threading.Lock()
        self._connection: sqlite3.Connection | None = None

    def _get_file_path(self, index: int) -> Path:
        return self._path.with_name(f"{self._path.name}.{index}") if index else self._path

    def _open_newest_file(self) -> sqlite3.Connection:
        while self._get_file_path(self._file_index + 1).exists():
            self._file_index += 1
            self._connection = None
        if self._connection is None:
            create_directory(self._path.parent)
            path = self._get_file_path(self._file_index)
            connection = sqlite3.connect(path, timeout=2, isolation_level=None, check_same_thread=False)
            connection.text_factory = lambda text: text.decode(errors="replace")
            connection.executescript(_SCHEMA.format(first_epoch=self._file_index * _EPOCHS_PER_FILE))
            self._connection = connection
        return self._connection

    async def _run_query(self, query: Callable[[sqlite3.Connection], _Result]) -> _Result:
        def run_with_lock() -> _Result:
            with self._lock:
                try:
                    result = query(self._open_newest_file())
                except (sqlite3.Error, IntegrityError, UnicodeError) as error:
                    code = getattr(error, "sqlite_errorcode", None)
                    if isinstance(error, sqlite3.Error) and (code or 0) & 0xFF not in _DAMAGE_CODES:
                        raise
                    _logger.warning("replacing the damaged %s: %s", self._get_file_path(self._file_index), error)
                    check_pinned_paths()
                    # Never opens an existing file, since closing that descriptor would drop this process's locks on it.
                    with contextlib.suppress(FileExistsError):
                        self._get_file_path(self._file_index + 1).touch(exist_ok=False)
                    return query(self._open_newest_file())
                if self._get_file_path(self._file_index + 1).exists():
                    raise UnavailableError(f"the commit log {self._path} was replaced during a request")
                return result

        try:
            return await asyncio.to_thread(run_with_lock)
        except (sqlite3.Error, OSError, IntegrityError) as error:
            raise UnavailableError(f"the commit log {self._path} is unavailable: {error}") from error

    async def _execute_statement(self, statement: str, *parameters: object) -> tuple[list[Any], bool]:
        """Returns the selected rows, and whether a row was changed."""

        def execute(connection: sqlite3.Connection) -> tuple[list[Any], bool]:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall(), cursor.rowcount > 0

        return await self._run_query(execute)

    async def acquire_leadership(self, name: str, lost: Set[str]) -> int | None:
        (leader, epoch, renewed_at, _, _), _ = await self._run_query(_read_row)
        now = time.monotonic()
        # abs() also expires a lease from before a reboot, when the monotonic clock was ahead.
        is_expired = abs(now - renewed_at) > self._compute_expiry_factor(leader) * LEASE_SECONDS
        if leader not in (None, name, *lost) and not is_expired:
            return None
        _, is_acquired = await self._execute_statement(
            "UPDATE log SET leader = ?, epoch = epoch + 1, renewed_at = ? WHERE epoch = ?", name, now, epoch
        )
        return epoch + 1 if is_acquired else None

    async def renew_leadership(self, epoch: int) -> bool:
        _, is_renewed = await self._execute_statement(
            "UPDATE log SET renewed_at = ? WHERE epoch = ?", time.monotonic(), epoch
        )
        return is_renewed

    async def is_leading(self, epoch: int) -> bool:
        rows, _ = await self._execute_statement("SELECT 1 FROM log WHERE epoch = ?", epoch)
        return bool(rows)

    async def read_head(self) -> Record | None:
        _, head = await self._run_query(_read_row)
        return head

    async def swap_head(self, epoch: int, expected: Record | None, record: Record) -> bool:
        _, is_swapped = await self._execute_statement(
            "UPDATE log SET head_id = ?, head = ? WHERE head_id = ? OR (epoch = ? AND head_id = ?)",
            get_head_id(record),
            encode_head(record),
            get_head_id(record),
            epoch,
            get_head_id(expected),
        )
        return is_swapped

    async def read_revoked(self) -> set[Revocation]:
        return await self._run_query(_read_revoked)

    async def add_revoked(self, epoch: int, revocations: Set[Revocation]) -> None:
        # A host is a blob, since the column would convert a name that consists of digits to a number.
        values = [encode_revocation(value) if isinstance(value, Dismissal) else value for value in revocations]
        rows = [(value.encode() if isinstance(value, str) else value, _compute_complement(value)) for value in values]
        _, is_stored = await self._execute_statement(
            f"INSERT INTO revocations SELECT column1, column2 FROM (VALUES {', '.join(['(?, ?)'] * len(rows))}), log "
            "WHERE epoch = ?",
            *(value for row in rows for value in row),
            epoch,
        )
        if not is_stored:
            raise UnavailableError(f"the commit log refused a revocation from epoch {epoch}")

    async def read_failure(self) -> RunFailure | None:
        rows, _ = await self._execute_statement("SELECT content FROM failure")
        return decode_failure(rows[0][0]) if rows else None

    async def write_failure(self, epoch: int, failure: RunFailure) -> None:
        _, is_stored = await self._execute_statement(
            "INSERT OR REPLACE INTO failure SELECT 0, ? FROM log WHERE epoch = ?", encode_failure(failure), epoch
        )
        if not is_stored:
            raise DeposedError(f"the commit log refused a failure from epoch {epoch}")
