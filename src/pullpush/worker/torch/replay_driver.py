"""The rounds of a script that an auditor runs. The process exits after the last, so no code after the loop runs."""

import contextlib
import os
import sys
from typing import NoReturn

import msgspec
import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.sketch import Projection
from pullpush.errors import ConfigError
from pullpush.files import compute_hash
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.records import Commit
from pullpush.worker.audit.bounds import find_bound_violation
from pullpush.worker.audit.link import describe_difference
from pullpush.worker.audit.offline_worker import OfflineWorker
from pullpush.worker.audit.replay_files import ReplayedRound, ReplayJob, ReplayResult, wait_for_job, write_message
from pullpush.worker.round_arrays import Outcome, Round, create_round
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.local_round import LocalRound, LocalWork
from pullpush.worker.torch.round_driver import RoundDriver, RoundHooks


class OfflineDriver(RoundDriver):
    """What a replay shares with the continuous process of a self-test."""

    _array_worker: OfflineWorker

    def _create_round(self, parent: Commit, gain_factor: float, min_local_steps: int) -> Round:
        worker = self._array_worker
        worker.parent = parent
        return create_round(
            parent,
            worker.arrays,
            worker.config.run.rounds,
            local_steps=parent.next_local_steps or worker.config.run.local_steps,
            min_local_steps=min_local_steps,
            gain_factor=gain_factor,
        )

    def _absorb_commit(self, commit: Commit, aggregate: list[Bytes]) -> CarriedState:
        """Returns the state of the next round."""
        assert self._local_round.round is not None
        self._array_worker.apply_commit(commit, aggregate)
        self._local_round.apply_outcome(Outcome(is_included=True))
        return self._local_round.export_state(self._local_round.round, copy=False)

    def _exit_with_result(self, result: object) -> NoReturn:
        write_message(self._array_worker.directory / "result", result)
        with contextlib.suppress(OSError, ValueError):
            sys.stdout.flush()
        os._exit(0)


class ReplayDriver(OfflineDriver):
    """Repeats the rounds of a `ReplayJob`, and stops at the first that differs."""

    def __init__(self, array_worker: OfflineWorker, local_round: LocalRound, hooks: RoundHooks) -> None:
        super().__init__(array_worker, local_round, hooks)
        self._job: ReplayJob
        self._pending: list[ReplayedRound] = []

    def begin_round(self) -> None:
        worker, local_round = self._array_worker, self._local_round
        if is_first := not local_round.has_begun:
            self._job = wait_for_job(worker.directory)
            self._pending = list(self._job.rounds)
            if differences := describe_difference(self._describe_environment(), self._job.environment):
                raise ConfigError(f"the replay's environment is not that of the self-test: {'; '.join(differences)}")
        replayed = self._pending[0]
        worker.inputs.read_model(replayed.parent, worker.arrays.committed)
        # A calibration claims the worker's `min_local_steps`, which the servers have checked against their own.
        contribution = replayed.contribution
        current = self._create_round(replayed.parent, contribution.gain_factor, contribution.header.steps)
        if is_first and (problem := self._load_state(replayed, current)):
            self._exit_with_result(ReplayResult(outcome="missing_state", detail=f"round {current.number}: {problem}"))
        self._begin_steps(current)

    def is_round_over(self, step_count: int) -> bool:
        """`LocalRound` ends any round at `run.local_steps`, whatever batch count the worker claims."""
        return not self._job.is_control and self._local_round.batch_count >= self._pending[0].claim.batch_count

    def finish_round(self) -> None:
        worker = self._array_worker
        replayed = self._pending.pop(0)
        expected = replayed.contribution
        work = self._finish_steps()
        actual = self._describe_work(work)
        state = self._absorb_commit(
            replayed.commit, worker.inputs.read_aggregate(replayed.commit.round, worker.arrays.slicing)
        )
        if self._job.is_control:
            self._exit_with_result(ReplayResult(outcome="match"))
        sketches = b"" if self._pending else self._measure_correction()
        if expected.next_state_hash is not None:
            if expected.next_round != replayed.commit.round + 1:
                state = state.drop_offset()
                self._local_round.import_state(state)
            actual["next state"] = state.compute_hash()
        claimed = _describe_contribution(expected, len(worker.arrays.slicing.parameter_indices))
        if names := [name for name, value in actual.items() if value != claimed.get(name)]:
            self._exit_with_result(
                ReplayResult(
                    outcome="mismatch",
                    mismatched_round=replayed.commit.round,
                    detail=f"round {replayed.commit.round} differs in: {', '.join(names)}",
                    digest=compute_hash(msgspec.msgpack.encode(actual)),
                )
            )
        if not self._pending:
            self._exit_with_result(ReplayResult(outcome="match", correction_sketches=sketches))

    def _load_state(self, replayed: ReplayedRound, current: Round) -> str | None:
        """Returns why the worker's state cannot be used, if it cannot."""
        worker, claim = self._array_worker, replayed.claim
        try:
            if self._job.is_control:
                self._local_round.reset_state()
            elif claim.is_reset:
                self._local_round.reset_state(claim.state_hash)
            else:
                state = CarriedState.from_bytes(worker.inputs.state_path.read_bytes())
                if state.compute_hash() != claim.state_hash:
                    return "the state does not have the hash in the contribution's header"
                self._local_round.import_state(state)
                if keys := set(self._local_round.list_group_keys()).difference(self._job.group_keys):
                    return f"the state sets the optimizer's option {min(keys)!r}, which no step changes"
                return find_bound_violation(state, worker.algorithm, current.spread, is_own=False)
        except ValueError as error:
            return str(error)
        return None

    def _describe_work(self, work: LocalWork) -> dict[str, object]:
        """Returns the replay's counterpart of `_describe_contribution`."""
        worker = self._array_worker
        hashes = [compute_hash(payload) for payload in self._local_round.encode_upload(work)]
        parameter_count = len(worker.arrays.slicing.parameter_indices)
        return {
            "update": hashes[:parameter_count],
            "buffers": hashes[parameter_count:],
            "steps": min(work.step_count, worker.config.run.local_steps),
            "batch count": self._local_round.batch_count,
            "learning rates": worker.arrays.order_rate_sums(work.learning_rate_sums).tobytes(),
            "schedule": work.schedule_digest,
            "clipped steps": work.clipped_step_count,
            "BatchNorm report": msgspec.msgpack.encode(work.batch_norm),
        }

    def _measure_correction(self) -> bytes:
        if self._job.sketch_seed is None:
            return b""
        arrays = self._array_worker.arrays
        correction = arrays.consensus.compute_implied_correction().view(np.uint8)
        return Projection(self._job.sketch_seed, arrays.layout.block_tensors).measure(correction, 32)[2].tobytes()


def _describe_contribution(contribution: AuditedContribution, parameter_slice_count: int) -> dict[str, object]:
    header = contribution.header
    assert header.replay is not None
    return {
        "update": list(contribution.slice_hashes[:parameter_slice_count]),
        "buffers": list(contribution.slice_hashes[parameter_slice_count:]),
        "steps": header.steps,
        "batch count": header.replay.batch_count,
        "learning rates": header.replay.rate_sums,
        "schedule": header.schedule_digest,
        "clipped steps": header.clipped_step_count,
        "BatchNorm report": msgspec.msgpack.encode(header.batch_norm),
        "next state": contribution.next_state_hash,
    }
