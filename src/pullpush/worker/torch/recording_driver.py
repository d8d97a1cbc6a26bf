"""The recording process of a self-test: a run of one worker without servers, which records two rounds for replays."""

import math
import os
import sys
import time

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.codec import decode
from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError
from pullpush.files import compute_hash
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.messages import ContributionHeader
from pullpush.worker.audit.offline_worker import OfflineWorker
from pullpush.worker.audit.replay_files import Recording, ReplayedRound
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.local_round import LocalRound, LocalWork
from pullpush.worker.torch.replay_driver import OfflineDriver
from pullpush.worker.torch.round_driver import RoundHooks
from pullpush.worker.torch.run_length import RunLength

_MISSED_ROUND = 2
_FULL_ROUND = 3
_RESET_ROUND = 4
_SHORT_STEP_COUNTS = {1: 9, _MISSED_ROUND: 7, _RESET_ROUND: 5}
"""23 steps precede the full round. 23 is prime, so a periodic action in the loop has another phase in a replay."""


def _plan_attempts(run_length: RunLength) -> list[int]:
    """Returns the `schedule_round` of each attempt at round 2. Those between the first and the last take one step.

    The attempts pass through all epochs, so the recorded rounds follow whatever the script does in any of them.
    """
    first = min(1, run_length.rounds - 1)
    attempts = [first, *(start for start in run_length.list_epoch_starts() if start > first)]
    step_count = _SHORT_STEP_COUNTS[1] + 2 * _SHORT_STEP_COUNTS[_MISSED_ROUND] + len(attempts) - 2
    while len(attempts) < 2 or any(step_count % divisor == 0 for divisor in range(2, step_count)):
        attempts.append(attempts[-1])
        step_count += 1
    return attempts


