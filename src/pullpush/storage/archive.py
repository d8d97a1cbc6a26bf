"""Archives: copies of a run's rounds, with an index that distinguishes a complete copy from an interrupted one."""

from __future__ import annotations

import contextlib
import fcntl
import itertools
import logging
import operator
import os
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.settings import AUTO, AlgorithmSettings
from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import create_directory, read_lines, write_durably
from pullpush.protocol.records import (
    Commit,
    Record,
    RoundTimings,
    compute_settings_hash,
    get_fixed_settings,
    resolve_fixed_settings,
)
from pullpush.protocol.roster import Revocation, select_hosts, sort_revocations
from pullpush.revocation_files import EARLIER_VERSION_PATTERNS, append_revoked_hosts
from pullpush.storage.blocking_read import ReadRunner
from pullpush.storage.sources import Source, check_parent
from pullpush.storage.store import THREAD_COUNT, TIMINGS_FILE_NAME, Store

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import ModelState, Slicing

INDEX_FILE_NAME = "archive.json"
EVALUATIONS_FILE_NAME = "evaluations.jsonl"
_REMEDY = "repeat `pullpush archive` to complete it"
_WINDOW_BYTES = 128 * 2**20
"""The total size of the aggregates that are checked or written concurrently."""

_logger = logging.getLogger(__name__)


