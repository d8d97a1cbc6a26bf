"""Runs a `RoundDriver` on rank 0, while the other ranks repeat its calls of `LocalRound`."""

from collections.abc import Callable
from typing import Any, cast

from pullpush.worker.torch.local_round import LocalRound
from pullpush.worker.torch.ranks import Ranks
from pullpush.worker.torch.round_driver import RoundDriver

_REPEATED_METHODS = {"apply_outcome", "begin", "export_state", "finish", "import_state", "reset_state"}


class _AnnouncingRound:
    """A proxy of rank 0's `LocalRound`, which tells the other ranks to repeat each call in _REPEATED_METHODS."""

    def __init__(self, local_round: LocalRound, ranks: Ranks) -> None:
        self._local_round = local_round
        self._ranks = ranks
        self.is_in_call = False

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._local_round, name)
        if name not in _REPEATED_METHODS:
            return member

        def announce_and_call(*arguments: Any, **options: Any) -> Any:
            # The argument of `finish` is the script's hook, which takes the ArrayWorker of rank 0.
            self._ranks.send_result((name, (), {}) if name == "finish" else (name, arguments, options))
            self.is_in_call = True
            result = member(*arguments, **options)
            self.is_in_call = False
            return result

        return announce_and_call


class RankDriver:
    """Has the methods of `RoundDriver`. Only rank 0 calls `create_driver`, so a driver need not know about ranks."""

    def __init__(
        self, ranks: Ranks, local_round: LocalRound, create_driver: Callable[[LocalRound], RoundDriver]
    ) -> None:
        self._ranks = ranks
        self._local_round = local_round
        self._announcing_round = _AnnouncingRound(local_round, ranks)
        self.driver: RoundDriver
        """The driver, which exists only on rank 0."""
        driven_round = local_round if ranks.count == 1 else cast(LocalRound, self._announcing_round)
        self._run_on_first(lambda: setattr(self, "driver", create_driver(driven_round)))

    def begin_round(self) -> None:
        """See `RoundDriver`."""
        self._run_on_first(lambda: self.driver.begin_round())

    def finish_round(self) -> None:
        """See `RoundDriver`."""
        self._run_on_first(lambda: self.driver.finish_round())

    def is_round_over(self, step_count: int) -> bool:
        """Returns the driver's decision on rank 0, and False on the other ranks, which get it from `LocalRound`."""
        return self._ranks.is_first and self.driver.is_round_over(step_count)

    def close(self) -> None:
        """Closes the driver and the ranks without a collective operation, since another rank may have failed."""
        if self._ranks.is_first:
            self.driver.close()
        self._ranks.close()

    def _run_on_first(self, function: Callable[[], object]) -> None:
        if not self._ranks.is_first:
            while call := self._ranks.receive_result():
                name, arguments, options = call
                getattr(self._local_round, name)(*arguments, **options)
            return
        try:
            function()
        except (Exception, SystemExit) as error:
            # Within a repeated call, the other ranks have failed too, or wait in another collective operation.
            if not self._announcing_round.is_in_call:
                self._ranks.send_error(error)
            raise
        self._ranks.send_result(None)
