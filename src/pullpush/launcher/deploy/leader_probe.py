"""Asks the leader, with a worker's identity, whether a host's workers are still needed."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

from pullpush.client.operations import call_leader
from pullpush.concurrency import LoopThread, maintain_tasks, start_task
from pullpush.config import Config
from pullpush.errors import ConfigError, OverdueError, RefusedError, RunFailedError, UnavailableError
from pullpush.logs import log_event
from pullpush.protocol import routes
from pullpush.protocol.messages import Announcement
from pullpush.protocol.records import Commit
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from pullpush.transport.known_servers import load_known_config

OVERDUE_INTERVAL_SECONDS = 300.0
_RECONNECT_SECONDS = 0.5
_RESUMPTION_POLL_SECONDS = 2.0


class _RevokedError(RunFailedError):
    """The leader has refused this worker permanently, but the run continues."""


def is_worker_needed(cluster_file: Path, identity: Identity) -> bool:
    """Returns whether to restart an exited worker. Raises RunFailedError if the run has failed."""
    try:
        head = _read_head(cluster_file, identity)
    except _RevokedError as error:
        log_event(f"{error}, so it is not restarted")
        return False
    return not (head and head.is_final)


class CoordinatorLink:
    """Waits for the run's end on a background thread. `identities` are the host's certificates.

    The operator may stop the servers right after the final round or a failure, before any script here has seen it.
    """

    def __init__(self, config: Config, identities: Sequence[Identity]) -> None:
        self.is_run_finished = False
        self.is_final_round_given_up = False
        """Whether `pullpush resume` has discarded a final round, which a script may have verified."""
        self.failure: str | None = None
        """The cause of the run's failure, until a leader announces the run without a failure."""
        self._final_generation = 0
        self.identities = identities
        self._thread = LoopThread()
        try:
            self._thread.run(self._connect(config))
        except BaseException:
            self._thread.close()
            raise

    def close(self) -> None:
        """Closes the connections."""
        self._thread.close(self._transport.close)

    @property
    def config(self) -> Config:
        """The newest valid version of the cluster file."""
        return self._transport.config

    def check_failure(self) -> None:
        """Raises RunFailedError if the run has failed, and no leader says that it has resumed."""
        with contextlib.suppress(_RevokedError):
            if (failure := self.failure) and not _read_head_as_any_worker(self._transport.config.path, self.identities):
                raise RunFailedError(f"the run failed: {failure}")

    def confirm_final_round(self) -> bool:
        """Returns whether a leader says that the run has finished. Raises RunFailedError if it has failed."""
        head = None
        with contextlib.suppress(_RevokedError):
            head = _read_head_as_any_worker(self._transport.config.path, self.identities)
        return self.is_run_finished or (head is not None and head.is_final)

    async def _connect(self, config: Config) -> None:
        self._transport = Transport(config, self.identities[0])
        start_task(self._transport.follow_config())
        start_task(self._refresh_failure())
        start_task(maintain_tasks(self._list_coordinators, self._wait_for_final_round))

    def _list_coordinators(self) -> list[str]:
        return [server.name for server in self._transport.config.get_servers("coordinator")]

    async def _wait_for_final_round(self, name: str) -> None:
        while True:
            if self.is_run_finished:
                await self._detect_resumption(name)
                await asyncio.sleep(_RESUMPTION_POLL_SECONDS)
                continue
            try:
                await self._transport.exchange_servers(name)
                idle_seconds = 2 * routes.FINISHED_TIMEOUT_SECONDS
                if await self._transport.call(name, routes.FINISHED, None, idle_seconds=idle_seconds):
                    self.is_run_finished = True
                    self.failure = None
                    log_event("the run has finished", "info")
            except (UnavailableError, RefusedError) as error:
                if isinstance(error, RefusedError) and error.reason == "failed":
                    previous_failure, self.failure = self.failure, error.detail
                    if not previous_failure:
                        log_event("the run has failed", "info")
                await asyncio.sleep(_RECONNECT_SECONDS)

    async def _refresh_failure(self) -> None:
        """Clears `failure` after a restart of all servers. While the run is failed, FINISHED sets it again."""
        while True:
            await asyncio.sleep(_RESUMPTION_POLL_SECONDS)
            try:
                if self.failure:
                    self.failure = (await call_leader(self._transport, routes.ANNOUNCEMENT, None)).failure
            except RefusedError:
                self.failure = None
            except UnavailableError:
                pass

    async def _detect_resumption(self, name: str) -> None:
        """Clears `is_run_finished` if coordinator `name` leads a later generation that is unfinished."""
        with contextlib.suppress(UnavailableError, RefusedError):
            reply = await self._transport.call(name, routes.ANNOUNCEMENT, None, idle_seconds=STATUS_TIMEOUT_SECONDS)
            if reply.head.is_final:
                self._final_generation = reply.generation
            elif self.is_run_finished and reply.generation > self._final_generation:
                self.is_final_round_given_up = True
                self.is_run_finished = False
                log_event("`pullpush resume` has discarded the final round, so the run continues", "info")


