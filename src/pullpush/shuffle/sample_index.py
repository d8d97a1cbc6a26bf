"""The operator's index file: an SQLite database with the hash and the worker of every sample."""

import heapq
import itertools
import os
import sqlite3
import stat
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

from blake3 import blake3

from pullpush.errors import ConfigError
from pullpush.shuffle.shard_index import MAX_SAMPLE_BYTES, Batch, Sample, group_batches

_METADATA_NAMES = (b".DS_Store", b"Thumbs.db", b"desktop.ini", b"__MACOSX")
_APPLICATION_ID = 0x70706931
_THREAD_COUNT = 8
"""The number of concurrent reads. A network file system needs several."""
_CHUNK_LENGTH = 4096
"""The number of files per database transaction. A killed scan resumes after the last transaction."""
_RELEASED = -1
"""The `worker` column of a sample that `assign_workers` is moving. A new sample has NULL."""
_SCHEMA = f"""
BEGIN;
PRAGMA application_id = {_APPLICATION_ID};
CREATE TABLE samples (
    id INTEGER PRIMARY KEY, host, name, sort_key, size, modified_ns, changed_ns, digest, worker, scan_id,
    UNIQUE (host, name)
);
COMMIT;
"""


def is_metadata_name(name: bytes) -> bool:
    """Returns whether `name` is one that file managers create."""
    return name in _METADATA_NAMES or name.startswith(b"._")


def _scan_directory(directory: bytes) -> Iterator[os.DirEntry[bytes]]:
    """Yields the entries that are neither hidden nor a file manager's metadata."""
    with os.scandir(directory) as entries:
        yield from (entry for entry in entries if not (entry.name.startswith(b".") or is_metadata_name(entry.name)))


def _walk_files(directory: bytes) -> Iterator[tuple[bytes, os.stat_result]]:
    """Follows symbolic links, as `ImageFolder` does. A broken link or a cycle raises OSError."""
    for entry in _scan_directory(directory):
        status = entry.stat()
        if stat.S_ISDIR(status.st_mode):
            yield from _walk_files(entry.path)
        elif not stat.S_ISREG(status.st_mode) or status.st_size > MAX_SAMPLE_BYTES:
            raise ConfigError(f"{os.fsdecode(entry.path)!r} is not a regular file of at most {MAX_SAMPLE_BYTES} bytes")
        else:
            yield entry.path, status


def _hash_files(paths: Sequence[bytes]) -> dict[bytes, bytes]:
    digests = {}
    for path in paths:
        with open(path, "rb", buffering=0) as file:
            digests[path] = blake3(file.read()).digest()
    return digests


def list_class_names(copy_directory: Path, hosts: Collection[str]) -> list[bytes]:
    """Returns the class directories of all `hosts`. Raises ConfigError unless each host has one directory."""
    names = {os.fsdecode(entry.name) for entry in _scan_directory(os.fsencode(copy_directory)) if entry.is_dir()}
    layout = "it must have HOST/CLASS/FILE for exactly the worker hosts of the cluster file"
    if absent_hosts := set(hosts) - names:
        raise ConfigError(f"{copy_directory} has no directory {min(absent_hosts)!r}, which may be empty; {layout}")
    if unknown_names := names - set(hosts):
        raise ConfigError(f"{copy_directory} has the directory {min(unknown_names)!r}, which names no host; {layout}")
    entries = (entry for host in hosts for entry in _scan_directory(os.fsencode(copy_directory / host)))
    return sorted({entry.name for entry in entries if stat.S_ISDIR(entry.stat().st_mode)})


