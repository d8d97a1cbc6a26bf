"""One round of the audited rule: the clip, the scores, the weights, and the evidence for later verdicts."""

import dataclasses
import statistics
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.corrections import ExpectedCorrections, update_corrections
from pullpush.algorithm.audit.inputs import AuditInputs, Mask
from pullpush.algorithm.audit.outer_step import compute_alert_strength, compute_final_factor, measure_rate
from pullpush.algorithm.audit.picks import update_basis_pins, update_pins
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.probes import create_probes
from pullpush.algorithm.audit.scores import Scores, update_scores
from pullpush.algorithm.audit.spares import LONG_UPDATE_SPREADS, update_irregularities
from pullpush.algorithm.audit.state import AuditState, Evidence, Status, copy_table, has_recent_failure
from pullpush.algorithm.audit.verdicts import MAX_FAILURE_COUNT
from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.linear_algebra import compute_distances
from pullpush.algorithm.rules.clipping import compute_clip
from pullpush.algorithm.rules.filter_state import FilterState
from pullpush.algorithm.rules.interface import RuleResult
from pullpush.algorithm.rules.mean import compute_weighted_mean
from pullpush.algorithm.rules.spectral import MIN_WEIGHT_FRACTION, compute_coverage
from pullpush.algorithm.rules.tensor_filter import normalize_tensor_trust, prepare_tensor_filter
from pullpush.algorithm.settings import ResolvedSettings

CLEARED_RESEMBLANCE_DECAY = 0.98
"""The decay per round of the resemblance at which a worker passed. The worker is a suspect again only above that
resemblance.
"""
TENSOR_SUSPECT_TRUST = 0.5
TENSOR_SUSPECT_SCORE = 3.0
"""A worker with under TENSOR_SUSPECT_TRUST of its weight in some tensor ranks among the suspects with this score."""
DISTRUST_ROUND_COUNT = 35
"""For this many rounds after a missing state or a wrong correction, an audit raises none of the worker's allowances."""
DISTRUST_RESET_RATE = 0.01
"""An audit also raises no allowance while the worker's moving average of resets exceeds this value. After one reset,
that lasts about DISTRUST_ROUND_COUNT rounds.
"""
RESET_GRACE_ROUND_COUNT = 3
"""A worker that is sealed this many rounds after a reset order without a reset loses its weight until it resets."""
UNSEEN_ROUND_UNCERTAINTY = 1000.0
"""After rounds that the state has not seen, this factor widens each correction's tolerance. It decays with the
correction.
"""
_MIN_TRUST = 1e-12  # The tensor filter divides by sums of trusts.


@dataclass
class _TensorState:
    tensor_sums: Floats
    tensor_cosines: Floats
    aggregate_count: int


@dataclass(frozen=True)
class AuditedRound:
    """The result of `weigh_round`."""

    result: RuleResult
    """The weights. `result.state` is contained in `state`, and need not be stored."""
    state: AuditState
    """The next state, which is valid once the round has committed."""
    scores: Doubles
    correction_factor: float
    """Every sealed worker multiplies its drift correction by this factor before it absorbs the aggregate."""


def find_weightless(state: AuditState, inputs: AuditInputs) -> Mask:
    """Returns which contributions a verdict leaves without weight. They are sealed, but must not count toward Q."""
    standings = copy_table(state.standings, inputs.sealed.worker_count)
    workers = inputs.sealed.workers
    has_valid_state = standings.has_valid_state[workers] | inputs.is_reset | _has_unseen_rounds(state, inputs)
    is_weightless: Mask = (standings.statuses[workers] != Status.ACTIVE) | ~has_valid_state
    return is_weightless


def _has_unseen_rounds(state: AuditState, inputs: AuditInputs) -> bool:
    return inputs.round_number > state.round_number + 1


