"""timm's schedulers give the rates that they give in its own training script."""

import runpy
from pathlib import Path

import pytest
import torch

from harness.torch_training import create_batches, create_classifier, start_cluster, take_step
from pullpush import Worker
from pullpush.errors import ConfigError

runpy.run_path(str(Path(__file__).with_name("site") / "sitecustomize.py"))
schedulers = pytest.importorskip("timm.scheduler")


def create_training(name, epoch_count=10, **options):
    model = create_classifier()
    groups = [{"params": model[:2].parameters(), "lr_scale": 0.5}, {"params": model[2:].parameters(), "lr": 0.01}]
    optimizer = torch.optim.SGD(groups, lr=0.05)
    options |= {"warmup_epochs": 2, "decay_epochs": 3, "decay_milestones": [4, 8], "updates_per_epoch": 3}
    scheduler, _ = schedulers.create_scheduler_v2(optimizer, name, epoch_count, **options)
    return model, optimizer, scheduler


def get_rates(optimizer):
    return [group["lr"] for group in optimizer.param_groups]


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("cosine", {"noise": 0.5, "min_lr": 1e-4}),
        ("cosine", {"epoch_count": 5, "cycle_limit": 2, "step_on_epochs": False}),
        ("poly", {"step_on_epochs": False}),
        ("multistep", {}),
    ],
)
def test_restarted_worker_has_the_rates_of_the_plain_loop(tmp_path, name, options):
    _, optimizer, scheduler = create_training(name, **options)
    expected = []
    for step in range(30):
        scheduler.step(step // 3)
        scheduler.step_update(step)
        expected += get_rates(optimizer)

    actual = []
    with start_cluster(tmp_path, create_classifier(), rounds=10, local_steps=3) as cluster:
        for last_round in (6, 10):
            model, optimizer, scheduler = create_training(name, **options)
            scheduler_class = type(scheduler)
            with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=0) as worker:
                for step, batch in enumerate(worker.iterate(create_batches(0))):
                    if worker.round.number > last_round:
                        break
                    actual += get_rates(optimizer)
                    take_step(model, optimizer, batch)
                    scheduler.step_update(num_updates=step + 1, metric=0.0)
                    scheduler.step(step // 7, 0.0)
            assert type(scheduler) is scheduler_class
    assert actual == pytest.approx(expected)


def test_scheduler_that_does_not_fit_or_follows_a_metric_is_refused(tmp_path):
    cases = [("cosine", 300, "length is 300"), ("tanh", 5, "length is 5"), ("plateau", 10, "local metric")]
    with start_cluster(tmp_path, create_classifier(), rounds=10, local_steps=3) as cluster:
        for name, epoch_count, message in cases:
            model, optimizer, scheduler = create_training(name, epoch_count, min_lr=1e-4)
            with pytest.raises(ConfigError, match=message):
                Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=0)


def test_scheduler_that_is_not_passed_is_refused():
    model, optimizer, _scheduler = create_training("multistep")
    with pytest.raises(ConfigError, match="pass it as scheduler="):
        Worker(model, optimizer, "missing.toml")
