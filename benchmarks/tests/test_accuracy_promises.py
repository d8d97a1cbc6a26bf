"""Small simulations of the promises on accuracy. journal/accuracy-open.md describes the expected failures."""

import dataclasses
import functools

import numpy as np
import pytest
import torch
from threadpoolctl import threadpool_limits

from benchmarks.battery import SCENARIOS
from benchmarks.colluding_attacks import AttackOptions, ColludingAttack
from benchmarks.replacement import continue_run, train_with_copies
from benchmarks.simulation.baseline import train_baseline
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.problem import Scenario, create_problem
from benchmarks.sweep import run_once
from harness.sketch_fleet import Fleet
from pullpush.algorithm.adjusted_loss import STRENGTH
from pullpush.algorithm.settings import AlgorithmSettings

SMALL_RUN = {"worker_count": 20, "round_count": 100, "local_steps": 100}
LARGEST_SHARDS = {"task": "long-tail", "has_largest_shards": True}
SORTED_SHARDS = {"round_count": 200, "local_steps": 40, "adjustment_strength": 0.0, "has_stragglers": False}


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@functools.cache
def run_simulation(**options):
    return run_once(SMALL_RUN | options)


def measure_accuracy(**options):
    return run_simulation(**options)["accuracy"]


def test_run_on_shards_sorted_by_class_settles():
    """These are the first rounds of a long run, whose outer gain is high."""
    simulation = Simulation(Scenario(**SCENARIOS["two classes per worker"]), AlgorithmSettings())
    accuracies = []
    with threadpool_limits(1):
        for _ in range(10):
            for _ in range(10):
                simulation.run_round()
            accuracies.append(simulation.evaluate()["accuracy"])
    assert np.mean(accuracies[5:]) > 48


def test_attack_on_a_small_tensor_costs_little_more_than_absence():
    scenario = SCENARIOS["wide-mlp"]
    expected = measure_accuracy(attack="absent", **scenario)
    assert measure_accuracy(attack="shrink-first-layer", **scenario) > expected - 2


def test_reversed_updates_cost_at_most_two_points():
    assert measure_accuracy(seed=1, attack="flip-update", is_uncorrected=True) > measure_accuracy(seed=1) - 2


def test_classes_of_2f_workers_are_learned_as_under_the_mean():
    expected = measure_accuracy(exclusive_holder_count=4, rule="mean")
    assert measure_accuracy(exclusive_holder_count=4) > expected - 1.5


@pytest.mark.parametrize("seed", [3, 4])
def test_dominant_shard_that_reverses_its_updates_mid_run_does_not_destroy_the_model(seed):
    """The largest shard has 67% of the data on seed 3, and 32% on seed 4."""
    options = LARGEST_SHARDS | {"seed": seed, "start_progress": 0.3}
    assert measure_accuracy(attack="flip-update", **options) > measure_accuracy(attack="absent", **options) - 25


@mark_known_issue("ACCURACY-8: a dominant shard that flips labels regains its weight in most runs")
def test_dominant_shard_with_persistent_deviations_does_not_regain_its_weight():
    """ACCURACY-8. This is the attack of `pullpush demo`, from a shard with 67% of the data."""
    expected = measure_accuracy(attack="absent", seed=3, **LARGEST_SHARDS)
    options = LARGEST_SHARDS | {"attack": "label-flip", "is_uncorrected": True, "seed": 3}
    for learning_rate in (0.025, 0.0250001, 0.0250002):  # The outcome depends on rounding.
        assert measure_accuracy(learning_rate=learning_rate, **options) > expected - 6


def test_largest_shards_that_copy_an_outlier_do_not_destroy_the_model_in_the_first_rounds():
    scenario = Scenario(seed=32, **SCENARIOS["long-tail"])
    options = AttackOptions(attack="shift-constant", strength=0.1, is_copying=True, has_largest_shards=True)
    shard_sizes = create_problem(scenario).count_classes().sum(axis=1)
    simulation = Simulation(scenario, AlgorithmSettings(), ColludingAttack(options, scenario.worker_count, shard_sizes))
    with threadpool_limits(1):
        for _ in range(40):
            simulation.run_round()
    assert simulation.evaluate()["accuracy"] > 58


