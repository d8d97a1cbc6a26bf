"""A worker whose schedule differs from the others' is refused, and no tolerated number of claims stops another."""

from types import SimpleNamespace

import pytest
import torch
from torch.optim import lr_scheduler as schedulers

from harness.torch_training import create_batches, create_classifier, run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.server.coordinator.schedule_votes import find_outvoted_workers
from pullpush.worker.torch.schedule import Schedule


def create_sequence(optimizer, length):
    parts = [schedulers.LinearLR(optimizer, total_iters=5), schedulers.CosineAnnealingLR(optimizer, length - 5)]
    return schedulers.SequentialLR(optimizer, parts, [5])


@pytest.mark.parametrize(
    "create_scheduler",
    [
        schedulers.CosineAnnealingLR,
        create_sequence,
        lambda optimizer, length: schedulers.OneCycleLR(optimizer, optimizer.defaults["lr"], total_steps=length),
        lambda optimizer, length: schedulers.MultiStepLR(optimizer, [length // 2]),
        lambda optimizer, length: schedulers.ExponentialLR(optimizer, 1 - 1 / length),
        lambda optimizer, length: lambda position: 1 - position / length,
    ],
)
def test_digest_of_round_2_depends_on_the_length(create_scheduler):
    def compute_digest(rate, length):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=rate, momentum=0.9)
        schedule = Schedule(optimizer, create_scheduler(optimizer, length), "round", rounds=100, local_steps=5)
        schedule.begin_round(1)
        return schedule.compute_digest()

    assert compute_digest(0.1, 100) == compute_digest(0.1, 100) != compute_digest(0.1, 110)


@pytest.mark.parametrize(
    ("digests", "worker_count", "quorum", "expected"),
    [
        ("aab", 3, 2, {2}),
        ("abc", 3, 2, {0, 1, 2}),
        ("ab", 3, 2, set()),
        ("ab", 2, 2, {0, 1}),
        ("a  ", 3, 3, set()),
        ("aaaabbbb", 40, 8, set()),
        ("aaaabcde", 40, 8, {4, 5, 6, 7}),
        ("aaaaabbbb", 40, 8, {5, 6, 7, 8}),
    ],
)
def test_outvoted_workers(digests, worker_count, quorum, expected):
    config = SimpleNamespace(worker_count=worker_count, quorum=quorum, byzantine_count=worker_count // 10)
    assert find_outvoted_workers(dict(enumerate(map(str.strip, digests))), config) == expected


def test_workers_with_other_initial_rates_and_one_floor_are_not_compared():
    """HANG-69"""
    digests = {}
    for index, rate in enumerate([0.1, 0.1, 0.2, 0.2, 0.4]):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=rate)
        schedule = Schedule(optimizer, schedulers.CosineAnnealingLR(optimizer, 10, eta_min=1e-3), "round", 10, 5)
        schedule.begin_round(5)
        digests[index] = schedule.compute_digest()
    assert not find_outvoted_workers(digests, SimpleNamespace(worker_count=5, quorum=5, byzantine_count=0))


def test_worker_whose_schedule_differs_from_the_majority_is_refused_after_two_rounds(tmp_path):
    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
        scheduler = schedulers.MultiStepLR(optimizer, [9 if index == 0 else 7])
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=index) as worker:
            try:
                for batch in worker.iterate(create_batches(index)):
                    if worker.round.number == 3:
                        return "accepted"
                    take_step(model, optimizer, batch)
            except ConfigError as error:
                return str(error)

    with start_cluster(tmp_path, create_classifier(), worker_count=3, rounds=10, local_steps=2) as cluster:
        refusal, *others = run_workers(train_worker, 3)
    assert "schedule of worker 0 differs from that of other workers in round 2" in refusal
    assert others == ["accepted", "accepted"]


def test_worker_with_another_initial_rate_and_another_length_is_outvoted():
    digests = {}
    for index, (rate, length) in enumerate([(0.1, 100), (0.1, 100), (0.2, 110)]):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=rate)
        schedule = Schedule(optimizer, schedulers.CosineAnnealingLR(optimizer, length), "round", 100, 5)
        schedule.begin_round(5)
        digests[index] = schedule.compute_digest()
    assert find_outvoted_workers(digests, SimpleNamespace(worker_count=3, quorum=3, byzantine_count=0)) == {2}


