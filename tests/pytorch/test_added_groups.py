"""WRONG-244: a parameter group that the loop adds has the same rates on every worker, or is refused."""

import math

import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import Worker
from pullpush.errors import ConfigError

LOCAL_STEPS = 3
FIRST_STEP = 4


def train_until(cluster, rates, *, stop_step=None, nan_step=None, is_function=True, unit="step"):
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
                optimizer.add_param_group({"params": [model.bias], "lr": 0.01})
            model.zero_grad()
            model(torch.tensor([math.nan if index == nan_step else 1.0])).backward()
            optimizer.step()
            if step >= FIRST_STEP:
                rates[step] = optimizer.param_groups[1]["lr"]


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, nn.Linear(1, 1), rounds=5, local_steps=LOCAL_STEPS, algorithm=PLAIN_AVERAGE) as result:
        yield result


@pytest.mark.parametrize("unit", ["round", "step"])
def test_added_group_keeps_its_rates_after_a_repeated_round_and_on_a_replaced_host(cluster, unit):
    rates = {}
    train_until(cluster, rates, stop_step=10, nan_step=5, unit=unit)
    for path in cluster.config.get_data_directory("corrections").iterdir():
        path.unlink()
    train_until(cluster, rates, unit=unit)
    steps_per_decay = LOCAL_STEPS if unit == "round" else 1
    steps = range(FIRST_STEP, 5 * LOCAL_STEPS)
    assert rates == pytest.approx({step: 0.01 * 0.9 ** (step // steps_per_decay) for step in steps})


def test_group_that_the_loop_adds_under_a_torch_scheduler_is_refused_before_its_first_step(cluster):
    rates = {}
    for _ in ("first start", "restart"):
        with pytest.raises(ConfigError, match=r"add_param_group under ExponentialLR.*as a function"):
            train_until(cluster, rates, is_function=False)
    assert not rates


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
