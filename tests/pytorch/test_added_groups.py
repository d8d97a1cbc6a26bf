"""WRONG-244: a parameter group that the loop adds has the same rates after a restart or a repeated round."""

import math

import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import Worker

LOCAL_STEPS = 3
FIRST_STEP = 4


def train_until(
    cluster, rates, *, rate=0.01, stop_step=None, nan_step=None, is_function=False, is_relative=False, unit="step"
):
    """Stores the added group's rate in `rates`, by the run's step."""
    model = nn.Linear(1, 1)
    optimizer = torch.optim.SGD([model.weight], 0.1)
    scheduler = (lambda count: 0.9**count) if is_function else torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, scheduler_unit=unit, index=0) as worker:
        for index, _ in enumerate(worker.iterate([None])):
            step = (worker.round.number - 1) * LOCAL_STEPS + worker.step_count
            if step == stop_step:
                break
            if step >= FIRST_STEP and len(optimizer.param_groups) == 1:
                rate = optimizer.param_groups[0]["lr"] / 10 if is_relative else rate
                optimizer.add_param_group({"params": [model.bias], "lr": rate})
            model.zero_grad()
            model(torch.tensor([math.nan if index == nan_step else 1.0])).backward()
            optimizer.step()
            if step >= FIRST_STEP:
                rates[step] = optimizer.param_groups[1]["lr"]


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, nn.Linear(1, 1), rounds=5, local_steps=LOCAL_STEPS, algorithm=PLAIN_AVERAGE) as result:
        yield result


def assert_rates(rates, origin, steps_per_decay=1):
    steps = range(FIRST_STEP, 5 * LOCAL_STEPS)
    expected = {step: 0.01 * 0.9 ** (step // steps_per_decay - origin // steps_per_decay) for step in steps}
    assert rates == pytest.approx(expected)


@pytest.mark.parametrize("unit", ["round", "step"])
@pytest.mark.parametrize("options", [{}, {"is_relative": True}, {"is_function": True}], ids=str)
def test_added_group_keeps_its_rates_after_a_repeated_round_and_a_restart(cluster, options, unit):
    rates = {}
    train_until(cluster, rates, stop_step=10, nan_step=5, unit=unit, **options)
    train_until(cluster, rates, unit=unit, **options)
    assert_rates(rates, 0 if options else FIRST_STEP, LOCAL_STEPS if unit == "round" else 1)
    assert not list(cluster.config.get_data_directory("corrections").iterdir())


@pytest.mark.parametrize(
    "is_function",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-244"))],
)
def test_added_group_keeps_its_rates_on_a_replaced_host(cluster, is_function):
    rates = {}
    train_until(cluster, rates, stop_step=10, is_function=is_function)
    for path in cluster.config.get_data_directory("corrections").iterdir():
        path.unlink()
    train_until(cluster, rates, is_function=is_function)
    assert_rates(rates, 0 if is_function else FIRST_STEP)


def test_edited_rate_of_an_added_group_replaces_the_stored_one(cluster):
    rates = {}
    train_until(cluster, rates, rate=0.5, stop_step=FIRST_STEP + 1)
    train_until(cluster, rates)
    assert_rates(rates, FIRST_STEP)


def test_group_that_is_added_before_the_loop_follows_a_cosine_with_a_floor_after_a_restart(cluster):
    rates = []
    for _ in range(2):
        model = nn.Linear(1, 1)
        optimizer = torch.optim.SGD([model.weight], 0.1)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 5, eta_min=0.001)
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=0) as worker:
            optimizer.add_param_group({"params": [model.bias], "lr": 0.01})
            for _ in worker.iterate([None]):
                if worker.round.number == 4:
                    break
                optimizer.step()
        rates.append(optimizer.param_groups[1]["lr"])
    assert rates[1] == pytest.approx(rates[0])