class SampleIndex:
    """The index file, which this process holds exclusively. Sorts and temporary tables spill to `TMPDIR`."""

    def __init__(self, path: Path) -> None:
        self._database = sqlite3.connect(path, timeout=0)
        self._database.execute("PRAGMA locking_mode = EXCLUSIVE")
        if not self._query_number("PRAGMA page_count"):
            self._database.executescript(_SCHEMA)
        if self._query_number("PRAGMA application_id") != _APPLICATION_ID:
            raise ConfigError(f"{path} is not an index file of `pullpush index`; give another path")
        self._database.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")

    def close(self) -> None:
        """Closes the file."""
        self._database.close()

    def scan_copy(self, copy_directory: Path, hosts: Collection[str], on_progress: Callable[[int], None]) -> int:
        """Hashes new and changed files, and drops deleted files from the index. Returns the number of hashed files."""
        scan_id = self._query_number("SELECT coalesce(max(scan_id), 0) + 1 FROM samples")
        hashed_count = 0
        with ThreadPoolExecutor(_THREAD_COUNT) as pool:
            for host in hosts:
                root = os.fsencode(copy_directory / host)
                files = (file for entry in _scan_directory(root) if entry.is_dir() for file in _walk_files(entry.path))
                while chunk := list(itertools.islice(files, _CHUNK_LENGTH)):
                    hashed_count += self._store_files(host, len(root) + 1, chunk, scan_id, pool)
                    on_progress(len(chunk))
        # An unmounted copy must not erase the stored assignment.
        if not self._query_number("SELECT count(*) FROM samples WHERE scan_id = ?", scan_id):
            raise ConfigError(f"{copy_directory} has no sample; expected files at HOST/CLASS/FILE")
        with self._database:
            self._database.execute("DELETE FROM samples WHERE scan_id != ?", [scan_id])
        return hashed_count

    def renumber_workers(self, slots: Sequence[str]) -> None:
        """Moves each share to the index that its slot has in `slots`, and releases the shares of absent slots."""
        indices = {slot: worker for worker, slot in enumerate(slots)}
        with self._database as database:
            database.execute("CREATE TABLE IF NOT EXISTS slots (worker INTEGER PRIMARY KEY, slot)")
            stored = database.execute("SELECT worker, slot FROM slots")
            changes = {worker: indices.get(slot, _RELEASED) for worker, slot in stored if indices.get(slot) != worker}
            # A new host takes the share of an absent one, which is a random share too and needs no rebalancing.
            known_slots = {slot for (slot,) in database.execute("SELECT slot FROM slots")}
            new_workers = (worker for slot, worker in indices.items() if slot not in known_slots)
            changes |= zip([old for old, new in changes.items() if new == _RELEASED], new_workers, strict=False)
            if changes:
                database.create_function("renumber", 1, lambda worker: changes.get(worker, worker))
                database.execute("UPDATE samples SET worker = renumber(worker) WHERE worker != renumber(worker)")
            database.execute("DELETE FROM slots")
            database.executemany("INSERT INTO slots VALUES (?, ?)", enumerate(slots))

    def assign_workers(self, workers: Sequence[int]) -> tuple[dict[int, int], int]:
        """Returns each worker's sample count, and the number of samples assigned. The counts differ by at most 1.

        The stored samples are balanced first, with the fewest moves, so that every worker gets equally many new
        samples.
        """
        worker_count = len(workers)
        stored = dict(self._database.execute("SELECT worker, count(*) FROM samples GROUP BY worker"))
        new_count = stored.pop(None, 0)
        if (total_count := new_count + sum(stored.values())) < worker_count:
            raise ConfigError(f"there are {total_count} samples for {worker_count} workers; each needs at least one")
        quotient, remainder = divmod(total_count - new_count, worker_count)
        ranking = sorted(workers, key=lambda worker: -stored.get(worker, 0))
        quotas = {worker: quotient + (rank < remainder) for rank, worker in enumerate(ranking)}
        heap = sorted((min(stored.get(worker, 0), quota), worker) for worker, quota in quotas.items())
        kept_count = sum(count for count, _ in heap)

        def pick_worker(row: tuple[int]) -> tuple[int, int]:
            count, worker = heap[0]
            heapq.heapreplace(heap, (count + 1, worker))
            return worker, row[0]

        with self._database as database:
            if kept_count < total_count - new_count:
                database.create_function("get_quota", 1, lambda worker: quotas.get(worker, 0))
                database.execute(
                    f"""UPDATE samples SET worker = {_RELEASED} WHERE id IN (SELECT id FROM (
                        SELECT id, worker, row_number() OVER (PARTITION BY worker ORDER BY sort_key) AS position
                        FROM samples WHERE worker NOT NULL) WHERE position > get_quota(worker))"""
                )
            # Updates in the order of `id` write each page once.
            database.execute("CREATE TEMP TABLE picks (worker, id)")
            query = f"SELECT id FROM samples WHERE worker ISNULL OR worker = {_RELEASED} ORDER BY worker DESC, sort_key"
            database.executemany("INSERT INTO picks VALUES (?, ?)", map(pick_worker, database.execute(query)))
            picks = database.execute("SELECT worker, id FROM picks ORDER BY id")
            database.executemany("UPDATE samples SET worker = ? WHERE id = ?", picks)
            database.execute("DROP TABLE picks")
        return {worker: count for count, worker in heap}, total_count - kept_count

    def iterate_shards(self, host_sites: Mapping[str, str]) -> Iterator[tuple[int, Iterator[Batch]]]:
        """Yields each worker with its batches, which must be consumed before the next worker."""
        query = "SELECT worker, host, name, size, digest FROM samples NOT INDEXED ORDER BY worker, host, name"
        for worker, rows in itertools.groupby(self._database.execute(query), itemgetter(0)):
            groups = (
                group_batches(host, host_sites[host], (Sample(*row[2:]) for row in host_rows))
                for host, host_rows in itertools.groupby(rows, itemgetter(1))
            )
            yield worker, itertools.chain.from_iterable(groups)

    def _query_number(self, query: str, *parameters: object) -> int:
        return int(self._database.execute(query, parameters).fetchone()[0])

    def _store_files(
        self, host: str, offset: int, files: list[tuple[bytes, os.stat_result]], scan_id: int, pool: ThreadPoolExecutor
    ) -> int:
        """Returns how many of `files` were new or changed. A sample's name starts at `offset` of its path."""
        changed = {}
        with self._database as database:
            for path, status in files:
                row = scan_id, host, path[offset:], status.st_size, status.st_mtime_ns, status.st_ctime_ns
                condition = "(host, name, size, modified_ns, changed_ns) = (?, ?, ?, ?, ?)"
                if not database.execute(f"UPDATE samples SET scan_id = ? WHERE {condition}", row).rowcount:
                    changed[path] = row
            paths = list(changed)
            for digests in pool.map(_hash_files, (paths[first::_THREAD_COUNT] for first in range(_THREAD_COUNT))):
                for path, digest in digests.items():
                    sort_key = blake3(host.encode() + b"/" + path[offset:]).digest(8)
                    database.execute(
                        """INSERT INTO samples (scan_id, host, name, size, modified_ns, changed_ns, digest, sort_key)
                        VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8) ON CONFLICT (host, name)
                        DO UPDATE SET (scan_id, size, modified_ns, changed_ns, digest) = (?1, ?4, ?5, ?6, ?7)""",
                        (*changed[path], digest, sort_key),
                    )
        return len(changed)
