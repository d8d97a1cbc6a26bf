"""The commit log of a run on one machine: a SQLite file that its coordinators and replicas share."""

import asyncio
import sqlite3
import threading
import time
from collections.abc import Set
from pathlib import Path
from typing import Any

import msgspec

from pullpush.errors import UnavailableError
from pullpush.protocol.files import create_directory
from pullpush.protocol.records import Record
from pullpush.server.commit_log import LEASE_SECONDS, CommitLog, get_head_id

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS log (id INTEGER PRIMARY KEY, leader, epoch, renewed_at, head_id, head);
CREATE TABLE IF NOT EXISTS revoked (worker INTEGER PRIMARY KEY);
INSERT OR IGNORE INTO log VALUES (0, NULL, 0, 0, '', NULL);
"""


class SqliteLog(CommitLog):
    """Each operation is one statement, and so one transaction. The lease uses the machine's monotonic clock."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._connection: sqlite3.Connection | None = None

    async def _execute(self, statement: str, *parameters: object) -> list[Any]:
        def execute() -> list[Any]:
            with self._lock:
                if self._connection is None:
                    create_directory(self._path.parent)
                    connection = sqlite3.connect(self._path, timeout=2, isolation_level=None, check_same_thread=False)
                    connection.executescript(_SCHEMA)
                    self._connection = connection
                return self._connection.execute(statement, parameters).fetchall()

        try:
            return await asyncio.to_thread(execute)
        except (sqlite3.Error, OSError) as error:
            raise UnavailableError(f"the commit log {self._path} is unavailable: {error}") from error

    async def acquire_leadership(self, name: str, lost: Set[str]) -> int | None:
        rows = await self._execute(
            # abs() also expires a lease from before a reboot, when the monotonic clock was ahead.
            "UPDATE log SET leader = ?1, epoch = epoch + 1, renewed_at = ?2 "
            "WHERE leader IS NULL OR leader IN (SELECT value FROM json_each(?4)) OR abs(?2 - renewed_at) > ?3 "
            "RETURNING epoch",
            name,
            time.monotonic(),
            LEASE_SECONDS,
            msgspec.json.encode([name, *lost]).decode(),
        )
        return int(rows[0][0]) if rows else None

    async def renew_leadership(self, epoch: int) -> bool:
        return bool(
            await self._execute("UPDATE log SET renewed_at = ? WHERE epoch = ? RETURNING 1", time.monotonic(), epoch)
        )

    async def read_head(self) -> Record | None:
        [(head,)] = await self._execute("SELECT head FROM log")
        return msgspec.json.decode(head, type=Record) if head else None

    async def swap_head(self, epoch: int, expected: Record | None, record: Record) -> bool:
        rows = await self._execute(
            "UPDATE log SET head_id = ?1, head = ?2 WHERE head_id = ?1 OR (epoch = ?3 AND head_id = ?4) RETURNING 1",
            get_head_id(record),
            msgspec.json.encode(record),
            epoch,
            get_head_id(expected),
        )
        return bool(rows)

    async def read_revoked(self) -> set[int]:
        return {worker for (worker,) in await self._execute("SELECT worker FROM revoked")}

    async def add_revoked(self, worker: int) -> None:
        await self._execute("INSERT OR IGNORE INTO revoked VALUES (?)", worker)
