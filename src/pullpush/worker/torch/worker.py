"""The worker API for a PyTorch training loop. `local_training.py` has the rounds."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing
from os import PathLike
from typing import Any, Self

import torch
from torch import nn

from pullpush.errors import ConfigError
from pullpush.worker.array_worker import ArrayWorker, Round
from pullpush.worker.environment import load_worker_config
from pullpush.worker.integrations import accelerate, timm
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from pullpush.worker.torch.batch_norm_calls import check_redirectable, is_batch_norm
from pullpush.worker.torch.batches import Batch, EpochBatches, estimate_epoch_count, repeat_batches, repeat_epochs
from pullpush.worker.torch.gradient_averaging import attach_gradient_averaging
from pullpush.worker.torch.local_training import LocalTraining
from pullpush.worker.torch.model_checks import check_ownership
from pullpush.worker.torch.moving_averages import MovingAverages
from pullpush.worker.torch.ranks import connect_ranks, unwrap_model
from pullpush.worker.torch.run_link import RunLink
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.schedule_checks import SchedulerUnit, check_other_schedulers, check_scheduler
from pullpush.worker.torch.shape_trial import ShapeTrial
from pullpush.worker.torch.tensors import describe_tensors, get_tensors
from pullpush.worker.torch.weight_copies import check_optimizer


class Worker:
    """Joins a run with the caller's module and optimizer. Blocks until joined; use it as a context manager.

    The ranks of a process group are one worker: each creates a Worker, and only rank 0 communicates with the run.
    The optimizer's state is local. It is kept from round to round, also after a refusal, and is reset to its state at
    construction when local training gives NaN or infinity.

    Args:
        model: Its state dict must match the run's; ConfigError names the first difference.
        optimizer: Its steps are the local steps.
        cluster_file: Ignored under a launcher, which sets PULLPUSH_CLUSTER_FILE.
        scheduler: A scheduler of torch, timm or Accelerate, or a function from the number of completed rounds to a
            learning-rate factor.
        scheduler_unit: What the scheduler counts. By default optimizer steps if the loop steps it after each of
            them, and otherwise rounds. Either way the worker positions it, and the loop's calls have no effect.
        moving_averages: For each module that holds an average of weights, the module that it follows.
        index: This worker's identity; by default PULLPUSH_WORKER_INDEX.
        on_round_end: Called on rank 0 when the local model is in the flat arrays, before the upload.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        cluster_file: str | PathLike[str] | None = None,
        *,
        scheduler: Any = None,
        scheduler_unit: SchedulerUnit | None = None,
        moving_averages: Mapping[nn.Module, nn.Module] | None = None,
        index: int | None = None,
        on_round_end: Callable[[ArrayWorker], None] | None = None,
    ) -> None:
        model = unwrap_model(model)
        optimizer = accelerate.unwrap_optimizer(optimizer)
        scheduler, calls_per_step = accelerate.unwrap_scheduler(scheduler)
        with ExitStack() as stack:
            # These checks precede RunLink, at which the launcher's first run of the script exits.
            ranks = connect_ranks(model, index)
            describe_tensors(get_tensors(model))
            self._averages = averages = MovingAverages(model, moving_averages or {})
            check_optimizer(optimizer)
            check_ownership(model, optimizer)
            if timm.is_timm_scheduler(scheduler):
                scheduler_unit = scheduler_unit or timm.get_unit(scheduler)
                scheduler = stack.enter_context(timm.convert_scheduler(scheduler))
            check_scheduler(optimizer, scheduler, scheduler_unit)
            check_other_schedulers(model, optimizer, scheduler, timm.find_schedulers())
            self.config = load_worker_config(cluster_file)
            run = self.config.run
            self._schedule = Schedule(optimizer, scheduler, scheduler_unit, run.rounds, run.local_steps, calls_per_step)
            stack.callback(self._schedule.close)
            batch_norm = None
            if self.config.algorithm.batch_norm == "fleet":
                trained_module = averages.get_trained_module()
                check_redirectable(trained_module)
                if any(map(is_batch_norm, trained_module.modules())):
                    batch_norm = FleetBatchNorm(trained_module, run.local_steps, ranks.average_values)

            self._join_run: Callable[[], RunLink] = lambda: RunLink(
                ranks, averages.get_run_tensors, cluster_file, index
            )
            self._trial: ShapeTrial | None = None
            self._training: LocalTraining | None = None
            self.index = 0
            if ShapeTrial.is_needed(averages.get_run_tensors()):
                self._trial = ShapeTrial(averages.get_run_tensors())
            else:
                link = stack.enter_context(closing(self._join_run()))
                self.index = link.index
                attach_gradient_averaging(stack, optimizer, self.index, self.config.worker_count)
                training = LocalTraining(model, optimizer, link, self._schedule, averages, batch_norm, on_round_end)
                self._training = stack.enter_context(closing(training))
            self._exit_stack = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Leaves the run and detaches from the optimizer and the scheduler."""
        self._exit_stack.close()

    @property
    def round(self) -> Round | None:
        """The round in progress; None before the first batch and after the run."""
        return self._training.round if self._training else Round(1, 0, "", self.config.run.local_steps, 0.0)

    @property
    def step_count(self) -> int:
        """Optimizer steps taken in this round."""
        return self._training.step_count if self._training else 0

    @property
    def global_step(self) -> int:
        """The position of the next step among `total_steps`. It is the same on all workers, also after a restart."""
        self._schedule.may_assign_options = True
        if self.round:
            return self.round.schedule_round * self.config.run.local_steps + self.step_count
        assert self._training is not None
        if self._training.has_begun:
            return self.total_steps
        return self._training.link.joined_commit.schedule_round * self.config.run.local_steps

    @property
    def total_steps(self) -> int:
        """The length of the run's schedule: `rounds * local_steps`."""
        return self.config.run.rounds * self.config.run.local_steps

    @property
    def array_worker(self) -> ArrayWorker:
        """The round loop on flat arrays. Only rank 0 has one."""
        if self._training is None:
            raise RuntimeError("the launcher's first run of the script has no array_worker")
        return self._training.link.array_worker

    def iterate(self, loader: Iterable[Batch]) -> Iterator[Batch]:
        """Yields batches until the run ends, restarting `loader` as needed, and synchronizes between batches.

        Afterwards the module holds the final committed model. Raises RunFailedError if the run cannot continue.
        """
        if self.prepare_batch():
            with closing(repeat_batches(loader, self.index, self._count_past_steps())) as batches:
                yield from self._synchronize_between(batches)

    def iterate_epochs(self, loader: Iterable[Batch]) -> Iterator[tuple[int, EpochBatches[Batch]]]:
        """As `iterate`, but yields each epoch's number and batches. The last epoch ends with the run."""
        if not self.prepare_batch():
            return
        past_step_count = self._count_past_steps()
        epochs = repeat_epochs(loader, self.index, past_step_count)
        for epoch, batches in enumerate(epochs, start=estimate_epoch_count(loader, past_step_count)):
            epoch_batches = EpochBatches(loader, self._synchronize_between(batches))
            yield epoch, epoch_batches
            if self._training and self._training.batch_step_count > 0 and not epoch_batches.was_iterated:
                raise ConfigError(
                    f"epoch {epoch} took {self._training.batch_step_count:,} optimizer steps without the batches that "
                    "iterate_epochs yielded, so no round could end during it; loop over them instead of the loader"
                )
            if not self.prepare_batch():  # The loop may have left the epoch after a step.
                return

    def prepare_batch(self) -> bool:
        """For a loop that cannot use `iterate`: call it before each batch, and stop once it returns False."""
        if self._training:
            return self._training.prepare_batch()
        assert self._trial is not None
        if self._trial.count_batch(self._averages.get_run_tensors()):
            self._join_run()  # saves the model and exits
        return True

    def _count_past_steps(self) -> int:
        """Returns the steps of the committed rounds at `local_steps` each, and those of this round."""
        return (self.round.number - 1) * self.config.run.local_steps + self.step_count if self.round else 0

    def _synchronize_between(self, batches: Iterator[Batch]) -> Iterator[Batch]:
        for batch in batches:
            yield batch
            if not self.prepare_batch():
                return
