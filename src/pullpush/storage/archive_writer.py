"""Copies a run's rounds into an archive, or extends and repairs an earlier copy."""

from __future__ import annotations

import contextlib
from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec

from pullpush.config import CLUSTER_FILE_NAME
from pullpush.errors import ConfigError, IntegrityError
from pullpush.protocol.records import Record, Retention, RoundTimings
from pullpush.storage.archive import EVALUATIONS_FILE_NAME, INDEX_FILE_NAME, ArchiveIndex, read_index
from pullpush.storage.blocking_read import ReadRunner, iterate_reads
from pullpush.storage.provenance import PROVENANCE_FILE_NAME, get_release
from pullpush.storage.sources import Source, get_read_ahead_count
from pullpush.storage.store import TIMINGS_FILE_NAME, BaseStore, Store

if TYPE_CHECKING:  # It loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

_MERGED_FILE_NAMES = (EVALUATIONS_FILE_NAME, PROVENANCE_FILE_NAME)


class ArchiveWriter:
    """A round's record is written after its other files and after every earlier record."""

    def __init__(self, store: BaseStore, run_read: ReadRunner, slicing: Slicing) -> None:
        self._store = store
        self._run_read = run_read
        self._slicing = slicing

    def open_archive(self, records: Sequence[Record], retention: Retention) -> None:
        """Starts a copy of `records`, the run from round 0.

        Raises ConfigError, before it writes anything, if the store holds anything but an earlier copy of them.
        """
        last_round = self._store.find_last_round()
        self._check_destination(records, last_round)
        if retention.is_deleted(max(last_round + 1, 1)):
            raise ConfigError(
                f"{retention.describe_deletion()}; extend that archive, or first archive it to {self._store.location}"
            )
        self._store.create()
        self.write_index(records[-1])

    def check_last_record(self, last_record: Record) -> None:
        """Raises IntegrityError if the archive was emptied or replaced, since new rounds would overwrite another's."""
        if self._store.read_record(last_record.round) != last_record:
            raise IntegrityError(f"{self._store.location} now holds another run: round {last_record.round} differs")

    def write_index(self, last_record: Record) -> None:
        """Declares the archive incomplete unless it has `last_record`."""
        index = ArchiveIndex(round=last_record.round, model_hash=last_record.commit.model_hash, release=get_release())
        self._store.write_file(INDEX_FILE_NAME, [msgspec.json.encode(index), b"\n"])

    def copy_run_files(self, origin: BaseStore, cluster_file_name: str, timings: Sequence[RoundTimings]) -> None:
        """Copies the cluster file from `origin`, and adds the new timings, evaluations and launches."""
        if content := origin.read_optional_file(cluster_file_name):
            self._store.write_file(CLUSTER_FILE_NAME, [content])
        for name in _MERGED_FILE_NAMES:
            if origin.has_file(name):
                self.merge_lines(name, origin.read_optional_file(name).splitlines())
        timings_by_round = {entry.round: entry for entry in (*self._store.read_timings(), *timings)}
        self._store.write_timings([timings_by_round[number] for number in sorted(timings_by_round)])

    def merge_lines(self, name: str, lines: Sequence[bytes]) -> None:
        """Adds the lines that a file lacks. The archive may have lines of its own, from an evaluator that read it."""
        merged = dict.fromkeys([*self._store.read_optional_file(name).splitlines(), *lines])
        self._store.write_file(name, [line + b"\n" for line in merged])

    def copy_rounds(self, records: Sequence[Record]) -> None:
        """Copies consecutive rounds that the archive does not have yet."""

        async def copy_payloads(source: Source, record: Record) -> Record:
            await source.copy_payloads(self._slicing, record.commit, self._store)
            return record

        for record in iterate_reads(self._run_read, copy_payloads, records, get_read_ahead_count(self._slicing)):
            self._store.write_record(record)

    def complete_rounds(self, records: Sequence[Record], retention: Retention) -> None:
        """Rereads the archive, and copies each of `records` that is missing or damaged.

        Raises IntegrityError, after it has copied the others, if the replicas no longer have such a round.
        """
        stored = records[: self._store.find_last_round() + 1]
        checks = self._store.map_rounds(lambda number: self._is_round_intact(records[number]), range(len(stored)))
        damaged = [record for record, is_intact in zip(stored, checks, strict=True) if not is_intact]
        self.copy_rounds([record for record in damaged if not retention.is_deleted(record.round)])
        self.copy_rounds(records[len(stored) :])
        for record in damaged:
            if retention.is_deleted(record.round):
                self._store.write_record(record)
                if not self._is_round_intact(record):
                    raise IntegrityError(
                        f"round {record.round} of {self._store.location} is damaged; {retention.describe_deletion()}"
                    )

    def _is_round_intact(self, record: Record) -> bool:
        try:
            self._store.read_record(record.round)
            self._store.check_payloads(self._slicing, record.commit)
        except IntegrityError:
            return False
        return True

    def _check_destination(self, records: Sequence[Record], last_round: int) -> None:
        store = self._store
        index = None
        with contextlib.suppress(IntegrityError):
            index = read_index(store)
        # An object store has no empty directories, so there an index alone marks an archive.
        if last_round < 0 and not (index and (not isinstance(store, Store) or store.rounds_directory.is_dir())):
            if store.has_file(CLUSTER_FILE_NAME):
                raise ConfigError(f"{store.location} is the output directory of a run; archive into another directory")
            for name in (INDEX_FILE_NAME, TIMINGS_FILE_NAME, *_MERGED_FILE_NAMES):
                if store.has_file(name):
                    raise ConfigError(f"{store.location} has {name} but is not an archive; choose an empty directory")

        def check_record(round_number: int) -> None:
            with contextlib.suppress(IntegrityError):  # A damaged record is copied again.
                if store.read_record(round_number) != records[round_number]:
                    raise ConfigError(
                        f"{store.location} already holds another run: round {round_number} differs; choose an empty "
                        "directory"
                    )

        store.map_rounds(check_record, range(min(last_round + 1, len(records))))
        if (newest_round := max(last_round, index.round if index else -1)) >= len(records):
            raise ConfigError(
                f"{store.location} is an archive up to round {newest_round}, but this run ends at round "
                f"{records[-1].round}; choose an empty directory"
            )
        # Another run's `archive` may have written its index, and none of its rounds yet.
        if index and index.round > last_round and index.model_hash != records[index.round].commit.model_hash:
            raise ConfigError(
                f"{store.location} already holds another run: round {index.round} in {INDEX_FILE_NAME} differs; choose "
                "an empty directory"
            )
