"""The base of the drivers for an audited worker, a replay and a self-test, which all create a `ReplayClaim`."""

from pullpush.protocol.audit import ReplayClaim, ReplayEnvironment
from pullpush.worker.environment import get_world_size
from pullpush.worker.round_arrays import Round
from pullpush.worker.script_settings import get_setting_digests
from pullpush.worker.torch.input_digests import update_draw_digest
from pullpush.worker.torch.local_round import LocalWork
from pullpush.worker.torch.round_driver import RoundDriver

MAX_SKIP_COUNT = 2
"""A worker skips the batches of this many diverged rounds from one state, and then resets. The data or the state can be
the cause, and only other data can tell.
"""


class ClaimingDriver(RoundDriver):
    """A driver that tracks a round's claim. A subclass decides the end of a round in `_has_enough_steps`."""

    _draw_digest = ""

    def is_round_over(self, step_count: int) -> bool:
        self._draw_digest = update_draw_digest(self._draw_digest)
        return self._has_enough_steps(step_count)

    def _has_enough_steps(self, step_count: int) -> bool:
        return super().is_round_over(step_count)

    def _begin_steps(self, current: Round | None) -> None:
        self._draw_digest = ""
        super()._begin_steps(current)

    def _count_round_batches(self) -> int:
        return self._array_worker.config.run.local_steps * self._local_round.batches_per_step

    def _describe_environment(self) -> ReplayEnvironment:
        """Returns the replay environment with `run.clip_gradients`, the only editable setting that affects a step."""
        is_clipping = self._array_worker.config.run.clip_gradients is not False
        return self._local_round.describe_environment() | {"run.clip_gradients": str(is_clipping)}

    def _create_claim(
        self, work: LocalWork, state_hash: str, *, is_reset: bool, environment_hash: str = ""
    ) -> ReplayClaim:
        local_round = self._local_round
        assert local_round.round is not None
        return ReplayClaim(
            state_hash=state_hash,
            batch_count=local_round.batch_count,
            is_reset=is_reset,
            rate_sums=self._array_worker.arrays.order_rate_sums(work.learning_rate_sums).tobytes(),
            environment_hash=environment_hash,
            gain_factor=local_round.round.gain_factor,
            worker_count=get_world_size(self._array_worker.config),
            setting_digests=get_setting_digests(self._array_worker.config),
            local_steps=local_round.round.local_steps,
            basis_digest=work.basis_digest,
            draw_digest=self._draw_digest,
            batch_digest=local_round.batch_digest,
        )
