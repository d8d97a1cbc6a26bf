"""Makes `Trainer.train` of Hugging Face Transformers a worker. See journal/frameworks.md."""

import contextlib
import itertools
import math
import os
from collections.abc import Callable
from os import PathLike
from typing import Any

import transformers
from transformers import Trainer, TrainerControl, TrainerState, TrainingArguments
from transformers.integrations.integration_utils import get_reporting_integration_callbacks

from pullpush.errors import ConfigError
from pullpush.worker.alone import announce_training_alone, is_alone, load_worker_config
from pullpush.worker.environment import REPLAY_DIRECTORY_VARIABLE
from pullpush.worker.integrations.patching import replace_attribute
from pullpush.worker.integrations.run_steps import count_run_steps, has_skipped_multiple
from pullpush.worker.torch.run_length import RunLength
from pullpush.worker.torch.worker import Worker
from pullpush.worker_status import exit_if_signaled, record_config_errors

_UNLIMITED_STEP_COUNT = 2**40
_REFUSED_ARGUMENTS = {
    "load_best_model_at_end": "would replace the final model by one worker's choice; export the best round instead",
    "auto_find_batch_size": "would start training again in the middle of the run; state the batch size",
    "deepspeed": "is not supported; use DistributedDataParallel",
    "fsdp": "is not supported; use DistributedDataParallel",
}