def _begin_round(state: AuditState, inputs: AuditInputs) -> AuditState:
    """Returns the state of this round, whose tables are writable copies with a row for every worker."""
    if inputs.round_number <= state.round_number:
        raise ValueError(f"round_number {inputs.round_number} is not after the state's round {state.round_number}")
    if inputs.sealed.worker_count < len(state.standings.statuses):
        counts = f"{inputs.sealed.worker_count} is below the state's {len(state.standings.statuses)}"
        raise ValueError(f"worker_count {counts}; an index that is drained keeps its row")
    histories = copy_table(state.histories, inputs.sealed.worker_count)
    standings = copy_table(state.standings, inputs.sealed.worker_count)
    if _has_unseen_rounds(state, inputs):
        histories.correction_uncertainties[:] = UNSEEN_ROUND_UNCERTAINTY
        histories.last_rounds[:] = 0
        standings.has_valid_state[:] = True
        # No worker was told to keep the states of the rounds that this state would pick.
        state = replace(state, newest_evidence=None, pins={}, basis_pins={}, running_audits={})
        standings.statuses[standings.statuses == Status.MISMATCHED] = Status.SUSPENDED
    workers = inputs.sealed.workers
    standings.has_valid_state[workers[inputs.is_reset]] = True
    standings.voided_rounds[workers[~standings.has_valid_state[workers]]] = inputs.round_number
    standings.unaudited_round_counts[:] = (standings.unaudited_round_counts + 1) * ~inputs.has_auditor
    standings.cleared_resemblances[:] *= CLEARED_RESEMBLANCE_DECAY
    update_irregularities(histories, standings, inputs)
    standings.has_reset_order[workers[inputs.is_reset]] = False
    is_overdue = inputs.round_number >= standings.reset_order_rounds[workers] + RESET_GRACE_ROUND_COUNT
    standings.has_valid_state[workers[is_overdue & standings.has_reset_order[workers]]] = False
    state = replace(state, peak_rate=max(state.peak_rate, measure_rate(inputs)))
    return replace(state, round_number=inputs.round_number, histories=histories, standings=standings)


def _compute_tensor_trust(
    state: AuditState, inputs: AuditInputs, sketches: Doubles, clip_factors: Doubles, trust: Doubles, group_size: int
) -> Doubles:
    """Runs the default rule's tensor filter, which detects a shift that is too small to affect a score."""
    sealed, histories = inputs.sealed, state.histories
    tensor_state = _TensorState(histories.tensor_sums, histories.tensor_cosines, state.aggregate_count)
    coverage, _ = compute_coverage(sketches, sealed.step_fractions, trust)
    tensor_trust = prepare_tensor_filter(tensor_state, sealed, clip_factors, coverage, group_size)(trust)
    tensor_trust[state.standings.tensor_exemption_ends[sealed.workers] >= inputs.round_number] = 1
    return tensor_trust


def _find_similar(state: AuditState, inputs: AuditInputs, policy: AuditPolicy, scores: Scores) -> Mask:
    cleared_resemblances = policy.suspect_score * state.standings.cleared_resemblances[inputs.sealed.workers]
    return scores.resemblances > np.maximum(policy.suspect_resemblance, cleared_resemblances)


def _find_site_suspects(state: AuditState, inputs: AuditInputs, policy: AuditPolicy) -> Mask:
    """Returns the contributions from the site with the most recent failures that are unverified since the last one."""
    workers, first_round = inputs.sealed.workers, state.round_number - 2 * policy.alert_round_count
    failures = {worker: number for worker, number in state.alert_rounds.items() if number >= first_round}
    if not (inputs.sites and failures and inputs.schedule_round > policy.site_quarantine_progress * inputs.round_count):
        return np.zeros(len(workers), np.bool_)
    newest_first = sorted(failures, key=lambda worker: (-failures[worker], worker))
    is_in_site = np.array(inputs.sites)[workers] == statistics.mode(inputs.sites[worker] for worker in newest_first)
    is_unverified = state.standings.verified_rounds[workers] <= max(failures.values())
    is_suspect: Mask = is_in_site & is_unverified & (2 * is_in_site.sum() <= len(workers))
    return is_suspect


def _has_removed_suspect(state: AuditState, inputs: AuditInputs, policy: AuditPolicy, is_weightless: Mask) -> bool:
    """Returns whether this is the first round in which a verdict, or an overdue state, has removed some suspect."""
    workers, standings = inputs.sealed.workers[is_weightless], state.standings
    limits = policy.suspect_score * (1 + standings.allowances[workers])
    is_suspect = (state.histories.last_biases[workers] > limits).any(axis=1)
    return bool((is_suspect & (standings.weighted_rounds[workers] == inputs.round_number - 1)).any())