class ArchiveIndex(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Names an archive's last round. It is written before the rounds, so that an interrupted copy is detected."""

    round: int
    model_hash: str
    revoked: tuple[Revocation, ...] = ()
    evaluation_count: int | None = None
    """The minimum number of lines in EVALUATIONS_FILE_NAME; None if the run had no evaluator."""


@contextlib.contextmanager
def lock_archive(directory: Path) -> Iterator[None]:
    """Creates `directory`, and waits until no other process writes to it."""
    create_directory(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        with contextlib.suppress(OSError):  # Some network file systems have no locks.
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                _logger.warning("Waiting for another process that archives to %s", directory)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        with contextlib.suppress(OSError):  # A forked child would keep the lock after `close`.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def write_archive(
    store: Store,
    run_read: ReadRunner,
    slicing: Slicing,
    records: Sequence[Record],
    timings: Sequence[RoundTimings],
    evaluation_lines: Sequence[bytes] | None,
    cluster_file: Path,
    replay_round: Callable[[int], ModelState],
    revoked: Collection[Revocation],
    last_valid_config: Config | None,
    copied_count: int = 0,
) -> None:
    """Copies each of `records` that is missing or damaged in `store`, and the files beside `cluster_file`.

    `replay_round` rebuilds a snapshot that cannot be read. `revoked` includes the revocations that are in no record.
    Raises ConfigError, before it writes anything, if `store` holds anything but an earlier copy of `records`.
    `copied_count` is the number of rounds that the previous call has copied. Those rounds are not read again, and an
    interruption of this call then leaves a complete archive of fewer rounds.
    """

    def write_round(record: Record, payloads: list[Bytes], previous: Future[None] | None) -> None:
        """Writes the record after `previous` has ended, so that an interrupted copy has no gap."""
        if payloads:
            store.write_aggregate(record.round, record.commit.attempt, payloads)
        if previous:
            previous.result()
        store.write_record(record)

    async def read_aggregate(commit: Commit, source: Source) -> list[Bytes]:
        return await source.read_aggregate(slicing, commit)

    def read_snapshot_part(commit: Commit, index: int) -> list[Bytes]:
        try:
            return [run_read(lambda source: source.read_snapshot_part(commit, index))]
        except IntegrityError:  # Replicas write a snapshot after its record, and may have stopped in between.
            if commit.round == 0:
                raise
            return replay_round(commit.round).get_snapshot_part(commit.round, index)

    def copy_rounds(rounds: Iterable[int]) -> None:
        """Copies the missing or damaged `rounds`. Later rounds are downloaded while earlier rounds are written."""
        selected = [records[number] for number in rounds]
        aggregate_size = sum(map(slicing.get_aggregate_size, slicing.indices))
        window = min(max(_WINDOW_BYTES // aggregate_size, 1), THREAD_COUNT)
        pending = deque[Future[None]]()
        with ThreadPoolExecutor(window) as pool:
            is_intact = list(pool.map(partial(_is_round_intact, store, slicing), selected))
            for record in itertools.compress(selected, map(operator.not_, is_intact)):
                payloads = run_read(partial(read_aggregate, record.commit)) if record.round else []
                for index in slicing.list_stored_parts(record.round):
                    store.write_snapshot_part(record.commit, index, read_snapshot_part(record.commit, index))
                pending.append(pool.submit(write_round, record, payloads, pending[-1] if pending else None))
                if len(pending) > window:
                    pending.popleft().result()
            if pending:
                pending[-1].result()

    if not copied_count:
        _check_destination(store, records)
        store.create()
    with contextlib.suppress(IntegrityError):
        revoked = {*revoked, *read_archived_revocations(store)}
    evaluation_count = None if evaluation_lines is None else len(evaluation_lines)
    if copied_count:
        copy_rounds(sorted({*store.find_missing_rounds(slicing, copied_count - 1), *range(copied_count, len(records))}))
    else:
        _write_index(store, records[-1], evaluation_count, revoked)
    last_valid_config = last_valid_config and _restore_fixed_settings(last_valid_config, records[0])
    if cluster_file.exists():
        _copy_cluster_file(cluster_file, store.directory / CLUSTER_FILE_NAME, last_valid_config, records[0])
    if evaluation_lines is not None:
        _merge_lines(evaluation_lines, store.directory / EVALUATIONS_FILE_NAME)
    append_revoked_hosts(store.directory / CLUSTER_FILE_NAME, select_hosts(revoked))
    parent = last_valid_config.credentials_directory if last_valid_config else cluster_file.parent
    for source in (path for pattern in EARLIER_VERSION_PATTERNS for path in parent.glob(pattern)):
        write_durably(store.directory / source.name, [source.read_bytes()])
    timings_by_round = {entry.round: entry for entry in (*store.read_timings(), *timings)}
    store.write_timings([timings_by_round[number] for number in sorted(timings_by_round) if number < len(records)])
    store.publish_files()
    if copied_count:
        _write_index(store, records[-1], evaluation_count, revoked)
    else:
        copy_rounds(range(len(records)))


def check_archive_index(store: Store) -> None:
    """Raises IntegrityError if the round of the index is missing, or later rounds do not descend from it."""
    if (index := _read_index(store)) is None:
        return
    if (last_round := store.find_last_round()) < index.round:
        raise IntegrityError(
            f"the archive {store.location} is incomplete: it ends at round {last_round} of {index.round}; {_REMEDY}"
        )
    if store.read_record(index.round).commit.model_hash != index.model_hash:
        raise IntegrityError(f"round {index.round} in {store.location} does not match {INDEX_FILE_NAME}; {_REMEDY}")
    check_descent_from_index(store, last_round)


def check_descent_from_index(store: Store, round_number: int) -> None:
    """Raises IntegrityError if `round_number` is after the index's round, and does not descend from that round."""
    index = None
    with contextlib.suppress(IntegrityError):
        index = _read_index(store)
    if index is None:
        return
    for number in range(index.round, round_number):
        try:
            check_parent(store.read_record(number).commit, store.read_record(number + 1).commit)
        except IntegrityError as error:
            raise IntegrityError(
                f"{error}; {store.location}/{INDEX_FILE_NAME} ends at round {index.round}, so later rounds may remain "
                "from another archive; copy each archive to an empty directory"
            ) from None


def check_archived_evaluations(store: Store) -> None:
    """Raises IntegrityError if evaluations are missing, without which the promotion gate would pass any model."""
    if (index := _read_index(store)) and index.evaluation_count is not None:
        lines = read_lines(store.directory / EVALUATIONS_FILE_NAME)
        if lines is None or len(lines) < index.evaluation_count:
            raise IntegrityError(
                f"the archive {store.location} is incomplete: {EVALUATIONS_FILE_NAME} is missing, or has fewer than "
                f"{index.evaluation_count} lines; {_REMEDY}"
            )


def is_replica_directory(store: Store) -> bool:
    """Returns whether `store` has a rule's state, which only a replica writes."""
    return any(name.endswith(".filter") for name in store.list_round_files())


def check_archive_end(store: Store, last_record: Record) -> None:
    """Raises IntegrityError if an archive has neither its final round nor an index, as in release 0.1.0.

    Such an archive has the same files as a longer archive whose copy was interrupted.
    """
    if _is_end_unknown(store, last_record):
        raise IntegrityError(
            f"the archive {store.location} may be incomplete: its last round, {last_record.round}, is not final, and "
            f"it has no {INDEX_FILE_NAME}; {_REMEDY}, or, if you know its intended last round N, run "
            "`pullpush verify --last-round N`"
        )


def declare_archive_end(store: Store, last_record: Record) -> None:
    """Writes the index if `check_archive_end` needs one. Call it once every round is verified."""
    if _is_end_unknown(store, last_record):
        _write_index(store, last_record, None, last_record.get_revocations())


def _is_end_unknown(store: Store, last_record: Record) -> bool:
    return not (last_record.commit.is_final or _read_index(store) or is_replica_directory(store))


def _write_index(
    store: Store, last_record: Record, evaluation_count: int | None, revoked: Collection[Revocation]
) -> None:
    commit = last_record.commit
    index = ArchiveIndex(
        round=commit.round,
        model_hash=commit.model_hash,
        revoked=sort_revocations(revoked),
        evaluation_count=evaluation_count,
    )
    write_durably(store.directory / INDEX_FILE_NAME, [msgspec.json.encode(index), b"\n"])
    store.publish_files()


def read_archived_revocations(store: Store) -> tuple[Revocation, ...]:
    """Returns the revocations from when the archive was written. Raises IntegrityError for a damaged index."""
    return index.revoked if (index := _read_index(store)) else ()


def _read_index(store: Store) -> ArchiveIndex | None:
    path = store.directory / INDEX_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=ArchiveIndex) if path.exists() else None
    except ValueError as error:
        raise IntegrityError(f"{store.describe_path(path)} is damaged: {error}; {_REMEDY}") from None


def _check_destination(store: Store, records: Sequence[Record]) -> None:
    location = store.location
    last_round = store.find_last_round()
    index = None
    with contextlib.suppress(IntegrityError):
        index = _read_index(store)
    if last_round < 0 and not (index and store.rounds_directory.is_dir()):
        if (store.directory / CLUSTER_FILE_NAME).exists():
            raise ConfigError(f"{location} is the output directory of a run; archive into another directory")
        for name in (INDEX_FILE_NAME, EVALUATIONS_FILE_NAME, TIMINGS_FILE_NAME):
            if (store.directory / name).exists():
                raise ConfigError(f"{location} has {name} but is not an archive; choose an empty directory")
    for record in records[: last_round + 1]:
        with contextlib.suppress(IntegrityError):  # A damaged record is copied again.
            if store.read_record(record.round) != record:
                raise ConfigError(
                    f"{location} already holds another run: round {record.round} differs; choose an empty directory"
                )
    if (newest_round := max(last_round, index.round if index else -1)) >= len(records):
        raise ConfigError(
            f"{location} is an archive up to round {newest_round}, but this run ends at round {records[-1].round}; "
            "choose an empty directory"
        )


def _is_round_intact(store: Store, slicing: Slicing, record: Record) -> bool:
    try:
        store.read_record(record.round)
        if record.round:
            store.read_whole_aggregate(slicing, record.commit)
        for index in slicing.list_stored_parts(record.round):
            store.read_snapshot_part(record.commit, index)
    except IntegrityError:
        return False
    return True


def _find_initial_settings(config: Config, first_record: Record) -> dict[str, Any] | None:
    """Returns the fixed settings of round 0 with each "auto" unresolved, or None if its release had other settings."""
    assert first_record.manifest is not None
    stored = first_record.manifest.settings
    fields = get_fixed_settings(config).keys()
    defaults = msgspec.structs.asdict(AlgorithmSettings())
    auto_fields = {f"algorithm.{name}" for name, default in defaults.items() if default == AUTO}
    choices = [(stored.get(field), AUTO) if field in auto_fields else (stored.get(field),) for field in fields]
    candidates = (dict(zip(fields, values, strict=True)) for values in itertools.product(*choices))
    return next((values for values in candidates if compute_settings_hash(values) == first_record.config_hash), None)


def _restore_fixed_settings(config: Config, first_record: Record) -> Config:
    """Returns `config` without edits of the settings that round 0 has fixed, or `config` itself if it has none."""
    assert first_record.manifest is not None
    initial = _find_initial_settings(config, first_record)
    stored = initial or first_record.manifest.settings
    run = replace(
        config.run,
        rounds=stored.get("run.rounds", config.run.rounds),
        local_steps=stored.get("run.local_steps", config.run.local_steps),
    )
    values = {
        name: stored[f"algorithm.{name}"]
        for name, value in msgspec.structs.asdict(config.algorithm).items()
        if value != stored.get(f"algorithm.{name}", value) and (initial or value != AUTO)
    }
    if run == config.run and not values:
        return config
    if (run.min_local_steps or 0) > run.local_steps:
        run = replace(run, min_local_steps=None)
    document = replace(config.document, run=run, algorithm=replace(config.algorithm, **values))
    # Restores "auto" where possible, or runs from this template would inherit a number.
    for name, value in values.items():
        if not initial and getattr(AlgorithmSettings(), name) == AUTO:
            candidate = replace(document, algorithm=replace(document.algorithm, **{name: AUTO}))
            if resolve_fixed_settings(Config(candidate, config.path))[f"algorithm.{name}"] == value:
                document = candidate
    return Config(document, config.path)


def _copy_cluster_file(source: Path, target: Path, last_valid_config: Config | None, first_record: Record) -> None:
    """Copies `source` without the edits that the run ignores. `last_valid_config` is None if `source` is archived.

    If `source` is invalid, writes `last_valid_config` instead, or else keeps an existing `target`.
    """
    content = source.read_bytes()
    try:
        config = Config.load(source)
        is_valid = source.read_bytes() == content  # An editor may have saved it between the reads.
    except ConfigError:
        is_valid = False
    if not is_valid and last_valid_config:
        last_valid_config.document.save(target)
    elif last_valid_config and (restored := _restore_fixed_settings(config, first_record)) is not config:
        _logger.warning("%s changes settings that round 0 has fixed, so the archive gets the run's values", source)
        restored.document.save(target)
    elif is_valid or not target.exists():
        write_durably(target, [content])


def _merge_lines(lines: Sequence[bytes], target: Path) -> None:
    """Adds the new `lines` to `target`, which may have lines of its own from an evaluator of the archive."""
    write_durably(target, [line + b"\n" for line in dict.fromkeys([*(read_lines(target) or []), *lines])])
