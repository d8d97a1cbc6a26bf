"""Implements `Client.archive`.

If the cluster file has an edit that the run ignored, the archive's `cluster.toml` gets the values of round 0. A second
`archive` to the same directory waits for the first, on file systems that have `flock`. Chained URLs and `memory://` are
refused, since reading them back proves nothing.
"""

from __future__ import annotations

import contextlib
import logging
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from functools import partial
from typing import TYPE_CHECKING

from pullpush.client.model_loader import ModelLoader
from pullpush.client.reader import RunReader
from pullpush.client.revocations import read_run_revocations
from pullpush.client.round_deletion import RoundDeleter
from pullpush.config import CLUSTER_FILE_NAME
from pullpush.errors import ConfigError, IntegrityError, OverdueError, RunFailedError, UnavailableError
from pullpush.protocol.records import Record
from pullpush.storage.archive import check_archive_end, check_archived_cluster_file, lock_archive
from pullpush.storage.archive_writer import ArchiveContent, ArchiveWriter
from pullpush.storage.failure_file import OVERDUE_REASON
from pullpush.storage.record_spool import RecordSpool
from pullpush.storage.remote_files import OBJECT_STORE_SCHEMES, Location, RemoteLocation
from pullpush.storage.remote_store import RemoteStore
from pullpush.storage.store import Store

if TYPE_CHECKING:
    from pullpush.client.api import Client

_PAUSE_SECONDS = 1.0
"""Delay between two copy passes, each of which rewrites the timings and the evaluations."""

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def open_destination(reader: RunReader, location: Location) -> Iterator[Store]:
    """Yields the store at `location`. A directory is created and locked."""
    if isinstance(location, RemoteLocation):
        if not location.is_object_store:
            raise ConfigError(
                f"{location} may overwrite files in place, so an interruption could destroy the archive; archive into "
                f"a directory, which may be mounted, or to a URL with one of {', '.join(OBJECT_STORE_SCHEMES)}"
            )
        with contextlib.closing(RemoteStore(location)) as store:
            yield store
        return
    if location.resolve() in [store.directory.resolve() for store in reader.stores]:
        raise ConfigError(f"{location} is where this run is read from; archive into another directory")
    with lock_archive(location):
        yield Store(location, bypass_page_cache=True)


