"""The worker API for a PyTorch training loop."""

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from os import PathLike
from typing import Any, Self

import torch
from torch import nn
from torch.optim import Optimizer

from pullpush.errors import ConfigError
from pullpush.worker.alone import AloneWorker, fit_rounds_to_epochs, is_alone, load_worker_config
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.audit.offline_worker import SELF_TEST_RUN_ID, OfflineWorker
from pullpush.worker.environment import (
    GRADIENT_STORE_VARIABLE,
    REPLAY_DIRECTORY_VARIABLE,
    select_worker_state_directory,
)
from pullpush.worker.integrations.accelerate import unwrap_loader, unwrap_optimizer
from pullpush.worker.round_arrays import Round
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.audited_driver import AuditedDriver
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from pullpush.worker.torch.batch_sources import Batch, Loader
from pullpush.worker.torch.class_names import find_class_labels
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.distributed import check_rank_support, check_unwrapped, connect_ranks, unwrap_model
from pullpush.worker.torch.gradient_averaging import attach_gradient_averaging
from pullpush.worker.torch.initial_values import InitialValueCheck
from pullpush.worker.torch.local_round import LocalRound
from pullpush.worker.torch.loop_record import LoopRecord
from pullpush.worker.torch.model_checks import check_ownership, check_ties
from pullpush.worker.torch.model_transfer import ModelTransfer
from pullpush.worker.torch.moving_averages import Average, MovingAverages
from pullpush.worker.torch.optimizer_group import combine_optimizers, list_members
from pullpush.worker.torch.preconditioner import Preconditioner
from pullpush.worker.torch.rank_driver import RankDriver
from pullpush.worker.torch.recording_driver import RecordingDriver
from pullpush.worker.torch.replay_driver import ReplayDriver
from pullpush.worker.torch.round_driver import RoundDriver, RoundHooks
from pullpush.worker.torch.run_length import RunLength, SchedulerUnit
from pullpush.worker.torch.schedule_checks import Scheduler, check_other_schedulers
from pullpush.worker.torch.schedule_group import ScheduleGroup
from pullpush.worker.torch.seeding import Seeds
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors, list_optimizer_parameters
from pullpush.worker.torch.unfreezing import Unfreezing
from pullpush.worker.torch.weight_copies import check_optimizer
from pullpush.worker.unconnected_arrays import create_arrays
from pullpush.worker_status import record_config_errors, record_error, record_loop


def _create_driver(
    array_worker: ArrayWorker, local_round: LocalRound, hooks: RoundHooks, run_length: RunLength
) -> RoundDriver:
    if isinstance(array_worker, OfflineWorker):
        if array_worker.setup.manifest:
            return ReplayDriver(array_worker, local_round, hooks)
        return RecordingDriver(array_worker, local_round, hooks, run_length)
    return (AuditedDriver if array_worker.audit else RoundDriver)(array_worker, local_round, hooks)


