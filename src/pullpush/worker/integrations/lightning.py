"""Makes `Trainer.fit` of Lightning a worker. See journal/frameworks.md."""

import contextlib
import math
import os
import signal
import sys
from collections.abc import Callable, Mapping
from os import PathLike
from typing import TYPE_CHECKING, Any

import torch

from pullpush.errors import ConfigError
from pullpush.worker.alone import announce_training_alone, is_alone, load_worker_config
from pullpush.worker.environment import REPLAY_DIRECTORY_VARIABLE
from pullpush.worker.integrations.patching import replace_attribute
from pullpush.worker.integrations.run_steps import count_run_steps, has_skipped_multiple
from pullpush.worker.integrations.timm import is_timm_scheduler
from pullpush.worker.torch.worker import Worker
from pullpush.worker_status import exit_if_signaled, record_config_errors, record_error

# Lightning is published under two package names, whose classes are incompatible.
if TYPE_CHECKING or "pytorch_lightning" not in sys.modules or "lightning.pytorch" in sys.modules:
    from lightning.pytorch import Callback, LightningModule, Trainer, callbacks, loggers, loops, utilities
else:
    from pytorch_lightning import Callback, LightningModule, Trainer, callbacks, loggers, loops, utilities

_REFUSED_CALLBACKS: dict[type, str] = {
    callbacks.EarlyStopping: "follows one worker's metric; remove it, and export the best round",
    callbacks.StochasticWeightAveraging: "replaces the scheduler; use WeightAveraging, or export an average of rounds",
    callbacks.BaseFinetuning: "acts in one epoch, which a restarted worker skips; pass unfreeze={module: epoch}",
    callbacks.Timer: "(or max_time) stops one worker alone; give the run a deadline with --finish-by",
    callbacks.LearningRateFinder: "selects a rate for one worker alone; run it beforehand",
    callbacks.BatchSizeFinder: "trains before the run; run it beforehand",
    callbacks.ModelPruning: "prunes one worker's weights; prune before or after the run",
}


