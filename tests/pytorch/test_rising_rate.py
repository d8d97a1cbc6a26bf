"""WRONG-1061: the drift correction of a round at a very low rate stays bounded when the rate rises."""

import logging
import threading
import types

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler as schedulers

from harness.clusters import start_array_cluster
from harness.torch_training import start_cluster
from pullpush import ArrayWorker, Worker
from pullpush.config import RunSettings
from pullpush.errors import ConfigError
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.scheduler_parts import create_factor_function

SCHEDULERS = {
    "round": lambda optimizer: schedulers.LambdaLR(optimizer, lambda position: 1 if position else 1e-5),
    "step": lambda optimizer: schedulers.ConstantLR(optimizer, 1e-5, total_iters=4),
}


@pytest.mark.parametrize("unit", SCHEDULERS)
def test_clamp_during_a_warm_up_does_not_enlarge_the_weights(tmp_path, unit):
    torch.manual_seed(0)
    model = nn.Linear(16, 16)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    scheduler = SCHEDULERS[unit](optimizer)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=4) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0, scheduler=scheduler, scheduler_unit=unit) as worker,
    ):
        for _ in worker.iterate([None]):
            optimizer.step()
            model.weight.data.clamp_(min=0)
    assert model.weight.max() < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1061: an ArrayWorker does not know later rates")
def test_clamp_during_a_warm_up_does_not_enlarge_the_correction_of_an_array_worker(tmp_path):
    tensors = {"weight": torch.linspace(-1, 1, 256).numpy()}
    with (
        start_array_cluster(tmp_path, tensors, RunSettings(rounds=2, local_steps=1)) as cluster,
        ArrayWorker(tensors, cluster.config.path, index=0) as worker,
    ):
        worker.begin_round()
        worker.parameters.clip(min=0, out=worker.parameters)
        worker.finish_round(1, 1e-6)
        assert 0.1 * abs(worker.correction).max() < 1


def test_rate_ratios_do_not_depend_on_the_first_round_and_leave_the_schedule_unchanged():
    def record_rounds(first_round, reads_ratios=True):
        optimizer = torch.optim.SGD([torch.zeros(1)], 0.1)
        schedule = Schedule(optimizer, schedulers.CosineAnnealingWarmRestarts(optimizer, 20), "step", 10, 5)
        records = []
        for schedule_round in range(first_round, 10):
            schedule.begin_round(schedule_round)
            schedule.begin_step(3)
            ratios = reads_ratios and schedule.get_rate_ratios(0.9)
            records.append((optimizer.param_groups[0]["lr"], ratios))
        return records

    records = record_rounds(0)
    assert record_rounds(3) == records[3:] and records[3][1][0] > 10 and records[9][1] == [0]
    assert [rate for rate, _ in records] == [rate for rate, _ in record_rounds(0, reads_ratios=False)]


