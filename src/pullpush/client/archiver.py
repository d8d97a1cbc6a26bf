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
from typing import TYPE_CHECKING

from pullpush.client.model_loader import ModelLoader
from pullpush.client.reader import RunReader
from pullpush.client.round_deletion import RoundDeleter
from pullpush.config import CLUSTER_FILE_NAME
from pullpush.errors import ConfigError, IntegrityError, RunFailedError, UnavailableError
from pullpush.protocol.records import Record
from pullpush.storage.archive import check_archive_end, lock_archive, write_archive
from pullpush.storage.remote_files import Location, RemoteLocation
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
        self._store = store
        self._deleter = RoundDeleter(reader, store, kept_round_count) if kept_round_count else None
        self._deletion_problem: str | None = None
        self._records: list[Record] = []
        """The records that `copy_run` has copied."""

    def copy_run(self) -> Record:
        """Copies the rounds that are committed now, and the files beside them. Returns the last record."""
        reader, config = self._reader, self._reader.config
        records = [*self._records, *reader.get_committed_records(len(self._records))]
        if not config:
            check_archive_end(reader.stores[0], records[-1])
        write_archive(
            self._store,
            reader.run_read,
            self._models.get_state().slicing,
            records,
            reader.get_timings(),
            self._client.read_evaluation_lines(),
            config.path if config else reader.path / CLUSTER_FILE_NAME,
            self._models.replay_round,
            self._client.get_revocations(),
            config,
            len(self._records),
        )
        self._records = records
        return records[-1]

    def copy_once(self) -> Record:
        """Calls `copy_run` and then deletes the archived rounds from the replicas, if requested.

        Returns the last record.
        """
        record = self.copy_run()
        self._delete_rounds()
        return record

    def _delete_rounds(self) -> None:
        if self._deleter:
            self._deleter.delete_rounds(self._models.get_state().slicing, self._records)

    def follow_run(self, wait_for_evaluations: Callable[[Record], object]) -> Record:
        """Repeats `copy_run` until the run ends. Raises RunFailedError once a failed run is copied."""
        try:
            while next(self._client.follow_commits(len(self._records)), None):
                if self._copy_through_outages().commit.is_final:
                    break
                self._try_deletion()
                time.sleep(_PAUSE_SECONDS)
        except RunFailedError:
            if self._records:  # A revocation may follow the last round.
                self._copy_through_outages()
            raise
        wait_for_evaluations(self._records[-1])
        return self._copy_through_outages()

    def _try_deletion(self) -> None:
        """Deletes rounds, and only logs an outage so that the next copy is not delayed. Raises IntegrityError."""
        try:
            self._delete_rounds()
        except UnavailableError as error:
            if isinstance(error, IntegrityError):
                raise
            if str(error) != self._deletion_problem:
                self._deletion_problem = str(error)
                _logger.warning("The replicas keep the archived rounds for now: %s", error)

    def _copy_through_outages(self) -> Record:
        last_message = None
        while True:
            try:
                return self.copy_run()
            except UnavailableError as error:
                if isinstance(error, IntegrityError):
                    raise
                if str(error) != last_message:
                    last_message = str(error)
                    _logger.warning("The archive is waiting: %s", error)
            time.sleep(_PAUSE_SECONDS)
