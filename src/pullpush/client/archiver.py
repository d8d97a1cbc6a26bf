"""`Client.archive`: the copy, the loop that follows a live run, and the retention."""

from __future__ import annotations

import contextlib
import logging
import time
from collections.abc import Callable, Coroutine, Iterable, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar

from pullpush.client.reader import RunReader
from pullpush.config import CLUSTER_FILE_NAME
from pullpush.errors import ConfigError, IntegrityError, RunFailedError, UnavailableError
from pullpush.files import is_disk_full
from pullpush.protocol.records import Record, Retention
from pullpush.storage.archive import EVALUATIONS_FILE_NAME, INDEX_FILE_NAME, check_unindexed_archive
from pullpush.storage.archive_writer import ArchiveWriter
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.retention import get_skip_distance
from pullpush.storage.sources import Source
from pullpush.storage.store import BaseStore, Store

if TYPE_CHECKING:  # It loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

RETRY_SECONDS = 2.0
RUN_FILES_INTERVAL_SECONDS = 30.0
"""The timings and the evaluations are rewritten whole, so `follow_run` does not do that in every round."""
_FINAL_TIMINGS_TIMEOUT_SECONDS = 5.0

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


def retry_through_outages(step: Callable[[], _Result]) -> _Result:
    """Repeats `step` while the run or the archive is unavailable, or the archive's disk is full."""
    last_message = None
    while True:
        try:
            return step()
        except (UnavailableError, OSError) as error:
            if isinstance(error, OSError) and not is_disk_full(error):
                raise
            if str(error) != last_message:
                last_message = str(error)
                _logger.warning("the archive is waiting: %s", error)
            time.sleep(RETRY_SECONDS)


def _is_source_directory(reader: RunReader, store: Store) -> bool:
    """A replica that runs from a bundle has its directory outside the operator's, so only its name identifies it."""
    directory = store.directory.resolve()
    if any(directory == origin.directory.resolve() for origin in reader.local_stores):
        return True
    replica_names = [replica.name for replica in reader.config.get_servers("replica")] if reader.config else []
    return directory.name in replica_names and store.rounds_directory.is_dir() and not store.has_file(INDEX_FILE_NAME)


class Archiver:
    """With `keep_rounds`, it makes the replicas delete the older rounds once it has replayed them from the archive."""

    def __init__(self, reader: RunReader, slicing: Slicing, store: BaseStore, keep_rounds: int | None) -> None:
        if isinstance(store, Store) and _is_source_directory(reader, store):
            raise ConfigError(f"{store.location} is where this run is read from; archive into another directory")
        self._reader = reader
        self._slicing = slicing
        self._store = store
        self._keep_rounds = keep_rounds
        self._writer = ArchiveWriter(store, reader.run_read, slicing)
        self._unverified: list[Record] = []
        """From the newest verified snapshot to the archive's last round. Only that last one without `keep_rounds`."""

    @property
    def last_record(self) -> Record:
        """The archive's last round, after `copy_run`."""
        return self._unverified[-1]

    def copy_run(self) -> None:
        """Copies, extends or repairs the archive up to the head."""
        records = self._reader.get_records(0, None)
        if archive := self._reader.archive:
            check_unindexed_archive(archive, records[-1])
        retention = self._reader.get_retention()
        self._writer.open_archive(records, retention)
        self._unverified = records
        self._copy_run_files()
        self._writer.complete_rounds(records, retention)
        self._apply_retention()

    def follow_run(self, batches: Iterable[Sequence[Record]], wait_for_evaluations: Callable[[], None]) -> None:
        """Appends `batches`, the records after `last_record`. The archive is valid whenever this is interrupted."""
        copied_at = time.monotonic()
        try:
            for records in batches:
                retry_through_outages(partial(self._append_rounds, records))
                self._unverified += records
                retry_through_outages(self._apply_retention)
                if time.monotonic() > copied_at + RUN_FILES_INTERVAL_SECONDS:
                    with contextlib.suppress(UnavailableError, OSError):
                        self._copy_run_files()
                    copied_at = time.monotonic()
        except RunFailedError:
            retry_through_outages(self._copy_run_files)
            raise
        self._wait_for_final_timings()
        # The servers may be stopped as soon as the evaluations are complete.
        retry_through_outages(self._copy_run_files)
        wait_for_evaluations()
        retry_through_outages(partial(self._writer.check_last_record, self.last_record))
        retry_through_outages(self._copy_run_files)

    def _append_rounds(self, records: Sequence[Record]) -> None:
        self._writer.check_last_record(self.last_record)
        try:
            self._writer.copy_rounds(records)
        except UnavailableError:
            if (retention := self._reader.get_retention()).is_deleted(records[0].round):
                raise ConfigError(f"{self._store.location} fell behind: {retention.describe_deletion()}") from None
            raise
        self._writer.write_index(records[-1])

    def _copy_run_files(self) -> None:
        timings = [entry for entry in self._reader.get_timings() if entry.round <= self.last_record.round]
        if config := self._reader.config:
            origin = Store(config.path.parent)
            self._writer.copy_run_files(origin, config.path.name, timings)
            if not origin.has_file(EVALUATIONS_FILE_NAME):
                self._copy_stored_evaluations()
        else:
            self._writer.copy_run_files(self._reader.stores[0], CLUSTER_FILE_NAME, timings)

    def _copy_stored_evaluations(self) -> None:
        try:
            stored = self._reader.get_stored_evaluations()
        except UnavailableError as error:  # The servers may have been stopped for good after the final round.
            _logger.warning("the archive may lack evaluations: %s", error)
            return
        if stored:
            self._writer.merge_lines(EVALUATIONS_FILE_NAME, stored.lines)

    def _wait_for_final_timings(self) -> None:
        """A round's timings are stored only once the workers have verified its commit."""
        deadline = time.monotonic() + _FINAL_TIMINGS_TIMEOUT_SECONDS
        while self._reader.config and time.monotonic() < deadline:
            with contextlib.suppress(UnavailableError):
                self._reader.run_coroutine(self._reader.read_head(None))  # The replicas may have stopped.
            if any(entry.round == self.last_record.round for entry in self._reader.get_timings()):
                return
            time.sleep(_FINAL_TIMINGS_TIMEOUT_SECONDS / 20)

    def _apply_retention(self) -> None:
        """Raises IntegrityError, and deletes nothing, if the archive does not reproduce the rounds to delete."""
        from pullpush.storage.verification import verify_rounds

        if self._keep_rounds is None:
            del self._unverified[:-1]
            return
        kept_count = max(self._keep_rounds, get_skip_distance(self._slicing.manifest) + 1)
        first_round = self._slicing.get_snapshot_round(self.last_record.round - kept_count)
        count = first_round - self._unverified[0].round
        if count <= 0:
            return
        records = self._unverified[: count + 1]
        stored = self._read_archive(lambda source: source.read_records(records[0].round, first_round))
        if stored != records:
            raise IntegrityError(f"{self._store.location} now holds other records than those that were copied to it")
        for _ in verify_rounds(self._read_archive, self._slicing, records):
            pass
        del self._unverified[:count]
        # Readers with another working directory open this location.
        location = str(self._store.directory.absolute()) if isinstance(self._store, Store) else self._store.location
        retention = Retention(records[-1].commit.id, location)
        if not self._reader.run_coroutine(self._reader.replicas.send_retention(retention)):
            _logger.warning("no replica has accepted the deletion of the rounds before %d", first_round)

    def _read_archive(self, read: Callable[[Source], Coroutine[Any, Any, _Result]]) -> _Result:
        return self._reader.run_coroutine(read(DirectorySource([self._store])))
