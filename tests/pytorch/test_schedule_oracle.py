"""After any checkpoint or repeated round, a worker has the rates of an uninterrupted run, or is refused."""

import copy
import math
import pickle

import pytest
import torch
from torch.optim import lr_scheduler as schedulers

from harness.torch_training import create_batches, create_classifier, start_cluster, take_step
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.worker.torch.schedule import Schedule

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

ROUNDS, LOCAL_STEPS = 20, 25
STEP_COUNT = ROUNDS * LOCAL_STEPS


class DelegatingWarmUp(schedulers.LRScheduler):
    def __init__(self, optimizer):
        self.later_scheduler = schedulers.CosineAnnealingLR(optimizer, STEP_COUNT - 10)
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * (self.last_epoch + 1) / 10 for rate in self.base_lrs]

    def step(self):
        if self.last_epoch < 9:
            super().step()
        else:
            self.last_epoch += 1
            self.later_scheduler.step()


class OptionSchedule(schedulers.LRScheduler):
    def step(self):
        self.last_epoch += 1
        self.optimizer.param_groups[0]["lr"] = 0.1 * 0.99**self.last_epoch
        if self.last_epoch == 100:
            self.optimizer.param_groups[0]["momentum"] = 0.5


def create_parts(optimizer):
    return [schedulers.LinearLR(optimizer, total_iters=10), schedulers.CosineAnnealingLR(optimizer, STEP_COUNT)]


def create_cosine(floor, length=STEP_COUNT):
    return lambda step: min((step + 1) / 10, floor + (1 - floor) * (1 + math.cos(math.pi * step / length)) / 2)


SCHEDULERS = {
    "cosine": lambda optimizer: schedulers.CosineAnnealingLR(optimizer, STEP_COUNT),
    "step": lambda optimizer: schedulers.StepLR(optimizer, 100, 0.5),
    "exponential": lambda optimizer: schedulers.ExponentialLR(optimizer, 0.99),
    "polynomial": lambda optimizer: schedulers.PolynomialLR(optimizer, STEP_COUNT),
    "one-cycle": lambda optimizer: schedulers.OneCycleLR(optimizer, 0.1, total_steps=STEP_COUNT),
    "cyclic": lambda optimizer: schedulers.CyclicLR(optimizer, 0.01, 0.1, 70),
    "warm-restarts": lambda optimizer: schedulers.CosineAnnealingWarmRestarts(optimizer, 70),
    "lambda": lambda optimizer: schedulers.LambdaLR(optimizer, create_cosine(0.1)),
    "sequential": lambda optimizer: schedulers.SequentialLR(optimizer, create_parts(optimizer), [10]),
    "chained": lambda optimizer: schedulers.ChainedScheduler(create_parts(optimizer)),
    "delegating": DelegatingWarmUp,
    "options": OptionSchedule,
    "sequential-cyclic": lambda optimizer: schedulers.SequentialLR(
        optimizer, [SCHEDULERS["cyclic"](optimizer), SCHEDULERS["exponential"](optimizer)], [100]
    ),
}
CHECKPOINTS = "none", "optimizer", "optimizer-before-scheduler", "scheduler", "both"
# The state dict of DelegatingWarmUp holds a copy of the optimizer, so it cannot be restored in plain PyTorch either.
CASES = [(name, kind) for name in SCHEDULERS for kind in CHECKPOINTS[: 3 if name == "delegating" else None]]


def create_optimizer():
    return torch.optim.SGD([torch.zeros(1)], lr=0.1, momentum=0.9)


def mark_round(optimizer, schedule_round):
    """Gives the optimizer the entry that it has in a checkpoint from a run."""
    other = create_optimizer()
    Schedule(other, lambda _: 1.0, None, ROUNDS, LOCAL_STEPS).begin_round(schedule_round)
    for group in optimizer.param_groups:
        group.update({key: value for key, value in other.state_dict()["param_groups"][0].items() if "pullpush" in key})


