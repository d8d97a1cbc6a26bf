"""The commit log of a run on one machine: a SQLite file that its coordinators and replicas share."""

import asyncio
import sqlite3
import threading
import time
from collections.abc import Set
from pathlib import Path
from typing import Any

from pullpush.errors import IntegrityError, UnavailableError
from pullpush.files import create_directory
from pullpush.protocol.records import Record
from pullpush.server.commit_log.interface import LEASE_SECONDS, CommitLog, decode_head, encode_head, get_head_id

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS log (id INTEGER PRIMARY KEY, leader, epoch, renewed_at, head_id, head);
CREATE TABLE IF NOT EXISTS revoked (worker INTEGER PRIMARY KEY);
INSERT OR IGNORE INTO log VALUES (0, NULL, 0, 0, '', NULL);
"""


class SqliteLog(CommitLog):
    """Each change is one statement, and so one transaction. The lease uses the machine's monotonic clock."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._connection: sqlite3.Connection | None = None

    async def _execute_statement(self, statement: str, *parameters: object) -> tuple[list[Any], bool]:
        """Returns the selected rows, and whether a row was changed."""

        def execute_with_lock() -> tuple[list[Any], bool]:
            with self._lock:
                if self._connection is None:
                    create_directory(self._path.parent)
                    connection = sqlite3.connect(self._path, timeout=2, isolation_level=None, check_same_thread=False)
                    connection.executescript(_SCHEMA)
                    self._connection = connection
                cursor = self._connection.execute(statement, parameters)
                return cursor.fetchall(), cursor.rowcount > 0

        try:
            return await asyncio.to_thread(execute_with_lock)
        except (sqlite3.OperationalError, OSError) as error:
            raise UnavailableError(f"the commit log {self._path} is unavailable: {error}") from error
        except sqlite3.DatabaseError as error:
            raise self._create_damage_error(error) from error

    def _create_damage_error(self, cause: Exception) -> UnavailableError:
        return UnavailableError(
            f"the commit log {self._path} is damaged ({cause}); stop the run and delete {self._path.name}*, "
            "and the next leader restores the head from the replicas"
        )

    async def acquire_leadership(self, name: str, lost: Set[str]) -> int | None:
        [(leader, epoch, renewed_at)], _ = await self._execute_statement("SELECT leader, epoch, renewed_at FROM log")
        now = time.monotonic()
        # abs() also expires a lease from before a reboot, when the monotonic clock was ahead.
        if leader not in (None, name, *lost) and abs(now - renewed_at) <= LEASE_SECONDS:
            return None
        _, is_acquired = await self._execute_statement(
            "UPDATE log SET leader = ?, epoch = epoch + 1, renewed_at = ? WHERE epoch = ?", name, now, epoch
        )
        return int(epoch) + 1 if is_acquired else None

    async def renew_leadership(self, epoch: int) -> bool:
        _, is_renewed = await self._execute_statement(
            "UPDATE log SET renewed_at = ? WHERE epoch = ?", time.monotonic(), epoch
        )
        return is_renewed

    async def is_leading(self, epoch: int) -> bool:
        rows, _ = await self._execute_statement("SELECT 1 FROM log WHERE epoch = ?", epoch)
        return bool(rows)

    async def read_head(self) -> Record | None:
        [(head,)], _ = await self._execute_statement("SELECT head FROM log")
        try:
            return decode_head(head) if head else None
        except IntegrityError as error:
            raise self._create_damage_error(error) from None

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

    async def read_revoked(self) -> set[int]:
        rows, _ = await self._execute_statement("SELECT worker FROM revoked")
        return {worker for (worker,) in rows}

    async def add_revoked(self, epoch: int, workers: Set[int]) -> None:
        rows = ", ".join(["(?)"] * len(workers))
        _, is_stored = await self._execute_statement(
            f"INSERT OR REPLACE INTO revoked SELECT column1 FROM (VALUES {rows}), log WHERE epoch = ?", *workers, epoch
        )
        if not is_stored:
            raise UnavailableError(f"the commit log refused a revocation from epoch {epoch}")
