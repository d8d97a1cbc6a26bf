"""The learning rate is a function of the committed round, whatever the loop does with its scheduler."""

import io
import itertools

import pytest
import torch
from torch.optim import lr_scheduler as schedulers

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    read_state_dict,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.schedule_checks import check_other_schedulers, check_scheduler

SCHEDULERS = {
    "cosine": lambda optimizer: schedulers.CosineAnnealingLR(optimizer, 50),
    "one-cycle": lambda optimizer: schedulers.OneCycleLR(optimizer, 0.1, total_steps=50),
    "multi-step": lambda optimizer: schedulers.MultiStepLR(optimizer, [2, 7, 30]),
    "lambda": lambda optimizer: schedulers.LambdaLR(optimizer, lambda position: 1 / (1 + position)),
    "warm-restarts": lambda optimizer: schedulers.CosineAnnealingWarmRestarts(optimizer, 3, 2),
    "sequential": lambda optimizer: schedulers.SequentialLR(
        optimizer, [schedulers.LinearLR(optimizer, total_iters=3), schedulers.ExponentialLR(optimizer, 0.9)], [3]
    ),
    "chained": lambda optimizer: schedulers.ChainedScheduler(
        [schedulers.LinearLR(optimizer, total_iters=3), schedulers.ExponentialLR(optimizer, 0.9)]
    ),
}
ROUND_COUNTS = {"round": 50, "step": 10}
"""At 5 steps per round, these give the run the length of SCHEDULERS."""


def create_optimizer(model=None):
    model = model or create_classifier()
    groups = [{"params": model[:2].parameters()}, {"params": model[2:].parameters(), "lr": 0.01}]
    return torch.optim.SGD(groups, lr=0.05, momentum=0.9)


def get_options(optimizer):
    return [(group["lr"], group["momentum"]) for group in optimizer.param_groups]


def list_expected_options(name):
    optimizer = create_optimizer()
    scheduler = SCHEDULERS[name](optimizer)
    options = []
    for _ in range(50):
        options.append(get_options(optimizer))
        optimizer.step()
        scheduler.step()
    return options


@pytest.mark.parametrize("name", SCHEDULERS)
@pytest.mark.parametrize("unit", ["round", "step"])
def test_rates_follow_partial_repeated_and_missed_rounds(name, unit):
    expected = list_expected_options(name)
    optimizer = create_optimizer()
    scheduler = SCHEDULERS[name](optimizer)
    schedule = Schedule(optimizer, scheduler, unit, rounds=ROUND_COUNTS[unit], local_steps=5)
    for schedule_round, step_count in [(0, 5), (0, 2), (1, 3), (1, 5), (2, 5), (7, 5), (9, 5)]:
        schedule.begin_round(schedule_round)
        for step in range(step_count):
            schedule.begin_step(step)
            assert get_options(optimizer) == expected[5 * schedule_round + step if unit == "step" else schedule_round]
            optimizer.step()
            scheduler.step()
            assert not schedule.infer_unit()


def test_function_of_the_round_scales_each_group():
    optimizer = create_optimizer()
    schedule = Schedule(optimizer, lambda schedule_round: schedule_round / 4, None, rounds=10, local_steps=5)
    for schedule_round, rates in [(0, [0, 0]), (2, [0.025, 0.005])]:
        schedule.begin_round(schedule_round)
        assert [group["lr"] for group in optimizer.param_groups] == rates


def test_scheduler_as_long_as_all_steps_counts_steps_without_a_call():
    optimizer = create_optimizer()
    Schedule(optimizer, SCHEDULERS["one-cycle"](optimizer), None, rounds=10, local_steps=5).begin_round(4)
    assert get_options(optimizer) == list_expected_options("one-cycle")[20]


@pytest.mark.parametrize("name", SCHEDULERS)
@pytest.mark.parametrize(("unit", "saved_position"), [("round", 4), ("round", 2), ("step", 12), ("step", 23)])
def test_scheduler_from_a_checkpoint_continues_at_the_committed_round(name, unit, saved_position):
    saved_optimizer = create_optimizer()
    optimizer = create_optimizer()
    saved_scheduler = SCHEDULERS[name](saved_optimizer)
    scheduler = SCHEDULERS[name](optimizer)
    for _ in range(saved_position):
        saved_optimizer.step()
        saved_scheduler.step()
    optimizer.load_state_dict(saved_optimizer.state_dict())
    scheduler.load_state_dict(saved_scheduler.state_dict())
    schedule = Schedule(optimizer, scheduler, unit, rounds=ROUND_COUNTS[unit], local_steps=5)
    for schedule_round in (4, 4, 5):
        schedule.begin_round(schedule_round)
    assert get_options(optimizer) == list_expected_options(name)[25 if unit == "step" else 5]


