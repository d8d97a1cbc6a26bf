"""The audited rule's part of one attempt: which contributions get how much weight, and the resulting history."""

import logging
from collections import Counter
from collections.abc import Mapping, Set
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.corrections import apply_aggregate_sketch
from pullpush.algorithm.audit.gaps import skip_round
from pullpush.algorithm.audit.inputs import AuditInputs, Mask
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.state import AuditState, Status, copy_table
from pullpush.algorithm.audit.verdicts import list_unaudited_workers
from pullpush.algorithm.audit.weights import weigh_round
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.rules.interface import RuleInputs, RuleResult
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.algorithm.shard_weights import MAX_GAIN_FACTOR, compute_gain_factors
from pullpush.protocol.audit import AuditEvent, ReplayClaim
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.server.coordinator.audits.history import AuditHistory
from pullpush.server.coordinator.round_state import Contribution

POLICY = AuditPolicy()
_GAIN_FACTOR_TOLERANCE = 1e-9
"""A worker computes its factor from the fleet at its last join, which changes the last bits for equal shards."""

_logger = logging.getLogger(__name__)


def get_claim(contribution: Contribution | AuditedContribution) -> ReplayClaim:
    """Returns the header's claim, which is always present: aggregators refuse an audited run's slices without it."""
    assert contribution.header.replay is not None
    return contribution.header.replay


def find_exclusions(
    history: AuditHistory, round_number: int, claims: Mapping[int, ReplayClaim], unverifiable: Set[int], limit: int
) -> dict[int, str]:
    """Returns the workers in `claims` that are not sealed, since no audit could verify them, each with a reason.

    They count as absent, so a spare takes over in time. More than `limit` = f `unverifiable` workers include an honest
    worker, which shows that an auditor's environment is at fault.
    """
    invalid = _find_invalid(history.state, round_number, claims)
    exclusions = dict.fromkeys(invalid & history.ledger.unreset_workers, "not-reset")
    return exclusions | dict.fromkeys(unverifiable if len(unverifiable) <= limit else (), "wrong-environment")


def select_weightless(
    state: AuditState, round_number: int, claims: Mapping[int, ReplayClaim], withholding: Set[int], quorum: int
) -> set[int]:
    """Returns the workers in `claims` that are sealed without weight. Those in `withholding` count as suspended.

    A suspension ends only through the audit of a later round, which needs commits. So as many suspended workers keep
    their weight as the quorum needs. They are audited first, and a mismatch or a retirement ends this exemption.
    """
    standings = copy_table(state.standings, max(claims, default=0) + 1)
    statuses = standings.statuses.tolist()  # NumPy takes 10 microseconds to compare a scalar with an enum member.
    weightless = {worker for worker in claims if statuses[worker] > Status.SUSPENDED}
    invalid = _find_invalid(state, round_number, claims)
    suspended = invalid.union(worker for worker in claims if statuses[worker] == Status.SUSPENDED)
    suspended = (suspended | (claims.keys() & withholding)) - weightless
    exempt_count = max(quorum - (len(claims) - len(weightless) - len(suspended)), 0)
    failure_counts = standings.missing_state_counts + standings.correction_failure_counts
    ranking = sorted(suspended, key=lambda worker: (worker in invalid, failure_counts[worker], worker))
    return weightless.union(ranking[exempt_count:])


def _find_invalid(state: AuditState, round_number: int, claims: Mapping[int, ReplayClaim]) -> set[int]:
    """Returns the workers that must reset and have not. After a gap, the rule accepts every state."""
    if round_number > state.round_number + 1:
        return set()
    has_valid_state = copy_table(state.standings, max(claims, default=0) + 1).has_valid_state
    return {worker for worker, claim in claims.items() if not (claim.is_reset or has_valid_state[worker])}


@dataclass(frozen=True)
class AuditedWeights:
    """The result of one attempt. `history` is valid once the attempt has committed."""

    result: RuleResult | None
    """None in a calibration round."""
    correction_factor: float
    history: AuditHistory
    events: tuple[AuditEvent, ...]

    @property
    def unaudited_workers(self) -> tuple[int, ...]:
        """The workers whose lack of an auditor makes the run degraded."""
        return tuple(list_unaudited_workers(self.history.state))


