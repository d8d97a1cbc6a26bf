"""The files of committed rounds: a replica's disk, or an archive. docs/storage.md describes the format."""

from __future__ import annotations

import contextlib
import itertools
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
import numpy as np

from pullpush import files
from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError, IntegrityError
from pullpush.protocol.records import FORMAT_VERSION, Commit, Record, RoundTimings

if TYPE_CHECKING:  # It loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

ROUNDS_DIRECTORY_NAME = "rounds"
TIMINGS_FILE_NAME = "timings.jsonl"

_Result = TypeVar("_Result")


def _get_name(round_number: int, suffix: str) -> str:
    return f"{ROUNDS_DIRECTORY_NAME}/{round_number:08}.{suffix}"


class BaseStore(ABC):
    """Every write is durable when it returns. Every read is verified, and raises IntegrityError otherwise."""

    location: str
    """The directory or the URL, without credentials."""

    @abstractmethod
    def create(self) -> None:
        """Creates the directories that are missing, and removes half-written files."""

    @abstractmethod
    def has_file(self, name: str) -> bool:
        """Returns whether a file or a directory exists. `name` is relative to the store."""

    @abstractmethod
    def list_round_files(self) -> list[str]:
        """Returns the names in the directory of the rounds."""

    @abstractmethod
    def read_file(self, name: str, offset: int = 0, size: int = -1) -> Bytes:
        """Returns up to `size` bytes, unverified. Raises IntegrityError if the file is missing."""

    @abstractmethod
    def write_file(self, name: str, pieces: Sequence[Bytes | bytes]) -> None:
        """Replaces a file with the concatenated pieces."""

    def map_rounds(self, read: Callable[[int], _Result], rounds: Iterable[int]) -> list[_Result]:
        """Returns `read` of each round. A store with a high latency runs them concurrently."""
        return list(map(read, rounds))

    def read_optional_file(self, name: str) -> bytes:
        """Returns a file's content, which is empty if the file is missing."""
        return self.read_file(name).tobytes() if self.has_file(name) else b""

    def list_rounds(self) -> set[int]:
        """Returns the rounds that have a record file."""
        return {int(name[:8]) for name in self.list_round_files() if name.endswith(".record") and name[:8].isdigit()}

    def find_last_round(self) -> int:
        """Returns the highest round with a record file, or -1."""
        return max(self.list_rounds(), default=-1)

    def write_record(self, record: Record) -> None:
        """Stores a record."""
        self.write_file(_get_name(record.round, "record"), files.append_digest([msgspec.json.encode(record)]))

    def read_record(self, round_number: int) -> Record:
        """Returns a round's record."""
        name = _get_name(round_number, "record")
        record = msgspec.json.decode(self._read_checked(name).data, type=Record)
        if record.round != round_number:
            raise IntegrityError(f"{self.location}/{name} holds the record of round {record.round}")
        if record.manifest and record.manifest.format_version > FORMAT_VERSION:
            raise ConfigError(
                f"{self.location}/{name} has format version {record.manifest.format_version}; this release reads up "
                f"to {FORMAT_VERSION}"
            )
        return record

    def write_aggregate(self, round_number: int, attempt: str, payloads: Sequence[Bytes]) -> None:
        """Stores all slices of an attempt's aggregate. It is only a candidate until a record names the attempt."""
        self.write_file(_get_name(round_number, f"{attempt}.aggregate"), payloads)

    def read_candidate(self, slicing: Slicing, round_number: int, attempt: str, index: int) -> Bytes:
        """Returns one slice of an attempt's aggregate. The caller must check it against the record's hash."""
        offset = sum(map(slicing.get_aggregate_size, range(index)))
        name = _get_name(round_number, f"{attempt}.aggregate")
        return self.read_file(name, offset, slicing.get_aggregate_size(index))

    def read_aggregate(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        """Returns one slice of a round's aggregate."""
        payload = self.read_candidate(slicing, commit.round, commit.attempt, index)
        self._check_slice(commit, index, payload)
        return payload

    def read_whole_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        """Returns all slices of a round's aggregate, with one read."""
        ends = list(itertools.accumulate(map(slicing.get_aggregate_size, slicing.indices)))
        content = self.read_file(_get_name(commit.round, f"{commit.attempt}.aggregate"), 0, ends[-1])
        payloads = np.split(content, ends[:-1])
        for index, payload in enumerate(payloads):
            self._check_slice(commit, index, payload)
        return payloads

    def write_snapshot_part(self, commit: Commit, index: int, pieces: Sequence[Bytes]) -> None:
        """Stores one part of the state after `commit`."""
        self.write_file(_get_name(commit.round, f"{commit.attempt}.snapshot{index}"), files.append_digest(pieces))

    def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        """Returns one part of the state after `commit`."""
        return self._read_checked(_get_name(commit.round, f"{commit.attempt}.snapshot{index}"))

    def check_payloads(self, slicing: Slicing, commit: Commit) -> None:
        """Raises IntegrityError unless the round's aggregate and its snapshot, if it has one, are intact."""
        if commit.round:
            self.read_whole_aggregate(slicing, commit)
        for index in slicing.list_stored_parts(commit.round):
            self.read_snapshot_part(commit, index)

    def write_timings(self, timings: Sequence[RoundTimings]) -> None:
        """Replaces all timings."""
        self.write_file(TIMINGS_FILE_NAME, [msgspec.json.Encoder().encode_lines(timings)])

    def read_timings(self) -> list[RoundTimings]:
        """Returns the timings whose lines are complete."""
        result = []
        for line in self.read_optional_file(TIMINGS_FILE_NAME).splitlines():
            with contextlib.suppress(ValueError):
                result.append(msgspec.json.decode(line, type=RoundTimings))
        return result

    def _read_checked(self, name: str) -> Bytes:
        return files.remove_digest(self.read_file(name), f"{self.location}/{name}")

    def _check_slice(self, commit: Commit, index: int, payload: Bytes) -> None:
        if files.compute_hash(payload) != commit.aggregate_hashes[index]:
            name = _get_name(commit.round, f"{commit.attempt}.aggregate")
            raise IntegrityError(f"slice {index} of {self.location}/{name} does not match the hash in its record")


class Store(BaseStore):
    """A directory on this machine."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.location = str(directory)
        self.rounds_directory = directory / ROUNDS_DIRECTORY_NAME

    def create(self) -> None:
        files.create_directory(self.rounds_directory)
        for path in self.rounds_directory.glob(f"*{files.TEMPORARY_SUFFIX}"):
            path.unlink(missing_ok=True)
        files.sync_directory(self.rounds_directory)

    def has_file(self, name: str) -> bool:
        return (self.directory / name).exists()

    def list_round_files(self) -> list[str]:
        try:
            return os.listdir(self.rounds_directory)
        except (FileNotFoundError, NotADirectoryError):
            return []

    def read_file(self, name: str, offset: int = 0, size: int = -1) -> Bytes:
        return files.read_range(self.directory / name, offset, size)

    def write_file(self, name: str, pieces: Sequence[Bytes | bytes]) -> None:
        files.write_durably(self.directory / name, pieces)

    def get_path(self, round_number: int, suffix: str) -> Path:
        """Returns the path of one of a round's files."""
        return self.directory / _get_name(round_number, suffix)

    def list_missing_rounds(self, slicing: Slicing, head_round: int) -> set[int]:
        """Returns the rounds before `head_round` without a record, and round 0 if it lacks a part of its snapshot."""
        missing = set(range(head_round)) - self.list_rounds()
        part_count = len(list(self.rounds_directory.glob(f"{0:08}.*.snapshot*")))
        if head_round > 0 and part_count < len(slicing.list_stored_parts(0)):
            missing.add(0)
        return missing

    def append_timings(self, timings: RoundTimings) -> None:
        """Stores a round's timings, without fsync."""
        with (self.directory / TIMINGS_FILE_NAME).open("ab") as file:
            file.write(b"\n" + msgspec.json.encode(timings))
