"""A scheduler of the wrong length or unit is refused, also as a part of another."""

import contextlib
import math

import pytest
import torch
from torch.optim import lr_scheduler as schedulers

from harness.torch_training import create_classifier, start_cluster
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.worker.torch.run_length import RunLength
from pullpush.worker.torch.schedule_checks import select_unit


def create_optimizer():
    return torch.optim.SGD([torch.zeros(1)], lr=0.1, momentum=0.9)


def create_sequence(optimizer, length, warm_up_length=None):
    warm_up_length = warm_up_length or length // 10
    warm_up = schedulers.LinearLR(optimizer, 0.01, total_iters=warm_up_length)
    cosine = schedulers.CosineAnnealingLR(optimizer, length - warm_up_length)
    return schedulers.SequentialLR(optimizer, [warm_up, cosine], [warm_up_length])


def create_chain(optimizer, length):
    warm_up = schedulers.LinearLR(optimizer, 0.01, total_iters=5)
    return schedulers.ChainedScheduler([warm_up, schedulers.CosineAnnealingLR(optimizer, length)])


def create_nested_sequence(optimizer, length):
    parts = [schedulers.ConstantLR(optimizer, total_iters=2), create_sequence(optimizer, length - 2)]
    return schedulers.SequentialLR(optimizer, parts, [2])


def create_linear_function(optimizer, length):
    return schedulers.LambdaLR(optimizer, lambda step: max(0, min(10 * step / length, 1 - step / length)))


WITH_LENGTH = {
    "cosine": schedulers.CosineAnnealingLR,
    "one-cycle": lambda optimizer, length: schedulers.OneCycleLR(optimizer, 0.1, total_steps=length),
    "polynomial": schedulers.PolynomialLR,
    "linear": lambda optimizer, length: schedulers.LinearLR(optimizer, 1, 0, length),
    "sequential": create_sequence,
    "chained": create_chain,
    "nested": create_nested_sequence,
}


@pytest.mark.parametrize("name", [*WITH_LENGTH, "function"])
@pytest.mark.parametrize(("length", "expected_unit"), [(100, None), (5000, "step")])
def test_length_in_steps_selects_the_unit(name, length, expected_unit):
    scheduler = WITH_LENGTH.get(name, create_linear_function)(create_optimizer(), length)
    assert select_unit(scheduler, None, RunLength(100, 50)) == expected_unit


@pytest.mark.parametrize("local_steps", [3, 51, 401])
def test_periodic_function_sized_in_rounds_does_not_select_steps(local_steps):
    scheduler = schedulers.LambdaLR(create_optimizer(), lambda position: (1 + math.cos(math.pi * position / 100)) / 2)
    assert select_unit(scheduler, None, RunLength(100, local_steps)) is None


@pytest.mark.parametrize("name", WITH_LENGTH)
@pytest.mark.parametrize(("length", "unit"), [(50, None), (400, None), (20_000, None), (100, "step"), (5000, "round")])
def test_wrong_length_is_refused(name, length, unit):
    with pytest.raises(ConfigError, match="but the run has"):
        select_unit(WITH_LENGTH[name](create_optimizer(), length), unit, RunLength(100, 50))


def create_cosine_with_floor(optimizer, length):
    parts = [schedulers.CosineAnnealingLR(optimizer, length), schedulers.ConstantLR(optimizer, 0.01, 10**9)]
    return schedulers.SequentialLR(optimizer, parts, [900])


@pytest.mark.parametrize(
    ("create_scheduler", "message"),
    [
        (lambda optimizer: create_sequence(optimizer, 9000, 2000), "last phase of SequentialLR starts at 2,000"),
        (lambda optimizer: create_cosine_with_floor(optimizer, 90), "ends at 90, before the next phase starts at 900"),
        (lambda optimizer: schedulers.LinearLR(optimizer, total_iters=5000), "warm-up of LinearLR ends at 5,000"),
        (lambda optimizer: schedulers.CyclicLR(optimizer, 0, 1), "warm-up of CyclicLR ends at 2,000"),
        (lambda optimizer: schedulers.CosineAnnealingWarmRestarts(optimizer, 5000), "first period .* at 5,000"),
        (lambda optimizer: schedulers.MultiStepLR(optimizer, [32_000, 48_000]), "first period .* at 32,000"),
        (lambda optimizer: schedulers.MultiStepLR(optimizer, [30, 60]), "multiplied the rate by 0.01 at 100"),
        (lambda optimizer: schedulers.StepLR(optimizer, 30), "multiplied the rate by 0.001 at 100"),
        (lambda optimizer: schedulers.ExponentialLR(optimizer, 0.9), "multiplied the rate by 2.7e-05 at 100"),
        (lambda optimizer: create_linear_function(optimizer, 300), r"factor is 0 from about \d+ on"),
        (lambda optimizer: create_linear_function(optimizer, 50_000), "warm-up has not ended"),
        (lambda optimizer: schedulers.LambdaLR(optimizer, lambda step: 1 - step / 500), r"factor is -\S+ at 50\d"),
    ],
)
def test_schedule_that_changes_too_early_or_too_late_is_refused(create_scheduler, message):
    with pytest.raises(ConfigError, match=f"{message}.*but the run has 1,000 rounds"):
        select_unit(create_scheduler(create_optimizer()), "round", RunLength(1000, 50))


