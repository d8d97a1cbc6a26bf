"""One worker's shard directory, which has its final name only while its content matches the servers' record."""

import contextlib
import fcntl
import os
import shutil
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import create_directory
from pullpush.shuffle.links import read_sample
from pullpush.shuffle.sample_index import is_metadata_name
from pullpush.shuffle.shard_index import Masks, Sample, ShardIndex, compute_index_id

STATE_DIRECTORY_NAME = ".pullpush-shuffle"
"""Marks an output directory, in which `pullpush shuffle` may delete files."""
_MAX_TAIL_BYTES = 255 - 17
_UTF8_CONTINUATION_BYTES = bytes(range(0x80, 0xC0))


def claim_output_directory(output_directory: Path, source_directory: Path) -> Path:
    """Returns the state directory. Raises ConfigError if writing to `output_directory` could change other files."""
    if not source_directory.is_dir():
        raise ConfigError(f"the source {source_directory} is not a directory")
    output, source = output_directory.resolve(), source_directory.resolve()
    if output.is_relative_to(source) or source.is_relative_to(output):
        raise ConfigError(f"the output directory {output} overlaps the source directory {source}; choose another")
    names = set(os.listdir(output)) if output.exists() else set()
    if STATE_DIRECTORY_NAME not in names and names - {"lost+found"}:
        raise ConfigError(f"the output directory {output} has files that `pullpush shuffle` did not write")
    if names:
        _check_source_links(output, source)
    create_directory(state_directory := output / STATE_DIRECTORY_NAME)
    return state_directory


def _read_inode(path: str | Path) -> tuple[int, int]:
    status = os.stat(path)
    return status.st_dev, status.st_ino


def _check_source_links(output: Path, source: Path) -> None:
    """Raises ConfigError if a symbolic link or a mount under `source` leads into `output`."""
    output_inodes = set()
    for directory, _, _ in os.walk(output):
        with contextlib.suppress(FileNotFoundError):  # Another machine may be renaming its shard.
            output_inodes.add(_read_inode(directory))
    pending, visited_inodes = [str(source)], set()
    while pending:
        linked_path = pending.pop()
        with contextlib.suppress(OSError):  # An unreadable sample is reported when it is ordered.
            is_directory = os.path.isdir(linked_path)
            inode = _read_inode(linked_path if is_directory else os.path.dirname(os.path.realpath(linked_path)))
            if inode in output_inodes:
                raise ConfigError(
                    f"the source {linked_path} leads into the output directory {output}, whose files `pullpush "
                    "shuffle` deletes; choose another output directory"
                )
            if is_directory and inode not in visited_inodes:
                visited_inodes.add(inode)
                with os.scandir(linked_path) as entries:
                    pending += [entry.path for entry in entries if entry.is_symlink() or entry.is_dir()]


def _check_component(name: bytes) -> bytes:
    if name in (b"", b".", b"..") or b"/" in name or b"\0" in name:
        raise IntegrityError(f"the shard index has the invalid name {name!r}")
    return name


def get_output_name(host: str, sample: Sample) -> bytes:
    """Returns `CLASS/PREFIX-FILE`. The prefix separates equal file names, and changes with the content."""
    class_name, *_, file_name = map(_check_component, sample.name.split(b"/"))
    if len(file_name) > _MAX_TAIL_BYTES:
        file_name = file_name[-_MAX_TAIL_BYTES:].lstrip(_UTF8_CONTINUATION_BYTES)
    prefix = blake3(sample.digest + host.encode() + b"/" + sample.name).hexdigest(8)
    return b"%s/%s-%s" % (class_name, prefix.encode(), file_name)


def _iterate_names(index: ShardIndex, excluded: Masks) -> Iterator[tuple[bytes]]:
    for number in range(index.batch_count):
        batch = index.read_batch(number)
        for sample in batch.select_samples(~excluded.get(number, 0)).values():
            yield (get_output_name(batch.host, sample),)