def test_scheduler_that_is_ahead_of_the_run_is_refused():
    optimizer = create_optimizer()
    scheduler = SCHEDULERS["cosine"](optimizer)
    for _ in range(9):
        optimizer.step()
        scheduler.step()
    with pytest.raises(ConfigError, match="has already counted 9 rounds, but the run has completed 0"):
        Schedule(optimizer, scheduler, "round", rounds=50, local_steps=2).begin_round(0)


@pytest.mark.parametrize("name", ["cosine", "one-cycle"])
@pytest.mark.parametrize(
    ("unit", "message"), [("round", "600 rounds;"), ("step", "3,000 steps"), (None, "600 rounds and 3,000 steps")]
)
def test_scheduler_that_ends_before_the_run_is_refused(name, unit, message):
    """Past its end, a cosine rises again and a one-cycle schedule raises ValueError."""
    optimizer = create_optimizer()
    with pytest.raises(ConfigError, match=f"length is 50, but the run has {message}"):
        Schedule(optimizer, SCHEDULERS[name](optimizer), unit, rounds=600, local_steps=5)


def test_scheduler_sized_in_rounds_that_the_loop_steps_is_refused_at_the_first_step():
    optimizer = create_optimizer()
    scheduler = SCHEDULERS["cosine"](optimizer)
    schedule = Schedule(optimizer, scheduler, None, rounds=50, local_steps=5)
    schedule.begin_round(0)
    scheduler.step()
    with pytest.raises(ConfigError, match="length is 50, but the run has 250 steps"):
        schedule.infer_unit()


def test_checkpoint_that_is_loaded_after_the_worker_is_created_is_not_advanced_twice():
    saved_optimizer = create_optimizer()
    optimizer = create_optimizer()
    saved_scheduler = SCHEDULERS["cosine"](saved_optimizer)
    scheduler = SCHEDULERS["cosine"](optimizer)
    for _ in range(4):
        saved_optimizer.step()
        saved_scheduler.step()
    schedule = Schedule(optimizer, scheduler, "round", rounds=50, local_steps=5)
    optimizer.load_state_dict(saved_optimizer.state_dict())
    scheduler.load_state_dict(saved_scheduler.state_dict())
    schedule.begin_round(5)
    assert get_options(optimizer) == list_expected_options("cosine")[5]


def test_scheduler_that_is_created_after_the_worker_is_refused():
    optimizer = create_optimizer()
    schedule = Schedule(optimizer, None, None, rounds=50, local_steps=5)
    SCHEDULERS["cosine"](optimizer)
    with pytest.raises(ConfigError, match="pass it as scheduler="):
        schedule.begin_round(0)


@pytest.mark.parametrize("factor", [-0.5, float("nan"), float("inf")])
def test_negative_or_non_finite_rate_is_refused(factor):
    schedule = Schedule(
        create_optimizer(), lambda position: factor if position > 0 else 1, None, rounds=5, local_steps=5
    )
    schedule.begin_round(0)
    with pytest.raises(ConfigError, match=r"learning rate of group 0 is \S+ after 1 rounds"):
        schedule.begin_round(1)


@pytest.mark.parametrize("scheduler", [None, lambda completed_rounds: 1.0])
def test_rate_that_the_loop_assigns_is_refused_before_round_1_commits(tmp_path, scheduler):
    model = create_classifier()
    optimizer = create_optimizer(model)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=2) as cluster,
        Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=0) as worker,
        pytest.raises(ConfigError, match=r"changed the learning rate of group 1 from 0\.01 to 0\.005"),
    ):
        for step, batch in enumerate(worker.iterate(create_batches(0))):
            optimizer.param_groups[1]["lr"] = 0.01 / (1 + step)
            take_step(model, optimizer, batch)
    assert worker.array_worker.verified_commit.round == 0


def test_call_with_a_fractional_epoch_is_refused():
    optimizer = create_optimizer()
    scheduler = SCHEDULERS["warm-restarts"](optimizer)
    Schedule(optimizer, scheduler, None, rounds=10, local_steps=5)
    with pytest.raises(ConfigError, match="with an argument"):
        scheduler.step(0.25)


def infer_from_calls(call_counts):
    optimizer = create_optimizer()
    scheduler = SCHEDULERS["lambda"](optimizer)
    schedule = Schedule(optimizer, scheduler, None, rounds=10, local_steps=5)
    changes = []
    for call_count in call_counts:
        for _ in range(call_count):
            scheduler.step()
        changes.append(schedule.infer_unit())
    return changes