def test_scheduler_that_consumes_its_milestones_keeps_them_until_they_are_reached():
    """WRONG-1154"""

    class MilestoneSchedule(schedulers.LRScheduler):
        def __init__(self, optimizer):
            self.milestones, self.factor = [2, 4], 1.0
            super().__init__(optimizer)

        def get_lr(self):
            if self.milestones and self.last_epoch >= self.milestones[0]:
                self.milestones.pop(0)
                self.factor *= 0.5
            return [rate * self.factor for rate in self.base_lrs]

    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    scheduler = MilestoneSchedule(optimizer)
    assert create_factor_function(scheduler) is None
    schedule = Schedule(optimizer, scheduler, "round", 6, 5)
    for schedule_round in range(6):
        schedule.begin_round(schedule_round)
        schedule.get_rate_ratios(0.9)
        assert optimizer.param_groups[0]["lr"] == 0.5 ** (schedule_round // 2)


def test_preview_causes_no_side_effect_of_a_later_step():
    """WRONG-1155"""
    late_positions = []

    class FinalPhaseSchedule(schedulers.MultiStepLR):
        def step(self):
            super().step()
            if self.last_epoch >= 5:
                late_positions.append(self.last_epoch)

    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    schedule = Schedule(optimizer, FinalPhaseSchedule(optimizer, [3]), "round", 6, 5)
    schedule.begin_round(0)
    schedule.get_rate_ratios(0.9)
    assert not late_positions


class AugmentationSettings:
    is_enabled = True


def test_preview_changes_no_class_attribute_or_variable():
    last_position = 0

    class ClassSchedule(schedulers.MultiStepLR):
        def step(self):
            super().step()
            AugmentationSettings.is_enabled = self.last_epoch < 5

    class VariableSchedule(schedulers.MultiStepLR):
        def step(self):
            nonlocal last_position
            super().step()
            last_position = self.last_epoch

    for scheduler_class in ClassSchedule, VariableSchedule:
        optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
        schedule = Schedule(optimizer, scheduler_class(optimizer, [3]), "round", 6, 5)
        schedule.begin_round(0)
        schedule.get_rate_ratios(0.9)
    assert AugmentationSettings.is_enabled and last_position == 0


def test_preview_runs_the_scripts_helpers_and_skips_its_loggers_and_files(tmp_path, caplog):
    """WRONG-1061"""
    dataset, path = types.SimpleNamespace(is_augmenting=True), tmp_path / "rates"

    class Settings:
        def __init__(self):
            self.warm_up_count, self.lock, self.call_count = 1, threading.Lock(), 0

        @property
        def floor(self):
            return 1e-5

        def get_rate(self, position):
            self.call_count += 1
            return 1.0 if position >= self.warm_up_count else self.floor

    class WarmUp(schedulers.LRScheduler):
        def step(self):
            import numpy

            self.last_epoch += 1
            self.optimizer.param_groups[0]["lr"] = float(numpy.abs(settings.get_rate(self.last_epoch)))
            if self.last_epoch > 0:
                dataset.is_augmenting = False
                self.optimizer.step()
                logging.getLogger("script").warning("position %d", self.last_epoch)
                path.write_text("")
                torch.save({}, str(path))
                with open(str(path), "w") as file:
                    file.write("")

    settings, weight = Settings(), torch.zeros(1)
    weight.grad = torch.ones(1)
    schedule = Schedule(optimizer := torch.optim.SGD([weight], 1.0), WarmUp(optimizer), "round", 6, 5)
    schedule.begin_round(0)
    call_count = settings.call_count
    assert schedule.get_rate_ratios(0.9) == [pytest.approx(1e5)]
    assert dataset.is_augmenting and call_count == settings.call_count < 9
    assert not (weight.any() or path.exists() or caplog.records)


def test_preview_changes_no_module_that_is_a_key_of_a_dictionary():
    """WRONG-1306"""
    end_positions = {(dropout := nn.Dropout(0.5)): 1}

    class WarmUp(schedulers.LRScheduler):
        def step(self):
            self.last_epoch += 1
            self.optimizer.param_groups[0]["lr"] = 1.0 if self.last_epoch else 1e-5
            for module, position in end_positions.items():
                if self.last_epoch >= position:
                    module.p = 0.0

    schedule = Schedule(optimizer := torch.optim.SGD([torch.zeros(1)], 1.0), WarmUp(optimizer), "round", 6, 5)
    schedule.begin_round(0)
    assert schedule.get_rate_ratios(0.9) == [pytest.approx(1e5)]
    assert dropout.p == 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1307: restoring the state copies the module")
def test_scheduler_changes_the_module_that_it_holds_in_an_attribute():
    class DropoutSchedule(schedulers.MultiStepLR):
        def step(self):
            super().step()
            if self.last_epoch >= 3:
                self.module.p = 0.0

    scheduler = DropoutSchedule(optimizer := torch.optim.SGD([torch.zeros(1)], 1.0), [3])
    scheduler.module = dropout = nn.Dropout(0.5)
    schedule = Schedule(optimizer, scheduler, "round", 6, 5)
    for number in range(6):
        schedule.begin_round(number)
        schedule.get_rate_ratios(0.9)
    assert dropout.p == 0


def test_ratios_after_a_position_that_cannot_be_previewed_do_not_depend_on_the_first_round(tmp_path):
    class Cycle(schedulers.LRScheduler):
        def step(self):
            self.last_epoch += 1
            is_low = self.last_epoch == 3 or (self.last_epoch == 1 and tmp_path.exists())
            self.optimizer.param_groups[0]["lr"] = 1e-5 if is_low else 1.0

    def read_ratios(first_round):
        schedule = Schedule(optimizer := torch.optim.SGD([torch.zeros(1)], 1.0), Cycle(optimizer), "round", 6, 5)
        return [schedule.begin_round(number) or schedule.get_rate_ratios(0.9) for number in range(first_round, 6)]

    assert read_ratios(0)[1:] == read_ratios(1) and read_ratios(3)[0] == [pytest.approx(1e5)]


@pytest.mark.parametrize("log", [None, []], ids=["isolated", "with other effects"])
def test_rise_of_a_scheduler_with_its_own_step_is_known(log, capsys):
    """WRONG-1061"""

    class WarmUp(schedulers.ConstantLR):
        def step(self):
            super().step()
            if self.last_epoch:
                print(self.last_epoch) if log is None else log.append(self.last_epoch)

    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    schedule = Schedule(optimizer, WarmUp(optimizer, 1e-5, total_iters=1), "round", 6, 5)
    schedule.begin_round(0)
    assert schedule.get_rate_ratios(0.9) == [pytest.approx(1e5)]
    assert optimizer.param_groups[0]["lr"] == 1e-5 and not capsys.readouterr().out and not log


class IteratorSchedule(schedulers.LRScheduler):
    def __init__(self, optimizer, milestones):
        self.milestones, self.factor = milestones, 1
        self.next_milestone = next(milestones)
        super().__init__(optimizer)

    def get_lr(self):
        if self.last_epoch >= self.next_milestone:
            self.next_milestone = next(self.milestones, float("inf"))
            self.factor *= 0.5
        return [rate * self.factor for rate in self.base_lrs]


def test_scheduler_keeps_its_progress_in_an_iterator():
    """WRONG-1154"""
    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    schedule = Schedule(optimizer, IteratorSchedule(optimizer, iter([2, 4])), "round", 6, 5)
    for schedule_round in range(6):
        schedule.begin_round(schedule_round)
        schedule.get_rate_ratios(0.9)
        assert optimizer.param_groups[0]["lr"] == 0.5 ** (schedule_round // 2)


def test_scheduler_that_keeps_its_progress_in_a_generator_is_refused():
    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    scheduler = IteratorSchedule(optimizer, (2 * index for index in (1, 2)))
    with pytest.raises(ConfigError, match=r"state cannot be copied.*generator"):
        Schedule(optimizer, scheduler, "round", 6, 5).begin_round(0)


def read_round_rates(optimizer, scheduler):
    schedule, rates = Schedule(optimizer, scheduler, "round", 6, 5), []
    for schedule_round in range(6):
        schedule.begin_round(schedule_round)
        schedule.get_rate_ratios(0.9)
        rates.append(optimizer.param_groups[0]["lr"])
    return rates


def test_checks_do_not_step_an_inner_scheduler_that_the_state_dict_nests():
    """WRONG-1260"""

    class Wrapper(schedulers.LRScheduler):
        def __init__(self, scheduler):
            self.scheduler = scheduler
            super().__init__(scheduler.optimizer)

        def step(self):
            self.last_epoch += 1
            if self.last_epoch:
                self.scheduler.step()

        def state_dict(self):
            return {"last_epoch": self.last_epoch, "wrapped": self.scheduler.state_dict()}

        def load_state_dict(self, state):
            self.last_epoch = state["last_epoch"]
            self.scheduler.load_state_dict(state["wrapped"])

    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    scheduler = Wrapper(schedulers.MultiStepLR(optimizer, [2, 4], 0.5))
    assert read_round_rates(optimizer, scheduler) == [1, 1, 0.5, 0.5, 0.25, 0.25]


def test_checks_do_not_consume_milestones_that_the_state_dict_omits():
    """WRONG-1260"""

    class Milestones(schedulers.LRScheduler):
        def __init__(self, optimizer):
            self.milestones = [2, 4]
            super().__init__(optimizer)

        def step(self):
            self.last_epoch += 1
            if self.last_epoch in self.milestones:
                self.milestones.pop(0)
                self.optimizer.param_groups[0]["lr"] *= 0.5

        def state_dict(self):
            return {"last_epoch": self.last_epoch}

    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    assert read_round_rates(optimizer, Milestones(optimizer)) == [1, 1, 0.5, 0.5, 0.25, 0.25]


def test_factor_function_may_be_a_method_of_an_object_that_cannot_be_copied():
    """WRONG-1265"""

    class Trainer:
        def __init__(self):
            self.lock = threading.Lock()

        def get_factor(self, position):
            return 0.5 ** (position // 2)

    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    scheduler = schedulers.LambdaLR(optimizer, Trainer().get_factor)
    assert read_round_rates(optimizer, scheduler) == [1, 1, 0.5, 0.5, 0.25, 0.25]
