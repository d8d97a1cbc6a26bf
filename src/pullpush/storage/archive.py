"""Archives: copies of a run's rounds, with an index that distinguishes a complete copy from an interrupted one."""

import contextlib
import fcntl
import logging
import os
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from pullpush.config import CLUSTER_FILE_NAME
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import compute_hash, create_directory, pin_path, read_lines, write_durably
from pullpush.protocol.records import Record
from pullpush.protocol.roster import Revocation, sort_revocations
from pullpush.storage.sources import check_parent
from pullpush.storage.store import Store

INDEX_FILE_NAME = "archive.json"
EVALUATIONS_FILE_NAME = "evaluations.jsonl"
_REMEDY = "repeat `pullpush archive` to complete it"

_logger = logging.getLogger(__name__)


class ArchiveIndex(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Names what a complete archive has. A new archive gets it first, so that an interrupted copy is detected."""

    round: int
    model_hash: str
    revoked: tuple[Revocation, ...] = ()
    evaluation_count: int | None = None
    """The minimum number of lines in EVALUATIONS_FILE_NAME; None if the run had no evaluator."""
    evaluation_hashes: tuple[str, ...] = ()
    """`compute_line_hash` of each of those lines. Releases up to 0.8.0 stored none."""
    cluster_files: tuple[dict[str, str], ...] = ()
    """`compute_table_hashes` of the cluster file, and of its successor while a copy is replacing it."""


@contextlib.contextmanager
def lock_archive(directory: Path) -> Iterator[None]:
    """Creates `directory`, and waits until no other process writes to it. Writes then fail if it is moved."""
    create_directory(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        with contextlib.suppress(OSError):  # Some network file systems have no locks.
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                _logger.warning("Waiting for another process that archives to %s", directory)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
        with pin_path(directory):
            if not os.path.samestat(directory.stat(), os.fstat(descriptor)):
                raise ConfigError(f"{directory} was moved or replaced while this process was waiting for it")
            yield
    finally:
        with contextlib.suppress(OSError):  # A forked child would keep the lock after `close`.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def check_archive_index(store: Store) -> None:
    """Raises IntegrityError if the round of the index is missing, or later rounds do not descend from it."""
    if (index := read_index(store)) is None:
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
        index = read_index(store)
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
    """Raises IntegrityError if evaluations or the `[gate]` table are lost, since the gate would then pass any model."""
    check_archived_cluster_file(store, "gate")
    if (index := read_index(store)) and index.evaluation_count is not None:
        lines = read_lines(store.directory / EVALUATIONS_FILE_NAME)
        if lines is None or len(lines) < index.evaluation_count:
            raise IntegrityError(
                f"the archive {store.location} is incomplete: {EVALUATIONS_FILE_NAME} is missing, or has fewer than "
                f"{index.evaluation_count} lines; {_REMEDY}"
            )
        if has_damaged_lines(index, lines):
            raise IntegrityError(
                f"{store.describe_path(store.directory / EVALUATIONS_FILE_NAME)} is damaged; {_REMEDY}"
            )


def compute_line_hash(line: bytes) -> str:
    """Returns the hash by which the index names a line of EVALUATIONS_FILE_NAME."""
    return compute_hash(line)[:16]


def has_damaged_lines(index: ArchiveIndex, lines: Iterable[bytes]) -> bool:
    """Returns whether `lines` lack an evaluation that `index` names."""
    return not set(map(compute_line_hash, lines)).issuperset(index.evaluation_hashes)


def compute_table_hashes(cluster_file: Path) -> dict[str, str]:
    """Returns the hash of each top-level value of a TOML file, except `revoked`, to which `init --template` appends.

    Raises OSError or ValueError if the file cannot be parsed.
    """
    tables = tomllib.loads(cluster_file.read_text("utf-8-sig"))
    tables.pop("revoked", None)
    return {name: compute_hash(msgspec.json.encode(value, order="sorted"))[:32] for name, value in tables.items()}


def check_archived_cluster_file(store: Store, table_name: str | None = None) -> None:
    """Raises IntegrityError unless the cluster file, or only its table `table_name`, is what the index describes."""
    if not ((index := read_index(store)) and index.cluster_files):
        return
    path, hashes = store.directory / CLUSTER_FILE_NAME, {}
    with contextlib.suppress(OSError, ValueError):
        hashes = compute_table_hashes(path)
    for expected in index.cluster_files:
        names = [table_name] if table_name else sorted({*expected, *hashes})
        if not (changed_names := [name for name in names if hashes.get(name) != expected.get(name)]):
            return
    raise IntegrityError(
        f"{store.describe_path(path)} is missing, damaged or edited: it lacks the archived values of "
        f"{', '.join(changed_names)}; {_REMEDY}, or restore that file"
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
        commit, revoked = last_record.commit, sort_revocations(last_record.get_revocations())
        write_index(store, ArchiveIndex(round=commit.round, model_hash=commit.model_hash, revoked=revoked))


def _is_end_unknown(store: Store, last_record: Record) -> bool:
    return not (last_record.commit.is_final or read_index(store) or is_replica_directory(store))


def write_index(store: Store, index: ArchiveIndex) -> None:
    """Replaces the index, and uploads it if `store` is at a URL."""
    write_durably(store.directory / INDEX_FILE_NAME, [msgspec.json.encode(index), b"\n"])
    store.publish_files()


def read_archived_revocations(store: Store) -> tuple[Revocation, ...]:
    """Returns the revocations from when the archive was written. Raises IntegrityError for a damaged index."""
    return index.revoked if (index := read_index(store)) else ()


def read_index(store: Store) -> ArchiveIndex | None:
    """Returns the index, or None if it is missing. Raises IntegrityError if it is damaged."""
    path = store.directory / INDEX_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=ArchiveIndex) if path.exists() else None
    except ValueError as error:
        raise IntegrityError(f"{store.describe_path(path)} is damaged: {error}; {_REMEDY}") from None