@dataclass(frozen=True, kw_only=True)
class SealedAudits:
    """Everything that the audited rule needs for one sealed set, as of the seal."""

    history: AuditHistory
    parent_aggregate: Floats
    """The tensor sketches of the previous round's aggregate, with NaN for the unreported tensors."""
    round_number: int
    round_count: int
    settings: ResolvedSettings
    secret: bytes
    contributions: Mapping[int, Contribution]
    """In ascending order of the workers."""
    weightless: Set[int]
    quorum: int
    step_fraction: float
    """The steps of this round over `run.local_steps`. It is below 1 while the run is late for `finish_by`."""
    shard_sizes: list[float]
    is_in_use: Mask
    has_auditor: Mask
    overdue_workers: tuple[int, ...] = ()
    sites: tuple[str, ...] = ()
    has_other_shards: bool
    """Whether workers may have started this round with other shard sizes, and so with other gain factors."""
    events: tuple[AuditEvent, ...]
    """The audit events for this round's record."""

    def weigh_round(self, sealed: RuleInputs, schedule_round: int, *, is_calibration: bool) -> AuditedWeights:
        """Runs the rule, except in a calibration round. `sealed` has the rows of `contributions`."""
        claims = [get_claim(contribution) for contribution in self.contributions.values()]
        is_reset = np.array([claim.is_reset for claim in claims])
        if self.history.state.newest_evidence and np.isnan(self.parent_aggregate).any():
            _logger.info("no sketch of aggregate %d; widening the corrections' tolerance", self.round_number - 1)
        state = apply_aggregate_sketch(self.history.state, self.parent_aggregate)
        if is_calibration:
            state = skip_round(state, self.round_number, sealed.workers, is_reset, sealed.worker_count)
            return self._create_result(state, None, 1.0)
        rate_sums = np.array([np.frombuffer(claim.rate_sums, "<f4") for claim in claims], np.float64)
        # The rule extrapolates a rate sum to `run.local_steps`, but a worker only to the steps of this round.
        rate_sums *= np.maximum(sealed.step_fractions, self.step_fraction)[:, None]
        inputs = AuditInputs(
            round_number=self.round_number,
            sealed=sealed,
            rate_sums=rate_sums,
            is_reset=is_reset,
            shard_sizes=np.array(self.shard_sizes),
            is_in_use=self.is_in_use,
            has_auditor=self.has_auditor,
            basis_digests=np.array([claim.basis_digest for claim in claims], np.int64),
            overdue_workers=self.overdue_workers,
            sites=self.sites,
            schedule_round=schedule_round,
            round_count=self.round_count,
            gain_factors=np.array(self._list_gain_factors()),
            quorum=self.quorum,
        )
        is_weightless = np.isin(sealed.workers, list(self.weightless))
        weighed = weigh_round(state, inputs, self.settings, POLICY, self.secret, is_weightless)
        return self._create_result(weighed.state, weighed.result, weighed.correction_factor)

    def _create_result(self, state: AuditState, result: RuleResult | None, correction_factor: float) -> AuditedWeights:
        gain_factors = dict(zip(self.contributions, self._list_gain_factors(), strict=True))
        added = {
            worker: AuditedContribution(
                header=contribution.header,
                slice_hashes=contribution.slice_hashes,
                gain_factor=gain_factors[worker],
            )
            for worker, contribution in self.contributions.items()
        }
        verdict_counts = Counter(self.history.ledger.verdict_counts) + Counter(event.verdict for event in self.events)
        has_valid_state = copy_table(state.standings, len(self.shard_sizes)).has_valid_state
        unreset_workers = self.history.ledger.unreset_workers.union(added)
        unreset_workers = frozenset(worker for worker in unreset_workers if not has_valid_state[worker])
        ledger = replace(self.history.ledger, verdict_counts=dict(verdict_counts), unreset_workers=unreset_workers)
        history = AuditHistory(state, ledger).add_contributions(added)
        return AuditedWeights(result, correction_factor, history, self.events)

    def _list_gain_factors(self) -> list[float]:
        """Returns the factor of each contribution, for both its replay and its expected correction."""
        expected = compute_gain_factors(self.settings, np.array(self.shard_sizes)).tolist()
        claims = ((worker, get_claim(contribution)) for worker, contribution in self.contributions.items())
        return [self._select_gain_factor(claim.gain_factor, expected[worker]) for worker, claim in claims]

    def _select_gain_factor(self, claimed: float, expected: float) -> float:
        """Returns the gain factor for the replay: `claimed` if valid, else `expected`, so that a false claim fails."""
        is_valid = (
            claimed <= MAX_GAIN_FACTOR if self.has_other_shards else abs(claimed - expected) <= _GAIN_FACTOR_TOLERANCE
        )
        return claimed if is_valid else expected