class LightningCallback(Callback):
    """Divides the run into the trainer's `max_epochs`, and trains until it ends. `options` are those of `Worker`.

    Without a launcher and a cluster file, the callback leaves the trainer unchanged.
    """

    def __init__(self, cluster_file: str | PathLike[str] | None = None, **options: Any) -> None:
        self.worker: Worker | None = None
        """The worker; None until training starts."""
        self._cluster_file = cluster_file
        self._options = options
        self._patches = contextlib.ExitStack()
        self._epoch_count = 0
        self._has_epochs = True

    @record_config_errors()
    def setup(self, trainer: Trainer, pl_module: LightningModule, stage: str) -> None:
        """Gives the script the run's steps as `max_steps` and `estimated_stepping_batches`."""
        if stage != "fit":
            return
        if is_alone(self._cluster_file):
            return announce_training_alone("as its Trainer says")
        _check_trainer(trainer, pl_module)
        # On one device Lightning reads the launcher's RANK as its own, and would disable the loggers of workers >= 1.
        utilities.rank_zero_only.rank = trainer.global_rank  # type: ignore[attr-defined]
        if REPLAY_DIRECTORY_VARIABLE in os.environ:  # An auditor needs only the steps, and must write no files.
            trainer.limit_val_batches, trainer.loggers = 0, [loggers.logger.DummyLogger()]
            trainer.callbacks = [part for part in trainer.callbacks if not isinstance(part, callbacks.Checkpoint)]  # type: ignore[attr-defined]
        run = load_worker_config(self._cluster_file).run
        fit_loop = trainer.fit_loop
        self._has_epochs = (fit_loop.max_epochs or 0) > 0
        self._epoch_count = fit_loop.max_epochs = max(fit_loop.max_epochs or 1, 1)
        fit_loop.min_epochs = fit_loop.epoch_loop.min_steps = None
        # The loops get no limit, because Lightning also counts steps that a scaler skips or that the worker repeats.
        fit_loop.epoch_loop.max_steps = -1
        self._patches.enter_context(replace_attribute(fit_loop, "_iteration_based_training", lambda _: False))
        members = dict.fromkeys(("estimated_stepping_batches", "max_steps"), run.total_steps)  # Read-only properties.
        self._patches.callback(setattr, trainer, "__class__", type(trainer))
        trainer.__class__ = type(type(trainer).__name__, (type(trainer),), members)

    @record_config_errors()
    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        """Joins the run. Lightning has now restored any checkpoint."""
        if not self._epoch_count:
            return
        options: Any = {"epochs": self._epoch_count} | _get_scheduler_options(trainer, pl_module) | self._options
        if options.get("scheduler_unit") == "epoch" and not self._has_epochs:
            raise ConfigError(
                'the scheduler has the interval "epoch", but without max_epochs the run is one epoch, so the rate '
                'would never change; pass max_epochs, or use the interval "step"'
            )
        declared = options.get("moving_averages", ())
        options["moving_averages"] = list(declared.items() if isinstance(declared, Mapping) else declared)
        for callback in trainer.callbacks:  # type: ignore[attr-defined]
            if isinstance(callback, callbacks.WeightAveraging):  # It replaces the module's weights after the run.
                options["moving_averages"].append((callback._average_model, pl_module))
        self.worker = worker = Worker(pl_module, trainer.optimizers, self._cluster_file, **options)
        self._patches.callback(worker.close)
        fit_loop = trainer.fit_loop
        for loop, name, method in (
            (fit_loop.epoch_loop, "run", _run_epoch),
            (fit_loop.epoch_loop, "advance", _train_batch),
            (fit_loop, "on_advance_start", _prepare_epoch),
            (fit_loop, "on_advance_end", _finish_epoch),
        ):
            self._patches.enter_context(replace_attribute(loop, name, method, trainer, worker))
        _select_loader(trainer, worker)
        _begin_epoch(trainer, worker)
        _set_global_step(trainer, worker)
        if worker.round is None:  # An earlier start may have left a local model as the last checkpoint.
            for callback in _list_checkpointers(trainer):
                _save_checkpoint(trainer, callback)

    def on_train_batch_end(
        self, trainer: Trainer, pl_module: LightningModule, outputs: Any, *_: Any, **__: Any
    ) -> None:
        """Reports the loss, which Lightning has divided for the accumulation."""
        if self.worker and pl_module.automatic_optimization and outputs:
            self.worker.log_metrics({"loss": outputs["loss"] * trainer.accumulate_grad_batches})

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        """Leaves the run."""
        self._patches.close()
        if self.worker and self.worker.round:
            exit_if_signaled()

    def on_exception(self, trainer: Trainer, pl_module: LightningModule, exception: BaseException) -> None:
        """Leaves the run."""
        if isinstance(exception, utilities.exceptions.SIGTERMException):
            exception.code = 128 + signal.SIGTERM  # Lightning would exit with 0.
        record_error(exception)
        self._patches.close()


class _Fetcher(loops.fetchers._DataFetcher):
    """Takes each batch when Lightning needs it. Lightning's own fetcher reads ahead if a loader has no length."""

    def __init__(self, worker: Worker) -> None:
        super().__init__()
        self._worker = worker

    def __iter__(self) -> "_Fetcher":
        return self

    def __next__(self) -> Any:
        if not self._worker.prepare_batch():
            raise StopIteration
        return self._worker.take_batch(), 0, 0


def _begin_epoch(trainer: Trainer, worker: Worker) -> None:
    epoch = worker.begin_epoch()
    _set_epoch(trainer, (trainer.max_epochs or 0) if epoch is None else epoch)
    trainer.fit_loop.max_batches = _count_epoch_batches(trainer, worker)  # For the progress bar.


