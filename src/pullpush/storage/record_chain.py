"""The history that one reader has seen, against which it checks every record that it reads later."""

from collections import ChainMap
from collections.abc import Sequence

from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.records import Commit, Record
from pullpush.storage.sources import Source, check_parent, list_record_batches


class RecordChain:
    """A chain of consecutive commits, which accepts a record only if parent links connect it with the chain."""

    def __init__(self) -> None:
        self._commits: dict[int, Commit] = {}
        self._rounds = range(0)

    async def accept_head(self, source: Source, head: Record) -> None:
        """Like `accept_records`, and raises UnavailableError if `head` is older than an accepted record."""
        if head.round >= self._rounds.stop - 1:
            await self.accept_records(source, [head])
            return
        self._check_commits({head.round: head.commit})
        newest_round = self._rounds[-1]
        if head.commit.is_final:
            raise IntegrityError(f"the run now ends at round {head.round}, but round {newest_round} was read before")
        raise UnavailableError(f"the replicas have round {head.round}, but round {newest_round} was read before")

    async def accept_records(self, source: Source, records: Sequence[Record]) -> None:
        """Adds consecutive `records`, and reads any records between them and the chain from `source`.

        Raises IntegrityError, and leaves the chain unchanged, if they belong to another history.
        """
        if not records:
            return
        new_rounds = range(records[0].round, records[-1].round + 1)
        known_rounds = self._rounds or new_rounds
        gap = range(min(known_rounds.stop, new_rounds.stop), max(known_rounds.start, new_rounds.start))
        commits = {record.round: record.commit for record in records}
        for first, last in list_record_batches(gap.start, gap.stop - 1):
            commits |= {record.round: record.commit for record in await source.read_records(first, last)}
        self._check_commits(commits)
        self._commits |= commits
        self._rounds = range(min(known_rounds.start, new_rounds.start), max(known_rounds.stop, new_rounds.stop))

    def list_commits(self, last_round: int) -> list[Commit]:
        """Returns the commits of rounds 0 to `last_round`, which the chain must have."""
        return [self._commits[round_number] for round_number in range(last_round + 1)]

    def has_other_attempt(self, round_number: int, attempt: str) -> bool:
        """Returns whether the chain has a commit of `round_number` that is not `attempt`."""
        return round_number in self._commits and self._commits[round_number].attempt != attempt

    def _check_commits(self, commits: dict[int, Commit]) -> None:
        combined = ChainMap(self._commits, commits)
        for round_number, commit in sorted(commits.items()):
            if combined[round_number] != commit:
                raise IntegrityError(
                    f"the record of round {round_number} differs from the one that was read before; "
                    "the history has forked, or this is another run"
                )
            if parent := combined.get(round_number - 1):
                check_parent(parent, commit)
            if child := self._commits.get(round_number + 1):
                check_parent(commit, child)