@pytest.mark.parametrize(
    "create_scheduler",
    [
        lambda optimizer: create_sequence(optimizer, 1100, 100),
        lambda optimizer: create_cosine_with_floor(optimizer, 900),
        lambda optimizer: schedulers.CosineAnnealingLR(optimizer, 999),
        lambda optimizer: schedulers.LinearLR(optimizer, 1, 0.1, total_iters=300),
        lambda optimizer: schedulers.CyclicLR(optimizer, 0, 1, step_size_up=5),
        lambda optimizer: schedulers.CosineAnnealingWarmRestarts(optimizer, 10, 2),
        lambda optimizer: schedulers.MultiStepLR(optimizer, [500, 750, 1200]),
        lambda optimizer: schedulers.StepLR(optimizer, 300),
        lambda optimizer: schedulers.ExponentialLR(optimizer, 0.99),
        lambda optimizer: schedulers.LambdaLR(optimizer, lambda step: min(step / 100, 1)),
        lambda optimizer: schedulers.LambdaLR(optimizer, ([1.0] * 1000).__getitem__),
    ],
)
def test_ordinary_schedule_is_accepted(create_scheduler):
    assert select_unit(create_scheduler(create_optimizer()), None, RunLength(1000, 50)) is None
    assert select_unit(create_scheduler(create_optimizer()), "round", RunLength(1000, 50)) == "round"


def test_scheduler_is_refused_in_the_launchers_first_run_of_the_script(tmp_path, monkeypatch):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with start_cluster(tmp_path, model, rounds=10, local_steps=5) as cluster:
        monkeypatch.setenv("PULLPUSH_INITIAL_MODEL_OUTPUT", str(tmp_path / "captured.safetensors"))
        with pytest.raises(ConfigError, match="length is 1,000"):
            Worker(model, optimizer, cluster.config.path, scheduler=create_chain(optimizer, 1000), index=0)
    assert not (tmp_path / "captured.safetensors").exists()


class FormulaScheduler(schedulers.LRScheduler):
    def __init__(self, optimizer, function):
        self.function = function
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * self.function(self.last_epoch) for rate in self.base_lrs]


@pytest.mark.parametrize("scheduler_class", [schedulers.LambdaLR, FormulaScheduler])
@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda step: min(step / 20, (1 + math.cos(math.pi * step / 16_000)) / 2), r"decay ends at about 1[56],"),
        (lambda step: max(0.1, 1 - step / 4000), "decay ends at about 3,6"),
        (lambda step: 0.1 ** (step // 3000), "decay begins at about 3,0"),
        (lambda step: 0.1 ** (step // 30), "decay has multiplied the rate by 0.001 at 100"),
        (lambda step: (1 + math.cos(math.pi * step / 1400)) / 2, None),
        (lambda step: 1 - step / 1000, None),
        (lambda step: min(step / 600, (600 / (step + 1)) ** 0.5), None),
        (lambda step: 0.9995**step, None),
        (lambda step: 0.1 ** ((step >= 500) + (step >= 5000)), None),
        (lambda step: 1 - step % 100 / 100, None),
    ],
)
def test_schedule_is_judged_by_its_values(scheduler_class, function, message):
    """WRONG-1058"""
    with pytest.raises(ConfigError, match=message) if message else contextlib.nullcontext():
        select_unit(scheduler_class(create_optimizer(), function), "step", RunLength(20, 50))


class OwnStepScheduler(schedulers.LRScheduler):
    def __init__(self, optimizer, length, dataset=None):
        self.length, self.dataset = length, dataset
        super().__init__(optimizer)

    def step(self):
        self.last_epoch += 1
        if self.dataset is not None:
            self.dataset.position = self.last_epoch
        for group in self.optimizer.param_groups:
            group["lr"] = group["initial_lr"] * (1 + math.cos(math.pi * self.last_epoch / self.length)) / 2


@pytest.mark.parametrize("dataset", [None, torch.utils.data.Dataset()])
def test_scheduler_with_its_own_step_is_judged_by_its_values(dataset):
    """WRONG-1058"""
    optimizer = create_optimizer()
    rate, scheduler = optimizer.param_groups[0]["lr"], OwnStepScheduler(optimizer, 20, dataset)
    assert select_unit(scheduler, "round", RunLength(20, 50)) == "round"
    assert scheduler.last_epoch == 0 and optimizer.param_groups[0]["lr"] == rate
    assert dataset is None or dataset.position == 0
    with pytest.raises(ConfigError, match=r"decay ends at about 3[12]"):
        select_unit(OwnStepScheduler(optimizer, 320, dataset), "round", RunLength(20, 50))


def test_recursive_formula_without_an_end_is_accepted():
    for get_factor in lambda _: 0.999, lambda step: (step / (step + 1)) ** 0.1:
        assert select_unit(schedulers.MultiplicativeLR(create_optimizer(), get_factor), "step", RunLength(20, 50))


def test_recursive_formula_of_the_wrong_length_is_refused():
    """WRONG-1058"""
    scheduler = schedulers.MultiplicativeLR(create_optimizer(), lambda step: 0.1 if step % 16_000 == 0 else 1)
    with pytest.raises(ConfigError):
        select_unit(scheduler, "step", RunLength(20, 50))