class RecordingDriver(OfflineDriver):
    """Records four rounds: round 2 is rolled back, round 3 continues the state, and round 4 follows a reset.

    Each aggregate is half of the worker's update.
    """

    def __init__(
        self, array_worker: OfflineWorker, local_round: LocalRound, hooks: RoundHooks, run_length: RunLength
    ) -> None:
        super().__init__(array_worker, local_round, hooks)
        self._attempts = _plan_attempts(run_length)
        self._is_single_step = False
        self._rounds: list[ReplayedRound] = []
        self._state_hash = ""
        self._started_at = self._round_seconds = 0.0
        self._batch_count_divisor = 0
        self._rollback_state: CarriedState | None = None
        self._group_keys: tuple[str, ...] = ()

    def begin_round(self) -> None:
        worker, local_round = self._array_worker, self._local_round
        parent = replace(worker.parent, model_hash=worker.arrays.committed.compute_hash())
        if parent.round + 1 == _MISSED_ROUND:
            parent = replace(parent, schedule_round=self._attempts.pop(0))
        self._is_single_step = bool(self._rollback_state and self._attempts)
        current = self._create_round(parent, gain_factor=1.0, min_local_steps=1)
        if current.number >= _FULL_ROUND:
            worker.inputs.write_model(parent.round, worker.arrays.committed)
        if current.number == _FULL_ROUND:
            state = local_round.export_state(current, copy=False)
            state.save_file(worker.inputs.get_state_path(_FULL_ROUND))
            self._state_hash = state.compute_hash()
        elif self._rollback_state:
            local_round.import_state(self._rollback_state)
            if not self._attempts:
                self._rollback_state = None
        elif current.number == _MISSED_ROUND:
            self._rollback_state = local_round.export_state(current).drop_offset()
        elif current.number in (1, _RESET_ROUND):
            self._state_hash = local_round.reset_state()
        self._started_at = time.monotonic()
        self._begin_steps(current)

    def _has_enough_steps(self, step_count: int) -> bool:
        current = self._local_round.round
        assert current is not None
        if current.number == _FULL_ROUND:
            self._batch_count_divisor = math.gcd(self._batch_count_divisor, self._local_round.batch_count)
        # In a run of short rounds, the first two still differ by one step.
        max_step_count = 1 if self._is_single_step else current.local_steps - (current.number == 1)
        return step_count >= max(min(_SHORT_STEP_COUNTS.get(current.number, max_step_count), max_step_count), 1)

    def finish_round(self) -> None:
        worker = self._array_worker
        parent = worker.parent
        work = self._finish_steps()
        upload = self._local_round.encode_upload(work)
        if self._rollback_state:
            return
        contribution = self._create_contribution(work, upload)
        aggregate = [self._create_aggregate(index, payload) for index, payload in enumerate(upload)]
        schedule_round = min(parent.schedule_round + 1, worker.config.run.rounds - 1)
        spread = float(np.linalg.norm(aggregate[0].view(np.float32)))
        commit = replace(parent, round=parent.round + 1, schedule_round=schedule_round, outer_rate=1.0, spread=spread)
        next_state = self._absorb_commit(commit, aggregate)
        worker.parent = commit
        if commit.round >= _FULL_ROUND:
            worker.inputs.write_aggregate(commit.round, aggregate)
            contribution = replace(contribution, next_state_hash=next_state.compute_hash(), next_round=commit.round + 1)
            self._rounds.append(ReplayedRound(parent=parent, commit=commit, contribution=contribution))
        if commit.round == _FULL_ROUND:
            self._round_seconds = time.monotonic() - self._started_at
            self._group_keys = tuple(self._local_round.list_group_keys())
            self._check_accumulation(work)
        if commit.round == _RESET_ROUND:
            self._exit_with_result(
                Recording(
                    manifest=worker.arrays.slicing.manifest,
                    rounds=tuple(self._rounds),
                    environment=self._describe_environment(),
                    group_keys=self._group_keys,
                    state_size=worker.inputs.get_state_path(_FULL_ROUND).stat().st_size,
                    round_seconds=self._round_seconds,
                    modules=tuple(sys.modules),
                    variables={name: value for name, value in os.environ.items() if (name + value).isascii()},
                    import_path=tuple(map(str, sys.path)),
                )
            )

    def _check_accumulation(self, work: LocalWork) -> None:
        """Raises ConfigError if the loop accumulates another number of batches than `batches_per_step` declares.

        A round that ends in the middle of an accumulation would shift the loop's counter against a replay's.
        """
        divisor, declared = self._batch_count_divisor, self._local_round.batches_per_step
        if work.step_count > 1 and divisor != declared and divisor * work.step_count == self._local_round.batch_count:
            raise ConfigError(
                f"the loop takes a step every {divisor} batches, but batches_per_step is {declared}; in an audited "
                f"run, call iterate(loader, batches_per_step={divisor})"
            )

    def _create_contribution(self, work: LocalWork, upload: list[Bytes]) -> AuditedContribution:
        worker = self._array_worker
        claim = self._create_claim(work, self._state_hash, is_reset=worker.parent.round + 1 == _RESET_ROUND)
        header = ContributionHeader(
            run_id=worker.arrays.slicing.manifest.run_id,
            round=worker.parent.round + 1,
            parent_hash=worker.parent.model_hash,
            nonce="",
            steps=min(work.step_count, worker.config.run.local_steps),
            train_seconds=0,
            projected_seconds=0,
            schedule_digest=work.schedule_digest,
            clipped_step_count=work.clipped_step_count,
            batch_norm=work.batch_norm,
            replay=claim,
        )
        return AuditedContribution(header=header, slice_hashes=tuple(map(compute_hash, upload)), gain_factor=1.0)

    def _create_aggregate(self, index: int, payload: Bytes) -> Bytes:
        worker = self._array_worker
        slicing = worker.arrays.slicing
        if slicing.get_channel(index):
            return payload.copy()
        update = decode(payload, worker.algorithm.upload_bits, np.empty(slicing.get_value_count(index), np.float32))
        if not np.isfinite(update).all():
            raise ConfigError(f"worker {worker.index} diverged in round {worker.parent.round + 1} of the self-test")
        return (update / 2).view(np.uint8)
