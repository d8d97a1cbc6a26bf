"""Replays a run, to prove that its stored files reproduce every committed model."""

import asyncio
import os
from collections.abc import Iterator, Sequence

from pullpush.errors import IntegrityError
from pullpush.files import compute_hash
from pullpush.protocol.records import Record
from pullpush.storage.blocking_read import ReadRunner, iterate_reads
from pullpush.storage.model_state import ModelState, Slicing, check_model_hash
from pullpush.storage.sources import Source, apply_aggregate

_MAX_STATE_BYTES = 2**30
_MAX_CONCURRENT_SEGMENTS = 8
_HASH_THREAD_COUNT = 4


def verify_rounds(run_read: ReadRunner, slicing: Slicing, records: Sequence[Record]) -> Iterator[Record]:
    """Yields each of `records`, a parent chain from a snapshot, once its quorum, aggregate and snapshot are checked.

    The segments between snapshots are replayed concurrently. Each must end in the snapshot that starts the next.
    """

    async def verify_segment(source: Source, segment: Sequence[Record]) -> tuple[list[str], list[str]]:
        """Returns the hashes of the state's parts before and after the replay."""
        state = ModelState(slicing)
        await source.load_snapshot(state, segment[0].commit)
        first_hashes = await asyncio.to_thread(_hash_parts, state, segment[0].round)
        aggregates = source.iterate_aggregates(slicing, [record.commit for record in segment[1:]])
        for record in segment[1:]:
            if len(set(record.contributors)) < record.quorum:
                raise IntegrityError(f"round {record.round} has fewer contributors than its quorum of {record.quorum}")
            await apply_aggregate(state, record.commit, await anext(aggregates))
            check_model_hash(record.commit, await asyncio.to_thread(state.compute_hash, _HASH_THREAD_COUNT))
        return first_hashes, await asyncio.to_thread(_hash_parts, state, segment[-1].round)

    interval = slicing.manifest.snapshot_interval
    segments = [records[start : start + interval + 1] for start in range(0, len(records), interval)]
    window = min(_MAX_STATE_BYTES // slicing.get_snapshot_size(), os.cpu_count() or 1, _MAX_CONCURRENT_SEGMENTS)
    results = iterate_reads(run_read, verify_segment, segments, max(window, 1))
    replayed_hashes: list[str] = []
    for segment, (stored_hashes, last_hashes) in zip(segments, results, strict=True):
        for index, replayed_hash in enumerate(replayed_hashes):
            if replayed_hash != stored_hashes[index]:
                raise IntegrityError(
                    f"part {index} of the snapshot of round {segment[0].round} differs from the replay"
                )
        replayed_hashes = last_hashes
        yield from segment[:interval]


def _hash_parts(state: ModelState, round_number: int) -> list[str]:
    """Returns a hash of each part of the snapshot that is stored with a round. The model hash omits the velocity."""
    indices = state.slicing.list_stored_parts(round_number)
    return ["".join(map(compute_hash, state.get_snapshot_part(round_number, index))) for index in indices]
