"""The worker positions timm's schedulers."""

import runpy
from pathlib import Path

import pytest
import torch
from torch import nn

from pullpush import ConfigError, Worker
from pullpush.config import RunSettings
from pullpush.worker import alone


@pytest.fixture
def create_scheduler(monkeypatch):
    monkeypatch.setattr(alone, "_RUN", RunSettings(rounds=8, local_steps=3))
    runpy.run_path(str(Path(__file__).with_name("site") / "sitecustomize.py"))
    from timm.scheduler import create_scheduler_v2

    def create(name, epoch_count, **options):
        model = nn.Linear(2, 2)
        optimizer = torch.optim.SGD([{"params": [model.weight]}, {"params": [model.bias], "lr_scale": 0.5}], 0.1)
        return model, optimizer, create_scheduler_v2(optimizer, name, epoch_count, warmup_epochs=1, **options)[0]

    return create


@pytest.mark.parametrize("step_on_epochs", [True, False])
def test_rates_equal_those_of_the_plain_loop(create_scheduler, step_on_epochs):
    def record_rates(epochs, optimizer, scheduler):
        rates = []
        for epoch, batches in epochs:
            for _ in batches:
                rates += [group["lr"] for group in optimizer.param_groups]
                optimizer.step()
                scheduler.step_update(len(rates) // 2)
            scheduler.step(epoch + 1)
        return rates

    options = {"step_on_epochs": step_on_epochs, "updates_per_epoch": 6}
    expected = record_rates(enumerate([range(6)] * 4), *create_scheduler("cosine", 4, **options)[1:])
    model, optimizer, scheduler = create_scheduler("cosine", 4, **options)
    worker = Worker(model, optimizer, scheduler=scheduler, epochs=4)
    assert record_rates(worker.iterate_epochs([None]), optimizer, scheduler) == pytest.approx(expected)


@pytest.mark.parametrize(("name", "message"), [("plateau", "follows a local metric"), ("cosine", "over 300 rounds")])
def test_scheduler_that_does_not_fit_the_run_is_refused(create_scheduler, name, message):
    model, optimizer, scheduler = create_scheduler(name, 300)
    with pytest.raises(ConfigError, match=message):
        Worker(model, optimizer, scheduler=scheduler)


def test_stated_unit_overrides_t_in_epochs(create_scheduler):
    """WRONG-1058"""
    model, optimizer, scheduler = create_scheduler("multistep", 24, decay_milestones=[19], warmup_lr=0.1)
    with pytest.raises(ConfigError, match=r"decay begins at .*scheduler_unit="):
        Worker(model, optimizer, scheduler=scheduler)
    rates = []
    for _ in Worker(model, optimizer, scheduler=scheduler, scheduler_unit="step").iterate([None]):
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.step()
        scheduler.step(len(rates))
    assert rates == pytest.approx([0.1] * 18 + [0.01] * 6)
