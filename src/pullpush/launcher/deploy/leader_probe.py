"""Asks the leader, with a worker's identity, whether a host's workers are still needed."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

from pullpush.client.operations import call_leader
from pullpush.config import Config
from pullpush.errors import ConfigError, CrashLoopError, OverdueError, RefusedError, RunFailedError, UnavailableError
from pullpush.logs import log_event
from pullpush.protocol import routes
from pullpush.protocol.messages import Announcement
from pullpush.protocol.records import Commit
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity

OVERDUE_INTERVAL_SECONDS = 300.0


class _RevokedError(RunFailedError):
    """The run goes on without this worker."""


def is_worker_needed(cluster_file: Path, index: int) -> bool:
    """Returns whether to restart an exited worker. Raises RunFailedError if the run has failed."""
    try:
        head = _read_head(cluster_file, index)
    except _RevokedError as error:
        log_event(f"{error}, so it is not restarted")
        return False
    return not (head and head.is_final)


def check_early_exit(config: Config, indices: Sequence[int]) -> None:
    """Raises CrashLoopError if the run is unfinished, and has no quorum without the exited workers `indices`."""
    remaining_count = config.worker_count - len(config.revoked_workers.union(indices))
    with contextlib.suppress(_RevokedError):
        if remaining_count < config.quorum and (head := _read_head(config.path, indices[0])) and not head.is_final:
            raise CrashLoopError(
                f"this host's workers exited with code 0 before the run ended, after round {head.round}, which leaves "
                f"{remaining_count} workers for a quorum of {config.quorum}; let the script's loop run to its end"
            )


class OverdueMonitor:
    """Detects a run that is stalled after `run.finish_by`. A clock that is ahead cannot stop a run that commits."""

    def __init__(self, cluster_file: Path, indices: Sequence[int]) -> None:
        self._cluster_file = cluster_file
        self._indices = indices
        self._checked_at = time.monotonic()
        self._unanswered_count = 0
        self._has_previous_head = False
        self._previous_head: Commit | None = None
        """From the previous check after the deadline; None if no leader answered it."""

    def poll(self) -> None:
        """Raises OverdueError if two checks after the deadline, OVERDUE_INTERVAL_SECONDS apart, show no commit."""
        is_final = self._previous_head is not None and self._previous_head.is_final
        if is_final or not self._begin_check():
            return
        with contextlib.suppress(ConfigError, _RevokedError):
            finish_by = Config.load(self._cluster_file).run.finish_by
            if finish_by is None or datetime.now(UTC) < finish_by:
                self._has_previous_head = False
                return
            head = self._read_head_as_any_worker()
            if self._has_previous_head and head == self._previous_head:
                raise OverdueError(
                    f"run.finish_by = {finish_by.isoformat()} has passed, and no round was committed in "
                    f"{OVERDUE_INTERVAL_SECONDS:g} s; to resume, set a later one and start the workers again"
                )
            self._has_previous_head = True
            self._previous_head = head

    def is_leader_gone(self) -> bool:
        """Returns whether no leader has answered two checks, OVERDUE_INTERVAL_SECONDS apart."""
        if self._begin_check():
            with contextlib.suppress(_RevokedError):
                self._unanswered_count = 0 if self._read_head_as_any_worker() else self._unanswered_count + 1
        return self._unanswered_count >= 2

    def _begin_check(self) -> bool:
        """Returns whether a check is due, and then starts the next interval."""
        is_due = time.monotonic() >= self._checked_at + OVERDUE_INTERVAL_SECONDS
        if is_due:
            self._checked_at = time.monotonic()
        return is_due

    def _read_head_as_any_worker(self) -> Commit | None:
        for index in self._indices[:-1]:
            with contextlib.suppress(_RevokedError):
                return _read_head(self._cluster_file, index)
        return _read_head(self._cluster_file, self._indices[-1])


def _read_head(cluster_file: Path, index: int) -> Commit | None:
    """Returns None if no leader answers. It does not subscribe, which would compete with a running worker `index`."""
    try:
        announcement = asyncio.run(_read_announcement(Config.load(cluster_file), index))
    except RefusedError as error:
        if error.reason == "revoked":
            raise _RevokedError(error.detail) from None
        return None
    except (ConfigError, UnavailableError):
        return None
    if announcement.failure:
        raise RunFailedError(f"the run failed: {announcement.failure}")
    return announcement.head


async def _read_announcement(config: Config, index: int) -> Announcement:
    transport = Transport(config, Identity("worker", str(index)))
    try:
        return await call_leader(transport, routes.ANNOUNCEMENT, None)
    finally:
        await transport.close()
