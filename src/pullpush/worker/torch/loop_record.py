"""Keeps, on a worker's host, what a restarted script cannot derive from the run. See journal/loader-changes.md."""

import contextlib
import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace
from torch import Tensor
from torch.optim import Optimizer

from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import append_digest, read_checked, write_in_place
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.epoch_changes import Change, EpochChanges
from pullpush.worker.torch.model_transfer import ModelTransfer
from pullpush.worker.torch.tensors import list_optimizer_parameters
from pullpush.worker_status import record_error

_logger = logging.getLogger(__name__)


class _Facts(msgspec.Struct, frozen=True):
    run_id: str
    position: int = 0
    """The position in the data at which a restart continues, unless the run's is later."""
    failed_position: int | None = None
    """The position that follows the last batch whose loading raised an exception."""
    schedule_round: int = 0
    """The `Round.schedule_round` in which `requires_grad` was last updated."""
    requires_grad: Mapping[str, bool] = {}
    """The flag of each parameter that the loop has frozen, unfrozen or added to the optimizer, by name."""
    training: Mapping[str, bool] = {}
    """The mode of each module that changed it along with `requires_grad`, as of the last round."""
    bounds: Mapping[str, tuple[str, str]] = {}
    """`ParameterBounds.by_name` as text, since JSON has no infinity."""
    epoch: int | None = None
    """The last epoch whose first batch the flags and `changes` describe. None while both are empty."""
    changes: Mapping[str, Change] = {}
    """See `EpochChanges.list_stored_changes`."""


