"""The rounds behind a replica's head whose files it lacks. See journal/snapshot-catch-up.md."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Iterator, Set

from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.protocol.round_copies import describe_rounds, list_ranges
from pullpush.server.replica.repair import RepairingSource
from pullpush.storage.model_state import Slicing

_RETRY_SECONDS = 0.2
_WINDOW_BYTES = 4 * 2**20
"""Small rounds are copied concurrently up to this size, since each takes several round trips and calls of fsync."""
_MAX_TASK_COUNT = 16

_logger = logging.getLogger(__name__)


class MissingRounds:
    """Copies missing rounds from the peers. Their files are committed, so it needs no lock on the chain."""

    def __init__(self, rounds: Iterable[int] = ()) -> None:
        self.rounds = set(rounds)
        self.single_copy_rounds: Set[int] = frozenset()
        """The rounds that only one answering peer holds, which the loss of its disk may destroy."""
        self._ranges: tuple[tuple[int, int], ...] | None = None
        self._error: tuple[int, str] | None = None

    def add_rounds(self, rounds: Iterable[int]) -> None:
        """Marks `rounds` as missing."""
        self.rounds.update(rounds)
        self._ranges = None

    def discard_rounds(self, rounds: Iterable[int]) -> None:
        """Stops copying `rounds`, which retention has deleted. The scrub still repairs their records."""
        self.rounds.difference_update(rounds)
        self._ranges = None

    def get_ranges(self) -> tuple[tuple[int, int], ...]:
        """Returns the value of `ReplicaStatus.missing_rounds`."""
        if self._ranges is None:
            self._ranges = list_ranges(self.rounds)
        return self._ranges

    def describe_problem(self) -> str | None:
        """Describes the missing rounds, or returns None if there are none."""
        if not self.rounds:
            return None
        cause = f" ({self._error[1]})" if self._error else ""
        return f"still copying {describe_rounds(self.rounds)}{cause}"

    async def copy_rounds(
        self, source: RepairingSource, slicing: Slicing, wait_for_head: Callable[[], Awaitable[object]] | None = None
    ) -> None:
        """Tries to copy each missing round once, awaiting `wait_for_head` before each."""
        remaining = self._iterate_rounds()

        async def copy_remaining() -> None:
            for round_number in remaining:
                if wait_for_head:
                    await wait_for_head()
                await self._copy_round(source, slicing, round_number)

        aggregate_size = sum(map(slicing.get_aggregate_size, slicing.indices))
        task_count = min(max(_WINDOW_BYTES // aggregate_size, 1), _MAX_TASK_COUNT)
        await gather_all(copy_remaining() for _ in range(task_count))

    def _iterate_rounds(self) -> Iterator[int]:
        """Yields each missing round once, and the current `single_copy_rounds` before the others.

        Within both groups the newest go first, since a missing record is checked against its child.
        """
        yielded: set[int] = set()
        while remaining := self.rounds - yielded:
            preferred = self.single_copy_rounds
            for round_number in sorted(remaining, key=lambda number: (number in preferred, number), reverse=True):
                yielded.add(round_number)
                yield round_number
                if self.single_copy_rounds is not preferred:
                    break

    async def _copy_round(self, source: RepairingSource, slicing: Slicing, round_number: int) -> None:
        try:
            await source.repair_round(slicing, round_number)
        except (OSError, *TRANSIENT_ERRORS) as error:
            if self._error is None:
                _logger.warning("round %d cannot be copied yet: %s", round_number, error)
            self._error = round_number, str(error)
            await asyncio.sleep(_RETRY_SECONDS)
        else:
            self.rounds.discard(round_number)
            self._ranges = None
            if self._error and self._error[0] == round_number:
                self._error = None
