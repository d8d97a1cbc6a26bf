"""A worker recovers from a divergence that leaves its weights finite, or that reaches a parameter group."""

import time

import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import ArrayWorker, Worker
from pullpush.worker.round_arrays import Outcome
from pullpush.worker.torch.divergence import DivergenceMonitor


def create_model():
    model = nn.Linear(1, 1, bias=False)
    nn.init.ones_(model.weight)
    return model


@pytest.mark.parametrize("is_fused", [False, True])
@pytest.mark.parametrize("fault", ["weights", "data"])
def test_scale_does_not_collapse(tmp_path, fault, is_fused):
    """HANG-132"""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.1, fused=is_fused)
    scaler = torch.amp.GradScaler("cpu")
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=10, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for index, _ in enumerate(worker.iterate([None])):
            factor = torch.nan if fault == "data" and 6 < index < 500 else 1
            optimizer.zero_grad()
            scaler.scale(factor * model.weight.half().square().float().sum()).backward()
            scaler.step(optimizer)
            scaler.update()
            if fault == "weights" and index == 6:
                model.weight.data += 1e5
    assert model.weight.item() == pytest.approx(0.8**20, rel=0.01)


def test_scale_of_a_scaler_that_is_created_during_the_run_does_not_collapse(tmp_path):
    """HANG-240"""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=10, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for index, _ in enumerate(worker.iterate([None])):
            if index in (0, 20):
                scaler = torch.amp.GradScaler("cpu", init_scale=1)
            scaler.scale(model.weight.half().square().float().sum() / 2).backward()
            if index % 2:
                scaler.step(optimizer)
                scaler.update()
                optimizer.zero_grad()
            if index == 25:
                model.weight.data += 1e5
    assert model.weight.item() == pytest.approx(0.8**20, rel=0.01)


def take_finite_step(model, optimizer, factor):
    optimizer.zero_grad()
    if (loss := factor * model.weight.pow(4).sum()).isfinite():
        loss.backward()
        optimizer.step()


@pytest.mark.parametrize("factors", [{2: 1e13}, dict.fromkeys(range(2, 600), torch.nan)], ids=["divergence", "data"])
def test_loop_that_skips_losses_repeats_its_round_only_after_a_divergence(tmp_path, factors):
    """HANG-133"""
    model, expected = create_model(), create_model()
    optimizer, plain_optimizer = (torch.optim.SGD(part.parameters(), 0.01, 0.9) for part in (model, expected))
    step_counts = []
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=5, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for index, _ in enumerate(worker.iterate([None])):
            step_counts.append(worker.step_count)
            take_finite_step(model, optimizer, factors.get(index, 1))
    for _ in range(5):
        take_finite_step(expected, plain_optimizer, 1)
    assert model.weight.item() == pytest.approx(expected.weight.item())
    assert step_counts.count(0) == (2 if len(factors) == 1 else 1)


def test_worker_that_misses_a_round_without_stepping_resets_its_momentum(tmp_path):
    """HANG-133"""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01, 0.9)
    options = {"worker_count": 2, "quorum": 1, "deadline_seconds": 0.1, "algorithm": PLAIN_AVERAGE}
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=5, **options) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        ArrayWorker({"weight": model.weight.detach().numpy()}, cluster.config.path, index=1) as other,
    ):
        batches = worker.iterate([None])
        next(batches)
        take_finite_step(model, optimizer, 1)
        next(batches)
        other.begin_round()
        other.finish_round(5, 0.05)
        while not worker.array_worker.is_round_over(1):
            time.sleep(0.01)
        while worker.round.number == 1:
            next(batches)
        assert not optimizer.state


class GroupStateOptimizer(torch.optim.Optimizer):
    def step(self):
        (group,) = self.param_groups
        (parameter,) = group["params"]
        group["square_sum"] += parameter.grad.item() ** 2
        parameter.data -= group["factor"] * group["lr"] * parameter.grad / group["square_sum"] ** 0.5


@pytest.mark.parametrize("create_number", [float, torch.tensor])
def test_state_in_a_parameter_group_is_reset_and_an_assigned_option_is_not(tmp_path, create_number):
    """WRONG-108"""
    model = create_model()
    optimizer = GroupStateOptimizer(model.parameters(), {"lr": 0.1, "factor": 1, "square_sum": create_number(0.0)})
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=1, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        optimizer.param_groups[0]["factor"] = 2
        for index, _ in enumerate(worker.iterate([None])):
            model.weight.grad = torch.full((1, 1), 3.0 if index else torch.nan)
            optimizer.step()
    assert model.weight.item() == pytest.approx(0.8)


@pytest.mark.parametrize("is_prepared", [False, True])
def test_infinite_momentum_behind_clamped_weights_resets_the_optimizer(is_prepared):
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    monitor = DivergenceMonitor(model, optimizer, np.zeros(1, np.float32), 0)
    for value, expected in (1.0, None), (torch.inf, "optimizer-overflowed"), (1.0, None):
        optimizer.state[model.weight]["momentum_buffer"] = torch.full_like(model.weight, value)
        if is_prepared:
            monitor.check_optimizer()
        assert monitor.find_reset_reason(Outcome(True), 1) == expected