class ShardDirectory:
    """`OUTPUT/<worker>`, which is `OUTPUT/<worker>.partial` from the first change until `publish`.

    Every start checks every file's hash, so a file needs neither a temporary name nor an fsync of its own.
    """

    def __init__(self, output_directory: Path, worker: int) -> None:
        self.final_path = output_directory / str(worker)
        self.missing_list_path = output_directory / f"{worker}.missing.jsonl"
        self._partial_path = output_directory / f"{worker}.partial"
        self._index_path = output_directory / STATE_DIRECTORY_NAME / f"{worker}.index"
        """Names every file that a shuffle may have written into the directory."""
        self.download_path = self._index_path.with_suffix(".download")
        self._slot_path = self._index_path.with_suffix(".slot")

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Locks the shard.

        Every other method requires the lock, since several machines may share the output directory.
        """
        for path in (self.final_path, self._partial_path):
            if path.is_symlink():
                raise ConfigError(f"{path} is a symbolic link; link the whole output directory instead")
        if self.final_path.exists() and self._partial_path.exists():
            raise ConfigError(f"both {self.final_path} and {self._partial_path} exist; move or delete one of them")
        with self._index_path.with_suffix(".lock").open("a") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConfigError(f"another `pullpush shuffle` is writing {self.final_path}") from None
            self._path = os.fsencode(self.final_path if self.final_path.exists() else self._partial_path)
            yield

    def read_slot(self) -> str:
        """Returns the slot for which the directory was last written, or "" if that is unknown. Needs no lock."""
        try:
            return self._slot_path.read_text(errors="replace")
        except FileNotFoundError:
            return ""

    def write_slot(self, slot: str) -> None:
        """Records the slot whose samples the directory holds. A wrong value only causes transfers."""
        self._slot_path.write_text(slot)

    def move_files(self, target: "ShardDirectory") -> None:
        """Gives the samples to `target`, unpublished, unless that has a directory."""
        if os.path.exists(target._path) or not (os.path.exists(self._path) and self._index_path.exists()):
            return
        shutil.copyfile(self._index_path, target._index_path)  # First, so that each file is always named by an index.
        target.write_slot(self.read_slot())
        os.rename(self._path, target._partial_path)
        for path in (self._slot_path, self._index_path, self.missing_list_path):
            path.unlink(missing_ok=True)

    def unpublish(self) -> None:
        """Renames the directory to `<worker>.partial`, so that no script trains on it."""
        if self.final_path.exists():
            self.final_path.rename(self._partial_path)
        self._path = os.fsencode(self._partial_path)

    def is_published(self) -> bool:
        """Returns whether the directory has its final name."""
        return self._path == os.fsencode(self.final_path)

    def is_empty(self) -> bool:
        """Returns whether there is nothing to check, as before the first shuffle."""
        return not (os.path.exists(self._path) and os.listdir(self._path))

    def publish(self) -> None:
        """Renames the directory to its final name."""
        os.rename(self._path, self.final_path)
        self._path = os.fsencode(self.final_path)

    def prune_files(self, index: ShardIndex, excluded: Masks) -> None:
        """Creates every class directory, and deletes all files but the samples of `index` that are not `excluded`.

        `index` is at `download_path`, and replaces the previous one. Raises ConfigError, and deletes nothing, for a
        file that neither of them names.
        """
        class_names = set(map(_check_component, index.header.class_names))
        os.makedirs(self._path, exist_ok=True)
        with contextlib.closing(sqlite3.connect("")) as database:  # An empty path opens a temporary file.
            for table in ("expected", "written"):
                database.execute(f"CREATE TABLE {table} (name PRIMARY KEY) WITHOUT ROWID")
            if not self.is_empty():
                database.executemany("INSERT INTO expected VALUES (?)", _iterate_names(index, excluded))
            if set(os.listdir(self._path)) != class_names or any(self._find_unexpected_entries(class_names, database)):
                self._check_own_files(index, database)
                self.unpublish()
                for entry in self._find_unexpected_entries(class_names, database):
                    (shutil.rmtree if entry.is_dir(follow_symlinks=False) else os.unlink)(entry.path)
        self.download_path.replace(self._index_path)
        for name in class_names:
            os.makedirs(self._path + b"/" + name, exist_ok=True)

    def keep_sample(self, host: str, sample: Sample) -> bool:
        """Returns whether the file of `sample` has the expected hash. Deletes the file otherwise."""
        name = b"/" + get_output_name(host, sample)
        content = read_sample(self._path + name, sample.size)
        if content is not None and blake3(content).digest() == sample.digest:
            return True
        if self.is_published():
            self.unpublish()
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._path + name)
        return False

    def write_sample(self, host: str, sample: Sample, content: bytes | memoryview) -> None:
        """Creates the file of `sample`, which must not exist."""
        path = self._path + b"/" + get_output_name(host, sample)
        try:
            with open(path, "xb", buffering=0) as file:
                remaining = memoryview(content)
                while remaining:
                    remaining = remaining[file.write(remaining) :]
        except OSError as error:
            raise OSError(error.errno, error.strerror, os.fsdecode(path)) from None

    def _check_own_files(self, index: ShardIndex, database: sqlite3.Connection) -> None:
        if self.is_empty():
            return
        statement = "INSERT OR IGNORE INTO written VALUES (?)"
        database.executemany(statement, _iterate_names(index, {}))
        with contextlib.suppress(
            FileNotFoundError, sqlite3.DatabaseError, TypeError
        ):  # It may be missing or cut short.
            previous = ShardIndex(self._index_path, compute_index_id(self._index_path))
            database.executemany(statement, _iterate_names(previous, {}))
        for directory, _, names in os.walk(self._path):
            for path in (os.path.join(directory, name) for name in names if not is_metadata_name(name)):
                if not database.execute(
                    "SELECT 1 FROM written WHERE name = ?", [path[len(self._path) + 1 :]]
                ).fetchone():
                    raise ConfigError(
                        f"no index of this shard names {os.fsdecode(path)!r}, and a shard may hold only its samples; "
                        "move or delete that file"
                    )

    def _find_unexpected_entries(
        self, class_names: set[bytes], database: sqlite3.Connection
    ) -> Iterator[os.DirEntry[bytes]]:
        for directory in list(os.scandir(self._path)):
            if directory.name not in class_names or not directory.is_dir(follow_symlinks=False):
                yield directory
                continue
            with os.scandir(directory.path) as entries:
                for entry in entries:
                    name = directory.name + b"/" + entry.name
                    is_expected = database.execute("SELECT 1 FROM expected WHERE name = ?", [name]).fetchone()
                    if not (is_expected and entry.is_file(follow_symlinks=False)):
                        yield entry
