"""What the leader knows about workers from their connections and reports."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable, Set
from dataclasses import dataclass, field

from pullpush.concurrency import Signal
from pullpush.protocol.lateness import GRACE_FRACTION, MAX_MISS_COUNT
from pullpush.protocol.messages import WorkerReport

ABSENT_RETRY_INTERVAL = 16
"""In every round whose number is a multiple of this, the leader also waits for `Fleet.missing`, so they can return."""
MAX_DIVERGENCE_COUNT = 3
VERIFIED_FRACTION = 0.95
_MIN_VERIFY_TIMEOUT_SECONDS = 3.0
_LAST_REPORT_SECONDS = 0.5


@dataclass
class _Verification:
    sealed: Set[int]
    round_seconds: float
    sealed_at: float
    verified_at: dict[int, float] = field(default_factory=dict)
    last_step_at: float | None = None
    discarded_seconds: float = 0.0


class Fleet:
    """Tracks which workers to wait for, which diverged, and when they verified each commit."""

    def __init__(self, subscribed: Set[int], get_worker_count: Callable[[], int]) -> None:
        self._subscribed = subscribed
        self._get_worker_count = get_worker_count
        self._miss_counts: Counter[int] = Counter()
        self.missing: set[int] = set()
        """The workers that were connected, and missed the last MAX_MISS_COUNT rounds."""
        self.superseded: set[int] = set()
        """The workers that have not been sealed since the replicas deleted a round that they were downloading."""
        self._present: set[int] = set()
        """The workers that were sealed in the last committed round, or have verified it."""
        self._divergence_counts: Counter[int] = Counter()
        self._verifications: dict[int, _Verification] = {}
        self._reported = Signal()

    @property
    def connected(self) -> Set[int]:
        """The subscribed workers, except indices that a cluster file has added but the membership does not have yet."""
        worker_count = self._get_worker_count()
        if max(self._subscribed, default=0) < worker_count:
            return self._subscribed
        return {worker for worker in self._subscribed if worker < worker_count}

    def get_expected(self, round_number: int, revoked: Set[int]) -> Set[int]:
        """Returns the workers that a round waits for."""
        workers = self.connected - revoked
        if round_number % ABSENT_RETRY_INTERVAL == 0:
            return workers
        workers -= self.missing
        # Absent workers are lost or have just joined. Waiting for a few costs the others more steps than it gains.
        absent = workers - self._present
        return workers - absent if len(absent) <= GRACE_FRACTION * len(workers) else workers

    def get_diverged(self) -> set[int]:
        """Returns the workers whose training diverged repeatedly in the open round."""
        return {worker for worker, count in self._divergence_counts.items() if count >= MAX_DIVERGENCE_COUNT}

    def clear_divergence(self, worker: int) -> None:
        """Forgets the divergences of a worker that has since delivered, even if its slices are lost later."""
        self._divergence_counts.pop(worker, None)

    def forget_worker(self, worker: int) -> None:
        """Clears the miss and divergence counts of `worker`, whose index has moved to a new host."""
        self._miss_counts.pop(worker, None)
        self.missing.discard(worker)
        self.clear_divergence(worker)

    def close_round(
        self, round_number: int, sealed: Set[int], round_seconds: float, sealed_at: float = math.inf
    ) -> None:
        """Counts the workers that missed a committed round, and starts collecting the round's verification reports."""
        self._miss_counts = Counter({worker: self._miss_counts[worker] + 1 for worker in self.connected - sealed})
        self.missing = {worker for worker, count in self._miss_counts.items() if count >= MAX_MISS_COUNT}
        self._present = set(sealed)
        self.superseded.intersection_update(self._miss_counts)
        self._divergence_counts.clear()
        self._verifications[round_number] = _Verification(sealed, round_seconds, sealed_at)

    def add_report(self, worker: int, report: WorkerReport, open_round: int) -> None:
        """Records a worker's report of a divergence, of a deleted snapshot or of a verified commit."""
        if report.kind == "superseded":
            return self.superseded.add(worker)
        if report.kind == "diverged":
            if report.round == open_round:
                self._divergence_counts[worker] += 1
            return
        if report.round == open_round - 1:
            self._present.add(worker)
        now = time.monotonic()
        for round_number, verification in self._verifications.items():
            if round_number > report.round or worker in verification.verified_at:
                continue
            verification.verified_at[worker] = now
            if round_number == report.round:
                verification.discarded_seconds += min(report.discarded_seconds, verification.round_seconds)
                if report.waited_seconds is not None and worker in verification.sealed:
                    last_step_at = min(now - report.waited_seconds, verification.sealed_at)
                    verification.last_step_at = max(verification.last_step_at or last_step_at, last_step_at)
        self._reported.notify()

    async def measure_sync(self, round_number: int) -> tuple[float | None, float]:
        """Returns a committed round's sync time and discarded training time, once workers have reported."""
        verification = self._verifications[round_number]
        live = set(self.connected)
        verified_at = verification.verified_at
        deadline = time.monotonic() + min(max(verification.round_seconds, _MIN_VERIFY_TIMEOUT_SECONDS), 60)

        def get_required_count() -> int:
            return max(math.ceil(VERIFIED_FRACTION * len(live & self.connected | verified_at.keys())), 1)

        while len(verified_at) < get_required_count() and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        await self._reported.wait_until(lambda: len(verified_at) >= len(live), _LAST_REPORT_SECONDS)
        del self._verifications[round_number]
        times = sorted(verified_at.values())
        count = get_required_count()
        if verification.last_step_at is None or len(times) < count:
            return None, verification.discarded_seconds
        return times[count - 1] - verification.last_step_at, verification.discarded_seconds