def _set_epoch(trainer: Trainer, epoch: int) -> None:
    progress: Any = trainer.fit_loop.epoch_progress.current
    progress.processed = progress.completed = epoch


def _set_global_step(trainer: Trainer, worker: Worker) -> None:
    """Sets the step counts of the trainer and its loggers. `global_step` counts the steps of every optimizer."""
    loop = trainer.fit_loop.epoch_loop
    loop._batches_that_stepped = step_count = count_run_steps(worker)
    progress: Any = loop.manual_optimization.optim_step_progress
    if trainer.lightning_module.automatic_optimization:
        progress = loop.automatic_optimization.optim_progress.optimizer.step
    progress.total.ready = progress.total.completed = step_count * len(trainer.optimizers)


def _count_epoch_batches(trainer: Trainer, worker: Worker) -> int:
    """Returns the batches of the current epoch, unless steps are skipped, repeated or cut short."""
    run, epoch_count = worker.config.run, trainer.max_epochs or 1
    first, end = (-(-(trainer.current_epoch + offset) * run.rounds // epoch_count) for offset in range(2))
    return max(end - first, 1) * run.local_steps * trainer.accumulate_grad_batches


def _select_loader(trainer: Trainer, worker: Worker) -> None:
    loader: Any = trainer.train_dataloader
    if trainer.fit_loop._combined_loader is None or trainer.fit_loop._combined_loader.flattened != [loader]:
        raise ConfigError("train_dataloader returned a collection of loaders; return one, such as over a ConcatDataset")
    worker.select_loader(loader, batches_per_step=trainer.accumulate_grad_batches)


def _prepare_epoch(prepare: Callable[[], None], trainer: Trainer, worker: Worker) -> None:
    worker.restore_frozen_parameters()  # The module's `on_train_start` may have frozen them again.
    fit_loop, epoch = trainer.fit_loop, trainer.current_epoch
    interval = trainer.reload_dataloaders_every_n_epochs  # type: ignore[attr-defined]
    if interval and fit_loop._last_train_dl_reload_epoch != (reload_epoch := epoch - epoch % interval):
        # A restarted worker requests the loaders as of the epoch in which the others did.
        _set_epoch(trainer, reload_epoch)
        fit_loop._last_train_dl_reload_epoch = -math.inf
        fit_loop.setup_data()
        if reload_epoch < epoch and trainer.check_val_every_n_epoch == 1:
            fit_loop.epoch_loop.val_loop._last_val_dl_reload_epoch = -math.inf
            trainer.validating = True
            fit_loop.epoch_loop.val_loop.setup_data()
            trainer.training = True
        _set_epoch(trainer, epoch)
    prepare()


def _run_epoch(run: Callable[[Any], None], trainer: Trainer, worker: Worker, fetcher: Any) -> None:
    fetcher.teardown()  # Stops the loader's workers.
    _select_loader(trainer, worker)  # Lightning may have reloaded the loader.
    if isinstance(fraction := trainer.val_check_interval, float):  # Infinity stands for the epoch's end.
        batch_count = max(int(fraction * _count_epoch_batches(trainer, worker)), 1)
        trainer.val_check_batch = batch_count if fraction < 1 else math.inf
    trainer.fit_loop._data_fetcher = _Fetcher(worker)
    run(trainer.fit_loop._data_fetcher)


def _train_batch(advance: Callable[[Any], None], trainer: Trainer, worker: Worker, fetcher: Any) -> None:
    """Synchronizes after all hooks of the batch, so that validation and checkpoints at an epoch's end see a commit."""
    fit_loop = trainer.fit_loop
    fit_loop.max_batches = max(fit_loop.max_batches, fit_loop.epoch_loop.batch_progress.current.ready + 2)
    advance(fetcher)
    previous_round = worker.round
    if not worker.prepare_batch():
        trainer.fit_loop.epoch_loop.batch_progress.is_last_batch = True
        if isinstance(trainer.val_check_interval, float):
            trainer.val_check_batch = math.inf
    if worker.round is None:
        trainer.should_stop = True
        _replace_last_checkpoints(trainer)
    if worker.round is not previous_round:
        previous_step = trainer.global_step
        _set_global_step(trainer, worker)
        for callback in _list_checkpointers(trainer):  # A round that ended early may have skipped a checkpoint's step.
            if has_skipped_multiple(previous_step, trainer.global_step, callback._every_n_train_steps):
                _save_checkpoint(trainer, callback)


def _list_checkpointers(trainer: Trainer) -> list[callbacks.ModelCheckpoint]:
    return [callback for callback in trainer.checkpoint_callbacks if isinstance(callback, callbacks.ModelCheckpoint)]


def _save_checkpoint(trainer: Trainer, callback: callbacks.ModelCheckpoint) -> None:
    metrics = callback._monitor_candidates(trainer)
    if callback.monitor is None or callback.monitor in metrics:
        callback._save_topk_checkpoint(trainer, metrics)
    callback._save_last_checkpoint(trainer, metrics)


def _replace_last_checkpoints(trainer: Trainer) -> None:
    """Saves the last checkpoints again, with the final model.

    Lightning saves a step only once, before the final commit, and `last.ckpt` only along with another file.
    """
    for callback in _list_checkpointers(trainer):
        is_of_last_step = callback._last_global_step_saved == trainer.global_step and not callback.monitor
        paths = [callback.best_model_path] * is_of_last_step + [callback.last_model_path] * (callback.save_last is True)
        for path in filter(None, paths):
            trainer.save_checkpoint(path, callback.save_weights_only)


def _finish_epoch(finish: Callable[[], None], trainer: Trainer, worker: Worker) -> None:
    finish()
    _begin_epoch(trainer, worker)


def _check_trainer(trainer: Trainer, module: LightningModule) -> None:
    for callback in trainer.callbacks:  # type: ignore[attr-defined]
        for callback_class, reason in _REFUSED_CALLBACKS.items():
            if isinstance(callback, callback_class):
                raise ConfigError(f"the callback {type(callback).__name__} {reason}")
    if not (trainer.limit_train_batches == 1.0 and isinstance(trainer.limit_train_batches, float)):
        raise ConfigError(
            "limit_train_batches, overfit_batches and fast_dev_run shorten an epoch, but the run's rounds decide its "
            "length; remove them, and pass a Subset to train on fewer samples"
        )
    if utilities.signature_utils.is_param_in_hook_signature(module.training_step, "dataloader_iter", explicit=True):
        raise ConfigError("training_step takes dataloader_iter, so no round could end between its batches")
    if trainer.world_size > 1 and trainer.world_size != torch.distributed.get_world_size():
        raise ConfigError(
            f"the Trainer has {trainer.world_size} devices, but this worker is one process; start it with `torchrun "
            f"--standalone --nproc-per-node {trainer.world_size}`, or pass devices=1"
        )


def _get_scheduler_options(trainer: Trainer, module: LightningModule) -> dict[str, Any]:
    configs = trainer.lr_scheduler_configs
    schedulers = [
        [config.scheduler for config in configs if config.scheduler.optimizer is optimizer]
        for optimizer in trainer.optimizers
    ]
    if any(config.frequency != 1 for config in configs) or any(len(own) > 1 for own in schedulers):
        raise ConfigError(
            "configure_optimizers must give each optimizer at most one scheduler, with a frequency of 1; combine "
            "several in a SequentialLR or a ChainedScheduler"
        )
    options: dict[str, Any] = {"scheduler": [own[0] if own else None for own in schedulers]}
    # Otherwise the module's own calls show the unit. A timm scheduler counts what `lr_scheduler_step` passes to it.
    if configs and module.automatic_optimization and not is_timm_scheduler(configs[0].scheduler):
        options["scheduler_unit"] = configs[0].interval
    return options
