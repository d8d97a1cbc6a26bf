"""The rounds of a worker in an audited run. Read `AuditedDriver._select_state` first."""

import logging
from concurrent.futures import Future

from pullpush.protocol.audit import compute_environment_hash
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.audit.bounds import find_bound_violation
from pullpush.worker.round_arrays import Round
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.claiming_driver import MAX_SKIP_COUNT, ClaimingDriver
from pullpush.worker.torch.local_round import LocalRound
from pullpush.worker.torch.round_driver import RoundHooks

_logger = logging.getLogger(__name__)


class AuditedDriver(ClaimingDriver):
    """Starts each round from exactly the state that the last sealed contribution produced, or from a complete reset."""

    def __init__(self, array_worker: ArrayWorker, local_round: LocalRound, hooks: RoundHooks) -> None:
        super().__init__(array_worker, local_round, hooks)
        assert array_worker.audit is not None
        self._link = array_worker.audit
        self._environment_hash = ""
        self._state_hash: Future[str] | str = ""
        """The future of the starting state's hash, or the result of `reset_state`, whose state is not stored."""
        self._divergence_counts: dict[str, int] = {}
        """By the newest sealed nonce: the rounds that have diverged since."""

    def begin_round(self) -> None:
        local_round = self._local_round
        environment = self._describe_environment()
        if (environment_hash := compute_environment_hash(environment)) != self._environment_hash:
            self._link.check_environment(environment)
            self._environment_hash = environment_hash
        if (current := self._array_worker.wait_for_round()) is None:
            self._link.store.remove_files()
            return local_round.begin(None)
        nonce = None if self._link.order.must_reset else self._link.sealed_nonce
        state = self._select_state(current, nonce) if nonce else None
        if state is None:
            self._state_hash = local_round.reset_state()
        self._link.absorbed_nonce = None
        self._begin_steps(current)
        if nonce and state:  # Started last, since the background thread may share this thread's core.
            self._state_hash = self._link.start_saving(state, current.number, nonce)

    def finish_round(self) -> None:
        # The state shares the correction and the deviation with the worker, so it must be stored before they change.
        state_hash = self._state_hash.result() if isinstance(self._state_hash, Future) else self._state_hash
        work = self._finish_steps()
        is_reset = isinstance(self._state_hash, str)
        claim = self._create_claim(work, state_hash, is_reset=is_reset, environment_hash=self._environment_hash)
        self._contribute(work, claim)
        self._link.wait_for_staging()

    def _prepare_next_round(self) -> None:
        current = self._local_round.round
        if current and not current.is_last:  # Otherwise the write would only delay the process's exit.
            self._link.start_staging(self._local_round.export_final_arrays())
        super()._prepare_next_round()

    def _select_state(self, current: Round, sealed_nonce: str) -> CarriedState | None:
        """Restores and returns the state that follows the contribution `sealed_nonce`. Returns None for a reset."""
        local_round, link = self._local_round, self._link
        has_diverged = False
        if local_round.has_begun:
            state = local_round.export_state(current, copy=False)
            has_diverged = bool(state.resets.consensus_count or state.resets.optimizer_count)
            if link.absorbed_nonce == sealed_nonce:
                violation = find_bound_violation(state, self._array_worker.algorithm, current.spread, is_own=True)
                return None if has_diverged or violation else state
        else:
            self._divergence_counts = {sealed_nonce: MAX_SKIP_COUNT}  # The previous process may have skipped.
            if not link.store.register_restart(sealed_nonce):
                return None
        self._divergence_counts = {sealed_nonce: self._divergence_counts.get(sealed_nonce, 0) + has_diverged}
        if self._divergence_counts[sealed_nonce] > MAX_SKIP_COUNT:
            return None
        # The last round was not sealed, or was another process's, so the stored state replaces its effects.
        if (stored := link.store.load_successor(sealed_nonce, current.number)) is None:
            return None
        if has_diverged:  # The same batches would diverge again.
            stored = stored.skip_batches(self._count_round_batches())
        try:
            local_round.import_state(stored)
        except ValueError as error:
            _logger.warning("worker %d resets its state: %s", self._array_worker.index, error)
            return None
        return stored
