"""What a script writes to its module between rounds is kept or refused by name."""

import copy

import msgspec
import pytest
import torch
from torch import nn

from harness.audited_runs import create_config
from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    read_state_dict,
    start_cluster,
    take_step,
)
from pullpush import ConfigError, Worker
from pullpush.auditor.self_test import check_replay
from pullpush.config import RunSettings
from pullpush.protocol.layout import Layout
from pullpush.worker import alone
from pullpush.worker.torch.module_changes import ModuleChanges
from pullpush.worker.torch.tensors import describe_tensors, get_tensors

ALGORITHM = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet")


def create_model():
    model = create_classifier()
    for name in "before_loop", "in_epoch", "in_hook":
        model.register_buffer(name, torch.zeros(()))
    return model


def test_assigned_buffers_are_committed_and_a_restart_does_not_repeat_a_change(tmp_path):
    """WRONG-1052"""

    def train_until(stop_round):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        options = {"epochs": 2, "on_round_start": lambda current, _: model.in_hook.fill_(current.number)}
        with Worker(model, optimizer, cluster.config.path, index=0, **options) as worker:
            model.before_loop.fill_(7)
            for _, batches in worker.iterate_epochs(create_batches(0)):
                model.in_epoch = model.in_epoch + 1
                for batch in batches:
                    if worker.round.number == stop_round:
                        return
                    assert (model.before_loop, model.in_hook) == (7, worker.round.number)
                    take_step(model, optimizer, batch)

    with start_cluster(tmp_path, create_model(), rounds=4, local_steps=10, algorithm=ALGORITHM) as cluster:
        train_until(2)
        train_until(None)
        final = read_state_dict(cluster)
    assert (final["before_loop"], final["in_epoch"], final["in_hook"]) == (7, 2, 4)


def test_start_hook_sees_the_committed_model_also_after_a_restart(tmp_path):
    """WRONG-1156"""

    def train_until(stop_round):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.01)

        def count_round(current, _):
            committed = read_state_dict(cluster, current.number - 1)
            assert all(torch.equal(tensor, committed[name]) for name, tensor in model.named_parameters())
            model.in_hook += 1

        with Worker(model, optimizer, cluster.config.path, index=0, on_round_start=count_round) as worker:
            for batch in worker.iterate(create_batches(0)):
                if worker.round.number == stop_round:
                    return
                take_step(model, optimizer, batch)

    with start_cluster(tmp_path, create_model(), rounds=3, local_steps=10, algorithm=ALGORITHM) as cluster:
        train_until(3)
        train_until(None)
        assert read_state_dict(cluster)["in_hook"] == 3


def test_layers_are_plain_between_epochs_and_a_frozen_one_keeps_the_measured_statistics(tmp_path):
    """WRONG-1052"""
    model, loader = create_classifier(), create_batches(0)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with start_cluster(tmp_path, model, rounds=3, local_steps=5, algorithm=ALGORITHM) as cluster:
        for epoch, batches in Worker(model, optimizer, cluster.config.path, index=0, epochs=3).iterate_epochs(loader):
            model[1].train(epoch < 2)
            for batch in batches:
                take_step(model, optimizer, batch)
            assert type(model[1]) is nn.BatchNorm1d
            if epoch < 2:
                expected = copy.deepcopy(model)
                for module in model, expected:
                    torch.optim.swa_utils.update_bn(loader, module)
                assert torch.equal(model[1].running_var, expected[1].running_var)
        assert torch.equal(read_state_dict(cluster)["1.running_var"], expected[1].running_var)


def train_with_change(model, change_weight):
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with Worker(model, optimizer, epochs=2) as worker:
        for _, batches in worker.iterate_epochs(create_batches(0)):
            change_weight(model.weight.data)
            for batch in batches:
                take_step(model, optimizer, batch)


def test_small_change_of_a_parameter_is_kept_and_a_large_one_refused(monkeypatch):
    """WRONG-1052"""
    monkeypatch.setattr(alone, "_RUN", RunSettings(rounds=2, local_steps=16))
    expected = copy.deepcopy(model := nn.Linear(8, 4))
    optimizer = torch.optim.SGD(expected.parameters(), 0.01)
    for _ in range(2):
        expected.weight.data.mul_(0.98)
        for batch in create_batches(0):
            take_step(expected, optimizer, batch)
    train_with_change(model, lambda weight: weight.mul_(0.98))
    torch.testing.assert_close(model.state_dict(), expected.state_dict(), rtol=1e-3, atol=1e-4)
    with pytest.raises(ConfigError, match="parameter 'weight' changed by 50% of its norm between two rounds"):
        train_with_change(model, lambda weight: weight.mul_(0.5))


@pytest.mark.parametrize(
    ("is_audited", "change_model", "message"),
    [
        (False, lambda model: model[0].bias.data.mul_(0.99), "frozen parameter '0.bias' changed"),
        (False, lambda model: model.in_epoch.resize_(2), "'in_epoch' .* got the shape"),
        (True, lambda model: model.in_epoch.fill_(1), "buffer 'in_epoch' .* auditor cannot replay"),
        (True, lambda model: model[0].weight.data.mul_(0.99), "parameter '0.weight' .* auditor cannot replay"),
        (True, lambda model: model[1].eval().running_mean.add_(1), "buffer '1.running_mean' .* auditor cannot replay"),
    ],
)
def test_change_that_cannot_be_kept_is_refused_unlike_a_rounding(is_audited, change_model, message):
    model = create_model()
    model[0].bias.requires_grad_(False)
    model[1].bias.data[0] = torch.nan
    changes = ModuleChanges(model, Layout(describe_tensors(get_tensors(model))), is_audited=is_audited)
    previous_values = changes.copy_tensors()
    model.bfloat16().float()
    changes.record(previous_values)
    change_model(model)
    with pytest.raises(ConfigError, match=message):
        changes.record(previous_values)


def train_with_two_passes_and_precise_statistics(index):
    model, loader = create_classifier(), create_batches(index)
    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
    worker = Worker(model, optimizer, epochs=4)
    for _, batches in worker.iterate_epochs(loader):
        for batch in batches:
            model[1].momentum = 0.1
            model(batch[0])
            model[1].momentum = 0
            take_step(model, optimizer, batch)
        if not worker.is_replay:
            torch.optim.swa_utils.update_bn(loader, model)


def test_statistics_that_are_measured_between_epochs_do_not_change_a_replay(tmp_path):
    assert check_replay(create_config(tmp_path, rounds=4), train_with_two_passes_and_precise_statistics)
