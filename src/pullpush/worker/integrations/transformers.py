"""Makes `Trainer.train` of Hugging Face Transformers a worker. See journal/pytorch-frameworks.md."""

import sys
from os import PathLike
from typing import Any

import transformers
from transformers import Trainer, TrainerControl, TrainerState, TrainingArguments

from pullpush.errors import ConfigError
from pullpush.worker.environment import load_worker_config
from pullpush.worker.torch.batches import reseed_loader
from pullpush.worker.torch.worker import Worker


class TrainerCallback(transformers.TrainerCallback):  # type: ignore[misc]
    """Trains until the run ends, whatever `num_train_epochs` and `max_steps` are. `options` are those of `Worker`.

    Use it as `trainer.add_callback(TrainerCallback(trainer))`. The trainer sizes its scheduler for the run's steps.
    """

    def __init__(self, trainer: Trainer, cluster_file: str | PathLike[str] | None = None, **options: Any) -> None:
        self.worker: Worker | None = None
        """Exists from the start of training."""
        self._cluster_file = cluster_file
        self._options = options
        if trainer.args.load_best_model_at_end:
            raise ConfigError(
                "load_best_model_at_end would replace the final committed model by one worker's local model; turn it "
                "off, and export the best round instead"
            )
        run = load_worker_config(cluster_file).run
        trainer.args.max_steps = run.rounds * run.local_steps
        compute_limits = trainer.set_initial_training_values

        # The trainer also counts steps that a scaler skips or that the worker repeats, so its epochs would run out.
        def remove_epoch_limit(*arguments: Any, **keywords: Any) -> Any:
            return sys.maxsize, *compute_limits(*arguments, **keywords)[1:]

        trainer.set_initial_training_values = remove_epoch_limit
        self._trainer = trainer

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Joins the run. The trainer has now restored any checkpoint."""
        for callback in self._trainer.callback_handler.callbacks:
            if isinstance(callback, transformers.EarlyStoppingCallback):
                raise ConfigError("EarlyStoppingCallback follows a local metric, so workers would disagree; remove it")
        if self.worker:  # `auto_find_batch_size` starts again without `on_train_end`.
            self.worker.close()
        options = {"scheduler": objects["lr_scheduler"], "scheduler_unit": "step"} | self._options
        self.worker = worker = Worker(objects["model"], objects["optimizer"], self._cluster_file, **options)
        worker.prepare_batch()
        if worker.round and worker.round.number > 1:
            reseed_loader(objects["train_dataloader"], worker.index, worker.round.number)

    def on_step_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Keeps the trainer from taking this step for the last."""
        state.max_steps = max(state.max_steps, state.global_step + 2)

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Synchronizes. After the run, the trainer evaluates, saves and stops as it does at `max_steps`."""
        assert self.worker is not None
        if not self.worker.prepare_batch():
            state.max_steps = state.global_step
            transformers.DefaultFlowCallback().on_step_end(args, state, control)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Leaves the run."""
        if self.worker:
            self.worker.close()
