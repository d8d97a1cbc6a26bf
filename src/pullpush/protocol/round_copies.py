"""Which replicas hold each round. A ready replica may lack earlier ones; see journal/snapshot-catch-up.md."""

import itertools
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Set
from dataclasses import dataclass
from functools import cached_property

from pullpush.protocol.replica_view import ReplicaSets, ReplicaView

_MAX_DESCRIBED_RANGE_COUNT = 3
_MAX_CATCH_UP_READ_COUNT = 4
"""Bounds the wait for a replica that is behind. Each read takes up to 2 s, and all must fit into one request."""


def list_ranges(rounds: Iterable[int]) -> tuple[tuple[int, int], ...]:
    """Returns the first and the last round of each range of consecutive `rounds`."""
    groups = itertools.groupby(enumerate(sorted(rounds)), lambda pair: pair[1] - pair[0])
    ranges = ([number for _, number in group] for _, group in groups)
    return tuple((numbers[0], numbers[-1]) for numbers in ranges)


def describe_rounds(rounds: Collection[int]) -> str:
    """Returns a text such as "rounds 0 to 31, 40"."""
    texts = [f"{first} to {last}" if first < last else str(first) for first, last in list_ranges(rounds)]
    suffix = " and others" if len(texts) > _MAX_DESCRIBED_RANGE_COUNT else ""
    return f"round{'s' if len(rounds) > 1 else ''} {', '.join(texts[:_MAX_DESCRIBED_RANGE_COUNT])}{suffix}"


@dataclass(frozen=True)
class HeldRounds:
    """The rounds of one replica: those up to `last_round`, without `missing`."""

    last_round: int
    missing: Set[int]

    def __contains__(self, round_number: int) -> bool:
        return round_number <= self.last_round and round_number not in self.missing


class RoundCopies:
    """Counts the copies of the rounds that some replica has skipped, or has not reached although they are committed.

    `settled_round` is a round that every healthy replica had time to store before `held` was read. Later rounds may be
    in flight, and are not counted. A replica that is not in `held` may hold any round, but never counts as a copy.
    Neither do `diverged_names`.
    """

    def __init__(
        self,
        held: Mapping[str, HeldRounds],
        replica_sets: ReplicaSets,
        diverged_names: Collection[str] = (),
        settled_round: int = -1,
    ) -> None:
        self.held = held
        self._replica_sets = replica_sets
        self._diverged_names = diverged_names
        self._settled_round = settled_round

    @cached_property
    def _holders(self) -> dict[int, set[str]]:
        valid = [rounds for name, rounds in self.held.items() if name not in self._diverged_names]
        heads = [rounds.last_round for rounds in valid] or [-1]
        unreached = range(min(heads) + 1, min(max(heads), self._settled_round) + 1)
        numbers = set(unreached).union(*(rounds.missing for rounds in valid))
        return {number: {name for name, rounds in self.held.items() if number in rounds} for number in numbers}

    @classmethod
    def from_view(cls, view: ReplicaView, settled_round: int = -1) -> "RoundCopies":
        """Returns the copies on the replicas that have answered with their disks read."""
        held = {
            name: HeldRounds(
                status.head_round,
                {number for first, last in status.missing_rounds for number in range(first, last + 1)},
            )
            for name, status in view.statuses.items()
            if name in view.listed_names.difference(view.list_absent())
        }
        return cls(held, view.replica_sets, held.keys() - view.valid.keys(), settled_round)

    def find_minority_rounds(
        self, replica_sets: ReplicaSets | None = None, excluded_names: Collection[str] = ()
    ) -> set[int]:
        """Returns the rounds that no majority of `replica_sets` (default: the run's) holds without `excluded_names`."""
        return {
            number
            for number, names in self._holders.items()
            if not (replica_sets or self._replica_sets).has_majority(
                names.difference(excluded_names, self._diverged_names)
            )
        }

    def find_unavailable_rounds(self) -> set[int]:
        """Returns the rounds that no answering replica holds."""
        return {number for number, names in self._holders.items() if not names}

    def find_single_copy_rounds(self) -> set[int]:
        """Returns the rounds that exactly one answering replica holds."""
        return {number for number, names in self._holders.items() if len(names) == 1}

    def find_exclusive_rounds(self, names: Set[str]) -> set[int]:
        """Returns the rounds that only the replicas `names` hold, if another one answers and can copy them."""
        others = self.held.keys() - names - set(self._diverged_names)
        return {number for number, held in self._holders.items() if others and held & names and not held & others}

    def find_lost_rounds(self) -> set[int]:
        """Returns the rounds that no replica holds, which is known only if all have answered."""
        return self.find_unavailable_rounds() if self._replica_sets.names <= self.held.keys() else set()

    def describe_problem(self) -> str | None:
        """Returns which rounds are not known to be on a majority of the replicas, and what the operator must do."""
        if lost := self.find_lost_rounds():
            return (
                f"no replica has {describe_rounds(lost)}; copy the files from an archive or a former host into the "
                "`rounds` directory of any replica"
            )
        if unavailable := self.find_unavailable_rounds():
            names = " or ".join(sorted(self._replica_sets.names - self.held.keys()))
            return f"{describe_rounds(unavailable)} can only be on {names}; start that replica, and keep its disk"
        if minority := self.find_minority_rounds():
            names = ", ".join(sorted(set[str]().union(*(self._holders[number] for number in minority))))
            return (
                f"only a minority of the replicas has {describe_rounds(minority)} so far; keep {names} running until "
                "the copies are complete"
            )
        return None


async def read_round_copies(
    read_view: Callable[[int | None], Awaitable[ReplicaView]],
) -> tuple[ReplicaView, RoundCopies]:
    """Returns a view, and the copies of every round that a replica had at the call.

    `read_view(min_round)` gives a replica time to store `min_round`, which tells a lag from a commit in flight.
    """
    view = await read_view(None)
    settled_round = view.newest_head.round if view.newest_head else -1
    for _ in range(_MAX_CATCH_UP_READ_COUNT):
        if all(status.head_round >= settled_round or status.problem for status in view.ready.values()):
            break
        view = await read_view(settled_round)
    return view, RoundCopies.from_view(view, settled_round)
