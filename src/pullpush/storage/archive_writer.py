"""Writes an archive in passes. After each single write, an archive that was complete is complete.

See journal/archive-destination.md.
"""

from __future__ import annotations

import contextlib
import itertools
import tempfile
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from pullpush.algorithm.kernels import Bytes
from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import check_pinned_paths, read_lines, write_durably
from pullpush.protocol.records import Commit, Record, RoundTimings
from pullpush.protocol.roster import Revocation, select_hosts, sort_revocations
from pullpush.protocol.round_copies import describe_rounds
from pullpush.revocation_files import EARLIER_VERSION_PATTERNS, append_revoked_hosts
from pullpush.storage.archive import (
    EVALUATIONS_FILE_NAME,
    INDEX_FILE_NAME,
    ArchiveIndex,
    compute_line_hash,
    compute_table_hashes,
    has_damaged_lines,
    is_replica_directory,
    read_index,
    write_index,
)
from pullpush.storage.archived_cluster_file import copy_cluster_file
from pullpush.storage.blocking_read import ReadRunner
from pullpush.storage.record_spool import RecordSpool
from pullpush.storage.sources import Source
from pullpush.storage.store import THREAD_COUNT, TIMINGS_FILE_NAME, Store

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import ModelState, Slicing

_WINDOW_BYTES = 128 * 2**20
"""The total size of the aggregates that are checked or written concurrently."""


@dataclass(frozen=True, kw_only=True)
class ArchiveContent:
    """A run, as one pass copies it."""

    slicing: Slicing
    records: RecordSpool
    timings: Sequence[RoundTimings]
    evaluation_lines: Sequence[bytes] | None
    revoked: Collection[Revocation]
    """Includes the revocations that are in no record."""
    cluster_file: Path
    last_valid_config: Config | None
    """None if the source is an archive."""


@dataclass(frozen=True)
class Destination:
    """What the destination holds at the start of a pass."""

    index: ArchiveIndex | None
    """None if the index is missing or damaged."""
    last_round: int

    @property
    def is_empty(self) -> bool:
        """Whether it has neither an index nor a record."""
        return self.index is None and self.last_round < 0