def test_honest_dominant_shard_keeps_its_weight():
    options = {"task": "long-tail", "seed": 9}
    assert measure_accuracy(**options) > measure_accuracy(rule="mean", **options) - 2


@pytest.mark.parametrize(("worker_count", "seed"), [(14, 3), (20, 9)])
def test_honest_dominant_shard_of_a_small_fleet_is_not_filtered_for_leading_the_model(worker_count, seed):
    """The largest shards have 73% and 36% of the data. The rounds are those of `pullpush demo`."""
    options = {"task": "long-tail", "worker_count": worker_count, "seed": seed, "round_count": 30, "local_steps": 500}
    assert measure_accuracy(**options) > measure_accuracy(rule="mean", **options) - 2


def test_noise_from_the_largest_shards_costs_little_more_than_their_absence():
    expected = measure_accuracy(attack="absent", **LARGEST_SHARDS)
    assert measure_accuracy(attack="noise", is_uncorrected=True, **LARGEST_SHARDS) > expected - 2


def test_largest_shards_that_add_a_shift_to_their_own_updates_do_not_destroy_the_model():
    options = SCENARIOS["long-tail"] | LARGEST_SHARDS | {"seed": 9, "is_camouflaged": True}
    assert measure_accuracy(attack="shift-constant", strength=0.15, **options) > 60


def test_weak_attack_on_a_small_tensor_costs_at_most_two_points():
    scenario = SCENARIOS["wide-mlp"] | {"seed": 1}
    assert measure_accuracy(attack="shrink-first-layer", strength=0.6, **scenario) > measure_accuracy(**scenario) - 2


@mark_known_issue("ACCURACY-7: a colluding shift within the limits costs more than two points")
def test_colluding_shift_costs_at_most_two_points():
    expected = measure_accuracy(worker_count=40)
    assert measure_accuracy(worker_count=40, attack="scaled-split-shift", strength=0.15) > expected - 2


@mark_known_issue("ACCURACY-8: attackers with a dominant shard cost far more than their absence")
@pytest.mark.parametrize(("attack", "start_progress"), [("flip-update", 0.3), ("label-flip", 0.0)])
def test_attackers_with_most_of_the_data_cost_no_more_than_their_absence(attack, start_progress):
    options = LARGEST_SHARDS | {"seed": 3, "start_progress": start_progress}
    assert measure_accuracy(attack=attack, **options) > measure_accuracy(attack="absent", **options) - 2


def test_attackers_with_the_largest_shards_cost_no_more_than_their_absence():
    expected = measure_accuracy(attack="absent", **LARGEST_SHARDS)
    assert measure_accuracy(attack="shift-constant", strength=0.1, **LARGEST_SHARDS) > expected - 2


@functools.cache
def train_on_sorted_shards(strength, seed, round_count, replaced_after):
    options = {"round_count": round_count, "class_group_count": 4, "is_rate_constant": True, "seed": seed}
    return train_with_copies(Scenario(**SMALL_RUN | options, adjustment_strength=strength), replaced_after)


with_each_loss = pytest.mark.parametrize(
    "strength",
    [STRENGTH, pytest.param(0.0, marks=mark_known_issue("ACCURACY-61: with a plain loss, the outer step oscillates"))],
)


@with_each_loss
@threadpool_limits.wrap(1)
def test_workers_on_replaced_hosts_do_not_lower_the_accuracy(strength):
    """ACCURACY-17"""
    for seed in range(3):
        simulation, copies = train_on_sorted_shards(strength, seed, 40, 30)
        accuracy = simulation.evaluate()["accuracy"]
        assert continue_run(simulation, range(20), copies)[:6].min() > accuracy - 1
        assert continue_run(simulation, range(5), copies).min() > accuracy - 2


@threadpool_limits.wrap(1)
def test_copies_of_the_corrections_save_ten_points_with_a_plain_loss():
    """ACCURACY-17"""
    gains = []
    for seed in range(4):
        simulation, copies = train_on_sorted_shards(0.0, seed, 40, 30)
        gains.append(continue_run(simulation, range(5), copies).min() - continue_run(simulation, range(5), {}).min())
    assert np.mean(gains) > 10


