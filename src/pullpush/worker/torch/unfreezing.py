"""Unfreezes parts of a model at a fixed point of the run, so that a restarted worker does the same."""

import contextlib
from collections.abc import Iterable, Iterator, Mapping

from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.worker.torch.run_length import RunLength


class Unfreezing:
    """Freezes and unfreezes modules. `starts` has each module's first trained epoch or, without epochs, round."""

    def __init__(self, starts: Mapping[nn.Module, int], optimized: Iterable[Tensor], run_length: RunLength) -> None:
        self._run_length = run_length
        length, unit = run_length.count(None), run_length.coarse_unit
        optimized_ids = set(map(id, optimized))
        for module, start in starts.items():
            name = type(module).__name__
            if not isinstance(start, int) or not 0 <= start < length:
                raise ConfigError(f"unfreeze: the {name} starts at {start!r}, but the {unit}s are 0 to {length - 1}")
            if any(id(parameter) not in optimized_ids for parameter in module.parameters()):
                raise ConfigError(
                    f"unfreeze: the optimizer lacks a parameter of the {name}; give it these parameters from the "
                    "start, since it skips them while they are frozen"
                )
        holders: dict[Tensor, dict[nn.Module, int]] = {}
        for module, start in starts.items():
            for parameter in module.parameters():
                holders.setdefault(parameter, {})[module] = start
        self._starts = [(parameter, _select_start(own_starts)) for parameter, own_starts in holders.items()]
        self.parameters = list(holders)
        self._previous_position = -1

    @contextlib.contextmanager
    def mark_trainable(self) -> Iterator[None]:
        """Makes the parameters trainable within the block, as the run stores them, then sets them for round 1."""
        for parameter in self.parameters:
            parameter.requires_grad_(True)
        yield
        self.begin_round(0)

    def begin_round(self, schedule_round: int, *, is_first: bool = False) -> None:
        """Freezes the parameters whose start is ahead. Unfreezes each only once, since the script may freeze it."""
        position = self._run_length.locate(schedule_round, None)
        for parameter, start in self._starts:
            if is_first or position < start or self._previous_position < start:
                parameter.requires_grad_(position >= start)
        self._previous_position = position


def _select_start(starts: Mapping[nn.Module, int]) -> int:
    """Returns the start of the innermost of the modules that hold one parameter."""
    innermost = [
        module for module in starts if len(starts) == 1 or sum(map(starts.__contains__, module.modules())) == 1
    ]
    if len({starts[module] for module in innermost}) > 1:
        entries = " and ".join(f"the {type(module).__name__} at {starts[module]}" for module in innermost)
        raise ConfigError(f"unfreeze: {entries} share a parameter; give them the same start")
    return starts[innermost[0]]
