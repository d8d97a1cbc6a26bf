"""Replays a run from round 0, to prove that its stored files reproduce every committed model.

`verify` reads a directory from the disk, not from the page cache, and in a one-host run's directory only the rounds on
a majority of the replicas count. If the rounds are on other hosts, it reads the servers, and a file is a defect once
every replica reports its copy as damaged. The JSON output names what was read in `source`.
"""

from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import gather_all
from pullpush.errors import IntegrityError
from pullpush.protocol.records import Commit, Record
from pullpush.storage.archive import INDEX_FILE_NAME
from pullpush.storage.blocking_read import ReadRunner
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.retention import DeletedRounds, RetainedSource
from pullpush.storage.sources import Source
from pullpush.storage.store import Store


def verify_rounds(
    run_read: ReadRunner,
    slicing: Slicing,
    commits: Sequence[Commit],
    records: Iterator[Record],
    stores: Sequence[Store],
    *,
    is_archive: bool,
    deleted: DeletedRounds | None = None,
) -> Iterator[Record]:
    """Yields each of `records` once its quorum, aggregate and snapshot are checked.

    Reads only `stores`, or the source of `run_read` if there are none. With `deleted`, the rounds that `stores` have
    deleted come from their archive. `commits` is a parent chain from round 0. `records` has the same rounds, from round
    0 or from a snapshot round up to which an earlier call has verified them.
    """
    local_source: Source | None = DirectorySource(stores) if stores else None
    if local_source and deleted:
        local_source = RetainedSource(local_source, deleted)
    # A replica's directory has an index too if it was restored from an archive.
    is_complete = is_archive and (stores[0].directory / INDEX_FILE_NAME).exists()
    state = ModelState(slicing)
    read_ahead: AsyncIterator[list[Bytes]] | None = None

    async def read_round(commit: Commit, source: Source) -> tuple[list[Bytes], dict[int, Bytes]]:
        """Returns the aggregate and the snapshot of `commit`. After a failure, the read-ahead starts again."""
        nonlocal read_ahead
        source = local_source or source
        indices = [
            index
            for index in slicing.list_stored_parts(commit.round)
            if is_complete or not _is_snapshot_part_pending(stores, commit, index, commits[-1].round)
        ]
        parts = await gather_all(source.read_snapshot_part(commit, index) for index in indices)
        aggregates = read_ahead or source.iterate_aggregates(slicing, commits[commit.round :])
        read_ahead = None
        payloads = await anext(aggregates)
        read_ahead = aggregates
        return payloads, dict(zip(indices, parts, strict=True))

    first_record = next(records)
    run_read(lambda source: (local_source or source).load_snapshot(state, first_record.commit, commits[0]))
    yield first_record
    for record in records:
        if len(set(record.contributors)) < record.quorum:
            raise IntegrityError(f"round {record.round} has fewer contributors than its quorum of {record.quorum}")
        commit = record.commit
        payloads, parts = run_read(partial(read_round, commit))
        state.apply_aggregate(payloads, commit.outer_coefficients)
        state.check_hash(commit)
        for index, part in parts.items():
            if not np.array_equal(part, np.concatenate(state.get_snapshot_part(commit.round, index))):
                raise IntegrityError(f"part {index} of the snapshot of round {commit.round} differs from the replay")
        yield record


def _is_snapshot_part_pending(stores: Sequence[Store], commit: Commit, index: int, last_round: int) -> bool:
    """Returns whether a snapshot part is still pending. Replicas write it in the background during the next round."""
    if not stores or commit.round < max(last_round - 1, 1):
        return False
    return not any(store.get_path(commit.round, f"{commit.attempt}.snapshot{index}").exists() for store in stores)