class TrainerCallback(transformers.TrainerCallback):
    """Divides the run into `num_train_epochs`, and trains until it ends. `options` are those of `Worker`.

    Use it as `trainer.add_callback(TrainerCallback(trainer))`. The trainer sizes its scheduler for the run's steps.
    Without a launcher and a cluster file, the callback leaves the trainer unchanged.
    """

    @record_config_errors()
    def __init__(self, trainer: Trainer, cluster_file: str | PathLike[str] | None = None, **options: Any) -> None:
        self.worker: Worker | None = None
        """The worker; None until training starts."""
        self._trainer = trainer
        self._cluster_file = cluster_file
        self._options = options
        self._patches = contextlib.ExitStack()
        self._epoch_count = 0
        if is_alone(cluster_file):
            announce_training_alone("as its TrainingArguments say")
            return
        arguments = trainer.args
        for name, reason in _REFUSED_ARGUMENTS.items():
            if getattr(arguments, name):
                raise ConfigError(f"{name} {reason}")
        run = load_worker_config(cluster_file).run
        self._epoch_count = 1 if arguments.max_steps > 0 else math.ceil(arguments.num_train_epochs)
        arguments.max_steps = run.total_steps
        if REPLAY_DIRECTORY_VARIABLE in os.environ:  # An auditor needs only the steps, and must write no files.
            arguments.eval_strategy = arguments.save_strategy = arguments.logging_strategy = "no"
            arguments.eval_on_start = False
            for callback_class in get_reporting_integration_callbacks(arguments.report_to):  # type: ignore[no-untyped-call]
                trainer.remove_callback(callback_class)
        for name, method in ("set_initial_training_values", self._compute_limits), ("_run_epoch", self._run_epoch):
            self._patches.enter_context(replace_attribute(trainer, name, method))

    @record_config_errors()
    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Joins the run. The trainer has now restored any checkpoint."""
        if not self._epoch_count:
            return
        callbacks = self._trainer.callback_handler.callbacks
        if any(isinstance(callback, transformers.EarlyStoppingCallback) for callback in callbacks):
            raise ConfigError("EarlyStoppingCallback follows one worker's metric; remove it, and export the best round")
        # The other callbacks must see a step's local model, before `on_step_end` synchronizes.
        self._trainer.callback_handler.callbacks = sorted(callbacks, key=lambda callback: callback is self)
        options = {"scheduler": objects["lr_scheduler"], "scheduler_unit": "step", "epochs": self._epoch_count}
        self.worker = Worker(objects["model"], objects["optimizer"], self._cluster_file, **options | self._options)
        self._patches.callback(self.worker.close)
        self.worker.select_loader(objects["train_dataloader"], batches_per_step=args.gradient_accumulation_steps)
        self._patches.enter_context(replace_attribute(self._trainer, "training_step", self._report_loss))
        for name, method in ("on_epoch_begin", self._begin_epoch), ("on_step_end", self._finish_step):
            self._patches.enter_context(replace_attribute(self._trainer.callback_handler, name, method))
        self.worker.begin_epoch()
        self._set_progress(state)

    def on_step_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Keeps the trainer from treating this step as the last, since it counts steps that the worker does not."""
        if self.worker:
            state.max_steps = max(state.max_steps, state.global_step + 2)

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Synchronizes. After the run, the trainer evaluates, saves and stops as it does at `max_steps`."""
        if not (worker := self.worker):
            return
        has_batch = worker.prepare_batch()
        if has_batch and control.should_epoch_stop:
            raise ConfigError(
                "a callback set should_epoch_stop, but the run's rounds decide an epoch's length for all workers; "
                "remove that limit, and set run.rounds and run.local_steps instead"
            )
        control.should_epoch_stop = not has_batch
        previous_step = state.global_step
        self._set_progress(state)
        if state.global_step > previous_step:  # A round that ended early may have skipped a step with an action.
            for action, strategy, interval in (
                ("should_log", args.logging_strategy, state.logging_steps),
                (
                    "should_evaluate",
                    state.global_step >= (args.eval_delay or 0) and args.eval_strategy,
                    state.eval_steps,
                ),
                ("should_save", args.save_strategy, state.save_steps),
            ):
                if strategy == "steps" and has_skipped_multiple(previous_step, state.global_step, interval):
                    setattr(control, action, True)
        if worker.round is None:
            transformers.DefaultFlowCallback().on_step_end(args, state, control)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        """Leaves the run. Does not return after a signal or in mid-epoch, when the module is not the final model."""
        with self._patches:
            if self.worker and self.worker.round:
                exit_if_signaled()
                self.worker.begin_epoch()  # Raises ConfigError within an epoch.

    def _set_progress(self, state: TrainerState) -> None:
        """Takes `global_step` and `epoch` from the run. The trainer's means of the loss keep their step counts."""
        worker, trainer = self.worker, self._trainer
        assert worker is not None
        if difference := count_run_steps(worker) - state.global_step:
            state.global_step += difference
            trainer._globalstep_last_logged += difference
            trainer._initial_global_step += difference
        if worker.round:
            state.epoch = self._measure_epochs(state.global_step)
        else:
            state.epoch, state.max_steps = self._epoch_count, state.global_step

    def _measure_epochs(self, step_count: int) -> float:
        assert self.worker is not None
        return RunLength.from_settings(self.worker.config.run, self._epoch_count).measure_epochs(step_count)

    def _finish_step(self, run_callbacks: Callable[..., Any], *arguments: Any) -> Any:
        """Corrects `epoch` for the callbacks, since the trainer has divided by the unlimited length of an epoch."""
        self._trainer.state.epoch = self._measure_epochs(self._trainer.state.global_step)
        return run_callbacks(*arguments)

    def _compute_limits(self, compute: Callable[..., Any], *arguments: Any) -> tuple[Any, ...]:
        """Returns an unlimited epoch length, so that a checkpoint's `global_step` skips no epoch."""
        return self._epoch_count, _UNLIMITED_STEP_COUNT, *compute(*arguments)[2:]

    def _report_loss(self, train_batch: Callable[..., Any], *arguments: Any) -> Any:
        assert self.worker is not None
        loss = train_batch(*arguments)
        self.worker.log_metrics({"loss": loss * self._trainer.args.gradient_accumulation_steps})
        return loss

    def _finish_without_steps(self, options: dict[str, Any]) -> None:
        """Evaluates and saves as after the last step, since an earlier start may have saved a local model last."""
        trainer, flow = self._trainer, transformers.DefaultFlowCallback()
        flow.on_step_end(trainer.args, trainer.state, trainer.control)
        flow.on_epoch_end(trainer.args, trainer.state, trainer.control)
        trainer.control.should_training_stop = True
        names = "model", "trial", "epoch", "ignore_keys_for_eval", "start_time"
        trainer._maybe_log_save_evaluate(trainer._tr_loss, None, **{name: options[name] for name in names})

    def _begin_epoch(self, run_callbacks: Callable[..., Any], *arguments: Any) -> Any:
        """Makes the callbacks' `on_epoch_begin` the top of the worker's epoch."""
        assert self.worker is not None
        if (epoch := self.worker.begin_epoch()) is not None:
            self._trainer.state.epoch = float(epoch)
        self.worker.restore_frozen_parameters()  # A later callback's `on_train_begin` may have frozen them again.
        return run_callbacks(*arguments)

    def _run_epoch(self, run_epoch: Callable[..., None], **options: Any) -> None:
        worker = self.worker
        assert worker is not None
        assert self._trainer.model is not None
        self._trainer.model.train()  # A pretrained or just evaluated model would be in evaluation mode until its step.
        if (epoch := worker.begin_epoch()) is None or not worker.prepare_batch():
            self._finish_without_steps(options)
            return
        self._set_progress(self._trainer.state)  # A restart's `epoch` was an integer for `on_epoch_begin`.
        options |= {
            "epoch": epoch,
            "train_dataloader": (worker.take_batch() for _ in itertools.count()),
            "steps_in_epoch": _UNLIMITED_STEP_COUNT,
            "resume_from_checkpoint": None,
        }
        with contextlib.ExitStack() as stack:
            stack.enter_context(worker)  # Closes the worker on an exception, which no callback receives.
            run_epoch(**options)
            stack.pop_all()