class Worker:
    """Joins a run with the caller's module and optimizer. Blocks until joined; use it as a context manager.

    The optimizer's state is local. It is kept from round to round, also after a refusal, and is reset to its state at
    construction when local training gives NaN or infinity.

    Args:
        model: Its state dict must match the run's; ConfigError names the first difference. The ranks of a
            DistributedDataParallel are one worker, and each of them creates a Worker.
        optimizer: Its steps are the local steps. Given a list, the first optimizer's steps are counted.
        cluster_file: Ignored under a launcher, which sets PULLPUSH_CLUSTER_FILE. If neither is set, the worker trains
            alone.
        scheduler: A torch or timm scheduler, or a function from the completed rounds or epochs to a learning-rate
            factor.
            A list has a scheduler, or None, for each optimizer.
        scheduler_unit: What the scheduler counts. By default optimizer steps if the loop steps it after each of
            them, and otherwise epochs or rounds. The worker sets the scheduler's position, so the loop's calls of
            `step` have no effect.
        input_shape: The shape of one sample, if the model takes one floating-point tensor. It turns on the
            preconditioner, which gains accuracy under skew.
        epochs: The number of equal parts into which `iterate_epochs` divides the run; at most `run.rounds`.
        unfreeze: Parts of `model` that stay frozen for the given number of epochs, or of rounds if `epochs` is None.
            Of nested modules, the innermost decides.
        moving_averages: Moving averages and their sources in `model`, as a dict or as pairs. A copy of the model or of
            one of its modules needs no entry, unless it is a frozen part of the model. To declare NumPy arrays, a flat
            vector or a container that each update replaces, pass a function that returns the current average.
        index: This worker's index; by default PULLPUSH_WORKER_INDEX.
        class_names: The class of each label index, which must agree with the other workers'. By default the dataset's
            `class_to_idx` or `classes`.
        on_round_start: Called before each round with a copy of the state from which it starts.
        on_round_end: Called when the local model is in the flat arrays, before the upload.
    """

    @record_config_errors()
    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        cluster_file: str | PathLike[str] | None = None,
        *,
        scheduler: Scheduler | Sequence[Scheduler | None] | None = None,
        scheduler_unit: SchedulerUnit | None = None,
        input_shape: Sequence[int] | None = None,
        epochs: int | None = None,
        unfreeze: Mapping[nn.Module, int] | None = None,
        moving_averages: Mapping[Average, nn.Module] | Iterable[tuple[Average, nn.Module]] = (),
        index: int | None = None,
        class_names: Iterable[str] | None = None,
        on_round_start: Callable[[Round, CarriedState], None] | None = None,
        on_round_end: Callable[[ArrayWorker], None] | None = None,
    ) -> None:
        self._model = model = unwrap_model(model)
        self._ranks = ranks = connect_ranks(model, index)
        optimizer = combine_optimizers(optimizer, unwrap_optimizer)
        for member in list_members(optimizer):
            check_optimizer(member)
        describe_tensors(tensors := get_tensors(model))
        check_ownership(model, optimizer)
        check_other_schedulers(model, optimizer)
        self.config = load_worker_config(cluster_file)
        if is_alone(cluster_file):
            self.config = fit_rounds_to_epochs(self.config, epochs)
        self._length = RunLength.from_settings(self.config.run, epochs)
        unfreezing = Unfreezing(unfreeze or {}, list_optimizer_parameters(optimizer), self._length)
        if ranks.count > 1:
            is_fleet = self.config.algorithm.batch_norm == "fleet"
            check_rank_support(model, list_members(optimizer), unfreezing.parameters, uses_fleet_statistics=is_fleet)
        pairs = moving_averages.items() if isinstance(moving_averages, Mapping) else moving_averages
        averages = MovingAverages(model, [(average, unwrap_model(source)) for average, source in pairs])
        with unfreezing.mark_trainable():
            specs = describe_tensors(tensors, averages.inner_tensors)
        is_baseline = GRADIENT_STORE_VARIABLE in os.environ  # The synchronized run of `pullpush compare`.
        preconditioner = None if input_shape is None or is_baseline else Preconditioner(model, input_shape)
        batch_norm = BatchNormControl(model, optimizer, self.config)

        def join_run() -> tuple[Any, ...]:
            """Constructs the ArrayWorker.

            Under the launcher's initial-model capture it exits, so all checks come first.
            """
            values = convert_to_arrays(tensors)
            if self.is_replay:
                self.array_worker: ArrayWorker = OfflineWorker(values, self.config, specs, index)
            elif index is None and is_alone(cluster_file):
                self.array_worker = AloneWorker(values, self.config, specs)
            else:
                self.array_worker = ArrayWorker(values, cluster_file, specs=specs, index=index, has_replay_claims=True)
            joined = self.array_worker
            return joined.index, joined.arrays.slicing.manifest, joined.algorithm, joined.verified_commit.round

        with contextlib.ExitStack() as stack:
            schedule = ScheduleGroup(list_members(optimizer), scheduler, scheduler_unit, self._length)
            stack.callback(schedule.close)
            self.index, manifest, algorithm, joined_round = ranks.call_on_first(join_run)
            stack.pop_all()
        arrays = self.array_worker.arrays if ranks.is_first else create_arrays(manifest, algorithm)
        self._class_labels = None if class_names is None else list(enumerate(map(str, class_names)))
        start_path = None
        if not (self.is_replay or is_alone(cluster_file)):
            start_path = select_worker_state_directory(self.config) / "starts" / f"worker-{self.index}.{ranks.rank}"
        self._initial_check = InitialValueCheck(model, start_path, manifest.run_id) if joined_round == 0 else None
        seeds = Seeds(manifest.seed, self.index, ranks.rank, ranks.count)
        self._data = DataOrder(seeds, self.config.run, is_audited=self.is_replay or algorithm.rule == "audited")
        self._data.starts_at_pass_end = manifest.run_id == SELF_TEST_RUN_ID
        transfer = ModelTransfer(model, arrays, ranks, averages, unfreezing)
        self._loop_record: LoopRecord | None = None
        if not (self._data.is_audited or is_alone(cluster_file)):  # An auditor does not have this host's files.
            path = select_worker_state_directory(self.config) / "loops" / f"worker-{self.index}.{ranks.rank}"
            self._loop_record = LoopRecord(path, manifest.run_id, transfer, self._data, optimizer)
        self._move_batch: Callable[[Any], Any] | None = None
        self._epoch: int | None = None
        self._is_within_epoch = False
        self._initial_unfreezing: Unfreezing | None = unfreezing
        """None from the first batch on."""
        if store := os.environ.get(GRADIENT_STORE_VARIABLE):  # This hook must precede those of the local round.
            attach_gradient_averaging(store, list_members(optimizer), self.index, self.config.shard_sizes)
        self._local_round = LocalRound(
            transfer, optimizer, self.index, schedule, batch_norm, self._data, preconditioner
        )
        on_round_start = on_round_start and partial(self._local_round.call_start_hook, on_round_start)
        hooks = RoundHooks(on_round_start and self._data.follow_changes(on_round_start), on_round_end)
        self._driver = RankDriver(
            ranks, self._local_round, lambda driven: _create_driver(self.array_worker, driven, hooks, self._length)
        )

    @property
    def is_replay(self) -> bool:
        """Whether an auditor is running this script, which should then skip logging, validation and checkpoints."""
        return REPLAY_DIRECTORY_VARIABLE in os.environ

    @property
    def round(self) -> Round | None:
        """The round in progress; None before the first batch and after the run."""
        return self._local_round.round

    @property
    def step_count(self) -> int:
        """Optimizer steps taken in this round."""
        return self._local_round.step_count

    def log_metrics(self, values: Mapping[str, torch.Tensor | float]) -> None:
        """Adds scalars, such as `{"loss": loss}`, to this round's means, without synchronizing with the device."""
        if self._ranks.is_first and not self.is_replay:
            self._driver.driver.metrics.add_values(values)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        record_error(error)
        self.close()

    def close(self) -> None:
        """Leaves the run and detaches from the optimizer and the scheduler."""
        self._driver.close()
        self._local_round.close()
        if self._loop_record:
            self._loop_record.close()
        if self._ranks.is_first:
            self.array_worker.close()

    def iterate_epochs(self, loader: Loader[Batch], **options: Any) -> Iterator[tuple[int, Iterator[Batch]]]:
        """Yields each remaining epoch's number and its batches, and then closes the worker. See `iterate`.

        Before and after an epoch's batches, the module holds the newest committed model.
        """
        self.select_loader(loader, **options)
        while (epoch := self.begin_epoch()) is not None:
            batch_count = self._local_round.batch_count
            started = self.round
            yield epoch, self.iterate(loader, **options)
            if self.round is started and self._local_round.batch_count == batch_count:
                raise ConfigError(
                    f"the loop took no batch in epoch {epoch}; iterate over those that come with the epoch"
                )
        self.close()

    def iterate(
        self, loader: Loader[Batch], *, batches_per_step: int = 1, allow_repeats: bool = False
    ) -> Iterator[Batch]:
        """Yields batches until the run or the epoch ends, restarting `loader` as needed, and synchronizes between them.

        Afterwards the module holds the newest committed model. Raises RunFailedError if the run cannot continue.

        Args:
            loader: A map-style DataLoader, a sequence, a stream with `set_epoch`, torchdata's StatefulDataLoader, or a
                function `create_batches(start_step)`. Anything else raises ConfigError, unless `allow_repeats`.
            batches_per_step: The number of batches per optimizer step, from which a restarted worker computes its
                position.
            allow_repeats: Accepts any iterable, although a restarted worker reads it from its beginning.
        """
        with record_loop() if self._ranks.is_first else record_config_errors():
            self.select_loader(loader, batches_per_step=batches_per_step, allow_repeats=allow_repeats)
            try:
                while self.prepare_batch():
                    yield self.take_batch()
            finally:
                self._data.suspend()

    @record_config_errors()
    def select_loader(self, loader: Loader[Any], *, batches_per_step: int = 1, allow_repeats: bool = False) -> None:
        """Sets the source of batches, with the arguments of `iterate`.

        A framework that owns the loop calls this method, `begin_epoch`, `prepare_batch` and `take_batch` in place of
        `iterate`.
        """
        loader, self._move_batch = unwrap_loader(loader)
        self._data.select_loader(loader, batches_per_step=batches_per_step, allow_repeats=allow_repeats)
        labels = find_class_labels(loader) if self._class_labels is None else self._class_labels
        if labels and self._ranks.is_first:
            self.array_worker.declare_classes(labels)

    @record_config_errors()
    def begin_epoch(self) -> int | None:
        """Returns the open round's epoch, or None after the run. `prepare_batch` returns False at that epoch's end."""
        if not self._length.epochs:
            raise ConfigError("a loop with epochs needs their number; pass epochs= to Worker")
        if self._is_within_epoch:
            raise ConfigError(
                f"the loop left epoch {self._epoch} before its last batch, as by `break` or a trainer's request to "
                "stop. The run's rounds decide an epoch's length for all workers, so remove that limit, and set "
                "run.rounds and run.local_steps instead"
            )
        self._begin_first_round()
        if self.round is None:
            return None
        schedule_round = self.round.schedule_round
        self._local_round.pause(is_repeated=schedule_round not in self._length.list_epoch_starts())
        self._epoch = self._length.locate(schedule_round, "epoch")
        if self._loop_record:
            self._loop_record.begin_epoch(self._epoch)
        return self._epoch

    def prepare_batch(self) -> bool:
        """Synchronizes if the round is over. Returns False at the end of the run or of the current epoch."""
        self._begin_first_round()
        while current := self.round:
            if self._epoch not in (None, self._length.locate(current.schedule_round, "epoch")):
                self._local_round.pause()
                self._data.end_run_epoch()
                break
            if self._local_round.needs_batch(self._driver.is_round_over):
                self._is_within_epoch = self._epoch is not None
                return True
            if self._loop_record:
                self._loop_record.record_round(current.schedule_round)
            self._driver.finish_round()
            self._driver.begin_round()
            if self._loop_record and self.round is None:
                self._loop_record.remove_file()
        self._is_within_epoch = False
        return False

    def take_batch(self) -> Any:
        """Returns the next batch. Call it after `prepare_batch`, once for each batch of a step."""
        self._initial_unfreezing = None
        if self._loop_record and self.round:
            self._loop_record.begin_batch(self.round.schedule_round)
        try:
            batch = self._local_round.take_batch()
        except Exception:
            if self._loop_record:
                self._loop_record.record_failure()
            raise
        return self._move_batch(batch) if self._move_batch else batch

    def restore_frozen_parameters(self) -> None:
        """After a restart, restores the loop's changes of `requires_grad`. Does nothing after one batch.

        A framework calls it again if the script's set-up code runs after the first `begin_epoch`.
        """
        if self._initial_unfreezing and self.round:
            self._initial_unfreezing.begin_round(self.round.schedule_round, is_first=True)
        if self._loop_record and self.round:
            schedule_round = self.round.schedule_round
            self._loop_record.restore_flags(schedule_round, self._length.locate(schedule_round, "epoch"))

    def _begin_first_round(self) -> None:
        if self._local_round.has_begun:
            return
        if self._ranks.count == 1:
            check_unwrapped(self._model)
        if self._initial_check and not self.is_replay:  # A run that an earlier release has begun can still resume.
            check_ties(get_tensors(self._model))
        if self._initial_check and not self._local_round.has_trial_step:
            self._initial_check.check_values()
        self._driver.begin_round()
        self.restore_frozen_parameters()