class OverdueMonitor:
    """Detects a run that is stalled after `run.finish_by`. A clock that is ahead cannot stop a run that commits."""

    def __init__(self, cluster_file: Path, identities: Sequence[Identity]) -> None:
        self._cluster_file = cluster_file
        self.identities = identities
        self._checked_at = time.monotonic()
        self._unanswered_count = 0
        self._has_previous_head = False
        self._previous_head: Commit | None = None
        """The head at the previous check after the deadline; None if no leader answered."""

    def poll(self) -> None:
        """Raises an error if two checks after the deadline, OVERDUE_INTERVAL_SECONDS apart, show no commit.

        The error is OverdueError if a leader answered both checks, and UnavailableError if no leader answered either.
        """
        is_final = self._previous_head is not None and self._previous_head.is_final
        if is_final or not self._begin_check():
            return
        with contextlib.suppress(ConfigError, _RevokedError):
            finish_by = load_known_config(self._cluster_file, "worker").run.finish_by
            if finish_by is None or datetime.now(UTC) < finish_by:
                self._has_previous_head = False
                return
            head = _read_head_as_any_worker(self._cluster_file, self.identities)
            if self._has_previous_head and head == self._previous_head:
                prefix = f"run.finish_by = {finish_by.isoformat()} has passed, and"
                if head is None:
                    raise UnavailableError(
                        f"{prefix} no leader said within {OVERDUE_INTERVAL_SECONDS:g} s whether the run has finished; "
                        "see `pullpush status`"
                    )
                raise OverdueError(
                    f"{prefix} no round was committed in {OVERDUE_INTERVAL_SECONDS:g} s; to resume, set a later one "
                    "and start the workers again"
                )
            self._has_previous_head = True
            self._previous_head = head

    def is_leader_absent(self) -> bool:
        """Returns whether no leader has answered two checks, OVERDUE_INTERVAL_SECONDS apart."""
        if self._begin_check():
            with contextlib.suppress(_RevokedError):
                head = _read_head_as_any_worker(self._cluster_file, self.identities)
                self._unanswered_count = 0 if head else self._unanswered_count + 1
        return self._unanswered_count >= 2

    def _begin_check(self) -> bool:
        """Returns whether a check is due, and then starts the next interval."""
        is_due = time.monotonic() >= self._checked_at + OVERDUE_INTERVAL_SECONDS
        if is_due:
            self._checked_at = time.monotonic()
        return is_due


def _read_head_as_any_worker(cluster_file: Path, identities: Sequence[Identity]) -> Commit | None:
    for identity in identities[:-1]:
        with contextlib.suppress(_RevokedError):
            return _read_head(cluster_file, identity)
    return _read_head(cluster_file, identities[-1])


def _read_head(cluster_file: Path, identity: Identity) -> Commit | None:
    """Returns the head, or None if no leader answers. It does not subscribe, which would replace a running worker."""
    try:
        announcement = asyncio.run(_read_announcement(Config.load(cluster_file), identity))
    except RefusedError as error:
        if error.reason == "revoked":
            raise _RevokedError(error.detail) from None
        return None
    except (ConfigError, UnavailableError):
        return None
    if announcement.failure:
        raise RunFailedError(f"the run failed: {announcement.failure}")
    return announcement.head


async def _read_announcement(config: Config, identity: Identity) -> Announcement:
    transport = Transport(config, identity)
    try:
        return await call_leader(transport, routes.ANNOUNCEMENT, None)
    finally:
        await transport.close()
