"""Measures how much each worker's update has changed, against what is usual or verified for that worker."""

from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.audit.inputs import AuditInputs, draw_uniform
from pullpush.algorithm.audit.state import AuditState, Histories
from pullpush.algorithm.kernels import Doubles, Floats, Indices
from pullpush.algorithm.linear_algebra import compute_inner_products, multiply_arrays, round_rows
from pullpush.algorithm.rules.coordinate_wise import compute_trimmed_mean
from pullpush.algorithm.threads import run_in_parts

FAST_RATE = 0.15
SLOW_RATE = 0.05
"""FAST_RATE and SLOW_RATE are the rates of each worker's two moving averages of deviations. A worker's allowances also
follow its biases at SLOW_RATE.
"""
MAX_ALLOWANCE_RATIO = 1.5
"""Without an audit, an allowance follows a bias only up to this multiple of the allowance, and so grows by at most 2.5%
a round.
"""
MAX_CLIP_RATIO = 4.0
"""The largest factor by which passed audits can widen a worker's clip."""
MAX_REFERENCE_COUNT = 256
"""A worker is compared with at most this many others, a secret sample, so that time is linear in the fleet."""
_MIN_MEDIAN_BIAS = 1e-6  # Identical updates have no bias.
_DEVIATIONS_PER_MEDIAN_DEVIATION = 1.48  # in a normal distribution


@dataclass(frozen=True)
class Scores:
    """The scores of one round. Row i of each array belongs to contribution i."""

    values: Doubles
    """The largest ratio of a bias to its allowance."""
    biases: Doubles
    clip_factors: Doubles
    """The clip factors under each worker's own limit, which its passed audits may have widened."""
    resemblances: Doubles
    """The projection of each change on `AuditState.signature`, in robust standard deviations of all projections."""
    changes: Floats
    """Each sketch's difference from what is usual for its worker, in multiples of `unit`."""
    unit: float


def _select_references(contribution_count: int, round_number: int, secret: bytes) -> Indices:
    """Returns the ascending indices of the contributions with which every contribution is compared."""
    keys = draw_uniform(secret, f"references {round_number}", contribution_count)
    return np.sort(np.argsort(keys, kind="stable")[:MAX_REFERENCE_COUNT])


def _compute_deviations(sketches: Doubles, step_fractions: Doubles, references: Indices) -> tuple[Floats, float]:
    """Returns each clipped sketch minus its share of the median sketch, and their unit, which is their median norm."""
    scale = max(sketches.max(), -sketches.min())
    deviations = (sketches / (scale or 1.0)).astype(np.float32)
    center = compute_trimmed_mean(deviations[references], len(references))
    fractions = np.clip(step_fractions / (np.median(step_fractions) or 1.0), 0, 1).astype(np.float32)
    deviations -= fractions[:, None] * center
    # The lower bound keeps rounding errors among identical updates from counting as deviations.
    median_norm = np.float32(max(np.sqrt(np.median(compute_inner_products(deviations, deviations))), 1e-4))
    deviations /= median_norm
    return deviations, float(scale * median_norm)


def _compute_group_biases(rows: Floats, references: Indices, group_size: int) -> tuple[Doubles, Doubles]:
    """Returns each row's group bias and squared norm.

    The group bias is the row's mean inner product with itself and the `group_size - 1` most similar rows.
    """
    squared_norms = compute_inner_products(rows, rows)
    neighbor_count = min(round((group_size - 1) * len(references) / len(rows)), len(references) - 1)
    if not neighbor_count:
        return squared_norms, squared_norms
    integers, units = round_rows(rows)
    columns, products = integers[references].T, np.empty((len(rows), len(references)), np.float32)
    run_in_parts(lambda part: np.matmul(integers[part], columns, products[part]), len(rows), len(rows) * columns.size)
    products *= units[references]
    products[references, np.arange(len(references))] = -np.inf
    products.sort(axis=1)
    means = products[:, -neighbor_count:].astype(np.float64).mean(axis=1) * units
    return (squared_norms + (group_size - 1) * means) / group_size, squared_norms


