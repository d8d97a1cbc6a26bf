"""All workers have the same rate, momentum and weight decay at each step of the run, or one of them is refused."""

import math

import pytest
import torch
from torch.optim import lr_scheduler as schedulers

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.errors import ConfigError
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
        lambda optimizer, length: schedulers.LambdaLR(optimizer, lambda position: 1 - position / length),
        lambda optimizer, length: lambda position: 1 - position / length,
    ],
)
def test_digest_of_round_1_depends_on_the_length_but_not_on_the_initial_rate(create_scheduler):
    def compute_digest(rate, length):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=rate, momentum=0.9)
        schedule = Schedule(optimizer, create_scheduler(optimizer, length), "round", rounds=100, local_steps=5)
        schedule.begin_round(0)
        return schedule.compute_digest()

    assert compute_digest(0.1, 100) == compute_digest(0.37, 100) != compute_digest(0.1, 110)


def test_scheduler_that_is_ahead_of_its_round_is_not_compared():
    optimizer = torch.optim.SGD([torch.zeros(1)], lr=0.1)
    scheduler = schedulers.CosineAnnealingLR(optimizer, 50)
    optimizer.step()
    scheduler.step()
    schedule = Schedule(optimizer, scheduler, "step", rounds=10, local_steps=5)
    schedule.begin_round(0)
    assert schedule.compute_digest() == ""


@pytest.mark.parametrize("scheduler", [None, lambda position: 0.5])
def test_worker_that_alone_logs_global_step_keeps_its_digest(scheduler):
    schedule = Schedule(torch.optim.SGD([torch.zeros(1)], lr=0.1), scheduler, None, rounds=10, local_steps=5)
    schedule.begin_round(0)
    expected = schedule.compute_digest()
    schedule.may_assign_options = True
    schedule.check_options()
    assert schedule.compute_digest() == expected


def test_digest_compares_the_rates_that_the_loop_assigns():
    def compute_digest(initial_rate, factor):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=initial_rate)
        schedule = Schedule(optimizer, None, None, rounds=10, local_steps=5)
        schedule.begin_round(3)
        schedule.may_assign_options = True
        optimizer.param_groups[0]["lr"] = initial_rate * factor
        schedule.check_options()
        return schedule.compute_digest()

    assert compute_digest(0.1, 0.7) == compute_digest(0.3, 0.7) != compute_digest(0.1, 0.8)


def test_worker_whose_schedule_differs_from_the_majority_is_refused_after_one_round(tmp_path):
    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
        scheduler = schedulers.MultiStepLR(optimizer, [9 if index == 0 else 7])
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=index) as worker:
            try:
                for batch in worker.iterate(create_batches(index)):
                    if worker.round.number == 2:
                        return "accepted"
                    take_step(model, optimizer, batch)
            except ConfigError as error:
                return str(error)

    with start_cluster(tmp_path, create_classifier(), worker_count=3, rounds=10, local_steps=2) as cluster:
        refusal, *others = run_workers(train_worker, 3)
    assert "schedule of worker 0 differs from that of other workers in round 1" in refusal
    assert others == ["accepted", "accepted"]


@pytest.mark.parametrize(
    ("key", "value", "message"),
    [("betas", (0.8, 0.999), r"betas\[0\] of group 0 from 0.9 to 0.8"), ("weight_decay", 0.4, "weight_decay")],
)
def test_option_that_the_loop_assigns_is_refused(key, value, message):
    optimizer = torch.optim.AdamW([torch.zeros(1)])
    schedule = Schedule(optimizer, None, None, rounds=10, local_steps=5)
    schedule.begin_round(0)
    optimizer.param_groups[0][key] = value
    with pytest.raises(ConfigError, match=f"{message}.* worker.global_step"):
        schedule.check_options()


def test_momentum_from_the_counter_of_the_loop_is_refused_before_round_1_commits(tmp_path):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=2) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match=r"changed the momentum of group 0 from 0\.9 to 0\.5"),
    ):
        for step, batch in enumerate(worker.iterate(create_batches(0))):
            optimizer.param_groups[0]["momentum"] = 0.5 + step / 10
            take_step(model, optimizer, batch)
    assert worker.array_worker.verified_commit.round == 0


def test_options_that_are_computed_from_global_step_continue_after_a_restart(tmp_path):
    def train_worker(index, last_round):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
        with Worker(model, optimizer, cluster.config.path, index=index) as worker:
            global_steps = [worker.global_step]
            for batch in worker.iterate(create_batches(index)):
                if worker.round.number > last_round:
                    break
                global_steps.append(worker.global_step)
                factor = (1 + math.cos(math.pi * worker.global_step / worker.total_steps)) / 2
                optimizer.param_groups[0].update(lr=0.05 * factor, momentum=0.9 - factor / 10)
                take_step(model, optimizer, batch)
            return [*global_steps, worker.global_step]

    def train_with_restart(index):
        return train_worker(index, last_round=4) if index == 0 else [*train_worker(1, 2), *train_worker(1, 4)]

    options = {"worker_count": 2, "rounds": 4, "local_steps": 3, "algorithm": PLAIN_AVERAGE}
    with start_cluster(tmp_path, create_classifier(), **options) as cluster:
        uninterrupted, restarted = run_workers(train_with_restart, 2)
    assert uninterrupted == [0, *range(12), 12]
    assert restarted == [0, *range(6), 6, 6, *range(6, 12), 12]


def test_loop_may_keep_its_base_rate_in_initial_lr(tmp_path):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    (group,) = optimizer.param_groups
    group["initial_lr"] = group["lr"]
    rates = []
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=2) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for batch in worker.iterate(create_batches(0)):
            group["lr"] = group["initial_lr"] * (1 - worker.global_step / worker.total_steps)
            take_step(model, optimizer, batch)
            rates.append(group["lr"])
    assert rates == pytest.approx([0.02, 0.015, 0.01, 0.005])
