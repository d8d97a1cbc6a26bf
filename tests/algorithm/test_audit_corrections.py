"""The leader's sketch of each drift correction, against real ConsensusStates."""

import numpy as np
import pytest

from harness.audit_fleet import SECRET
from pullpush.algorithm.audit.corrections import apply_aggregate_sketch, measure_correction_error
from pullpush.algorithm.audit.inputs import AuditInputs
from pullpush.algorithm.audit.picks import assign_audit
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.state import create_state
from pullpush.algorithm.audit.weights import weigh_round
from pullpush.algorithm.codec import compute_weighted_sum, decode, encode, get_encoded_size
from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.rules.interface import RuleInputs
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.shard_weights import compute_gain_factors, compute_shard_weights
from pullpush.algorithm.sketch import Projection
from pullpush.algorithm.sum_encoding import RESIDUAL_BITS, encode_with_feedback

BLOCK_TENSORS = np.repeat(np.arange(3), [6, 1, 3])


def compute_rates(round_number):
    """Returns a rate per tensor: a warm-up and a collapse; a frozen start; and sudden drops and restarts."""
    first_rate = min(round_number / 10, 1) * 0.7 ** max(round_number - 40, 0)
    return np.array([first_rate, 0.1 * (round_number > 15), 0.01 ** (round_number // 12 % 2)])


def measure_errors(
    bits, *, forged_round=None, idle_round_count=0, site_count=0, unreported_rounds=(), worker_count=12, seed=0
):
    """Returns each audited worker's error by round. Workers miss rounds, reset and stop early at random."""
    generator, shard_sizes = np.random.default_rng(seed), np.linspace(1, 3, worker_count)
    settings = AlgorithmSettings(upload_bits=bits[0], download_bits=bits[1])
    settings = resolve_settings(settings, worker_count=worker_count, round_count=1500, local_steps=100)
    policy = AuditPolicy(suspect_score=1e30, suspect_share=0.0)
    workers = [ConsensusState(settings, BLOCK_TENSORS, gain) for gain in compute_gain_factors(settings, shard_sizes)]
    projection, state = Projection(1, BLOCK_TENSORS), create_state(worker_count, 3)
    model = np.zeros(len(BLOCK_TENSORS) * BLOCK_SIZE, np.float32)
    residual = np.zeros(get_encoded_size(len(model), RESIDUAL_BITS), np.uint8)
    site_residuals = [residual.copy() for _ in range(site_count)]
    biases = generator.standard_t(3, (worker_count, len(model)))
    is_reset, spread, errors, corrections = np.ones(worker_count, bool), 0.0, {}, {}
    for number in range(1, 61):
        sealed = np.flatnonzero((generator.random(worker_count) > 0.2) | (np.arange(worker_count) == 0))
        fractions = generator.choice([1, 1, 0.3], worker_count)
        rate_sums = np.outer(fractions * np.linspace(1, 2, worker_count), compute_rates(number)).astype(np.float32)
        payloads = []
        for index, worker in enumerate(workers):
            if index and generator.random() < 0.02:
                worker.reset()
                is_reset[index] = True
            worker.begin_round(model, spread)
            if index in sealed:
                gradient = biases[index] + generator.standard_t(3, len(model))
                if index == 0 or number > idle_round_count:
                    rates = np.repeat(rate_sums[index, BLOCK_TENSORS], BLOCK_SIZE)
                    worker.local += rates * (gradient + worker.correction)
                worker.record_work(rate_sums[index], fractions[index])
                payloads.append(worker.encode_update())
        measurements = [
            np.array(rows) for rows in zip(*(projection.measure(p, bits[0]) for p in payloads), strict=True)
        ]
        rule_inputs = RuleInputs(
            workers=sealed,
            worker_count=worker_count,
            sketches=measurements[0].astype(np.float64),
            squared_norms=measurements[1],
            tensor_sketches=measurements[2],
            shard_weights=compute_shard_weights(settings, shard_sizes)[sealed],
            step_fractions=fractions[sealed],
            max_filtered_count=0,
        )
        inputs = AuditInputs(
            round_number=number,
            sealed=rule_inputs,
            rate_sums=rate_sums[sealed].astype(np.float64),
            is_reset=is_reset[sealed],
            shard_sizes=shard_sizes,
            is_in_use=np.ones(worker_count, bool),
            has_auditor=np.ones(worker_count, bool),
            schedule_round=number,
            round_count=1500,
        )
        audited_round = weigh_round(state, inputs, settings, policy, SECRET)
        state, spread, is_reset[sealed] = audited_round.state, audited_round.result.spread, False
        weights = audited_round.result.weights[:, BLOCK_TENSORS]
        update = model.copy() if site_count else compute_weighted_sum(payloads, bits[0], weights, model.copy())
        for site, site_residual in enumerate(site_residuals):
            if len(rows := np.flatnonzero(sealed % site_count == site)):
                total = compute_weighted_sum([payloads[row] for row in rows], bits[0], weights[rows], model.copy())
                decode(encode_with_feedback(total, bits[1], site_residual, site_residual), bits[1], total)
                update += total
        if settings.has_sum_feedback:
            decode(encode_with_feedback(update, bits[1], residual, residual, number), bits[1], update)
        else:
            decode(encode(update, bits[1], "peak", dither_seed=number), bits[1], update)
        tensor_sketches = projection.measure(update.view(np.uint8), 32)[2]
        state = apply_aggregate_sketch(state, tensor_sketches * (np.nan if number in unreported_rounds else 1))
        for index in sealed:
            workers[index].absorb_aggregate(update, model)
            if (index, number) == (0, forged_round):
                workers[0].correction[: 6 * BLOCK_SIZE] += 0.5 * spread / np.sqrt(6 * BLOCK_SIZE)
            payload = encode(workers[index].compute_implied_correction(), 32)
            corrections[index, number] = projection.measure(payload, 32)[2]

        picked_state = state
        while (assignment := assign_audit(picked_state, np.ones(worker_count, bool), policy, SECRET))[1] is not None:
            picked_state = assignment[0]
        for audit in picked_state.running_audits.values():
            key = audit.worker, audit.rounds[-1]
            errors[key] = measure_correction_error(audit, corrections[key])
    return errors


@pytest.mark.parametrize("bits", [(4, 8), (4, 4), (4, 3), (8, 8), (32, 32)])
def test_honest_corrections_stay_within_the_tolerance(bits):
    errors = measure_errors(bits)
    assert len(errors) > 500
    assert max(errors.values()) < (1e-3 if bits == (32, 32) else 0.7)


@pytest.mark.parametrize("download_bits", [3, 4, 8])
def test_rounding_of_the_site_sums_and_of_the_aggregate_adds_no_error(download_bits):
    """WRONG-501. With exact uploads, that rounding would be the only cause of an error."""
    assert max(measure_errors((32, download_bits), site_count=4).values()) < 1e-3


@pytest.mark.parametrize("unreported_rounds", [(20,), (12, 36, 50), range(61)])
def test_honest_corrections_pass_after_rounds_without_a_sketch_of_the_aggregate(unreported_rounds):
    assert max(measure_errors((32, 3), site_count=4, unreported_rounds=unreported_rounds).values()) < 0.5


@pytest.mark.parametrize("bits", [(4, 8), (32, 32)])
def test_honest_correction_passes_in_a_round_whose_spread_is_zero(bits):
    """Most updates are zero if their workers have just been reset, and spend a short round on calibrating BatchNorm."""
    assert max(measure_errors(bits, idle_round_count=3).values()) < 0.7


@pytest.mark.parametrize("download_bits", [3, 8])
def test_forged_correction_of_half_a_spread_fails_in_later_rounds(download_bits):
    errors = measure_errors((4, download_bits), forged_round=25, site_count=4)
    assert errors[0, 24] < 0.7
    assert min(errors[0, number] for number in range(25, 35)) > 1
