import numpy as np
import pytest

from benchmarks.accuracy import run_once
from benchmarks.simulation.cluster import Attack
from benchmarks.simulation.peer_cluster import PeerSimulation
from benchmarks.simulation.problem import Scenario, create_problem
from benchmarks.time_to_accuracy import RoundCount, format_times, interpolate_round_count


@pytest.mark.parametrize(
    ("gaps", "expected"),
    [
        ({100: 1.5, 400: 0.5}, (200, "")),
        ({25: 0.9, 100: 1.5, 400: 0.5}, (200, "")),
        ({100: 2.0, 400: 1.1}, (400, ">")),
        ({100: 0.9, 400: 0.5}, (100, "<")),
    ],
)
def test_round_count_is_interpolated_after_the_last_miss_or_marked_as_a_bound(gaps, expected):
    assert interpolate_round_count(gaps) == expected


def test_each_system_gets_its_fastest_local_step_count():
    counts = {("pullpush", "skewed", 50): RoundCount(300), ("pullpush", "skewed", 100): RoundCount(100)}
    counts |= {("diloco", "skewed", 50): RoundCount(1), ("diloco", "skewed", 500): RoundCount(60, ">")}
    systems = [["ours", "pullpush", "120", "2", "3", "14"], ["peer", "diloco", "60", "nan", "6", "20"]]
    assert format_times(counts, systems, "skewed").splitlines()[2:] == [
        "| ours | 100 | 100 | 5.00 | 10.00 | 1.00 | 1.00 |",
        "| peer | 500 | >60 | >20.00 | >20.00 | >4.00 | >2.00 |",
    ]


def test_shuffled_shards_are_equal_and_keep_every_label():
    skewed, shuffled = (
        create_problem(Scenario(task="long-tail", worker_count=8, is_shuffled=value)).count_classes()
        for value in (False, True)
    )
    assert (shuffled.sum(axis=0) == skewed.sum(axis=0)).all() and np.ptp(shuffled.sum(axis=1)) <= 1
    assert np.allclose(shuffled, shuffled.mean(axis=0), rtol=0.15)


def test_periodic_averaging_commits_the_weighted_mean_of_the_workers_models_and_buffers():
    class Recorder(Attack):
        def corrupt_uploads(self, simulation, uploads):
            self.models, self.buffers = [state.local.copy() for state in simulation.states], uploads.statistics.copy()

    simulation = PeerSimulation(Scenario(task="cnn", worker_count=4, round_count=5, local_steps=5), 1, 0)
    simulation.attack = recorder = Recorder()
    sizes = simulation.problem.count_classes().sum(axis=1)
    for _ in range(3):
        simulation.run_round()
        np.testing.assert_allclose(simulation.model, np.average(recorder.models, 0, sizes), atol=1e-6)
        np.testing.assert_allclose(simulation.statistics, np.average(recorder.buffers, 0, sizes), atol=1e-6)


@pytest.mark.parametrize("options", [{"is_baseline": True}, {}], ids=["baseline", "audited"])
def test_later_night_continues_from_the_previous_model(options):
    scenario = {"worker_count": 4, "concentration": 100, "round_count": 10, "local_steps": 10, "night_count": 2}
    curve = run_once(scenario | options)["curve"]
    assert len(curve) == 20 and curve[10] > (curve[0] + curve[9]) / 2
