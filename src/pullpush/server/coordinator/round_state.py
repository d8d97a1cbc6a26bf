"""Decides when a round may be sealed, and with which workers. A pure state machine; the time is an argument."""

import statistics
from collections import Counter
from collections.abc import Mapping, Set
from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE, unpack_sketches
from pullpush.config import Config
from pullpush.protocol.lateness import compute_grace_seconds
from pullpush.protocol.messages import ContributionHeader, Placement, Receipt, Refusal
from pullpush.storage.model_state import Slicing

DEADLINE_FACTOR = 1.01
DEADLINE_SLACK_SECONDS = 0.1
FAST_WORKER_FRACTION = 0.1
MIN_MEDIAN_FRACTION = 0.96
"""The median worker loses at most 3% of its steps to the deadline: see journal/staggered-stops.md."""
RESEND_SECONDS = 1.5
"""Time for workers to send a slice again after its aggregator was lost."""
STARTUP_SECONDS = 10.0
"""How long round 1 waits, once it has a quorum, for workers that are still starting."""


@dataclass(frozen=True)
class Contribution:
    """A worker's complete and consistent set of slices."""

    header: ContributionHeader
    locations: list[tuple[str, int]]
    """The aggregator's name and token of each slice."""
    sketch: Doubles
    squared_norms: Doubles
    tensor_sketches: Floats
    delivered_at: float
    slice_hashes: tuple[str, ...]
    """The aggregators' `payload_hash`, by slice."""


@dataclass(frozen=True)
class SealDecision:
    """Whether to seal now. If not, the caller waits for an event, but no longer than `wait_seconds`."""

    should_seal: bool
    reason: str
    wait_seconds: float | None = None


def estimate_deadline(headers: list[ContributionHeader], added_steps: int = 0) -> float:
    """Returns the deadline in seconds for a round with `added_steps` more steps than the round of `headers`.

    The deadline follows the fast workers, so that few idle, but stays close to the median, which a minority cannot
    move.
    """
    times = sorted(header.projected_seconds + added_steps * header.loop_seconds / header.steps for header in headers)
    seconds = max(times[int(FAST_WORKER_FRACTION * len(times))], MIN_MEDIAN_FRACTION * statistics.median(times))
    return DEADLINE_FACTOR * max(seconds, 0) + DEADLINE_SLACK_SECONDS