def _compute_trust(
    state: AuditState,
    inputs: AuditInputs,
    policy: AuditPolicy,
    *,
    scores: Scores,
    is_weightless: Mask,
    group_size: int,
    is_averaged: bool,
) -> Doubles:
    """Returns the fraction of its weight that each contribution keeps until audits decide.

    That fraction is 0 or at least MIN_WEIGHT_FRACTION. The rule takes no weight that `inputs.quorum` needs.
    """
    sealed = inputs.sealed
    warmup_factor = max(policy.warmup_round_count / inputs.round_number, 1)
    hold_score = policy.hold_score * warmup_factor * (warmup_factor if state.failure_round is None else 1)
    # A higher limit only spares honest suspects the wait for their audits.
    is_unverifiable = is_averaged | np.isin(sealed.workers, inputs.overdue_workers)
    hold_scores = np.where(is_unverifiable, policy.suspect_score, hold_score)
    trust: Doubles = np.square(np.minimum(hold_scores / scores.values, 1))
    reset_rates = state.histories.reset_rates[sealed.workers]
    trust *= np.square(policy.max_reset_rate / np.maximum(reset_rates, policy.max_reset_rate))
    # More than f wrong corrections include an honest worker's, so the check's tolerance is then at fault.
    has_failed = state.standings.correction_failure_counts[sealed.workers] >= MAX_FAILURE_COUNT
    is_quarantined = has_failed & (has_failed.sum() <= group_size)
    if policy.quarantines_similar_workers and has_recent_failure(state, policy.alert_round_count):
        # Auditors need many rounds for f suspects. A large shard is exempt: it is audited at once, and its absence is
        # costly.
        is_small = sealed.shard_weights <= policy.always_audited_weight * sealed.shard_weights.sum()
        is_candidate = _find_similar(state, inputs, policy, scores) & ~is_weightless & is_small
        ranking = np.argsort(-scores.resemblances, kind="stable")
        is_quarantined[ranking[is_candidate[ranking]][:group_size]] = True
        is_quarantined |= _find_site_suspects(state, inputs, policy) & is_small
    has_weight = ~is_quarantined & (trust >= MIN_WEIGHT_FRACTION)
    ranking = np.lexsort((scores.resemblances, -trust, is_quarantined, is_weightless))
    has_weight[ranking[: inputs.quorum]] = True
    return np.where(has_weight, np.maximum(trust, MIN_WEIGHT_FRACTION), 0)


def _create_evidence(
    state: AuditState,
    inputs: AuditInputs,
    policy: AuditPolicy,
    *,
    scores: Scores,
    corrections: ExpectedCorrections,
    sketches: Doubles,
    is_tensor_filtered: Mask,
) -> Evidence:
    workers, histories, standings = inputs.sealed.workers, state.histories, state.standings
    sizes = inputs.shard_sizes[workers]
    nominal_weights = inputs.sealed.shard_weights / inputs.sealed.shard_weights.sum()
    pick_shares = (1 - policy.size_share) * nominal_weights + policy.size_share * sizes / sizes.sum()

    suspicions = np.maximum(scores.values, TENSOR_SUSPECT_SCORE * is_tensor_filtered)
    if policy.ranks_unclipped:
        # The whole upload enters the drift correction, which adds it to later rounds that replay exactly.
        suspicions *= np.square(corrections.gain_ratios / np.maximum(scores.clip_factors, 1e-6))
    is_similar = _find_similar(state, inputs, policy, scores)
    excesses = (suspicions - 1) * (suspicions > policy.suspect_score) + scores.resemblances * is_similar

    # A worker can cause a large bias at will, through a reset or in rounds whose states it has withheld.
    is_distrusted = (standings.missing_state_counts + standings.correction_failure_counts)[workers] > 0
    is_distrusted &= inputs.round_number <= standings.voided_rounds[workers] + DISTRUST_ROUND_COUNT
    is_distrusted |= histories.reset_rates[workers] > DISTRUST_RESET_RATE
    is_distrusted &= policy.distrusts_resets
    # Only a bias that both replayed rounds have counts, so that a single odd round needs no probe. In the run's first
    # round no worker has a state that it could have forged.
    is_first = inputs.is_reset & (state.aggregate_count == 0)
    biases = np.where(is_first[:, None], scores.biases, np.minimum(scores.biases, histories.last_biases[workers]))
    needs_probe = is_tensor_filtered | (biases > policy.suspect_score * (1 + standings.allowances[workers])).any(axis=1)
    rows = np.flatnonzero(needs_probe & ~is_first & policy.probes_states)
    changes, ratios = scores.unit * scores.changes[rows].astype(np.float64), np.sqrt(scores.biases[rows, -1])
    probes = dict(zip(workers[rows].tolist(), create_probes(sketches[rows], changes, ratios), strict=True))
    return Evidence(
        round_number=inputs.round_number,
        workers=workers.copy(),
        previous_rounds=histories.last_rounds[workers] * ~inputs.is_reset,
        nominal_weights=nominal_weights,
        pick_shares=pick_shares * np.clip(scores.values, 1, policy.max_pick_factor),
        priorities=pick_shares * np.square(excesses),
        biases=biases * ~is_distrusted[:, None],
        resemblances=scores.resemblances * ~is_distrusted,
        is_tensor_filtered=is_tensor_filtered & ~is_distrusted,
        corrections=corrections.sketches,
        correction_scales=corrections.scales,
        probes=probes,
        aggregate_estimate=corrections.aggregate_estimate,
    )