def compute_biases(changes: Floats, recent_changes: Floats, references: Indices, group_size: int) -> Doubles:
    """Returns three statistics per contribution, each relative to the median contribution's.

    The statistics are its group's bias in this round, its group's bias over the recent rounds, and its own recent bias.
    """
    round_biases, _ = _compute_group_biases(changes, references, group_size)
    biases = np.column_stack([round_biases, *_compute_group_biases(recent_changes, references, group_size)])
    relative_biases: Doubles = biases / np.maximum(np.median(biases, axis=0), _MIN_MEDIAN_BIAS)
    return relative_biases


def _compute_resemblances(rows: Floats, signature: Floats) -> Doubles:
    projections = multiply_arrays(rows, signature).astype(np.float64)
    projections -= np.median(projections)
    projections /= _DEVIATIONS_PER_MEDIAN_DEVIATION * np.median(np.abs(projections)) + 1e-12
    resemblances: Doubles = np.maximum(projections, 0)
    return resemblances


def _update_basis_digests(histories: Histories, inputs: AuditInputs, group_size: int) -> None:
    """Notes the workers that have just adopted a preconditioner that the fleet does not share.

    A forged one replays exactly for up to 16 rounds. See journal/bugs/security-626-forged-preconditioner.md.
    """
    if (digests := inputs.basis_digests) is None:
        return
    workers = inputs.sealed.workers
    _, groups, counts = np.unique(digests, return_inverse=True, return_counts=True)
    is_rare = counts[groups] <= group_size
    if not is_rare.all():  # Otherwise the script's models differ by worker.
        is_new = (digests != histories.basis_digests[workers]) | inputs.is_reset
        histories.rare_basis_rounds[workers[is_rare & is_new]] = inputs.round_number
    histories.basis_digests[workers] = digests


def update_scores(
    state: AuditState, inputs: AuditInputs, clip_factors: Doubles, group_size: int, secret: bytes
) -> Scores:
    """Returns the scores, and advances the averages and allowances in `state`. `clip_factors` are the fleet's."""
    sketches = inputs.sealed.sketches * clip_factors[:, None]
    workers, histories, allowances = inputs.sealed.workers, state.histories, state.standings.allowances
    _update_basis_digests(histories, inputs, group_size)
    references = _select_references(len(workers), inputs.round_number, secret)
    deviations, unit = _compute_deviations(sketches, inputs.sealed.step_fractions, references)
    averages, baselines = histories.averages[workers], histories.baselines[workers]
    averages += np.float32(FAST_RATE) * (deviations - averages)
    changes = deviations - baselines
    biases = compute_biases(changes, averages - baselines, references, group_size)
    limits = 1 + allowances[workers]
    scores = np.maximum((biases / limits[:, :-1]).max(axis=1), 1e-6)
    biases = np.column_stack([biases, 1 / np.square(np.maximum(clip_factors, 1 / MAX_CLIP_RATIO))])

    # Nothing is verified without an auditor, so a worker must not be able to make a change its usual behavior.
    rates = SLOW_RATE * inputs.has_auditor[workers]
    # The baseline does not follow a change that is far above the allowance, since that would hide the change.
    baselines += (rates * np.minimum(MAX_ALLOWANCE_RATIO / scores, 1)).astype(np.float32)[:, None] * changes
    max_biases = np.column_stack([MAX_ALLOWANCE_RATIO * limits[:, :-1], limits[:, -1]])  # Only audits widen a clip.
    allowances[workers] += rates[:, None] * (np.clip(biases, 1, max_biases) - limits)
    histories.averages[workers], histories.baselines[workers] = averages, baselines
    rows = changes, averages - baselines
    resemblances = np.maximum(*(_compute_resemblances(values, state.signature) for values in rows))
    own_clip_factors = np.minimum(clip_factors * np.sqrt(limits[:, -1]), 1)
    return Scores(scores, biases, own_clip_factors, resemblances, changes, unit)