class RoundState:
    """The contributions to one open round."""

    def __init__(
        self,
        config: Config,
        slicing: Slicing,
        number: int,
        deadline_seconds: float | None,
        shortened_steps: int | None = None,
    ) -> None:
        """`deadline_seconds` follows the median worker. `shortened_steps` is set if `finish_by` shortens the round."""
        self.config = config
        self.number = number
        self._slicing = slicing
        self._sketch_size = create_rule(config.algorithm).sketch_size
        self.placement = Placement()
        self.contributions: dict[int, Contribution] = {}
        self.refusals: dict[int, str] = {}
        self.forked_workers: set[int] = set()
        """The workers that claim to have verified a commit that this history lacks."""
        self.discarded_nonces: dict[int, dict[int, str]] = {}
        """By worker and slice index: the nonce of a slice that was discarded and has not been sent again."""
        self.has_changed_discards = False
        self.deadline_at: float | None = None
        self._estimated_seconds = deadline_seconds
        self._shortened_steps = shortened_steps
        self._started_at: float | None = None
        """When a quorum was first connected."""
        self._reset_deadline()
        self._receipts: dict[int, dict[tuple[int, str], Receipt]] = {}
        self._hosts: Mapping[int, str] | None = None
        self._resend_until = float("-inf")
        self._rejected: tuple[set[int], int, int] | None = None
        """The sealed workers, the quorum and the contributor count of the last attempt that the rule rejected."""

    @property
    def has_receipts(self) -> bool:
        """Whether any slice has been uploaded, and would have to be sent again if it moved."""
        return bool(self._receipts)

    def limit_to_fixed_deadline(self, seconds: float) -> float:
        """Returns `seconds` capped at the fixed deadline, or 0 if the deadline is adaptive."""
        return min(seconds, self._deadline_seconds or 0) if self.config.run.deadline_seconds else 0.0

    def set_placement(self, placement: Placement, now: float) -> None:
        """Forgets the slices on lost or restarted aggregators, and gives the affected workers time to resend them."""
        previous = self.placement
        self.placement = placement
        lost = {name for name, _ in previous.incarnations.items() - placement.incarnations.items()}
        for worker, receipts in self._receipts.items():
            for key in [key for key in receipts if key[1] in lost]:
                del receipts[key]
            self._assemble_contribution(worker, now)
        if any(lost.intersection(names) for names in previous.sites.values()):
            self._resend_until = now + RESEND_SECONDS

    def add_receipt(self, aggregator: str, receipt: Receipt, now: float) -> None:
        """Records that `aggregator` holds a slice."""
        if receipt.header.round == self.number and receipt.worker < self.config.worker_count:
            self._receipts.setdefault(receipt.worker, {})[receipt.slice_index, aggregator] = receipt
            self._assemble_contribution(receipt.worker, now)
            if self.discarded_nonces.get(receipt.worker, {}).get(receipt.slice_index) == receipt.header.nonce:
                del self.discarded_nonces[receipt.worker][receipt.slice_index]
                self.has_changed_discards = True

    def add_refusal(self, aggregator: str, refusal: Refusal) -> int | None:
        """Records a refusal.

        Returns the token of a slice to discard if that slice blocks its restarted worker's upload.
        """
        self.refusals[refusal.worker] = refusal.reason
        if refusal.reason != "duplicate" or refusal.round != self.number or refusal.worker in self.contributions:
            return None
        receipt = self._receipts.get(refusal.worker, {}).pop((refusal.slice_index, aggregator), None)
        if receipt is None:
            return None
        # The refused upload may be a late one from the worker's previous process, and the discarded slice that of its
        # live process, which must then resend it.
        self.discarded_nonces.setdefault(refusal.worker, {})[refusal.slice_index] = receipt.header.nonce
        self.has_changed_discards = True
        return receipt.token

    def set_hosts(self, hosts: Mapping[int, str], now: float) -> None:
        """From now on a worker's slices count only if `hosts[worker]` has uploaded them."""
        self._hosts = hosts
        for worker in self._receipts:
            self._assemble_contribution(worker, now)

    def reject_sealed(self, workers: Set[int], contributor_count: int) -> None:
        """Keeps the round open because the rule gave weight to only `contributor_count` of `workers`."""
        self._rejected = set(workers), self.config.quorum, contributor_count

    def shorten_inherited_deadline(self, now: float) -> None:
        """Shortens the deadline of a round that opened before this term, once the median worker has delivered."""
        if self.config.run.deadline_seconds or self._deadline_seconds is None or self.deadline_at is None:
            return
        if len(self.contributions) > self.config.undrained_count // 2:
            due_at = now + RESEND_SECONDS + (DEADLINE_FACTOR - 1) * self._deadline_seconds
            self.deadline_at = min(self.deadline_at, due_at)

    def check_seal(self, now: float, connected: Set[int], expected: Set[int]) -> SealDecision:
        """Returns whether to seal.

        The round waits only for `expected` workers, up to the deadline and a grace period.
        """
        quorum = self.config.quorum
        count = len(self.contributions)
        self._set_deadline(now, connected)
        if count < quorum:
            return SealDecision(False, f"{count} of {quorum} contributions{self._describe_absences(connected)}")
        if self._rejected and self._rejected[:2] == (set(self.contributions), quorum):
            return SealDecision(
                False, f"the filter left {self._rejected[2]} of {quorum} contributions; waiting for more"
            )
        outstanding_count = len(expected - self.contributions.keys())
        is_starting = self.number == 1 and len(connected | self.contributions.keys()) < self.config.undrained_count
        if not outstanding_count and not is_starting:
            return SealDecision(True, f"all {count} live workers delivered")
        reason = f"{count} contributions; waiting for {outstanding_count or 'starting'} more workers"
        if self.deadline_at is None or self._deadline_seconds is None:
            return SealDecision(False, reason)
        # Each delivery restarts the grace period, so that a congested site is not cut off. The last f deliveries do
        # not, since they could be hostile and would prolong every round.
        times = sorted(contribution.delivered_at for contribution in self.contributions.values())
        rank = min(count, max(quorum, count + outstanding_count - self.config.byzantine_count))
        grace = compute_grace_seconds(self._deadline_seconds)
        seal_at = max(self.deadline_at, times[rank - 1], self._resend_until) + grace
        if self.number == 1:
            seal_at = max(seal_at, times[quorum - 1] + STARTUP_SECONDS)
        return (
            SealDecision(True, "the deadline passed") if now >= seal_at else SealDecision(False, reason, seal_at - now)
        )

    def _reset_deadline(self) -> None:
        """Derives the round's duration from `run.deadline_seconds` of the current `config`."""
        self.fixed_deadline_seconds = fixed_seconds = self.config.run.deadline_seconds
        """The `run.deadline_seconds` from which `deadline_at` is derived."""
        self.deadline_at = None
        self._deadline_seconds = fixed_seconds or self._estimated_seconds
        if fixed_seconds and self._shortened_steps:
            scaled_seconds = fixed_seconds * self._shortened_steps / self.config.run.local_steps
            self._deadline_seconds = min(max(scaled_seconds, self._estimated_seconds or 0), fixed_seconds)
        self._is_estimating = self._deadline_seconds is None

    def _set_deadline(self, now: float, connected: Set[int]) -> None:
        """Sets `deadline_at` once a quorum is connected. Without an earlier estimate, the first deliveries give one."""
        if self.config.run.deadline_seconds != self.fixed_deadline_seconds:
            self._reset_deadline()
        if self._started_at is None and len(connected | self.contributions.keys()) >= self.config.quorum:
            self._started_at = now
        if not self._is_estimating:
            assert self._deadline_seconds is not None
            if self.deadline_at is None and self._started_at is not None:
                self.deadline_at = self._started_at + self._deadline_seconds
        elif len(self.contributions) >= min(self.config.quorum, self.config.undrained_count // 2 + 1):
            self._deadline_seconds = estimate_deadline([member.header for member in self.contributions.values()])
            due_at = now + (DEADLINE_FACTOR - 1) * self._deadline_seconds + DEADLINE_SLACK_SECONDS
            self.deadline_at = min(self.deadline_at or due_at, due_at)
            # With at most 2f deliveries, f hostile workers can determine the median.
            self._is_estimating = len(self.contributions) <= 2 * self.config.byzantine_count

    def _describe_absences(self, connected: Set[int]) -> str:
        if len(connected) >= self.config.worker_count:
            return ""
        totals = Counter(self.config.worker_sites)
        present = Counter(self.config.worker_sites[worker] for worker in connected)
        return "".join(
            f"; site {site} has {present[site]} of {total} workers connected"
            for site, total in totals.items()
            if present[site] < total
        )

    def _assemble_contribution(self, worker: int, now: float) -> None:
        previous = self.contributions.pop(worker, None)
        held = self._receipts[worker]
        site = self.config.worker_sites[worker]
        if len(held) < len(self._slicing.indices) or site not in self.placement.sites:
            return
        keys = [(index, self.placement.get_upload_target(site, index)) for index in self._slicing.indices]
        if any(key not in held for key in keys):
            return
        receipts = [held[key] for key in keys]
        if self._hosts is not None and any(receipt.host != self._hosts.get(worker) for receipt in receipts):
            return
        if any(receipt.header != receipts[0].header for receipt in receipts):
            self.refusals[worker] = "inconsistent"
            return
        locations = [(name, receipt.token) for (_, name), receipt in zip(keys, receipts, strict=True)]
        if previous and (previous.locations, previous.header) == (locations, receipts[0].header):
            self.contributions[worker] = previous
            return
        sketch = np.zeros(self._sketch_size)
        squared_norms = np.zeros(self._slicing.layout.block_tensors[-1] + 1)
        tensor_sketches = np.zeros((len(squared_norms), TENSOR_SKETCH_SIZE), np.float32)
        for index in self._slicing.parameter_indices:
            receipt = receipts[index]
            tensors = self._slicing.get_tensor_range(index)
            sketch += unpack_sketches(receipt.sketch, self._sketch_size)[0]
            squared_norms[tensors] += np.frombuffer(receipt.squared_norms)
            tensor_sketches[tensors] += unpack_sketches(receipt.tensor_sketches, TENSOR_SKETCH_SIZE)
        delivered_at = previous.delivered_at if previous else now
        slice_hashes = tuple(receipt.payload_hash for receipt in receipts)
        self.contributions[worker] = Contribution(
            receipts[0].header, locations, sketch, squared_norms, tensor_sketches, delivered_at, slice_hashes
        )