class Archiver:
    """Copies one run to one store, once or until the run ends."""

    def __init__(
        self, client: Client, reader: RunReader, models: ModelLoader, store: Store, kept_round_count: int | None
    ) -> None:
        self._client = client
        self._reader = reader
        self._models = models
        self._writer = ArchiveWriter(store, reader.run_read, models.replay_round)
        self._deleter = RoundDeleter(reader, store, kept_round_count) if kept_round_count else None
        self._last_problem: str | None = None
        self._records = RecordSpool()
        """The records that `copy_run` has copied."""

    def copy_run(self, *, reread_all: bool = False) -> None:
        """Copies the rounds that are committed now, and the files beside them."""
        reader = self._reader
        destination = self._writer.read_destination()  # Before the head, which another copy of this run cannot pass.
        records = reader.spool_records(reader.find_last_committed_round(), self._records)
        if not (config := reader.config):
            check_archive_end(reader.stores[0], records[-1])
            check_archived_cluster_file(reader.stores[0])
        content = ArchiveContent(
            slicing=self._models.get_state().slicing,
            records=records,
            timings=reader.get_timings(),
            evaluation_lines=self._client.read_evaluation_lines(),
            revoked=read_run_revocations(self._reader)[0],
            cluster_file=config.path if config else reader.path / CLUSTER_FILE_NAME,
            last_valid_config=config,
        )
        self._writer.write_archive(content, destination, reread_all=reread_all)
        self._records = records

    def copy_once(self) -> Record:
        """Calls `copy_run` and then deletes the archived rounds from the replicas, if requested.

        Returns the last record.
        """
        self.copy_run()
        self._delete_rounds()
        return self._records[-1]

    def _delete_rounds(self) -> None:
        """Deletes nothing, and raises the cause, if the archive lacks a round."""
        self._writer.check_losses()
        if self._deleter:
            self._deleter.delete_rounds(self._models.get_state().slicing, self._records)

    def follow_run(self, wait_for_evaluations: Callable[[Record], object]) -> Record:
        """Repeats `copy_run` until the run ends. Raises RunFailedError or OverdueError once such a run is copied."""
        end_error = None
        while not (self._is_final() or end_error):
            if self._has_new_round():
                self._retry_in_outages(self.copy_run)
                if not self._is_final():
                    self._try_deletion()
                    time.sleep(_PAUSE_SECONDS)
            else:
                time.sleep(_PAUSE_SECONDS)
                end_error = None if self._has_new_round() else self._find_end_error()
        if end_error and not (self._records or self._has_new_round()):
            raise end_error
        if end_error:  # A round may have committed just before the end, and a revocation may follow the last round.
            self._retry_in_outages(self.copy_run)
        if self._is_final() or isinstance(end_error, OverdueError):
            self._retry_in_outages(partial(wait_for_evaluations, self._records[-1]))
        self._retry_in_outages(partial(self.copy_run, reread_all=self._deleter is not None))
        self._writer.check_losses()
        if end_error and not self._is_final():
            raise end_error
        return self._records[-1]

    def _is_final(self) -> bool:
        return bool(self._records) and self._records[-1].commit.is_final

    def _has_new_round(self) -> bool:
        with contextlib.suppress(UnavailableError):
            head, _ = self._reader.run_coroutine(self._reader.read_last_committed(len(self._records)))
            return head.round >= len(self._records)
        return False

    def _find_end_error(self) -> OverdueError | RunFailedError | None:
        """Returns why no round will follow. A run that is late, and still trains, has not ended."""
        config = self._reader.get_transport().config
        if (failure := self._client.get_failure()) and failure != OVERDUE_REASON:
            return RunFailedError(f"the run failed: {failure}")
        if config.run.finish_by is None or datetime.now(UTC) <= config.run.finish_by:
            return None
        try:
            is_training = self._client.get_status().state in ("collecting", "committing", "finished")
        except UnavailableError:  # The replicas answer during a change of the leader.
            is_training = self._has_replicas()
        return None if is_training else OverdueError(OVERDUE_REASON)

    def _has_replicas(self) -> bool:
        """Returns whether a majority of the replicas is up to date."""
        return self._reader.run_coroutine(self._reader.replicas.read_view()).has_majority()

    def _try_deletion(self) -> None:
        """Deletes rounds. It only logs an outage or a lost round, so that later rounds are still copied."""
        try:
            if not self._writer.has_losses:
                with contextlib.suppress(IntegrityError):
                    return self._delete_rounds()
                self.copy_run(reread_all=True)  # The replicas still have a round that fails its verification.
            self._delete_rounds()
        except (ConfigError, IntegrityError, UnavailableError) as error:
            if isinstance(error, ConfigError | IntegrityError) and not self._writer.has_losses:
                raise
            self._log_problem(f"No round is deleted from the replicas for now: {error}")

    def _retry_in_outages(self, function: Callable[[], object]) -> None:
        """Repeats `function` during an outage, unless the run has ended early and its servers are down."""
        while True:
            try:
                function()
                return
            except UnavailableError as error:
                if isinstance(error, IntegrityError):
                    raise
                if not (self._is_final() or self._has_replicas()) and (end_error := self._find_end_error()):
                    self._writer.check_losses()
                    raise type(end_error)(f"{end_error}; the archive may lack the run's end, since {error}") from None
                self._log_problem(f"The archive is waiting: {error}")
            time.sleep(_PAUSE_SECONDS)

    def _log_problem(self, message: str) -> None:
        if message != self._last_problem:
            self._last_problem = message
            _logger.warning("%s", message)
