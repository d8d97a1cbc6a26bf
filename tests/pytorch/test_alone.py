"""A script that names no cluster file and has no launcher trains alone."""

import copy

import pytest
import torch
from torch import nn

import pullpush
from harness.torch_training import create_batches, create_classifier, take_step
from pullpush import ConfigError, Worker
from pullpush.config import RunSettings
from pullpush.worker import alone


def test_steps_equal_those_of_the_plain_loop(capsys, monkeypatch):
    monkeypatch.setattr(alone, "_RUN", RunSettings(rounds=4, local_steps=16))
    models = [model := create_classifier(), copy.deepcopy(model)]
    optimizers = [torch.optim.AdamW(model.parameters(), 0.01) for model in models]
    step_count = pullpush.load_worker_config().run.total_steps
    schedulers = [torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, step_count) for optimizer in optimizers]
    batches = create_batches(0)
    for batch in batches * 4:
        take_step(models[0], optimizers[0], batch)
        schedulers[0].step()
    with Worker(models[1], optimizers[1], scheduler=schedulers[1]) as worker:
        for batch in worker.iterate(batches):
            take_step(models[1], optimizers[1], batch)
            worker.log_metrics({"loss": 1.0})
    torch.testing.assert_close(models[1].state_dict(), models[0].state_dict(), rtol=0, atol=0)
    assert capsys.readouterr().err.count("this script trains alone, for 4 rounds of 16 steps") == 1


@pytest.mark.parametrize(
    ("variables", "options"),
    [
        ({}, {"cluster_file": "missing.toml"}),
        ({}, {"cluster_file": ""}),
        ({}, {"index": 0}),
        ({"PULLPUSH_CLUSTER_FILE": "missing.toml"}, {}),
        ({"PULLPUSH_CLUSTER_FILE": ""}, {}),
        ({"PULLPUSH_WORKER_INDEX": "3"}, {}),
        ({"PULLPUSH_PROCESS_TOKEN": "token"}, {}),
    ],
)
def test_broken_reference_to_a_run_is_refused(monkeypatch, variables, options):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    model = nn.Linear(2, 2)
    with pytest.raises(ConfigError, match=r"no cluster file|missing\.toml"):
        Worker(model, torch.optim.SGD(model.parameters()), **options)
