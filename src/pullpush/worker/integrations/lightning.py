"""Makes `Trainer.fit` of Lightning a worker. See journal/pytorch-frameworks.md."""

import sys
from os import PathLike
from typing import TYPE_CHECKING, Any

from pullpush.errors import ConfigError
from pullpush.worker.environment import load_worker_config
from pullpush.worker.torch.batches import reseed_loader
from pullpush.worker.torch.worker import Worker

# Lightning is published under two names, whose classes do not mix.
if TYPE_CHECKING or "pytorch_lightning" not in sys.modules or "lightning.pytorch" in sys.modules:
    from lightning.pytorch import Callback, LightningModule, Trainer, callbacks, utilities
else:
    from pytorch_lightning import Callback, LightningModule, Trainer, callbacks, utilities


class LightningCallback(Callback):  # type: ignore[misc]
    """Trains until the run ends, whatever `max_epochs` and `max_steps` are. `options` are those of `Worker`.

    A scheduler with the interval "step" counts the run's steps, and one with "epoch" its rounds.
    """

    def __init__(self, cluster_file: str | PathLike[str] | None = None, **options: Any) -> None:
        self.worker: Worker | None = None
        """Exists from the start of training."""
        self._cluster_file = cluster_file
        self._options = options
        self._trainer_class: type[Trainer] | None = None

    def setup(self, trainer: Trainer, pl_module: LightningModule, stage: str) -> None:
        """Gives the trainer the run's length for `configure_optimizers`: `max_epochs` in rounds, others in steps."""
        if stage != "fit":
            return
        for callback in trainer.callbacks:
            if isinstance(callback, callbacks.EarlyStopping | callbacks.StochasticWeightAveraging):
                raise ConfigError(
                    f"{type(callback).__name__} acts on one worker's own metric or epoch count, so workers would "
                    "disagree; remove it, and export the best round or an average of rounds instead"
                )
        # On one device Lightning takes the launcher's RANK for its own, and would disable the loggers of workers >= 1.
        utilities.rank_zero_only.rank = trainer.global_rank
        run = load_worker_config(self._cluster_file).run
        total_steps = run.rounds * run.local_steps
        trainer.fit_loop.min_epochs = None
        trainer.fit_loop.max_epochs = run.rounds
        trainer.fit_loop.epoch_loop.min_steps = None
        trainer.fit_loop.epoch_loop.max_steps = total_steps
        # Lightning computes this read-only property from the loader's length, and as infinity without limits.
        self._trainer_class = base_class = type(trainer)
        trainer.__class__ = type(base_class.__name__, (base_class,), {"estimated_stepping_batches": total_steps})

    def on_fit_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        """Removes the limits, because Lightning also counts steps that a scaler skips or that the worker repeats."""
        trainer.fit_loop.max_epochs = -1
        trainer.fit_loop.epoch_loop.max_steps = -1

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        """Joins the run. Lightning has now restored any checkpoint."""
        if len(trainer.optimizers) != 1 or len(trainer.lr_scheduler_configs) > 1:
            raise ConfigError(
                f"configure_optimizers returned {len(trainer.optimizers)} optimizers and "
                f"{len(trainer.lr_scheduler_configs)} schedulers; use one optimizer with parameter groups, and at most "
                "one scheduler, which may be a SequentialLR or a ChainedScheduler"
            )
        options: dict[str, Any] = {}
        for config in trainer.lr_scheduler_configs:
            options["scheduler"] = config.scheduler
            if config.frequency != 1:
                raise ConfigError(f"the scheduler's frequency is {config.frequency}; size the scheduler for 1")
            if pl_module.automatic_optimization:  # Otherwise the module's own calls show the unit.
                options["scheduler_unit"] = "step" if config.interval == "step" else "round"
        options |= self._options
        options["moving_averages"] = dict(options.get("moving_averages") or {})
        for callback in trainer.callbacks:
            if isinstance(callback, callbacks.WeightAveraging):
                options["moving_averages"][callback._average_model] = pl_module
        self.worker = worker = Worker(pl_module, trainer.optimizers[0], self._cluster_file, **options)
        self._prepare_batch(trainer)
        if worker.round and worker.round.number > 1:
            reseed_loader(trainer.train_dataloader, worker.index, worker.round.number)

    def on_train_batch_end(self, trainer: Trainer, *arguments: Any, **options: Any) -> None:
        """Synchronizes before validation and checkpoints, so that the last of them see the final model."""
        self._prepare_batch(trainer)

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        """Leaves the run."""
        if self.worker:
            self.worker.close()
        if self._trainer_class:
            trainer.__class__ = self._trainer_class

    def on_exception(self, trainer: Trainer, pl_module: LightningModule, exception: BaseException) -> None:
        """Leaves the run."""
        self.on_train_end(trainer, pl_module)

    def _prepare_batch(self, trainer: Trainer) -> None:
        assert self.worker is not None
        if not self.worker.prepare_batch():
            trainer.should_stop = True