class ArchiveWriter:
    """Copies one run to `store`. `replay_round` rebuilds a snapshot that `run_read` cannot read."""

    def __init__(self, store: Store, run_read: ReadRunner, replay_round: Callable[[int], ModelState]) -> None:
        self._store = store
        self._run_read = run_read
        self._replay_round = replay_round
        self._reread_queue = deque[int]()
        """The rounds that earlier passes have copied, from the least to the most recently read."""
        self._losses: dict[int, ConfigError | IntegrityError] = {}
        """The error of each round that is intact neither in the store nor in the run. Each pass tries them again."""

    @property
    def has_losses(self) -> bool:
        """Whether `check_losses` raises."""
        return bool(self._losses)

    def check_losses(self) -> None:
        """Raises the cause if the last pass had to leave a round incomplete."""
        if self._losses:
            error = self._losses[min(self._losses)]
            raise (ConfigError if isinstance(error, ConfigError) else IntegrityError)(
                f"the archive {self._store.location} lacks an intact copy of {describe_rounds(set(self._losses))}, and "
                f"has all other rounds: {error}"
            )

    def read_destination(self) -> Destination:
        """Returns the store's present state, for `write_archive`."""
        check_pinned_paths()
        self._store.refresh_files()
        index = None
        with contextlib.suppress(IntegrityError):
            index = read_index(self._store)
        return Destination(index, self._store.find_last_round())

    def write_archive(self, content: ArchiveContent, destination: Destination, *, reread_all: bool = False) -> None:
        """Copies the files of `content`, and each round that is missing or damaged in the store.

        Raises ConfigError, before it writes anything, if the store holds anything but an earlier copy of this run. The
        first pass reads every stored round. Without `reread_all`, a later pass checks the files' names and sizes, and
        reads as many earlier rounds as it adds.
        """
        store, records, copied_count = self._store, content.records, len(self._reread_queue)
        _check_destination(store, destination, records, copied_count)
        store.set_owner(records[0])
        store.create()
        index = self._write_small_files(content, destination)
        new_rounds = range(copied_count, len(records))
        reread_count = copied_count if reread_all else min(len(new_rounds), copied_count)
        rounds = {*itertools.islice(self._reread_queue, reread_count), *self._losses, *new_rounds}
        if copied_count:
            rounds |= store.find_missing_rounds(content.slicing, copied_count - 1)
            rounds |= store.find_truncated_rounds(content.slicing, records[:copied_count].commits)
        self._copy_rounds(content.slicing, records, sorted(rounds))
        _check_records(store, records[:1])  # The index may be unchanged, and then no write checks the owner.
        write_index(store, index)
        self._reread_queue.rotate(-reread_count)
        self._reread_queue.extend(new_rounds)

    def _write_small_files(self, content: ArchiveContent, destination: Destination) -> ArchiveIndex:
        """Writes everything but the rounds, and returns the index for the end of the pass.

        Readers use the rounds after the index's, so the gate's files and the revocations precede those rounds.
        """
        store, previous, commit = self._store, destination.index, content.records[-1].commit
        revoked = sort_revocations({*content.revoked, *(previous.revoked if previous else ())})
        cluster_content, cluster_files = _render_cluster_file(store, content, select_hosts(revoked))
        index = ArchiveIndex(
            round=commit.round,
            model_hash=commit.model_hash,
            revoked=revoked,
            evaluation_count=None if content.evaluation_lines is None else len(content.evaluation_lines),
            evaluation_hashes=_list_evaluation_hashes(store, previous, content.evaluation_lines or ()),
            cluster_files=cluster_files or (previous.cluster_files if previous else ()),
        )
        if destination.is_empty:
            write_index(store, index)
        if content.evaluation_lines is not None:
            _merge_lines(content.evaluation_lines, store.directory / EVALUATIONS_FILE_NAME, previous)
            store.publish_files()
        if previous:  # It accepts both cluster files. An index that describes none also accepts both.
            added = [hashes for hashes in cluster_files if hashes not in previous.cluster_files]
            accepted = previous.cluster_files and (*previous.cluster_files, *added)
            interim = replace(index, round=previous.round, model_hash=previous.model_hash, cluster_files=accepted)
            if interim != previous:
                write_index(store, interim)
        if cluster_content is not None:
            write_durably(store.directory / CLUSTER_FILE_NAME, [cluster_content])
        config = content.last_valid_config
        for source in _list_earlier_versions(config.credentials_directory if config else content.cluster_file.parent):
            write_durably(store.directory / source.name, [source.read_bytes()])
        timings = {entry.round: entry for entry in (*store.read_timings(), *content.timings)}
        store.write_timings([timings[number] for number in sorted(timings) if number <= commit.round])
        store.publish_files()
        return index

    def _copy_rounds(self, slicing: Slicing, records: Sequence[Record], rounds: Sequence[int]) -> None:
        """Copies the missing or damaged `rounds`. Later rounds are downloaded while earlier rounds are written."""
        store = self._store

        def needs_copy(round_number: int) -> bool:
            return not is_round_intact(store, slicing, records[round_number])

        def write_round(record: Record, payloads: list[Bytes], previous: Future[None] | None) -> None:
            """Writes the record after `previous` has ended, so that an interrupted copy has no gap."""
            if payloads:
                store.write_aggregate(record.round, record.commit.attempt, payloads)
            if previous:
                previous.result()
            store.write_record(record)

        async def read_aggregate(commit: Commit, source: Source) -> list[Bytes]:
            return await source.read_aggregate(slicing, commit)

        window = _compute_window(slicing)
        pending = deque[Future[None]]()
        losses: dict[int, ConfigError | IntegrityError] = {}

        @contextlib.contextmanager
        def defer_loss(round_number: int) -> Iterator[None]:
            """A lost round must not keep the later rounds from being copied."""
            try:
                yield
            except (ConfigError, IntegrityError) as error:  # ConfigError: the archive of a deleted round is gone.
                losses[round_number] = error

        with ThreadPoolExecutor(window) as pool:
            for round_number in itertools.compress(rounds, list(pool.map(needs_copy, rounds))):
                record, payloads, parts = records[round_number], [], {}
                with defer_loss(record.round):
                    payloads = self._run_read(partial(read_aggregate, record.commit)) if record.round else []
                for index in slicing.list_stored_parts(record.round):
                    with defer_loss(record.round):
                        parts[index] = self._read_snapshot_part(record.commit, index)
                    if index in parts:
                        store.write_snapshot_part(record.commit, index, parts.pop(index))
                pending.append(pool.submit(write_round, record, payloads, pending[-1] if pending else None))
                if len(pending) > window:
                    pending.popleft().result()
            if pending:
                pending[-1].result()
        # The file that the run lacks may be another than the one that the store lacked.
        self._losses = {number: error for number, error in losses.items() if needs_copy(number)}

    def _read_snapshot_part(self, commit: Commit, index: int) -> list[Bytes]:
        try:
            return [self._run_read(lambda source: source.read_snapshot_part(commit, index))]
        except IntegrityError:  # Replicas write a snapshot after its record, and may have stopped in between.
            if commit.round == 0:
                raise
            return self._replay_round(commit.round).get_snapshot_part(commit.round, index)


