"""One rank's local steps and its part in each round. Read `LocalTraining.prepare_batch` first."""

import copy
from collections.abc import Callable

import torch
from torch import nn

from pullpush.worker.array_worker import ArrayWorker, Round
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from pullpush.worker.torch.drift_correction import DriftCorrection
from pullpush.worker.torch.model_checks import check_initial_values, check_ownership, sample_parameters
from pullpush.worker.torch.moving_averages import MovingAverages
from pullpush.worker.torch.run_link import RunLink
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.second_moment import average_second_moments, select_averaged_parameters
from pullpush.worker.torch.skipped_steps import SkippedSteps
from pullpush.worker.torch.stall import StallDetector
from pullpush.worker.torch.step_damping import StepDamping
from pullpush.worker.torch.write_back import WriteBackDetector


class LocalTraining:
    """Observes the optimizer's steps through its hooks, until `close`."""

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        link: RunLink,
        schedule: Schedule,
        averages: MovingAverages,
        batch_norm: FleetBatchNorm | None,
        on_round_end: Callable[[ArrayWorker], None] | None,
    ) -> None:
        self.link = link
        self.round: Round | None = None
        self.step_count = 0
        self.batch_step_count = 0
        """The optimizer steps since the last `prepare_batch`."""
        self.has_begun = False
        self._model = model
        self._optimizer = optimizer
        self._schedule = schedule
        self._averages = averages
        self._batch_norm = batch_norm
        self._on_round_end = on_round_end
        self._initial_state = {parameter: copy.deepcopy(state) for parameter, state in optimizer.state.items()}
        self._initial_samples: dict[str, torch.Tensor] | None = sample_parameters(averages.get_trained_module())
        self._correction: DriftCorrection
        self._damping: StepDamping
        self._averaged_parameters: set[torch.Tensor] = set()
        self._schedule_digest: str | None = None
        self._are_averages_valid = False
        self._is_stepping = False
        self._skipped_steps = SkippedSteps()
        self._stall_detector = StallDetector(optimizer, link.index)
        self._write_back_detector = WriteBackDetector(optimizer)
        self._hooks = [
            optimizer.register_step_pre_hook(self._begin_step),
            optimizer.register_step_post_hook(self._record_step),
        ]

    def close(self) -> None:
        """Detaches from the optimizer and the model."""
        for hook in self._hooks:
            hook.remove()
        if self._batch_norm:
            self._batch_norm.close()

    def prepare_batch(self) -> bool:
        """Ends the round if it is over, and sets the learning rate. Returns False when the run has ended."""
        batch_step_count = self.batch_step_count
        self.batch_step_count = 0
        if not self.has_begun:
            if self._initial_samples and self.link.joined_commit.round == 0:
                check_initial_values(self._averages.get_trained_module(), self._initial_samples)
            self.has_begun = True
            self._begin_round()
        elif self.round:
            self._finish_batch(self.round, batch_step_count)
        elif batch_step_count > 0:  # A framework may take a step before it notices that the run has ended.
            self._load_final_model()
        return self.round is not None

    def _begin_step(self, *arguments: object) -> None:
        self._is_stepping = True
        if not self.has_begun:
            self._initial_samples = None  # A trial step, as before timing or compiling, is meant to be discarded.

    def _record_step(self, optimizer: torch.optim.Optimizer, *arguments: object) -> None:
        # The hooks can run twice for an optimizer that calls `super().step()`.
        is_stepping = self._is_stepping
        self._is_stepping = False
        if not is_stepping:
            return
        if self.round is None:
            self.batch_step_count += 1
        elif not self._skipped_steps.is_known_skip(getattr(optimizer, "found_inf", None)):
            self._correction.apply_step()
            average_second_moments(optimizer, self._averaged_parameters, self.step_count)
            self.step_count += 1
            self.batch_step_count += 1
            self._write_back_detector.record_weights()

    def _finish_batch(self, current: Round, batch_step_count: int) -> None:
        self._schedule.check_options()
        if batch_step_count > 0:
            self._stall_detector.reset()
            self._write_back_detector.record_batch()
            has_unit_changed = self._schedule.infer_unit(batch_step_count)
            has_wrong_rate = has_unit_changed and current.schedule_round > 0
            has_unfit_buffers = self._batch_norm is not None and self._batch_norm.record_steps(self.step_count)
            if has_wrong_rate or has_unfit_buffers:
                self._reset_local_state()  # Either shows only after a worker's first step, which is undone.
                self._load_round(current)
                return
            self._damping.damp_steps(self.step_count)
            if self._schedule_digest is None:
                self._schedule_digest = self._schedule.compute_digest()
        elif not self._stall_detector.count_batch():
            return
        if self._is_round_over():
            self._finish_round(current)
            self._begin_round()
        else:
            self._schedule.begin_step(self.step_count)

    def _is_round_over(self) -> bool:
        if not self.link.is_round_over(self.step_count):
            return False
        skipped_count = self._skipped_steps.collect_count()
        self._stall_detector.check_batch_count(self._skipped_steps.stalled_count)
        self.step_count -= skipped_count
        return skipped_count == 0 or self.link.is_round_over(self.step_count)

    def _begin_round(self) -> None:
        self.round = self.link.begin_round()
        if self.round:
            self._load_round(self.round)
        else:
            self._load_final_model()

    def _load_model(self, *, is_final: bool) -> None:
        self.link.load_model()
        if is_final or not self._are_averages_valid:
            self._averages.copy_sources(include_outer=not self._are_averages_valid)
        self._are_averages_valid = True

    def _load_final_model(self) -> None:
        self._load_model(is_final=True)
        if self._batch_norm:
            self._batch_norm.close()

    def _load_round(self, current: Round) -> None:
        link = self.link
        self._load_model(is_final=False)
        self._write_back_detector.record_weights()
        self._correction = DriftCorrection(self._model, self._optimizer, link.layout, link.load_correction())
        step_damping = link.algorithm.step_damping
        self._damping = StepDamping(self._correction, link.layout, step_damping, current.local_steps)
        trained_module = self._averages.get_trained_module()
        self._averaged_parameters = select_averaged_parameters(trained_module, link.algorithm.second_moment)
        self._schedule.begin_round(current.schedule_round)
        self._schedule_digest = None
        self.step_count = 0
        if self._batch_norm:
            learning_rate = sum(float(group.get("lr") or 0) for group in self._optimizer.param_groups)
            self._batch_norm.begin_round(current.number, learning_rate, step_damping)

    def _finish_round(self, current: Round) -> None:
        check_ownership(self._model, self._optimizer)
        self._write_back_detector.check_weights()
        self._damping.damp_steps(self.step_count, is_round_over=True)
        if self._batch_norm:
            self._batch_norm.finish_round(self.step_count, current.outer_momentum)
        learning_rate_sums = self._correction.get_learning_rate_sums()
        digest = self._schedule_digest or ""
        outcome = self.link.finish_round(self.step_count, learning_rate_sums, digest, self._on_round_end)
        if outcome.reason == "non-finite":
            self._reset_local_state()
            if self._batch_norm:
                self._batch_norm.statistics.reset()

    def _reset_local_state(self) -> None:
        self._optimizer.zero_grad()
        self._optimizer.state.clear()
        self._optimizer.state.update({key: copy.deepcopy(state) for key, state in self._initial_state.items()})
        self._skipped_steps.collect_count()
        self._are_averages_valid = False
