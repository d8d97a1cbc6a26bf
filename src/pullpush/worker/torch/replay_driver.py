"""The rounds of a script that an auditor runs. The process exits after the last, before any code after the loop."""

import contextlib
import os
import sys
from typing import NoReturn

import msgspec
import numpy as np
from torch._dynamo.callback import callback_handler

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.sketch import Projection
from pullpush.errors import ConfigError
from pullpush.files import compute_hash
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.records import Commit
from pullpush.worker.audit.bounds import find_bound_violation
from pullpush.worker.audit.link import describe_difference
from pullpush.worker.audit.machine_faults import record_file_faults, set_state_trusted
from pullpush.worker.audit.offline_worker import OfflineWorker
from pullpush.worker.audit.replay_files import ReplayedRound, ReplayJob, ReplayResult, wait_for_job, write_message
from pullpush.worker.round_arrays import Outcome, Round, create_round
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.claiming_driver import MAX_SKIP_COUNT, ClaimingDriver
from pullpush.worker.torch.local_round import LocalRound, LocalWork
from pullpush.worker.torch.round_driver import RoundHooks

_KEPT_PARTS = "consensus.", "data.", "schedule."


class OfflineDriver(ClaimingDriver):
    """The base of the drivers for a replay and for the recording process of a self-test."""

    _array_worker: OfflineWorker

    def _create_round(self, parent: Commit, gain_factor: float, min_local_steps: int, claimed_steps: int = 0) -> Round:
        worker = self._array_worker
        run_steps = worker.config.run.local_steps
        worker.parent = parent
        return create_round(
            parent,
            worker.arrays,
            worker.config.run.rounds,
            local_steps=min(max(parent.next_local_steps or run_steps, claimed_steps), run_steps),
            min_local_steps=min_local_steps,
            gain_factor=gain_factor,
        )

    def _absorb_commit(self, commit: Commit, aggregate: list[Bytes]) -> CarriedState:
        """Applies `commit` with its `aggregate`, and returns the next round's state."""
        assert self._local_round.round is not None
        self._array_worker.apply_commit(commit, aggregate)
        self._local_round.apply_outcome(Outcome(is_included=True))
        return self._local_round.export_state(self._local_round.round, copy=False)

    def _exit_with_result(self, result: object) -> NoReturn:
        with record_file_faults(self._array_worker.directory):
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
        self._detail = ""

    def begin_round(self) -> None:
        worker, local_round = self._array_worker, self._local_round
        if is_first := not local_round.has_begun:
            self._job = wait_for_job(worker.directory)
            self._pending = list(self._job.rounds)
            if differences := describe_difference(self._describe_environment(), self._job.environment):
                raise ConfigError(f"the replay's environment is not that of the self-test: {'; '.join(differences)}")
        replayed = self._pending[0]
        with record_file_faults(worker.directory):
            worker.inputs.read_model(replayed.parent, worker.arrays.committed)
        # A calibration claims the worker's `min_local_steps`, which the servers have checked against their own.
        contribution = replayed.contribution
        current = self._create_round(
            replayed.parent, contribution.gain_factor, contribution.header.steps, replayed.claim.local_steps
        )
        if is_first and (problem := self._load_state(replayed, current)):
            self._exit_with_result(ReplayResult(outcome="missing_state", detail=f"round {current.number}: {problem}"))
        self._begin_steps(current)
        if is_first:  # The first round's start has cleared the compiler's callbacks.
            marker = worker.directory / "compiling"
            callback_handler.register_start_callback(lambda *_: marker.touch())
            callback_handler.register_end_callback(lambda *_: marker.unlink(missing_ok=True))

    def _has_enough_steps(self, step_count: int) -> bool:
        """Ends the round at the claimed count. `LocalRound` ends it at `run.local_steps` whatever the worker claims."""
        if self._job.kind == "audit":
            return self._local_round.batch_count >= self._pending[0].claim.batch_count
        return self._job.kind == "cleared" and step_count >= self._pending[0].contribution.header.steps

    def finish_round(self) -> None:
        worker = self._array_worker
        replayed = self._pending.pop(0)
        expected = replayed.contribution
        work = self._finish_steps()
        upload = self._local_round.encode_upload(work)
        if self._job.kind == "cleared":
            self._exit_with_result(ReplayResult(outcome="match", cleared_sketch=self._measure_upload(upload)))
        actual = self._describe_work(work, upload)
        with record_file_faults(worker.directory):
            aggregate = worker.inputs.read_aggregate(replayed.commit.round, worker.arrays.slicing)
        state = self._absorb_commit(replayed.commit, aggregate)
        if self._job.kind == "control":
            self._exit_with_result(ReplayResult(outcome="match"))
        sketches = b"" if self._pending else self._measure_correction()
        claimed = _describe_contribution(expected, len(worker.arrays.slicing.parameter_indices))
        names = [name for name, value in actual.items() if value != claimed[name]]
        if expected.next_state_hash is not None:
            has_missed = expected.next_round != replayed.commit.round + 1
            state = state.drop_offset() if has_missed else state
            counts = (count * self._count_round_batches() for count in range(MAX_SKIP_COUNT + 1))
            next_state = state.find_skipped_state(expected.next_state_hash, counts)
            names += ["next state"] * (next_state is None)
            if next_state and (has_missed or next_state is not state) and not names:
                self._local_round.import_state(state := next_state)
        if names:
            # The digest must not depend on `next_round`, which a second replay may know and the first may not.
            digest = compute_hash(msgspec.msgpack.encode((actual, state.drop_offset().compute_hash())))
            self._exit_with_result(self._explain_mismatch(replayed, names, digest))
        if expected.next_round is not None and expected.next_round in self._job.saved_rounds:
            self._save_state(state, expected.next_round)
        if not self._pending:
            self._exit_with_result(ReplayResult(outcome="match", detail=self._detail, correction_sketches=sketches))

    def _save_state(self, state: CarriedState, round_number: int) -> None:
        """Writes the starting state of a later job. If that fails, only that job does, with a machine fault."""
        path = self._array_worker.inputs.get_state_path(round_number)
        try:
            state.save_file(path)
        except OSError as error:
            self._detail = f"the auditor cannot store the state of round {round_number}: {error}"
            with record_file_faults(self._array_worker.directory):
                path.unlink(missing_ok=True)

    def _explain_mismatch(self, replayed: ReplayedRound, names: list[str], digest: str) -> ReplayResult:
        """Describes a mismatch. Other random draws count as a missing state, which the worker could also cause."""
        claim, round_number = replayed.claim, replayed.commit.round
        detail = f"round {round_number} differs in: {', '.join(names)}"
        if claim.batch_digest != self._local_round.batch_digest:
            detail += "; the worker says that its first batch was not the auditor's"
        if claim.draw_digest != self._draw_digest and claim.batch_count == self._local_round.batch_count:
            detail += (
                "; the worker says that it drew other random numbers, as code does that runs before a step and only "
                "outside replays"
            )
            return ReplayResult(outcome="missing_state", detail=detail)
        return ReplayResult(outcome="mismatch", mismatched_round=round_number, detail=detail, digest=digest)

    def _load_state(self, replayed: ReplayedRound, current: Round) -> str | None:
        """Loads the round's starting state. Returns why the worker's state cannot be used, or None."""
        worker, claim = self._array_worker, replayed.claim
        try:
            if self._job.kind == "control":
                self._local_round.reset_state()
            elif claim.is_reset:
                self._local_round.reset_state(claim.state_hash)
            else:
                with record_file_faults(worker.directory):
                    state = CarriedState.from_file(worker.inputs.get_state_path(current.number))
                if state.compute_hash() != claim.state_hash:
                    return "the state does not have the hash in the contribution's header"
                if self._job.kind == "cleared":
                    state = self._clear_state(state, current)
                set_state_trusted(worker.directory, False)
                self._local_round.import_state(state)
                set_state_trusted(worker.directory, self._is_regular(state))
                if keys := set(self._local_round.list_group_keys()).difference(self._job.group_keys):
                    return f"the state sets the optimizer's option {min(keys)!r}, which no step changes"
                return find_bound_violation(state, worker.algorithm, current.spread, is_own=False)
        except ValueError as error:
            return str(error)
        return None

    def _is_regular(self, state: CarriedState) -> bool:
        """Returns whether the imported `state` needs no more memory than an honest one can."""
        batch_count = self._array_worker.config.run.rounds * self._count_round_batches()
        limits = {"data.position": batch_count - self._count_round_batches(), "data.epoch_shift": 3 * batch_count}
        is_valid = all(
            -(name == "data.epoch") <= array.min() <= array.max() <= limits.get(name, batch_count)
            for name, array in state.arrays.items()
            if name.startswith("data.")
        )
        return is_valid and self._local_round.has_regular_optimizer_state()

    def _clear_state(self, state: CarriedState, current: Round) -> CarriedState:
        """Returns `state` with initial values in the parts that only a replay checks."""
        self._local_round.reset_state()
        initial = self._local_round.export_state(current, copy=False).arrays
        kept = {name: array for name, array in state.arrays.items() if name.startswith(_KEPT_PARTS)}
        return CarriedState(kept | {name: array for name, array in initial.items() if not name.startswith(_KEPT_PARTS)})

    def _describe_work(self, work: LocalWork, upload: list[Bytes]) -> dict[str, object]:
        """Returns the replay's counterpart of `_describe_contribution`."""
        worker = self._array_worker
        hashes = list(map(compute_hash, upload))
        parameter_count = len(worker.arrays.slicing.parameter_indices)
        return {
            "update": hashes[:parameter_count],
            "buffers": hashes[parameter_count:],
            "steps": min(work.step_count, worker.config.run.local_steps),
            "batch count": self._local_round.batch_count,
            "learning rates": worker.arrays.order_rate_sums(work.learning_rate_sums).tobytes(),
            "schedule": work.schedule_digest,
            "preconditioner": work.basis_digest,
            "clipped steps": work.clipped_step_count,
            "BatchNorm report": msgspec.msgpack.encode(work.batch_norm),
        }

    def _measure_upload(self, upload: list[Bytes]) -> bytes:
        assert self._job.sketch_seed is not None
        arrays = self._array_worker.arrays
        projection = Projection(self._job.sketch_seed, arrays.layout.block_tensors)
        pairs = zip(upload, arrays.slicing.block_ranges, strict=False)
        sketches = [projection.measure(payload, arrays.algorithm.upload_bits, blocks)[0] for payload, blocks in pairs]
        return bytes(np.sum(sketches, axis=0).tobytes())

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
        "preconditioner": header.replay.basis_digest,
        "clipped steps": header.clipped_step_count,
        "BatchNorm report": msgspec.msgpack.encode(header.batch_norm),
    }