@pytest.mark.parametrize("defaults", [{}, {"lr": None}])
def test_optimizer_without_a_learning_rate_has_a_digest(defaults):
    """HANG-105"""
    schedule = Schedule(torch.optim.Optimizer([torch.zeros(1)], defaults), None, None, 10, 5)
    schedule.begin_round(0)
    assert len(schedule.compute_digest()) == 16


def test_digest_without_lengths_is_not_compared_with_those_that_have_them():
    digests = {0: "aaaaaa:bbbbbbbbb", 1: "aaaa:bbbbbb|cccc", 2: "aaaa:bbbbbb|cccc"}
    assert not find_outvoted_workers(digests, SimpleNamespace(worker_count=3, quorum=3, byzantine_count=0))


def test_worker_with_another_initial_rate_and_another_function_is_outvoted():
    """WRONG-12"""
    digests = {}
    for index, (rate, length) in enumerate([(0.1, 100), (0.1, 100), (0.2, 110)]):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=rate)
        schedule = Schedule(optimizer, lambda position, length=length: 1 - position / length, "round", 100, 5)
        schedule.begin_round(5)
        digests[index] = schedule.compute_digest()
    assert find_outvoted_workers(digests, SimpleNamespace(worker_count=3, quorum=3, byzantine_count=0)) == {2}


class LinearDecay(schedulers.LRScheduler):
    def __init__(self, optimizer, length):
        self.length = length
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * (1 - self.last_epoch / self.length) for rate in self.base_lrs]


def create_function_phase(optimizer, value):
    warm_up = schedulers.ConstantLR(optimizer, 0.5, 50)
    decay = schedulers.LambdaLR(optimizer, lambda step: 1 - step / (value - 50))
    return schedulers.SequentialLR(optimizer, [warm_up, decay], [50])


SCHEDULE_FAMILIES = {
    "one late round": lambda optimizer, value: lambda position: 0.5 if position == value - 31 else 1,
    "step": lambda optimizer, value: schedulers.StepLR(optimizer, 50, gamma=10 / value),
    "exponential": lambda optimizer, value: schedulers.ExponentialLR(optimizer, 1 - 1 / value),
    "polynomial": lambda optimizer, value: schedulers.PolynomialLR(optimizer, 100, power=value / 100),
    "linear": lambda optimizer, value: schedulers.LinearLR(optimizer, 1, 1 / value, 100),
    "multiplicative": lambda optimizer, value: schedulers.MultiplicativeLR(
        optimizer, lambda step: 1 - 1 / step / value
    ),
    "one-cycle": lambda optimizer, value: schedulers.OneCycleLR(
        optimizer, float(optimizer.defaults["lr"]), 100, pct_start=30 / value
    ),
    "cyclic": lambda optimizer, value: schedulers.CyclicLR(
        optimizer, float(optimizer.defaults["lr"]) / value, float(optimizer.defaults["lr"]), 10
    ),
    "cyclic with a function": lambda optimizer, value: schedulers.CyclicLR(
        optimizer, 0, float(optimizer.defaults["lr"]), 10, scale_fn=lambda cycle: 1 - cycle / value
    ),
    "function in a phase": create_function_phase,
    "own class": LinearDecay,
}


@pytest.mark.parametrize("rate_type", [float, torch.tensor])
@pytest.mark.parametrize("name", SCHEDULE_FAMILIES)
def test_only_the_worker_with_other_factors_is_outvoted_whatever_the_initial_rates(name, rate_type):
    """WRONG-12"""
    digests = {}
    for index, (rate, value) in enumerate([(0.1, 100), (0.3, 100), (0.007, 100), (0.2, 110)]):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=rate_type(rate), momentum=0.9)
        schedule = Schedule(optimizer, SCHEDULE_FAMILIES[name](optimizer, value), "round", 100, 5)
        schedule.begin_round(1 if name == "own class" else 0)
        digests[index] = schedule.compute_digest()
    assert find_outvoted_workers(digests, SimpleNamespace(worker_count=4, quorum=4, byzantine_count=0)) == {3}
