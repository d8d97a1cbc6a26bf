"""A directory of committed rounds: a replica's disk, or an archive. docs/storage.md describes the format."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from pullpush import files
from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError, IntegrityError
from pullpush.protocol.records import FORMAT_VERSION, Commit, Record, RoundTimings

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

TIMINGS_FILE_NAME = "timings.jsonl"
THREAD_COUNT = 16


class Store:
    """The files of one directory. Writes are durable on return. Reads raise IntegrityError unless they verify.

    With `bypass_page_cache`, reads come from the disk, so they detect damage beneath a cached file.
    """

    def __init__(self, directory: Path, *, bypass_page_cache: bool = False) -> None:
        self.directory = directory
        self.location = str(directory)
        """The store's path or URL, for messages."""
        self._bypass_page_cache = bypass_page_cache
        self.rounds_directory = directory / "rounds"
        self._timings_path = directory / TIMINGS_FILE_NAME

    def create(self) -> None:
        """Creates the directory if it is missing, and removes half-written files."""
        files.check_pinned_paths()
        files.create_directory(self.rounds_directory)
        for path in self.rounds_directory.glob(f"{'[0-9]' * 8}.*{files.TEMPORARY_SUFFIX}"):
            path.unlink()
        files.sync_directory(self.rounds_directory)

    def get_path(self, round_number: int, suffix: str) -> Path:
        """Returns the path of one of a round's files."""
        return self.rounds_directory / f"{round_number:08}.{suffix}"

    def describe_path(self, path: Path) -> str:
        """Returns the name of a file under `directory`, for messages."""
        return f"{self.location}/{path.relative_to(self.directory)}"

    def publish_files(self) -> None:
        """Uploads the files that other code wrote to `directory`. Does nothing for a local store."""

    def set_owner(self, first_record: Record) -> None:
        """Makes later writes fail unless the store holds the run of `first_record`. A local store is pinned instead."""

    def refresh_files(self) -> None:
        """Downloads the files of `directory` again. Does nothing for a local store."""

    def _read_file(self, path: Path, offset: int = 0, size: int = -1) -> Bytes:
        if self._bypass_page_cache:
            files.evict_from_page_cache(path)
        return files.read_range(path, offset, size)

    def _read_checked(self, path: Path) -> Bytes:
        return files.remove_digest(self._read_file(path), self.describe_path(path))

    def _write_file(self, path: Path, pieces: Sequence[Bytes | bytes]) -> None:
        files.write_durably(path, pieces)

    def list_round_files(self) -> list[str]:
        """Returns the names of the rounds' files."""
        try:
            return os.listdir(self.rounds_directory)
        except (FileNotFoundError, NotADirectoryError):
            return []

    def list_round_sizes(self) -> dict[str, int | None]:
        """Returns the size in bytes of each of the rounds' files by name, or None if the store does not list sizes."""
        sizes: dict[str, int | None] = {}
        for name in self.list_round_files():
            with contextlib.suppress(FileNotFoundError):
                sizes[name] = os.stat(f"{self.rounds_directory}/{name}").st_size
        return sizes

    def find_truncated_rounds(self, slicing: Slicing, commits: Iterable[Commit]) -> set[int]:
        """Returns the rounds of `commits` whose aggregate is missing or has the wrong size. It reads no content."""
        sizes = self.list_round_sizes()
        valid_sizes = sum(map(slicing.get_aggregate_size, slicing.indices)), None
        names = {commit.round: f"{commit.round:08}.{commit.attempt}.aggregate" for commit in commits if commit.round}
        return {number for number, name in names.items() if sizes.get(name, -1) not in valid_sizes}

    def find_last_round(self) -> int:
        """Returns the highest round with a record file, or -1."""
        names = self.list_round_files()
        return max((int(name[:8]) for name in names if name.endswith(".record") and name[:8].isdigit()), default=-1)

    def find_missing_rounds(self, slicing: Slicing, last_round: int) -> set[int]:
        """Returns the rounds up to `last_round` that lack a file. It reads only the files' names."""
        names = set(self.list_round_files())

        def has_payloads(round_number: int, prefix: str) -> bool:
            suffixes = [f"snapshot{index}" for index in slicing.list_stored_parts(round_number)]
            suffixes += ["aggregate"] if round_number else []
            return f"{prefix}.abandoned" not in names and all(f"{prefix}.{suffix}" in names for suffix in suffixes)

        prefixes = {name.rpartition(".")[0] for name in names if name[:8].isdigit()}
        stored = {int(prefix[:8]) for prefix in prefixes if has_payloads(int(prefix[:8]), prefix)}
        return {
            number for number in range(last_round + 1) if number not in stored or f"{number:08}.record" not in names
        }

    def write_records(self, records: Sequence[Record]) -> None:
        """Stores the records in any order, with concurrent calls of fsync."""
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(self.write_record, records))

    def write_record(self, record: Record) -> None:
        """Stores a record. Raises IntegrityError if the store has a different intact record of its round."""
        path = self.get_path(record.round, "record")
        if self.find_record(record.round) not in (None, record):
            raise IntegrityError(
                f"{self.describe_path(path)} holds another record of round {record.round}, which is not replaced"
            )
        self._write_file(path, files.append_digest([msgspec.json.encode(record)]))

    def find_record(self, round_number: int) -> Record | None:
        """Returns a round's record, or None if it is missing or damaged."""
        with contextlib.suppress(IntegrityError):
            return self.read_record(round_number)
        return None

    def read_record(self, round_number: int) -> Record:
        """Returns a round's record."""
        path = self.get_path(round_number, "record")
        record = msgspec.json.decode(self._read_checked(path).data, type=Record)
        if record.round != round_number:
            raise IntegrityError(f"{self.describe_path(path)} holds the record of round {record.round}")
        if record.manifest and record.manifest.format_version > FORMAT_VERSION:
            version = record.manifest.format_version
            raise ConfigError(
                f"{self.describe_path(path)} has format version {version}; this release reads up to {FORMAT_VERSION}"
            )
        return record

    def read_records(self, rounds: Iterable[int]) -> list[Record]:
        """Returns the records of `rounds`."""
        return list(map(self.read_record, rounds))

    def write_aggregate(self, round_number: int, attempt: str, payloads: Sequence[Bytes]) -> None:
        """Stores all slices of an attempt's aggregate. It is only a candidate until a record names the attempt."""
        self._write_file(self.get_path(round_number, f"{attempt}.aggregate"), payloads)

    def read_candidate(self, slicing: Slicing, round_number: int, attempt: str, index: int) -> Bytes:
        """Returns one slice of an attempt's aggregate. The caller must check it against the record's hash."""
        offset = sum(map(slicing.get_aggregate_size, range(index)))
        path = self.get_path(round_number, f"{attempt}.aggregate")
        return self._read_file(path, offset, slicing.get_aggregate_size(index))

    def read_aggregate(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        """Returns one slice of a round's aggregate."""
        return self._check_slice(commit, index, self.read_candidate(slicing, commit.round, commit.attempt, index))

    def read_whole_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        """Returns all slices of a round's aggregate."""
        return [self.read_aggregate(slicing, commit, index) for index in slicing.indices]

    def _check_slice(self, commit: Commit, index: int, payload: Bytes) -> Bytes:
        if files.compute_hash(payload) != commit.aggregate_hashes[index]:
            path = self.get_path(commit.round, f"{commit.attempt}.aggregate")
            raise IntegrityError(f"slice {index} of {self.describe_path(path)} does not match the hash in its record")
        return payload

    def write_snapshot_part(self, commit: Commit, index: int, pieces: Sequence[Bytes]) -> None:
        """Stores one part of the state after `commit`."""
        self._write_file(self.get_path(commit.round, f"{commit.attempt}.snapshot{index}"), files.append_digest(pieces))

    def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        """Returns one part of the state after `commit`."""
        return self._read_checked(self.get_path(commit.round, f"{commit.attempt}.snapshot{index}"))

    def append_timings(self, timings: RoundTimings) -> None:
        """Stores a round's timings, without fsync."""
        files.check_pinned_paths()
        with self._timings_path.open("ab") as file:
            file.write(b"\n" + msgspec.json.encode(timings))

    def write_timings(self, timings: Sequence[RoundTimings]) -> None:
        """Replaces all timings."""
        files.write_durably(self._timings_path, [msgspec.json.Encoder().encode_lines(timings)])

    def read_timings(self) -> list[RoundTimings]:
        """Returns the timings whose lines are complete."""
        result = []
        for line in self._timings_path.read_bytes().splitlines() if self._timings_path.exists() else []:
            with contextlib.suppress(ValueError):
                result.append(msgspec.json.decode(line, type=RoundTimings))
        return result