def weigh_round(
    state: AuditState,
    inputs: AuditInputs,
    settings: ResolvedSettings,
    policy: AuditPolicy,
    secret: bytes,
    is_weightless: Mask | None = None,
) -> AuditedRound:
    """Returns the weights of a round, with the same bits on every CPU. Workers must not know `secret`.

    `is_weightless` replaces the result of `find_weightless`.
    """
    is_weightless = find_weightless(state, inputs) if is_weightless is None else is_weightless
    if is_weightless.all():
        raise ValueError(f"none of the {len(is_weightless)} contributions to round {inputs.round_number} has weight")
    state = _begin_round(state, inputs)
    sealed = inputs.sealed
    byzantine_count = settings.get_byzantine_count(int(inputs.is_in_use.sum()))
    group_size = min(byzantine_count, (len(sealed.workers) - 1) // 2)
    rate_ratio = measure_rate(inputs) / state.peak_rate if state.peak_rate else 1.0
    final_factor = compute_final_factor(inputs, policy, byzantine_count, rate_ratio)
    alert_strength = compute_alert_strength(inputs, settings, policy, byzantine_count, rate_ratio)

    # Scores
    clip = compute_clip(sealed.squared_norms, byzantine_count)
    sketches = sealed.sketches * clip.factors[:, None]
    scores = update_scores(state, inputs, clip.factors, max(group_size, 1), secret)

    # Weights
    trust = _compute_trust(
        state,
        inputs,
        policy,
        scores=scores,
        is_weightless=is_weightless,
        group_size=group_size,
        is_averaged=final_factor < 1,
    )
    tensor_factors = clip.compute_tensor_factors(clip.factors)
    tensor_trust = np.ones_like(tensor_factors)
    if group_size and policy.filters_tensors:
        factors = clip.factors[:, None] * tensor_factors
        tensor_trust = _compute_tensor_trust(
            state, inputs, sketches, factors, np.maximum(trust, _MIN_TRUST), group_size
        )
        tensor_factors *= normalize_tensor_trust(tensor_trust, trust * ~is_weightless * sealed.shard_weights)
    damping = FilterState(state.damping, worker_count=1, tensor_count=0)
    if policy.restores_damping and _has_removed_suspect(state, inputs, policy, is_weightless):
        damping.damping_row[:] = damping.previous_aggregate[:] = 0
    result = compute_weighted_mean(sealed, damping, trust * ~is_weightless, scores.clip_factors, tensor_factors)
    dropped_fraction = alert_strength if policy.clears_velocity and has_recent_failure(state, 1) else 0.0
    momentum_factor = final_factor * (1 - dropped_fraction)
    result = dataclasses.replace(result, step_factor=final_factor, momentum_factor=momentum_factor)

    # Evidence
    is_recovering = has_recent_failure(state, policy.recovery_round_count) and not inputs.sites
    recovery_strength = alert_strength if is_recovering else 0.0
    correction_factor = recovery_strength * policy.recovery_decay + (1 - recovery_strength)
    tolerance = policy.correction_tolerance * result.spread
    corrections = update_corrections(state.histories, inputs, settings, result.weights, correction_factor, tolerance)
    evidence = _create_evidence(
        state,
        inputs,
        policy,
        scores=scores,
        corrections=corrections,
        sketches=sketches,
        is_tensor_filtered=tensor_trust.min(axis=1) < TENSOR_SUSPECT_TRUST,
    )
    state.histories.last_rounds[sealed.workers] = inputs.round_number
    state.histories.last_biases[sealed.workers] = scores.biases
    distances = compute_distances(sealed.sketches, damping.previous_aggregate.astype(np.float64))
    state.histories.has_long_update[sealed.workers] = distances > LONG_UPDATE_SPREADS * result.spread
    state.standings.weighted_rounds[sealed.workers[result.weight_fractions > 0]] = inputs.round_number
    state = replace(state, aggregate_count=state.aggregate_count + 1, damping=result.state)
    state = replace(state, newest_evidence=evidence, revealable_evidence=state.newest_evidence)
    state = update_basis_pins(update_pins(state, policy), policy, secret)
    return AuditedRound(result, state, scores.values, correction_factor)