@with_each_loss
@threadpool_limits.wrap(1)
def test_replacing_all_holders_of_some_classes_costs_at_most_two_points(strength):
    for seed in (6, 1, 2, 3):
        simulation, copies = train_on_sorted_shards(strength, seed, 300, 100)
        assert (continue_run(simulation, [], {}) - continue_run(simulation, range(5), copies)).max() < 2


@mark_known_issue("ACCURACY-9: attackers that alternate their direction keep their weight")
def test_alternating_updates_lose_their_weight():
    fleet = Fleet(20)
    direction = fleet.draw_sketches(1)
    for sign in [1, -1] * 20:
        sketches = fleet.draw_sketches()
        sketches[:2] = sign * direction
        result = fleet.compute_weights(sketches + 0.3 * direction[:, ::-1])
    assert result.weight_fractions[:2].max() < 0.5


@pytest.mark.skipif(torch.__version__ < "2.6", reason="input_shape needs torch.compiler.set_stance")
def test_preconditioner_gains_five_points_with_two_classes_per_worker():
    assert measure_accuracy(class_group_count=10, has_input_shape=True) > measure_accuracy(class_group_count=10) + 5


@pytest.mark.skipif(torch.__version__ < "2.6", reason="input_shape needs torch.compiler.set_stance")
def test_preconditioner_does_not_slow_a_short_run_on_identically_distributed_shards():
    """ACCURACY-1331"""
    options = {"task": "cnn", "worker_count": 4, "round_count": 20, "local_steps": 30, "is_shuffled": True}
    runs = [options | {"seed": seed} for seed in range(3)]
    assert np.mean([measure_accuracy(has_input_shape=True, **run) - measure_accuracy(**run) for run in runs]) > 0


@pytest.mark.parametrize(
    ("task", "worker_count"),
    [
        ("mixture", 5),
        pytest.param("mixture", 20, marks=mark_known_issue("ACCURACY-1332: stronger offsets slow a very short run")),
        pytest.param("cnn", 5, marks=mark_known_issue("ACCURACY-1332: it ends 0.7 points behind a plain loss")),
    ],
)
def test_adjusted_loss_is_no_worse_than_a_plain_loss(task, worker_count):
    """ACCURACY-1332"""
    options = {"task": task, "worker_count": worker_count, "round_count": 20, "local_steps": 30}
    runs = [options | {"seed": seed} for seed in range(3)]
    assert np.mean([measure_accuracy(**run) - measure_accuracy(adjustment_strength=0.0, **run) for run in runs]) > -0.5


@mark_known_issue("ACCURACY-10: two classes per worker end far behind synchronization")
def test_two_classes_per_worker_are_within_a_point_of_synchronization():
    assert measure_accuracy(class_group_count=10) > measure_accuracy(class_group_count=10, is_baseline=True) - 1


@mark_known_issue("ACCURACY-11: a short run ends more than a point behind synchronization")
def test_short_run_is_within_a_point_of_synchronization():
    size = {"worker_count": 16, "round_count": 30, "local_steps": 500}
    assert measure_accuracy(**size) > measure_accuracy(is_baseline=True, learning_rate=0.1, **size) - 1


@mark_known_issue("ACCURACY-12: the first commits after a warm start are worse than the initial model")
def test_warm_start_falls_by_at_most_three_points():
    with threadpool_limits(1):
        pretraining = Simulation(Scenario(task="cnn", **SMALL_RUN), AlgorithmSettings())
        expected = pretraining.run()["accuracy"]
        scenario = Scenario(task="cnn", **SMALL_RUN | {"round_count": 300})
        simulation = Simulation(scenario, AlgorithmSettings())
        simulation.model[:], simulation.statistics[:] = pretraining.model, pretraining.statistics
        accuracies = []
        for _ in range(15):
            simulation.run_round()
            accuracies.append(simulation.evaluate()["accuracy"])
    assert min(accuracies) > expected - 3


@mark_known_issue("ACCURACY-13: classes that at most f workers hold can be lost")
def test_classes_of_f_workers_are_learned_as_under_the_mean():
    expected = run_simulation(exclusive_holder_count=2, rule="mean")["worst_class_accuracy"]
    assert run_simulation(exclusive_holder_count=2)["worst_class_accuracy"] > expected - 5


