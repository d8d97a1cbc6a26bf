"""An archive at a URL. See journal/object-storage.md."""

from __future__ import annotations

import contextlib
import fnmatch
import re
import secrets
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.config import CLUSTER_FILE_NAME
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.protocol.records import Commit, Record
from pullpush.revocation_files import EARLIER_VERSION_PATTERNS
from pullpush.storage.archive import EVALUATIONS_FILE_NAME, INDEX_FILE_NAME
from pullpush.storage.remote_files import RemoteLocation
from pullpush.storage.store import THREAD_COUNT, TIMINGS_FILE_NAME, Store

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

_MIRRORED_PATTERNS = (
    *(INDEX_FILE_NAME, CLUSTER_FILE_NAME, EVALUATIONS_FILE_NAME, TIMINGS_FILE_NAME, "decisions"),
    *EARLIER_VERSION_PATTERNS,
)
_STAGING_DIRECTORY = ".pullpush-staging"
_STAGED_NAME_PATTERN = re.compile("[0-9a-f]{32}")
_MAX_STAGING_COUNT = 4


class RemoteStore(Store):
    """Reads and writes the rounds' files at the URL. `directory` is a temporary copy of the small files beside them."""

    def __init__(self, remote: RemoteLocation) -> None:
        self._remote = remote
        self._temporary_directory = tempfile.TemporaryDirectory(prefix="pullpush-")
        super().__init__(Path(self._temporary_directory.name))
        self.location = str(remote)
        self.rounds_directory.mkdir()
        self._published: dict[str, bytes] = {}
        self._owner: Record | None = None
        self._is_fenced = False
        """Whether no other process can have a staged file that it checked before this process's first write."""
        self._round_sizes: dict[str, int | None] = {}
        """The sizes of the rounds' files in the last listing, and of those that were written since."""
        try:
            sizes = remote.list_sizes()
            if self.rounds_directory.name not in sizes and INDEX_FILE_NAME not in sizes and remote.is_file():
                raise ConfigError(f"{remote} is a file, and an archive is a directory")
            self._download_files(sizes)
        except BaseException:
            self.close()
            raise

    def set_owner(self, first_record: Record) -> None:
        self._owner = first_record

    def _check_owner(self) -> None:
        """Raises ConfigError if another run has taken the URL, and UnavailableError if one may have.

        Until the record of round 0 is written, only the index identifies the run.
        """
        if self._check_first_record():
            return
        if self._remote.read_file(INDEX_FILE_NAME, 0) != self._published.get(INDEX_FILE_NAME):
            self._check_first_record()  # The other run may have taken the URL between the two reads.
            raise UnavailableError(f"{self.location}/{INDEX_FILE_NAME} was replaced or deleted during the copy")

    def _check_first_record(self) -> bool:
        """Returns whether round 0 at the URL is the owner's. Raises ConfigError if it is another run's."""
        record = None
        with contextlib.suppress(UnavailableError):  # Another thread may be writing that record.
            record = self._owner and self.find_record(0)
        if record and record != self._owner:
            raise ConfigError(f"{self.location} now holds another run: round 0 differs; give each run its own URL")
        return record == self._owner

    def _upload_file(self, content: bytes, name: str) -> None:
        """Writes `name`, unless another run has taken the URL, which has no lock. Calls must not overlap.

        The content is staged under a random name before the check, and copied after it. A process that takes the URL
        deletes all staged files, so a copy that is delayed until then fails.
        """
        is_fenced, self._is_fenced = self._is_fenced, False
        for _ in range(_MAX_STAGING_COUNT):
            staged_name = f"{_STAGING_DIRECTORY}/{secrets.token_hex(16)}"
            try:
                self._remote.write_file(content, staged_name)
            except UnavailableError as error:  # A follower logs each different message of an outage.
                raise UnavailableError(str(error).replace(staged_name, name)) from None
            if not is_fenced:
                names = filter(_STAGED_NAME_PATTERN.fullmatch, self._remote.list_sizes(_STAGING_DIRECTORY))
                self._delete_staged_files({f"{_STAGING_DIRECTORY}/{other}" for other in names} - {staged_name})
            try:
                self._check_owner()
            except ConfigError:
                self._delete_staged_files([staged_name])
                raise
            if self._remote.copy_file(staged_name, name, len(content)):
                self._delete_staged_files([staged_name])
                self._is_fenced = True
                return
        raise UnavailableError(f"{self.location}/{_STAGING_DIRECTORY} is emptied repeatedly; give each run its own URL")

    def _delete_staged_files(self, names: Iterable[str]) -> None:
        with contextlib.suppress(ConfigError):  # A bucket for backups may deny deletions.
            for name in names:
                self._remote.delete_file(name)

    def refresh_files(self) -> None:
        self._download_files(self._remote.list_sizes())

    def _download_files(self, sizes: Mapping[str, int | None]) -> None:
        self._published.clear()
        self._is_fenced &= INDEX_FILE_NAME in sizes
        for path in filter(Path.is_file, list(self.directory.iterdir())):
            path.unlink()
        for name, size in sizes.items():
            if any(fnmatch.fnmatchcase(name, pattern) for pattern in _MIRRORED_PATTERNS):
                if (content := self._remote.read_file(name, size)) is None:
                    raise UnavailableError(f"{self.location} lists {name}, and does not return it")
                (self.directory / name).write_bytes(content)
                self._published[name] = content

    def close(self) -> None:
        """Deletes `directory`."""
        self._temporary_directory.cleanup()

    def publish_files(self) -> None:
        for path in sorted(filter(Path.is_file, self.directory.iterdir())):
            if (content := path.read_bytes()) != self._published.get(path.name):
                self._upload_file(content, path.name)
                self._published[path.name] = content

    def list_round_files(self) -> list[str]:
        return list(self.list_round_sizes())

    def list_round_sizes(self) -> dict[str, int | None]:
        self._round_sizes = sizes = self._remote.list_sizes(self.rounds_directory.name)
        return sizes.copy()

    def _read_file(self, path: Path, offset: int = 0, size: int = -1) -> Bytes:
        """Downloads the whole file, since some services refuse a range past the end of a truncated one."""
        name = path.relative_to(self.directory).as_posix()
        expected_size = self._round_sizes.get(path.name, 0 if path.suffix == ".record" else None)
        if (content := self._remote.read_file(name, expected_size)) is None:
            # A gateway without a backend also answers "not found", so only a listing proves that a known file is gone.
            if path.name in self._round_sizes and path.name in self.list_round_sizes():
                raise UnavailableError(f"{self.location} lists {name}, and does not return it")
            raise IntegrityError(f"{self.describe_path(path)} is missing")
        return np.frombuffer(content[offset : offset + size if size >= 0 else None], np.uint8).copy()

    def _write_file(self, path: Path, pieces: Sequence[Bytes | bytes]) -> None:
        content = b"".join(np.frombuffer(piece, np.uint8).data for piece in pieces)
        name = path.relative_to(self.directory).as_posix()
        if path.suffix == ".record":
            self._upload_file(content, name)
        else:  # The name has the attempt's random id, so no other run reads it.
            self._check_owner()
            self._remote.write_file(content, name)
        self._round_sizes[path.name] = len(content)

    def read_records(self, rounds: Iterable[int]) -> list[Record]:
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            return list(pool.map(self.read_record, rounds))

    def read_whole_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        content = self._read_file(self.get_path(commit.round, f"{commit.attempt}.aggregate"))
        parts = np.split(content, np.cumsum([slicing.get_aggregate_size(index) for index in slicing.indices]))
        return [self._check_slice(commit, index, parts[index].copy()) for index in slicing.indices]