def get_options(optimizer):
    return optimizer.param_groups[0]["lr"], optimizer.param_groups[0]["momentum"]


@pytest.mark.parametrize(("saved_step", "first_round"), [(240, 10), (250, 10), (262, 10), (7, 0)])
@pytest.mark.parametrize(("name", "checkpoint"), CASES)
def test_restarted_worker_that_repeats_rounds_has_the_uninterrupted_rates(name, checkpoint, saved_step, first_round):
    optimizer = create_optimizer()
    scheduler = SCHEDULERS[name](optimizer)
    expected = []
    for step in range(STEP_COUNT - 1):
        expected.append(get_options(optimizer))
        if step == saved_step:
            mark_round(optimizer, step // LOCAL_STEPS)
            optimizer_state, scheduler_state = copy.deepcopy((optimizer.state_dict(), scheduler.state_dict()))
        scheduler.step()

    optimizer = create_optimizer()
    if checkpoint == "optimizer-before-scheduler":
        optimizer.load_state_dict(optimizer_state)
    scheduler = SCHEDULERS[name](optimizer)
    if checkpoint in ("optimizer", "both"):
        optimizer.load_state_dict(optimizer_state)
    if checkpoint in ("scheduler", "both"):
        scheduler.load_state_dict(scheduler_state)
    schedule = Schedule(optimizer, scheduler, "step", ROUNDS, LOCAL_STEPS)
    for schedule_round in (first_round, 10, 10, 11, 15):
        schedule.begin_round(schedule_round)
        for step in range(LOCAL_STEPS):
            schedule.begin_step(step)
            assert get_options(optimizer) == pytest.approx(expected[schedule_round * LOCAL_STEPS + step], rel=1e-9)
            peak_rate = max(rate for rate, _ in expected[: schedule_round * LOCAL_STEPS + step + 1])
            assert schedule.get_peak_rates()[0] == pytest.approx(peak_rate, rel=1e-9)


def test_option_that_depends_on_its_previous_value_keeps_the_value_of_the_checkpoint():
    class MomentumDecay(schedulers.ExponentialLR):
        def get_lr(self):
            group = self.optimizer.param_groups[0]
            group["momentum"] = max(0.5, 0.96 * group["momentum"])
            return super().get_lr()

    optimizer = create_optimizer()
    scheduler = MomentumDecay(optimizer, 0.9)
    list_rates(optimizer, scheduler, 10)
    expected = get_options(optimizer)
    Schedule(optimizer, scheduler, "round", ROUNDS, LOCAL_STEPS).begin_round(10)
    assert get_options(optimizer) == expected


def test_replay_does_not_change_a_scheduler_whose_state_dict_is_incomplete():
    class CountingDecay(schedulers.LRScheduler):
        count = 0

        def step(self):
            self.last_epoch += 1
            self.optimizer.param_groups[0]["lr"] = 0.1 * 0.9**self.count
            self.count += 1

        def state_dict(self):
            return {"last_epoch": self.last_epoch}

    optimizer = create_optimizer()
    Schedule(optimizer, CountingDecay(optimizer), "round", ROUNDS, LOCAL_STEPS).begin_round(1)
    assert get_options(optimizer)[0] == pytest.approx(0.09)


def test_replay_does_not_decay_a_scheduler_with_a_float_state_twice():
    class StatefulDecay(schedulers.LRScheduler):
        factor = 1.0

        def step(self):
            self.last_epoch += 1
            self.factor *= 0.1 if self.last_epoch == 3 else 1
            self.optimizer.param_groups[0]["lr"] = 0.1 * self.factor

    optimizer = create_optimizer()
    scheduler = StatefulDecay(optimizer)
    list_rates(optimizer, scheduler, 5)
    Schedule(optimizer, scheduler, "round", ROUNDS, LOCAL_STEPS).begin_round(5)
    assert get_options(optimizer)[0] == pytest.approx(0.01)


def load_finished_optimizer(learning_rate):
    optimizer = create_optimizer()
    optimizer.param_groups[0].update(lr=learning_rate, initial_lr=0.1)
    return optimizer


def list_rates(optimizer, scheduler, count):
    rates = []
    for _ in range(count):
        rates.append(get_options(optimizer)[0])
        scheduler.step()
    return rates


@pytest.mark.parametrize("name", ["cosine", "step", "exponential", "polynomial", "chained", "lambda"])
def test_rate_that_the_script_lowers_before_its_scheduler_is_kept(name):
    optimizer = load_finished_optimizer(0.00317)
    expected = list_rates(optimizer, SCHEDULERS[name](optimizer), STEP_COUNT)
    for schedule_round in (0, 10):
        optimizer = load_finished_optimizer(0.00317)
        schedule = Schedule(optimizer, SCHEDULERS[name](optimizer), "step", ROUNDS, LOCAL_STEPS)
        schedule.begin_round(schedule_round)
        assert get_options(optimizer)[0] == pytest.approx(expected[schedule_round * LOCAL_STEPS])

    restarted_optimizer = create_optimizer()
    restarted_optimizer.load_state_dict(optimizer.state_dict())
    Schedule(restarted_optimizer, SCHEDULERS[name](restarted_optimizer), "step", ROUNDS, LOCAL_STEPS).begin_round(11)
    assert get_options(restarted_optimizer)[0] == pytest.approx(expected[11 * LOCAL_STEPS])


@pytest.mark.parametrize("unit", [None, "step"])
def test_lowered_rate_that_a_restart_would_take_for_a_checkpoint_is_refused_in_round_1(unit):
    optimizer = load_finished_optimizer(0.025)
    with pytest.raises(ConfigError, match="initial_lr"):
        Schedule(optimizer, SCHEDULERS["step"](optimizer), unit, ROUNDS, LOCAL_STEPS).begin_round(0)


def test_checkpoint_from_the_first_position_of_a_warm_up_is_no_assigned_rate():
    """WRONG-65"""
    optimizer = load_finished_optimizer(0.1 * 0.01)
    scheduler = schedulers.LinearLR(optimizer, start_factor=0.01, total_iters=4)
    Schedule(optimizer, scheduler, None, ROUNDS, LOCAL_STEPS).begin_round(5)
    assert get_options(optimizer)[0] == pytest.approx(0.1)


@pytest.mark.parametrize("is_stepped", [True, False])
def test_checkpoint_from_inside_round_1_is_accepted_if_the_loop_steps_the_scheduler(is_stepped):
    """HANG-70"""
    optimizer = create_optimizer()
    scheduler = schedulers.LinearLR(optimizer, start_factor=0.1, total_iters=15)
    optimizer.param_groups[0]["lr"] = 0.01 + 0.09 * 10 / 15
    mark_round(optimizer, 0)
    schedule = Schedule(optimizer, scheduler, None, ROUNDS, LOCAL_STEPS)
    schedule.begin_round(0)
    assert get_options(optimizer)[0] == pytest.approx(0.01)
    if is_stepped:
        scheduler.step()
        assert schedule.infer_unit()
    else:
        with pytest.raises(ConfigError, match="initial_lr"):
            schedule.infer_unit()


def test_optimizer_checkpoint_from_inside_round_1_starts_at_the_first_rate():
    optimizer = load_finished_optimizer(0.1 * 0.99**7)
    mark_round(optimizer, 0)
    Schedule(optimizer, SCHEDULERS["exponential"](optimizer), "step", ROUNDS, LOCAL_STEPS).begin_round(0)
    assert get_options(optimizer)[0] == 0.1


@pytest.mark.parametrize("wrap_rate", [float, lambda rate: [rate]])
def test_scheduler_with_its_own_step_may_define_get_lr_as_an_accessor(wrap_rate):
    class WarmUp(schedulers.LRScheduler):
        def step(self):
            self.last_epoch += 1
            self.optimizer.param_groups[0]["lr"] = 0.1 * min((self.last_epoch + 1) / 10, 1)

        def get_lr(self):
            return wrap_rate(get_options(self.optimizer)[0])

    optimizer = create_optimizer()
    Schedule(optimizer, WarmUp(optimizer), "step", ROUNDS, LOCAL_STEPS).begin_round(0)
    assert get_options(optimizer)[0] == pytest.approx(0.01)


@pytest.mark.parametrize("create_copy", [copy.deepcopy, lambda scheduler: pickle.loads(pickle.dumps(scheduler))])
@pytest.mark.parametrize("name", ["cosine", "sequential"])
def test_copy_of_a_scheduler_in_use_has_the_original_class_and_steps(name, create_copy):
    optimizer = create_optimizer()
    expected = list_rates(optimizer, SCHEDULERS[name](optimizer), LOCAL_STEPS + 3)
    optimizer = create_optimizer()
    scheduler = SCHEDULERS[name](optimizer)
    original_class = type(scheduler)
    Schedule(optimizer, scheduler, "step", ROUNDS, LOCAL_STEPS).begin_round(1)
    duplicate = create_copy(scheduler)
    assert type(duplicate) is original_class
    assert list_rates(duplicate.optimizer, duplicate, 3) == pytest.approx(expected[LOCAL_STEPS:])


def test_scheduler_that_is_stepped_after_every_fifth_step_is_refused():
    optimizer = create_optimizer()
    scheduler = SCHEDULERS["exponential"](optimizer)
    schedule = Schedule(optimizer, scheduler, None, ROUNDS, LOCAL_STEPS)
    with pytest.raises(ConfigError, match="not once per optimizer step"):
        for step in range(LOCAL_STEPS):
            if step % 5 == 0:
                scheduler.step()
            schedule.infer_unit()


def test_scheduler_call_may_be_left_out_whenever_the_scale_changes():
    """HANG-241"""
    optimizer = create_optimizer()
    scheduler = SCHEDULERS["exponential"](optimizer)
    schedule = Schedule(optimizer, scheduler, None, ROUNDS, LOCAL_STEPS)
    unit_changes = []
    for step in range(1, 2001):
        if step % 100:
            scheduler.step()
        unit_changes.append(schedule.infer_unit())
    assert unit_changes == [True] + [False] * 1999


def start_schedule(get_factor, unit=None):
    optimizer = create_optimizer()
    schedule = Schedule(optimizer, schedulers.LambdaLR(optimizer, get_factor), unit, ROUNDS, LOCAL_STEPS)
    schedule.begin_round(15)
    schedule.infer_unit()
    return optimizer


@pytest.mark.parametrize(
    "get_factor", [*map(create_cosine, (0, 0.01, 0.1, 0.5)), lambda step: max(0.1, 1 - step / STEP_COUNT)]
)
def test_function_whose_decay_ends_at_a_floor_with_the_last_step_counts_steps(get_factor):
    assert get_options(start_schedule(get_factor))[0] == pytest.approx(0.1 * get_factor(15 * LOCAL_STEPS))


@pytest.mark.parametrize("get_factor", [lambda step: 0.995**step, lambda step: 0.1 ** (step // 200)])
def test_function_that_decays_only_beyond_the_last_round_is_refused(get_factor):
    with pytest.raises(ConfigError, match=r"as if sized in steps|decay begins at about 20\d"):
        start_schedule(get_factor)


def test_slow_decay_is_accepted_if_the_script_says_that_it_counts_rounds():
    assert get_options(start_schedule(lambda position: 0.995**position, "round"))[0] == pytest.approx(0.1 * 0.995**15)


@pytest.mark.parametrize(
    ("get_factor", "message"),
    [(create_cosine(0, STEP_COUNT // 2), "rises again"), (lambda step: max(0.01, 1 - step / ROUNDS), "stays at 0.01")],
)
def test_function_that_is_too_short_is_refused(get_factor, message):
    with pytest.raises(ConfigError, match=message):
        start_schedule(get_factor, "step")


@pytest.mark.parametrize("option", ["lr", "momentum", "weight_decay"])
def test_option_that_on_round_end_assigns_is_refused_before_round_1_commits(tmp_path, option):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)

    def assign_option(_):
        optimizer.param_groups[0][option] = 0.05

    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=2) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0, on_round_end=assign_option) as worker,
        pytest.raises(ConfigError, match=r"of group 0 from \S+ to 0\.05"),
    ):
        for batch in worker.iterate(create_batches(0)):
            take_step(model, optimizer, batch)
    assert worker.array_worker.verified_commit.round == 0


def read_first_rate(cluster, learning_rate, create_scheduler, unit, checkpoint=None):
    """Starts a worker whose optimizer has `learning_rate` and an `initial_lr` of 0.1, and stops it before a step.

    The other entries of its parameter group come from the dict `checkpoint`, and are saved there.
    """
    model = create_classifier()
    optimizer = torch.optim.SGD(
        [{**(checkpoint or {}), "params": model.parameters(), "initial_lr": 0.1, "lr": learning_rate}]
    )
    options = {"scheduler": create_scheduler(optimizer), "scheduler_unit": unit, "index": 0}
    with Worker(model, optimizer, cluster.config.path, **options) as worker:
        next(worker.iterate(create_batches(0)))
    if checkpoint is not None:
        checkpoint.update(optimizer.state_dict()["param_groups"][0])
    return get_options(optimizer)[0]


@pytest.mark.parametrize(
    ("create_scheduler", "unit", "loaded_rate", "expected"),
    [
        (SCHEDULERS["exponential"], "step", 0.1 * 0.99**7, 0.1),
        (lambda optimizer: schedulers.LinearLR(optimizer, start_factor=0.01, total_iters=4), "round", 0.001, 0.001),
    ],
    ids=["WRONG-41", "HANG-71"],
)
def test_rate_of_round_1_is_a_checkpoint_only_if_the_optimizer_was_saved_in_that_round(
    tmp_path, create_scheduler, unit, loaded_rate, expected
):
    with start_cluster(tmp_path, create_classifier(), rounds=ROUNDS, local_steps=LOCAL_STEPS) as cluster:
        for _ in range(2):
            with pytest.raises(ConfigError, match="initial_lr"):
                read_first_rate(cluster, loaded_rate, create_scheduler, unit)
        checkpoint = {}
        assert read_first_rate(cluster, 0.1, create_scheduler, unit, checkpoint) == pytest.approx(expected)
        assert read_first_rate(cluster, loaded_rate, create_scheduler, unit, checkpoint) == pytest.approx(expected)
        with pytest.raises(ConfigError, match="initial_lr"):
            read_first_rate(cluster, loaded_rate, create_scheduler, unit)


@pytest.mark.parametrize("checkpoint_round", range(1, 10))
def test_optimizer_checkpoint_with_a_tensor_rate_gives_the_uninterrupted_rate(checkpoint_round):
    """WRONG-66"""

    def create_scheduler(optimizer):
        warm_up = schedulers.LinearLR(optimizer, start_factor=0.1, total_iters=4)
        return schedulers.ChainedScheduler([warm_up, schedulers.CosineAnnealingLR(optimizer, 20)])

    first, restarted = (torch.optim.AdamW([torch.zeros(1, requires_grad=True)], torch.tensor(1e-3)) for _ in range(2))
    schedule = Schedule(first, create_scheduler(first), "round", 20, LOCAL_STEPS)
    schedule.begin_round(checkpoint_round)
    restarted.load_state_dict(first.state_dict())
    Schedule(restarted, create_scheduler(restarted), "round", 20, LOCAL_STEPS).begin_round(10)
    schedule.begin_round(10)
    assert restarted.param_groups[0]["lr"].item() == pytest.approx(first.param_groups[0]["lr"].item())
