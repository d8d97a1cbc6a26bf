"""One worker's local steps on a PyTorch model, with no network. Read `LocalRound.needs_batch` first."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
import torch

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError
from pullpush.protocol.audit import ReplayEnvironment
from pullpush.protocol.batch_norm import BatchNormReport
from pullpush.protocol.layout import Array
from pullpush.worker.round_arrays import Outcome, Round
from pullpush.worker.state import CarriedState, StateHolder
from pullpush.worker.torch.batch_norm_calls import is_batch_norm
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.determinism import describe_environment, enable_determinism
from pullpush.worker.torch.distributed import fix_summation_order
from pullpush.worker.torch.divergence import DivergenceMonitor
from pullpush.worker.torch.initial_state import InitialState
from pullpush.worker.torch.input_digests import compute_batch_digest
from pullpush.worker.torch.model_checks import check_ownership
from pullpush.worker.torch.model_transfer import ModelTransfer
from pullpush.worker.torch.module_changes import ModuleChanges
from pullpush.worker.torch.optimizer_state import OptimizerRollback
from pullpush.worker.torch.preconditioner import Preconditioner
from pullpush.worker.torch.ranks import RankStates
from pullpush.worker.torch.schedule_group import ScheduleGroup
from pullpush.worker.torch.step_hooks import StepHooks


@dataclass(frozen=True)
class LocalWork:
    """The arguments of `ArrayWorker.finish_round`. The local model is in the flat arrays."""

    step_count: int
    learning_rate_sums: dict[str, float]
    """The divisors of the drift correction: see `StepHooks.floor_rate_sums`."""
    schedule_digest: str
    batch_norm: BatchNormReport | None
    clipped_step_count: int
    actual_rate_sums: dict[str, float]
    """The sums without that floor, for the metrics."""
    last_round_setup_seconds: float
    basis_digest: int
    """See `ReplayClaim`. It is 0 in a run without auditors."""


class LocalRound:
    """Runs each round as: `begin`, `take_batch` while `needs_batch`, `finish`, `apply_outcome`.

    The script's loop takes the steps. A round's upload and the next `CarriedState` are a function of the committed
    model, the `Round`, the state and `batch_count`. A worker keeps its state in place between rounds, so only
    `export_state` copies it. All ranks of a worker make the same calls, and the results of rank 0 count.
    """

    def __init__(
        self,
        transfer: ModelTransfer,
        optimizer: torch.optim.Optimizer,
        worker_index: int,
        schedule: ScheduleGroup,
        batch_norm: BatchNormControl,
        data: DataOrder,
        preconditioner: Preconditioner | None = None,
    ) -> None:
        self.round: Round | None = None
        """The round in progress; None before the first and after the run."""
        self.batch_count = 0
        """The number of batches in this round, by which a replay ends the round at the same point."""
        self.batch_digest = ""
        """The digest of the round's first batch, in an audited run."""
        self._transfer = transfer
        self._ranks = transfer.ranks
        self._arrays = arrays = transfer.arrays
        self._optimizer = optimizer
        self._schedule = schedule
        self._batch_norm = batch_norm
        self._data = data
        self._rollback = OptimizerRollback(transfer.model, optimizer)
        self._divergence = DivergenceMonitor(transfer.model, optimizer, arrays.committed.parameters, worker_index)
        self._steps = StepHooks(
            transfer.model, optimizer, arrays, schedule, batch_norm, self._rollback, preconditioner, transfer.bounds
        )
        self._preconditioner = preconditioner
        self._changes = ModuleChanges(transfer.model, arrays.layout, is_audited=data.is_audited)
        self._is_repeated_pause = False
        self._has_unreviewed_batch = False
        self._phase: Literal["begun", "paused", "running"] = "begun"
        self._initial_state = InitialState(self._get_state_holders(), self._rollback, self._divergence.scalers, data)
        self._stepped_batch_count = 0
        """`batch_count` at the last batch with a step."""
        self._modes: dict[str, object] = {}
        if data.is_audited and self._ranks.count > 2:
            fix_summation_order(transfer.model)

    @property
    def batches_per_step(self) -> int:
        """The number of batches that the loop declares to accumulate for one step."""
        return self._data.batches_per_step

    @property
    def step_count(self) -> int:
        """The optimizer steps of this round."""
        return self._steps.step_count

    @property
    def has_begun(self) -> bool:
        """Whether `begin` has been called."""
        return self._steps.phase != "before"

    @property
    def has_trial_step(self) -> bool:
        """Whether the script took a step before the first round, as for timing or compiling."""
        return self._steps.has_trial_step

    def close(self) -> None:
        """Detaches from the model, the optimizer and the scheduler."""
        self._steps.close()
        self._data.close()
        self._schedule.close()
        self._batch_norm.close()

    def export_state(self, current: Round, *, copy: bool = True) -> CarriedState:
        """Call before `begin`. Returns the state from which round `current` starts, which is complete only on rank 0.

        Without `copy`, the optimizer's part is valid until the first step, and the rest until the upload is encoded.
        """
        self._data.set_round(current)
        holders = self._get_state_holders()
        state = CarriedState.from_holders(holders if self._ranks.is_first else {"data": holders["data"]})
        return state.copy() if copy else state

    def export_final_arrays(self) -> dict[str, Array]:
        """Call after the upload is encoded. Returns the arrays that `export_state` will return next, unless reset.

        Only rank 0 calls it.
        """
        arrays = {f"optimizer.{name}": array for name, array in self._rollback.prepare_export().items()}
        return arrays | {"consensus.residual": self._arrays.consensus.residual}

    def import_state(self, state: CarriedState) -> None:
        """Call before `begin`. Raises ValueError if `state` does not fit; the caller must then call `reset_state`."""
        if not self.has_begun:
            self._initial_state.save()
        state.load_into(self._get_state_holders())

    def reset_state(self, description: str | None = None) -> str:
        """Call before `begin`. Returns to the state that any process can build: see `InitialState.restore`."""
        return self._initial_state.restore(description)

    def list_group_keys(self) -> list[str]:
        """See `OptimizerRollback.list_group_keys`."""
        return self._rollback.list_group_keys()

    def has_regular_optimizer_state(self) -> bool:
        """See `OptimizerRollback.has_regular_state`."""
        return self._rollback.has_regular_state()

    def describe_environment(self) -> ReplayEnvironment:
        """Returns what a replay must have in common with this worker."""
        own = {"rank count": str(self._ranks.count), "initial state of the optimizer": self._initial_state.digest}
        return describe_environment(self._transfer.model) | own

    def begin(self, current: Round | None) -> None:
        """Prepares round `current` from the committed model and the carried state.

        If `current` is None, the run has ended, and the module gets the committed model.
        """
        if self._data.is_audited:
            enable_determinism()
            self._transfer.model.zero_grad()  # A round that ended without a step has left its gradients.
        self._ranks.share_state(self._batch_norm)
        self._ranks.share_state(self._transfer.bounds)
        is_first_round = not self.has_begun
        if current:
            self._changes.begin_round(current.schedule_round)
            self._changes.share_changes(self._ranks)
        self._transfer.begin_round(current)
        self._steps.phase = "training" if current else "ended"
        self.round = current
        self.batch_count = self._stepped_batch_count = 0
        self._has_unreviewed_batch = False
        self._rollback.discard_round_start()
        if current is None:
            self._schedule.ignore_calls(True)
            self._transfer.load_start()
            self._data.close()
            self._batch_norm.close()
            return
        self._data.begin_round(current)
        if self._preconditioner:
            if not self._preconditioner.has_bases_for(current.number):
                self._transfer.load_commit()
                self._preconditioner.measure_inputs(current.number - 1)
            self._preconditioner.update_bases()
        self._phase = "begun"
        self._load_start()
        self._rewind_schedule(current)
        if is_first_round:
            self._rollback.save_round_start()

    def pause(self, *, is_repeated: bool = False) -> None:
        """Call before a round's first batch. Until `needs_batch`, the module is a plain one with the committed model.

        With `is_repeated`, the script will repeat code whose changes the commit already has, as after a restart.
        """
        if self._phase == "begun":
            self._phase, self._is_repeated_pause = "paused", is_repeated
            self._schedule.ignore_calls(True)
            self._batch_norm.close()
            self._transfer.load_commit()
            self._changes.apply()

    def call_start_hook(self, hook: Callable[[Round, CarriedState], None], current: Round, state: CarriedState) -> None:
        """Call before `begin`. Calls `hook` on a plain module with the committed model, and records its changes."""
        self._batch_norm.close()
        self._changes.begin_round(current.schedule_round)
        self._transfer.load_commit_on_first_rank(is_first_round=not self.has_begun)
        self._changes.apply()
        previous_values = self._changes.copy_tensors()
        hook(current, state)
        self._changes.record(previous_values)

    def needs_batch(self, is_round_over: Callable[[int], bool]) -> bool:
        """Returns False once `is_round_over` accepts the step count. Otherwise the next step's rates are set."""
        assert self.round is not None
        if self._phase != "running":
            self._start_steps(self.round)
        if self._has_unreviewed_batch and self._review_batch(self.round, is_round_over):
            self._has_unreviewed_batch = False
        return not self._has_unreviewed_batch

    def take_batch(self) -> Any:
        """Call after `needs_batch`, once or for each batch of a step."""
        batch = self._data.get_next_batch(self.step_count)
        if self._data.is_audited and self.batch_count == 0:
            self.batch_digest = compute_batch_digest(batch)
        self.batch_count += 1
        self._has_unreviewed_batch = True
        return batch

    def finish(self, on_stored: Callable[[], None] | None = None) -> LocalWork:
        """Stores the local model in the flat arrays, and then calls `on_stored`."""
        assert self.round is not None
        check_ownership(self._transfer.model, self._optimizer)
        self._steps.check_weights()
        report, clipped_step_count = self._batch_norm.finish_round(self.step_count)
        if report and self._data.is_audited:
            self._check_modes()
        self._transfer.store_local_model()
        if on_stored:
            on_stored()
            self._schedule.check_rates()
        if self._divergence.has_overflowed:
            self._arrays.parameters[0] = np.nan
        step_count = self._batch_norm.count_claimed_steps(self.round, self.step_count)
        rate_sums = self._steps.get_learning_rate_sums()
        floored_sums = self._steps.floor_rate_sums(rate_sums)
        digest = self._schedule.compute_digest()
        search_seconds = self._transfer.averages.search_seconds
        bases = self._preconditioner.export_state() if self._preconditioner and self._data.is_audited else None
        basis_digest = int(CarriedState(bases).compute_hash()[:15], 16) if bases else 0
        return LocalWork(
            step_count, floored_sums, digest, report, clipped_step_count, rate_sums, search_seconds, basis_digest
        )

    def encode_upload(self, work: LocalWork) -> list[Bytes]:
        """Returns the slices that `ArrayWorker.finish_round` would upload, for a caller that has no `ArrayWorker`."""
        assert self.round is not None
        self._arrays.record_work(self.round, work.step_count, work.learning_rate_sums)
        upload = [self._arrays.encode_slice(index) for index in self._arrays.slicing.indices]
        self.prepare_outcome()
        return upload

    def prepare_outcome(self) -> None:
        """Rank 0 calls it between each upload and its commit. It shortens `apply_outcome` and the next `begin`."""
        assert self.round is not None
        self._divergence.check_optimizer()
        # A forward pass may need all ranks, so a worker with several measures only in `begin`.
        can_measure = self._ranks.count == 1 and not self.round.is_last
        if can_measure and self._preconditioner and not self._preconditioner.has_bases_for(self.round.number + 1):
            self._preconditioner.measure_inputs(self.round.number - 1, self._transfer.get_committed_values())

    def apply_outcome(self, outcome: Outcome) -> None:
        """Resets whatever a diverged round has left behind."""
        if outcome.is_included:
            self._batch_norm.record_inclusion()
        reason = self._ranks.call_on_first(lambda: self._divergence.find_reset_reason(outcome, self.step_count))
        if reason:
            self._rollback.reset()
        if reason == "diverged":
            self._divergence.reset()
            self._batch_norm.reset()

    def _describe_modes(self) -> dict[str, object]:
        model = self._transfer.model
        return {
            "the optimizer's parameter groups": len(self._optimizer.param_groups),
            "a BatchNorm layer's training mode": [layer.training for layer in model.modules() if is_batch_norm(layer)],
            "a parameter's requires_grad": [parameter.requires_grad for parameter in model.parameters()],
        }

    def _check_modes(self) -> None:
        """Raises ConfigError if the loop changed a mode in this round, since a replay would start without it."""
        for name, value in self._describe_modes().items():
            if value != self._modes[name]:
                raise ConfigError(
                    f"the loop changed {name}, so an auditor could not replay the later rounds of this BatchNorm "
                    "model; make the change before the loop, at the top of an epoch or in on_round_start"
                )

    def _get_state_holders(self) -> dict[str, StateHolder]:
        holders: dict[str, StateHolder] = {
            "consensus": self._arrays.consensus,
            "optimizer": self._rollback,
            "divergence": self._divergence,
            "schedule": self._schedule,
            "batch_norm": self._batch_norm,
            "bounds": self._transfer.bounds,
            "data": self._data if self._ranks.count == 1 else RankStates(self._data, self._ranks),
        }
        return holders | ({"preconditioner": self._preconditioner} if self._preconditioner else {})

    def _review_batch(self, current: Round, is_round_over: Callable[[int], bool]) -> bool:
        """Returns whether the round needs another batch, and then sets the learning rate for it."""
        self._schedule.check_rates()
        self._transfer.averages.record_batch()
        is_repeated = False
        if has_stepped := self._steps.has_stepped:
            if self._data.is_position_estimated:
                is_repeated = self._data.correct_position(self.batch_count - self._stepped_batch_count)
            self._stepped_batch_count = self.batch_count
        if has_stepped and (self._has_used_wrong_rate(current) or is_repeated):
            self._undo_steps()
            self._rewind_schedule(current)
            self._begin_batch_norm(current)
            return True
        divergence = self._divergence
        must_undo = self._batch_norm.review_batch(self.step_count, has_stepped, self._ranks)
        # A round that ended within an accumulation would shift the loop's counter against that of a replay.
        is_aligned = (
            not self._data.is_audited or (self.batch_count - self._stepped_batch_count) % self.batches_per_step == 0
        )
        may_end = must_undo or has_stepped or (is_aligned and divergence.record_skipped_batch(self.step_count))
        # After an overflow the loop skips every step. The servers refuse this update, which resets the worker.
        step_count = current.local_steps if divergence.has_overflowed else self.step_count
        is_over = may_end and self._batch_norm.is_round_over(current, step_count, is_round_over)
        must_undo, may_end, is_over, divergence.has_overflowed = self._ranks.share_flags(
            self.step_count, must_undo, may_end, is_over, divergence.has_overflowed
        )
        if is_over:
            self._transfer.bounds.drop_violated_bounds()
        if must_undo:
            self._undo_steps()
            self._changes.apply()
        elif has_stepped:
            self._rollback.discard_round_start()
        if may_end and divergence.has_overflowed:
            self._steps.step_count = current.local_steps
        if may_end and not is_over:
            self._schedule.begin_step(self.step_count)
            self._batch_norm.prepare_step()
        return not is_over

    def _has_used_wrong_rate(self, current: Round) -> bool:
        self._divergence.record_stepped_batch()
        # The scheduler's unit shows only after a worker's first step.
        return self._schedule.infer_unit(self._steps.take_batch_step_count()) and current.schedule_round > 0

    def _undo_steps(self) -> None:
        self._rollback.restore_round_start()
        self._load_start()

    def _load_start(self) -> None:
        self._transfer.load_start()
        self._steps.reset()

    def _start_steps(self, current: Round) -> None:
        """Starts the steps after the script's code at the top of an epoch, which may freeze layers."""
        if self._phase == "paused":
            self._schedule.ignore_calls(False)
            if not self._is_repeated_pause:
                self._changes.clear()
                self._changes.record(self._transfer.get_committed_state())
            self._load_start()
        self._phase = "running"
        self._modes = self._describe_modes() if self._data.is_audited else {}
        self._transfer.averages.begin_round()
        self._begin_batch_norm(current)
        if self._batch_norm.may_undo_steps:
            self._rollback.save_round_start()

    def _begin_batch_norm(self, current: Round) -> None:
        """Reads the committed statistics, and only then applies the script's changes, which are one worker's."""
        self._batch_norm.begin_round(current, self._schedule.get_peak_rates())
        self._changes.apply()
        self._batch_norm.watch_buffers()

    def _rewind_schedule(self, current: Round) -> None:
        self._steps.step_count = 0
        self._schedule.begin_round(current.schedule_round)