class LoopRecord:
    """The record of one rank. A loop that takes the stated batches, and changes and clamps nothing, writes no file."""

    def __init__(self, path: Path, run_id: str, transfer: ModelTransfer, data: DataOrder, optimizer: Optimizer) -> None:
        """Loads the record, and moves `data` to its position. The ranks adopt the record that is furthest ahead."""
        self._path = path
        self._data = data
        self._model = model = transfer.model
        self._bounds = transfer.bounds
        self._optimizer = optimizer
        self._names: dict[Tensor, str] = {parameter: name for name, parameter in model.named_parameters()}
        self._facts = _Facts(run_id)
        with contextlib.suppress(IntegrityError, msgspec.DecodeError):
            if (stored := msgspec.json.decode(read_checked(path).tobytes(), type=_Facts)).run_id == run_id:
                self._facts = stored
        self._epoch_changes = EpochChanges(model, self._facts.changes, self._facts.epoch)
        records = transfer.ranks.gather_objects(self._facts)
        newest = max(records, key=lambda facts: (facts.schedule_round, facts.epoch or 0))
        data.min_position = position = max(facts.position for facts in records)
        self._facts = replace(newest, position=position, failed_position=self._facts.failed_position)
        self._flags: dict[str, bool] = {}
        self._modes: dict[str, bool] = {}
        self._has_taken_batch = False
        self._top_epoch: int | None = None
        """The epoch from `begin_epoch` until its first batch."""
        self._bounds.by_name = {name: (float(lower), float(upper)) for name, (lower, upper) in newest.bounds.items()}

    def restore_flags(self, schedule_round: int, epoch: int | None) -> None:
        """Call before the script's code at the top of its first epoch. Repeats what earlier epochs did to the flags.

        If the record is from `epoch`, that is left to `begin_batch`, so that a test of a flag sees the initial one.
        """
        if self._has_taken_batch:
            return
        if schedule_round < self._facts.schedule_round:  # The run was resumed from an earlier round.
            self._facts = replace(self._facts, schedule_round=0, requires_grad={}, training={})
        if epoch is None or epoch != self._facts.epoch:
            self._assign_flags(self._facts.requires_grad, self._facts.training)
        self._flags, self._modes = self._read_flags(), self._read_modes()

    def begin_epoch(self, epoch: int) -> None:
        """Call before the script's code at the top of `epoch`."""
        if self._top_epoch is None:
            self._epoch_changes.begin_top(epoch, self._data.loader)
        self._top_epoch = epoch

    def begin_batch(self, schedule_round: int) -> None:
        """Call before each batch. Raises ConfigError if a restart lacks an object that an earlier epoch assigned."""
        is_first, self._has_taken_batch = not self._has_taken_batch, True
        if (epoch := self._top_epoch) is None:
            return
        if name := self._epoch_changes.finish_top(self._data.loader):
            error = ConfigError(
                f"before its restart, the loop replaced {name} in epoch {self._facts.changes[name].epoch}, and has not "
                f"done so in epoch {epoch}, where a restarted worker begins. Write `epoch >= N` and not `epoch == N`; "
                f"to continue with its initial value, delete {self._path}"
            )
            record_error(error)  # A trainer's loop receives it.
            raise error
        self._top_epoch = None
        if is_first and epoch == self._facts.epoch:
            self._assign_flags(
                _select_unchanged(self._facts.requires_grad, self._read_flags(), self._flags),
                _select_unchanged(self._facts.training, self._read_modes(), self._modes),
            )
        facts = replace(self._record_flags(schedule_round), changes=self._epoch_changes.list_stored_changes())
        self._store_facts(replace(facts, epoch=epoch if facts.requires_grad or facts.changes else None))

    def record_round(self, schedule_round: int) -> None:
        """Call after a round's steps. Raises ConfigError if an earlier process trained a parameter that this lacks."""
        facts = self._record_flags(schedule_round)
        if missing := [name for name, flag in facts.requires_grad.items() if flag and name not in self._flags]:
            raise ConfigError(
                f"before its restart, the loop added {missing[0]} to the optimizer, which now lacks it. A restarted "
                "worker begins in the current epoch, so write `epoch >= N` and not `epoch == N`, or pass unfreeze="
            )
        bounds = {name: (repr(lower), repr(upper)) for name, (lower, upper) in self._bounds.by_name.items()}
        facts = replace(facts, bounds=bounds)
        self._store_facts(replace(facts, position=self._data.position) if self._data.is_ahead else facts)

    def close(self) -> None:
        """Stops observing the script's objects."""
        self._epoch_changes.close()

    def record_failure(self) -> None:
        """Call when the loader has raised. After two failures at one position, a restart continues after it."""
        position = self._data.position
        if position == self._facts.failed_position:
            _logger.warning("loading batch %d has failed twice, so a restart will continue after it", position - 1)
            self._store_facts(replace(self._facts, position=position))
        else:
            self._store_facts(replace(self._facts, failed_position=position))

    def remove_file(self) -> None:
        """Call after the run."""
        with contextlib.suppress(OSError):
            self._path.unlink()

    def _assign_flags(self, flags: Mapping[str, bool], modes: Mapping[str, bool]) -> None:
        for name, parameter in self._get_optimized_parameters().items():
            parameter.requires_grad_(flags.get(name, parameter.requires_grad))
        for name, module in self._model.named_modules() if modes else ():
            module.training = modes.get(name, module.training)

    def _record_flags(self, schedule_round: int) -> _Facts:
        """Returns the facts with the flags and modes that have changed since the last call."""
        facts, flags, modes = self._facts, self._read_flags(), self._read_modes()
        if changes := {name: flag for name, flag in flags.items() if flag != self._flags.get(name)}:
            facts = replace(facts, schedule_round=schedule_round, requires_grad={**facts.requires_grad, **changes})
            mode_changes = {name: mode for name, mode in modes.items() if mode != self._modes.get(name)}
            facts = replace(facts, training={**facts.training, **mode_changes})
        self._flags, self._modes = flags, modes
        return replace(facts, training={name: modes[name] for name in facts.training if name in modes})

    def _get_optimized_parameters(self) -> dict[str, Tensor]:
        parameters = list_optimizer_parameters(self._optimizer)
        return {self._names[parameter]: parameter for parameter in parameters if parameter in self._names}

    def _read_flags(self) -> dict[str, bool]:
        return {name: parameter.requires_grad for name, parameter in self._get_optimized_parameters().items()}

    def _read_modes(self) -> dict[str, bool]:
        return {name: bool(module.training) for name, module in self._model.named_modules()}

    def _store_facts(self, facts: _Facts) -> None:
        if facts == self._facts:
            return
        self._facts = facts
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            write_in_place(self._path, append_digest([msgspec.json.encode(facts)]))
        except OSError as error:
            _logger.warning("cannot store the loop's position and frozen parameters for a restart: %s", error)


def _select_unchanged(
    recorded: Mapping[str, bool], current: Mapping[str, bool], initial: Mapping[str, bool]
) -> dict[str, bool]:
    return {name: value for name, value in recorded.items() if current.get(name) == initial.get(name)}
