"""The units in which a script counts a run. An epoch is an equal part of the rounds: see journal/frameworks.md."""

from typing import Literal, NamedTuple, Self

import numpy as np

from pullpush.config import RunSettings
from pullpush.errors import ConfigError

SchedulerUnit = Literal["round", "step", "epoch"]


class RunLength(NamedTuple):
    """The length of a run. `epochs` is None for a loop without epochs."""

    rounds: int
    local_steps: int
    epochs: int | None = None

    @classmethod
    def from_settings(cls, run: RunSettings, epochs: int | None) -> Self:
        """Raises ConfigError unless `epochs` is None or a positive integer of at most `run.rounds`."""
        if epochs is not None and (not isinstance(epochs, int) or epochs < 1):
            raise ConfigError(f"epochs = {epochs!r}; expected a positive integer")
        if epochs and epochs > run.rounds:
            raise ConfigError(
                f"the script has {epochs:,} epochs (epochs, max_epochs or num_train_epochs), but run.rounds is "
                f"{run.rounds:,}, and each epoch needs a round; use fewer epochs, or more rounds with fewer local steps"
            )
        return cls(run.rounds, run.local_steps, epochs)

    @property
    def coarse_unit(self) -> SchedulerUnit:
        """The unit that the script counts unless it counts steps."""
        return "epoch" if self.epochs else "round"

    def count(self, unit: SchedulerUnit | None) -> int:
        """Returns the length of the run in `unit`, by default `coarse_unit`."""
        return self.locate(self.rounds, unit)

    def list_epoch_starts(self) -> list[int]:
        """Returns the number of complete rounds at the start of each epoch."""
        epochs = self.epochs or 1
        return [-(-epoch * self.rounds // epochs) for epoch in range(epochs)]

    def measure_epochs(self, step_count: int) -> float:
        """Returns the epoch of the step after `step_count` steps, plus the fraction of that epoch that is complete."""
        starts = [start * self.local_steps for start in (*self.list_epoch_starts(), self.rounds)]
        return float(np.interp(step_count, starts, range(len(starts))))

    def locate(self, schedule_round: int, unit: SchedulerUnit | None) -> int:
        """Returns the number of `unit`s that are complete after `schedule_round` rounds."""
        if unit == "step":
            return schedule_round * self.local_steps
        return schedule_round if unit == "round" or not self.epochs else schedule_round * self.epochs // self.rounds
