"""The worker API for a PyTorch training loop."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from os import PathLike
from typing import Self

import torch
from torch import nn

from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.environment import load_worker_config
from pullpush.worker.round_arrays import Round
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from pullpush.worker.torch.batch_sources import Batch, Loader
from pullpush.worker.torch.class_names import find_class_labels
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.distributed import check_single_process
from pullpush.worker.torch.local_round import LocalRound
from pullpush.worker.torch.model_checks import check_initial_values, check_ownership, sample_parameters
from pullpush.worker.torch.round_driver import RoundDriver, RoundHooks
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.schedule_checks import (
    Scheduler,
    SchedulerUnit,
    check_other_schedulers,
    check_scheduler,
    select_unit,
)
from pullpush.worker.torch.seeding import Seeds
from pullpush.worker.torch.tensors import (
    convert_to_arrays,
    describe_tensors,
    get_tensors,
)
from pullpush.worker.torch.weight_copies import check_optimizer
from pullpush.worker_status import record_config_errors, record_error, record_loop


class Worker:
    """Joins a run with the caller's module and optimizer. Blocks until joined; use it as a context manager.

    The optimizer's state is local. It is kept from round to round, also after a refusal, and is reset to its state at
    construction when local training gives NaN or infinity.

    Args:
        model: Its state dict must match the run's; ConfigError names the first difference.
        optimizer: Its steps are the local steps.
        cluster_file: Ignored under a launcher, which sets PULLPUSH_CLUSTER_FILE.
        scheduler: A torch scheduler, or a function from the number of completed rounds to a learning-rate factor.
        scheduler_unit: What the scheduler counts. By default optimizer steps if the loop steps it after each of
            them, and otherwise rounds. Either way the worker positions it, and the loop's calls have no effect.
        index: This worker's identity; by default PULLPUSH_WORKER_INDEX.
        class_names: The class of each label index, which must agree with the other workers'. By default the dataset's
            `class_to_idx` or `classes`.
        on_round_start: Called before each round with a copy of the state from which it starts.
        on_round_end: Called when the local model is in the flat arrays, before the upload.
    """

    @record_config_errors()
    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        cluster_file: str | PathLike[str] | None = None,
        *,
        scheduler: Scheduler | None = None,
        scheduler_unit: SchedulerUnit | None = None,
        index: int | None = None,
        class_names: Iterable[str] | None = None,
        on_round_start: Callable[[Round, CarriedState], None] | None = None,
        on_round_end: Callable[[ArrayWorker], None] | None = None,
    ) -> None:
        # These checks precede ArrayWorker, at which the launcher's first run of the script exits.
        check_single_process(model)
        tensors = get_tensors(model)
        specs = describe_tensors(tensors)
        check_optimizer(optimizer)
        check_ownership(model, optimizer)
        check_scheduler(optimizer, scheduler, scheduler_unit)
        check_other_schedulers(model, optimizer)
        config = load_worker_config(cluster_file)
        select_unit(scheduler, scheduler_unit, config.run.rounds, config.run.local_steps)
        self._batch_norm = BatchNormControl(model, optimizer, config)
        self.array_worker = ArrayWorker(convert_to_arrays(tensors), cluster_file, specs=specs, index=index)
        self.config = self.array_worker.config
        self.index = self.array_worker.index
        self._class_labels = None if class_names is None else list(enumerate(map(str, class_names)))
        self._model = model
        self._initial_samples = sample_parameters(model)
        run = self.config.run
        schedule = Schedule(optimizer, scheduler, scheduler_unit, run.rounds, run.local_steps)
        self._data = DataOrder(Seeds(self.array_worker.seed, self.index), run)
        self._local_round = LocalRound(
            model, optimizer, self.array_worker.arrays, self.index, schedule, self._batch_norm, self._data
        )
        self._driver = RoundDriver(self.array_worker, self._local_round, RoundHooks(on_round_start, on_round_end))

    @property
    def round(self) -> Round | None:
        """The round in progress; None before the first batch and after the run."""
        return self._local_round.round

    @property
    def step_count(self) -> int:
        """Optimizer steps taken in this round."""
        return self._local_round.step_count

    def log_metrics(self, values: Mapping[str, torch.Tensor | float]) -> None:
        """Adds scalars, such as `{"loss": loss}`, to this round's means. It does not wait for the device."""
        self._driver.metrics.add_values(values)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        record_error(error)
        self.close()

    def close(self) -> None:
        """Leaves the run and detaches from the optimizer and the scheduler."""
        self._driver.close()
        self._local_round.close()
        self.array_worker.close()

    def iterate(
        self, loader: Loader[Batch], *, batches_per_step: int = 1, allow_repeats: bool = False
    ) -> Iterator[Batch]:
        """Yields batches until the run ends, restarting `loader` as needed, and synchronizes between batches.

        Afterwards the module holds the final committed model. Raises RunFailedError if the run cannot continue.

        Args:
            loader: A map-style DataLoader, a sequence, a stream with `set_epoch`, torchdata's StatefulDataLoader, or a
                function `create_batches(start_step)`. Anything else raises ConfigError, unless `allow_repeats`.
            batches_per_step: The batches that the loop accumulates, from which a restarted worker finds its position.
            allow_repeats: Accepts any iterable, although a restarted worker reads it from its beginning.
        """
        with record_loop():
            self._data.select_loader(loader, batches_per_step=batches_per_step, allow_repeats=allow_repeats)
            if labels := find_class_labels(loader) if self._class_labels is None else self._class_labels:
                self.array_worker.declare_classes(labels)
            if not self._local_round.has_begun:
                check_single_process(self._model)
                if not self._local_round.has_trial_step and self.array_worker.verified_commit.round == 0:
                    check_initial_values(self._model, self._initial_samples)
                self._driver.begin_round()
            try:
                while self.round:
                    yield from self._local_round.iterate(self._driver.is_round_over)
                    self._driver.finish_round()
                    self._driver.begin_round()
            finally:
                self._data.suspend()
