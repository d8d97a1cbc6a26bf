"""Archives: copies of a run's rounds, with an index that distinguishes a complete copy from an interrupted one."""

import msgspec
from msgspec import Struct

from pullpush.errors import IntegrityError
from pullpush.protocol.records import Record
from pullpush.storage.store import BaseStore

INDEX_FILE_NAME = "archive.json"
EVALUATIONS_FILE_NAME = "evaluations.jsonl"
_MAX_TIMINGS_LAG_ROUNDS = 2  # A round's timings are stored once the workers have verified its commit.
_REMEDY = "repeat `pullpush archive` to complete it"


class ArchiveIndex(Struct, frozen=True, kw_only=True):
    """The last round of an archive. It is written before the rounds, so an interrupted copy ends before it."""

    round: int
    model_hash: str
    release: str = ""
    """The version of pullpush that wrote the archive."""


def check_archive_index(store: BaseStore) -> None:
    """Raises IntegrityError if `store` has an index, but not the round that it names."""
    if (index := read_index(store)) is None:
        return
    if (last_round := store.find_last_round()) < index.round:
        raise IntegrityError(
            f"the archive {store.location} is incomplete: it ends at round {last_round} of {index.round}; {_REMEDY}"
        )
    if store.read_record(index.round).commit.model_hash != index.model_hash:
        raise IntegrityError(f"round {index.round} in {store.location} does not match {INDEX_FILE_NAME}; {_REMEDY}")


def check_unindexed_archive(store: BaseStore, head: Record) -> None:
    """Raises IntegrityError if an archive without an index was interrupted.

    Its writer stored the timings after the last round, so those of an interrupted `archive` end before its records
    do. Timings past the last record prove that the run has rounds which the archive lacks.
    """
    if head.commit.is_final or read_index(store):
        return
    last_timed_round = max((entry.round for entry in store.read_timings()), default=None)
    if last_timed_round is not None and last_timed_round > head.round:
        raise IntegrityError(
            f"the archive {store.location} is incomplete: it ends at round {head.round}, but has timings up to round "
            f"{last_timed_round}; {_REMEDY}"
        )
    if last_timed_round is None or last_timed_round < head.round - _MAX_TIMINGS_LAG_ROUNDS:
        raise IntegrityError(
            f"the archive {store.location} is incomplete: its last round, {head.round}, is not final and has no "
            f"timings; {_REMEDY}"
        )


def read_index(store: BaseStore) -> ArchiveIndex | None:
    """Returns the index, which release 0.1.0 did not write. Raises IntegrityError if it is damaged."""
    if not store.has_file(INDEX_FILE_NAME):
        return None
    try:
        return msgspec.json.decode(store.read_file(INDEX_FILE_NAME).data, type=ArchiveIndex)
    except ValueError as error:
        raise IntegrityError(f"{store.location}/{INDEX_FILE_NAME} is damaged: {error}; {_REMEDY}") from None