@pytest.mark.parametrize("call_counts", [[0, 0, 0, 1], [4] * 10, [1] + [0] * 10], ids=["epoch", "micro-batch", "once"])
def test_loop_that_steps_the_scheduler_in_another_unit_is_refused(call_counts):
    with pytest.raises(ConfigError, match="scheduler_unit"):
        infer_from_calls(call_counts)


def test_calls_for_steps_that_a_scaler_skipped_are_accepted():
    assert infer_from_calls([12, 2, 1, 3] + [1, 2] * 20) == [True] + [False] * 43


def test_scheduler_can_be_saved_and_is_restored_on_close():
    optimizer = create_optimizer()
    scheduler = SCHEDULERS["cosine"](optimizer)
    schedule = Schedule(optimizer, scheduler, None, rounds=50, local_steps=2)
    schedule.begin_round(3)
    file = io.BytesIO()
    torch.save(scheduler.state_dict(), file)
    assert torch.load(io.BytesIO(file.getvalue()), weights_only=True)["last_epoch"] == 3
    schedule.close()
    scheduler.step()
    assert (type(scheduler), scheduler.last_epoch) == (schedulers.CosineAnnealingLR, 4)


def create_scheduler_without_passing_it(optimizer):
    SCHEDULERS["cosine"](optimizer)
    return None, None


@pytest.mark.parametrize(
    ("create_arguments", "message"),
    [
        (lambda optimizer: (schedulers.ReduceLROnPlateau(optimizer), None), "local metric"),
        (lambda optimizer: (SCHEDULERS["cosine"](create_optimizer()), None), "another optimizer"),
        (create_scheduler_without_passing_it, "pass it as scheduler="),
        (lambda optimizer: ("cosine", None), "scheduler is a str"),
        (lambda optimizer: (None, "batch"), "scheduler_unit = 'batch'"),
    ],
)
def test_unusable_scheduler_is_refused(create_arguments, message):
    optimizer = create_optimizer()
    with pytest.raises(ConfigError, match=message):
        check_scheduler(optimizer, *create_arguments(optimizer))


def test_plateau_scheduler_that_is_not_passed_is_refused_before_joining():
    model = create_classifier()
    scheduler = schedulers.ReduceLROnPlateau(create_optimizer(model))
    with pytest.raises(ConfigError, match="local metric"):
        Worker(model, scheduler.optimizer, "missing.toml", index=0)


def test_scheduler_of_a_second_optimizer_is_refused_before_joining():
    model = create_classifier()
    scheduler = SCHEDULERS["cosine"](torch.optim.AdamW(model[1:].parameters()))
    with pytest.raises(ConfigError, match=r"second optimizer \(AdamW\) .* its own CosineAnnealingLR"):
        Worker(model, torch.optim.SGD(model[0].parameters()), "missing.toml", index=0)
    check_other_schedulers(model, create_optimizer(model))  # An optimizer that replaces an earlier one is accepted.
    check_other_schedulers(create_classifier(), torch.optim.SGD(model[0].parameters()))
    del scheduler


@pytest.mark.parametrize("loop_steps_scheduler", [False, True])
def test_restarted_worker_continues_the_schedule(tmp_path, loop_steps_scheduler):
    def train_worker(last_round):
        model = create_classifier()
        optimizer = create_optimizer(model)
        scheduler = SCHEDULERS["sequential"](optimizer)
        options = {}
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=0) as worker:
            for batch in worker.iterate(create_batches(0, count=1)):
                if worker.round.number > last_round:
                    break
                options[worker.round.schedule_round, worker.step_count] = get_options(optimizer)
                take_step(model, optimizer, batch)
                if loop_steps_scheduler:
                    scheduler.step()
        return options

    with start_cluster(tmp_path, create_classifier(), rounds=6, local_steps=3, algorithm=PLAIN_AVERAGE) as cluster:
        options = train_worker(last_round=4) | train_worker(last_round=6)
        committed = read_state_dict(cluster)

    expected = list_expected_options("sequential")
    reference = create_classifier()
    optimizer = create_optimizer(reference)
    for schedule_round, step in itertools.product(range(6), range(3)):
        step_options = expected[3 * schedule_round + step if loop_steps_scheduler else schedule_round]
        assert options[schedule_round, step] == step_options
        if (schedule_round, step) == (4, 0):
            optimizer.state.clear()
        for group, (learning_rate, _) in zip(optimizer.param_groups, step_options, strict=True):
            group["lr"] = learning_rate
        take_step(reference, optimizer, create_batches(0, count=1)[0])
    torch.testing.assert_close(committed, reference.state_dict(), atol=1e-4, rtol=1e-4)
