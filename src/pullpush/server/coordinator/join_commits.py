"""Selects the commits with which a worker catches up. See journal/bugs/hang-1072-worker-repeats-snapshots.md."""

import asyncio
import contextlib

from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.errors import RefusedError
from pullpush.protocol.records import AttemptId, Commit
from pullpush.server.coordinator.recovery import RunState
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.sources import check_parent


class JoinCommits:
    """Answers `routes.JOIN`. All workers share one read of the records before the newest snapshot."""

    def __init__(self, source: ReplicaSource) -> None:
        self._source = source
        self._lock = asyncio.Lock()
        self._cached: list[Commit] = []
        """Consecutive commits that end with a snapshot's."""

    async def list_commits(self, run: RunState, known: AttemptId | None) -> list[Commit]:
        """Returns the commits up to the head, from the newest snapshot or, if that needs fewer bytes, from `known`.

        Refuses a worker whose commit `known` is not an ancestor of the head.
        """
        commits = run.recent_commits
        if known is None:
            return commits
        if 0 <= known.round < commits[0].round and not run.slicing.is_snapshot_smaller(commits[0].round - known.round):
            with contextlib.suppress(*TRANSIENT_ERRORS):  # The snapshot does not need those records.
                commits = [*await self._read_earlier_commits(run, known.round, commits[0]), *commits]
        if known in (commit.id for commit in commits):
            return commits
        if 0 <= known.round < commits[0].round:
            self._source.head = run.head
            if (await self._source.read_record(known.round)).commit.id == known:
                return commits
        raise RefusedError(
            "forked",
            f"the run is at round {run.head.round} of a history without this worker's round {known.round}",
        )

    async def _read_earlier_commits(self, run: RunState, first_round: int, snapshot_commit: Commit) -> list[Commit]:
        """Returns the commits from `first_round` to the parent of `snapshot_commit`."""
        async with self._lock:
            if self._cached[-1:] != [snapshot_commit]:
                self._cached = [snapshot_commit]
            if first_round < (oldest := self._cached[0]).round:
                self._source.head = run.head
                records = await self._source.read_records(first_round, oldest.round - 1)
                check_parent(records[-1].commit, oldest)
                self._cached[:0] = [record.commit for record in records]
            return [commit for commit in self._cached[:-1] if commit.round >= first_round]