def _compute_window(slicing: Slicing) -> int:
    """Returns the number of rounds that are checked or written concurrently."""
    aggregate_size = sum(map(slicing.get_aggregate_size, slicing.indices))
    return min(max(_WINDOW_BYTES // aggregate_size, 1), THREAD_COUNT)


def find_damaged_rounds(store: Store, slicing: Slicing, commits: Sequence[Commit]) -> set[int]:
    """Reads the aggregates of `commits`, and returns the rounds whose aggregate does not match its hashes."""

    def is_damaged(commit: Commit) -> bool:
        with contextlib.suppress(IntegrityError):
            store.read_whole_aggregate(slicing, commit)
            return False
        return True

    with ThreadPoolExecutor(_compute_window(slicing)) as pool:
        return {commit.round for commit in itertools.compress(commits, pool.map(is_damaged, commits))}


def is_round_intact(store: Store, slicing: Slicing, record: Record) -> bool:
    """Reads a round's files, and returns whether all match their hashes."""
    try:
        store.read_record(record.round)
        if record.round:
            store.read_whole_aggregate(slicing, record.commit)
        for index in slicing.list_stored_parts(record.round):
            store.read_snapshot_part(record.commit, index)
    except IntegrityError:
        return False
    return True


def _check_destination(store: Store, destination: Destination, records: Sequence[Record], copied_count: int) -> None:
    """Raises ConfigError unless `store` is an earlier copy of `records`, or is unused before the first pass."""
    location, index, last_round = store.location, destination.index, destination.last_round
    if copied_count and destination.is_empty:
        raise ConfigError(f"the archive {location} was moved or deleted while this process was extending it")
    if last_round < 0 and not (index and (copied_count or store.rounds_directory.is_dir())):
        if (store.directory / CLUSTER_FILE_NAME).exists():
            raise ConfigError(f"{location} is the output directory of a run; archive into another directory")
        paths = [store.directory / name for name in (INDEX_FILE_NAME, EVALUATIONS_FILE_NAME, TIMINGS_FILE_NAME)]
        for path in filter(Path.exists, [*paths, *_list_earlier_versions(store.directory)]):
            raise ConfigError(f"{location} has {path.name} but is not an archive; choose an empty directory")
    if not copied_count and is_replica_directory(store):
        raise ConfigError(f"{location} is a replica's directory, so it cannot hold an archive; choose an empty one")
    is_own_copy = copied_count > 0 and store.find_record(copied_count - 1) == records[copied_count - 1]
    _check_records(store, records[copied_count if is_own_copy else 0 : last_round + 1])
    if (newest_round := max(last_round, index.round if index else -1)) >= len(records):
        raise ConfigError(
            f"{location} is an archive up to round {newest_round}, but this run ends at round {records[-1].round}; "
            "choose an empty directory"
        )
    # With the record of its round, which equals this run's, such an index is only damaged.
    if index and index.model_hash != records[index.round].commit.model_hash and not store.find_record(index.round):
        raise ConfigError(f"{location} already holds another run: {INDEX_FILE_NAME} differs; choose an empty directory")


def _check_records(store: Store, records: Iterable[Record]) -> None:
    for record in records:
        if store.find_record(record.round) not in (None, record):  # A damaged record is copied again.
            raise ConfigError(
                f"{store.location} already holds another run: round {record.round} differs; choose an empty directory"
            )


def _render_cluster_file(
    store: Store, content: ArchiveContent, revoked_hosts: Iterable[str]
) -> tuple[bytes | None, tuple[dict[str, str], ...]]:
    """Returns the archive's next cluster file, if it has one, and the file's `ArchiveIndex.cluster_files` if valid."""
    with tempfile.TemporaryDirectory(prefix="pullpush-") as directory:
        path = Path(directory, CLUSTER_FILE_NAME)
        is_valid = copy_cluster_file(content.cluster_file, path, content.last_valid_config, content.records[0])
        if not is_valid and (stored_path := store.directory / CLUSTER_FILE_NAME).exists():
            path.write_bytes(stored_path.read_bytes())
        append_revoked_hosts(path, revoked_hosts)
        return path.read_bytes() if path.exists() else None, (compute_table_hashes(path),) if is_valid else ()


def _list_earlier_versions(directory: Path) -> list[Path]:
    return [path for pattern in EARLIER_VERSION_PATTERNS for path in directory.glob(pattern)]


def _list_evaluation_hashes(store: Store, index: ArchiveIndex | None, lines: Sequence[bytes]) -> tuple[str, ...]:
    """Returns the hashes of `lines`, and of the intact lines of `index`, which the run may no longer have."""
    stored = set(map(compute_line_hash, read_lines(store.directory / EVALUATIONS_FILE_NAME) or ()))
    kept = (line_hash for line_hash in (index.evaluation_hashes if index else ()) if line_hash in stored)
    return tuple(sorted({*kept, *map(compute_line_hash, lines)}))


def _merge_lines(lines: Sequence[bytes], target: Path, index: ArchiveIndex | None) -> None:
    """Adds the new `lines` to `target`, which may have lines of its own from an evaluator of the archive.

    If a line of `index` is damaged, all lines that it does not name are dropped, since any of them may be that line.
    """
    kept = read_lines(target) or []
    if index and has_damaged_lines(index, kept):
        hashes = set(index.evaluation_hashes)
        kept = [line for line in kept if compute_line_hash(line) in hashes]
    write_durably(target, [line + b"\n" for line in dict.fromkeys([*kept, *lines])])
