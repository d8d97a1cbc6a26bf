"""The schedule of each of a worker's optimizers, from whatever the script passes as `scheduler`."""

import contextlib
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from torch.optim import Optimizer

from pullpush.errors import ConfigError
from pullpush.protocol.layout import Array
from pullpush.worker.integrations.accelerate import unwrap_scheduler
from pullpush.worker.integrations.timm import convert_scheduler, is_timm_scheduler
from pullpush.worker.torch.run_length import RunLength, SchedulerUnit
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.schedule_checks import check_scheduler
from pullpush.worker.torch.schedule_digest import hash_texts


def _pair_schedulers(optimizers: Sequence[Optimizer], scheduler: Any) -> list[Any]:
    """Returns a scheduler, a function or None for each optimizer. One function applies to all of them."""
    if not isinstance(scheduler, list | tuple):
        scheduler = [scheduler] * (1 if hasattr(unwrap_scheduler(scheduler), "optimizer") else len(optimizers))
    if len(scheduler) != len(optimizers):
        raise ConfigError(
            f"Worker has {len(optimizers)} optimizers and {len(scheduler)} schedulers; pass a list with a scheduler or "
            "None for each optimizer"
        )
    return list(map(unwrap_scheduler, scheduler))


class ScheduleGroup:
    """Has the methods of `Schedule`, and applies each to all of `members`."""

    def __init__(
        self, optimizers: Sequence[Optimizer], schedulers: Any, unit: SchedulerUnit | None, length: RunLength
    ) -> None:
        self.members: list[Schedule] = []
        with contextlib.ExitStack() as stack:
            for optimizer, scheduler in zip(optimizers, _pair_schedulers(optimizers, schedulers), strict=True):
                check_scheduler(optimizer, scheduler, unit)
                own_unit = unit
                if is_timm_scheduler(scheduler):
                    own_unit = unit or (length.coarse_unit if scheduler.t_in_epochs else "step")
                    scheduler = stack.enter_context(convert_scheduler(scheduler, length.count(own_unit), own_unit))
                self.members.append(Schedule(optimizer, scheduler, own_unit, *length))
                stack.callback(self.members[-1].close)
            self.close = stack.pop_all().close

    @property
    def has_new_groups(self) -> bool:
        return any(member.has_new_groups for member in self.members)

    def adopt_new_groups(self) -> None:
        for member in self.members:
            member.adopt_new_groups()

    def ignore_calls(self, is_ignoring: bool) -> None:
        for member in self.members:
            member.ignore_calls(is_ignoring)

    def get_peak_rates(self) -> list[float]:
        return [rate for member in self.members for rate in member.get_peak_rates()]

    def begin_round(self, schedule_round: int) -> None:
        for member in self.members:
            member.begin_round(schedule_round)

    def begin_step(self, step_count: int) -> None:
        for member in self.members:
            member.begin_step(step_count)

    def check_rates(self) -> None:
        for member in self.members:
            member.check_rates()

    def infer_unit(self, batch_step_count: int = 1) -> bool:
        has_changed = [member.infer_unit(batch_step_count) for member in self.members]
        return any(has_changed)

    def compute_digest(self) -> str:
        """Returns a digest of all schedules. The part before `|`, which includes the initial rate, is the first's."""
        first, *others = (member.compute_digest() for member in self.members)
        if not (others and first):
            return first
        prefix, _, description = first.partition("|")
        return f"{prefix}|{hash_texts([description, *(other.partition('|')[2] for other in others)])[:6]}"

    def export_state(self) -> dict[str, Array]:
        return {"unit": np.stack([member.export_state()["unit"] for member in self.members])}

    def import_state(self, state: Mapping[str, Array]) -> None:
        for member, unit in zip(self.members, state["unit"], strict=True):
            member.import_state({"unit": unit})