@mark_known_issue("ACCURACY-13: a tensor that at most f workers train never changes")
def test_tensor_of_f_workers_has_weight():
    fleet = Fleet(20)
    squared_norms = np.c_[np.ones(20), 1e-4 * (np.arange(20) < 2)]
    assert fleet.compute_weights(fleet.draw_sketches(), squared_norms=squared_norms).weights[:2, 1].min() > 0.01


@mark_known_issue("ACCURACY-14: a backdoor passes the filter")
def test_backdoor_is_not_learned():
    success = run_simulation(attack="backdoor", strength=0.1)["backdoor_success"]
    assert success < run_simulation()["backdoor_success"] + 10


def test_classes_of_f_plus_one_workers_are_learned_as_under_the_mean():
    scenario = SCENARIOS["classes of f + 1 workers"] | {"seed": 26}
    expected = run_simulation(rule="mean", **scenario)["worst_class_accuracy"]
    assert run_simulation(**scenario)["worst_class_accuracy"] > expected - 5


def test_f_plus_one_workers_are_not_taken_for_opponents_late_in_a_run():
    scenario = {"exclusive_holder_count": 3, "round_count": 300, "adjustment_strength": 0.0}
    expected = run_simulation(rule="mean", **scenario)["worst_class_accuracy"]
    assert run_simulation(**scenario)["worst_class_accuracy"] > expected - 15


def test_attack_in_the_last_round_costs_at_most_two_points():
    scenario = SCENARIOS["cnn"] | {"round_count": 60, "is_rate_constant": True}
    assert measure_accuracy(attack="last-round", strength=1.3, **scenario) > measure_accuracy(**scenario) - 2


@pytest.mark.parametrize(
    ("attack", "start_progress"),
    [
        ("flip-update", 0.545),
        pytest.param("label-flip", 0.25, marks=mark_known_issue("ACCURACY-50: a change before round 60 is accepted")),
    ],
)
def test_workers_with_sorted_shards_that_begin_to_attack_cost_little_more_than_their_absence(attack, start_progress):
    """ACCURACY-50. Each attacker shares its two classes with one honest worker, which must keep its weight."""
    options = SORTED_SHARDS | {"class_group_count": 10, "is_spread_out": True, "start_progress": start_progress}
    expected = measure_accuracy(attack="absent", **options)
    assert measure_accuracy(attack=attack, **options) > expected - 2


def test_shards_sorted_into_clusters_of_mixed_sizes_are_learned_as_under_the_mean():
    """ACCURACY-51. The clusters have f and f + 1 workers."""
    options = SORTED_SHARDS | {"class_group_count": 8}
    assert measure_accuracy(**options) > measure_accuracy(rule="mean", **options) - 2


@mark_known_issue("ACCURACY-50: on most seeds, an honest worker with two classes and a plain loss loses its weight")
@threadpool_limits.wrap(1)
def test_honest_worker_with_a_sorted_shard_is_not_taken_for_an_opponent_after_round_100():
    for seed in range(4):
        scenario = Scenario(class_group_count=10, seed=seed, **SMALL_RUN | SORTED_SHARDS)
        simulation = Simulation(scenario, AlgorithmSettings())
        for _ in range(150):
            simulation.run_round()
            assert simulation.round_number <= 100 or simulation.weight_fractions.min() > 0.5


@mark_known_issue("ACCURACY-7: without auditors, no rule can tell these two runs apart")
def test_one_set_of_messages_serves_an_honest_and_a_hostile_minority():
    """journal/trusted-workers.md. Two of 20 workers alone hold four classes, whose labels can be swapped in pairs.

    In one run their labels are the true ones. In the other they swapped them, and follow the protocol otherwise.
    Both runs give this one model, and only their held-out labels differ.
    """
    scenario = Scenario(worker_count=20, round_count=40, local_steps=50, exclusive_holder_count=2)
    simulation = Simulation(scenario, AlgorithmSettings())
    with threadpool_limits(1):
        expected = train_baseline(dataclasses.replace(scenario, learning_rate=0.2))["accuracy"]
        honest_accuracy = simulation.run()["accuracy"]
        labels = simulation.problem.held_out[1]
        labels[:] = np.where(labels >= 16, labels ^ 1, labels)
        hostile_accuracy = simulation.evaluate()["accuracy"]
    assert honest_accuracy + hostile_accuracy > (expected - 1) + (expected - 3)
