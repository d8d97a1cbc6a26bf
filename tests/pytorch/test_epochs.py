"""Epochs are equal parts of the run. They position schedulers and unfreeze modules, also for several optimizers."""

import msgspec
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import ExponentialLR, StepLR

from harness.audited_runs import create_config
from harness.clusters import LARGE_RUN_SETTINGS
from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import ConfigError, Worker
from pullpush.auditor.self_test import check_replay
from pullpush.worker.torch.run_length import RunLength
from pullpush.worker.torch.unfreezing import Unfreezing


def create_model():
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))


def test_restarted_worker_continues_the_epoch_its_rates_and_its_unfrozen_backbone(tmp_path):
    steps = []

    def train(last_round):
        model = create_model()
        model[0].requires_grad_(False)
        optimizers = [torch.optim.SGD(model[1].parameters(), 0.1), torch.optim.Adam(model[0].parameters(), 0.01)]
        schedulers = [ExponentialLR(optimizers[0], 0.5), StepLR(optimizers[1], 2, 0.5)]
        options = {"scheduler": schedulers, "epochs": 3, "unfreeze": {model[0]: 1}, "index": 0}
        with Worker(model, optimizers, cluster.config.path, **options) as worker:
            for epoch, batches in worker.iterate_epochs([torch.eye(4)]):
                for inputs in batches:
                    if worker.round.number > last_round:
                        return
                    rates = [optimizer.param_groups[0]["lr"] for optimizer in optimizers]
                    steps.append((worker.round.number, epoch, *rates, model[0].weight.requires_grad))
                    model.zero_grad()
                    model(inputs).square().sum().backward()
                    for optimizer in optimizers:
                        optimizer.step()
                for scheduler in schedulers:
                    scheduler.step(epoch + 1)
                torch.testing.assert_close(dict(model.state_dict()), read_state_dict(cluster), rtol=0, atol=0)

    with start_cluster(tmp_path, create_model(), rounds=6, local_steps=5) as cluster:
        train(3)
        train(6)
        backbones = [read_state_dict(cluster, number)["0.weight"] for number in (0, 2, 3)]
    expected = [(0, 0.1, 0.01, False), (1, 0.05, 0.01, True), (2, 0.025, 0.005, True)]
    assert steps == [(number, *expected[(number - 1) // 2]) for number in range(1, 7) for _ in range(5)]
    assert torch.equal(backbones[0], backbones[1]) and not torch.equal(backbones[1], backbones[2])


def test_each_optimizer_gets_its_drift_correction_whatever_its_number_of_steps(tmp_path):
    """With constant gradients, one round at gain 1 gives each worker exactly the mean gradient in the next."""

    def train_worker(index):
        model = nn.ParameterList([torch.zeros(3), torch.zeros(3)])
        optimizers = [torch.optim.SGD([model[0]], 0.1), torch.optim.SGD([model[1]], 0.2)]
        updates = []
        with Worker(model, optimizers, cluster.config.path, index=index) as worker:
            for _ in worker.iterate([None]):
                starts = [parameter[0].item() for parameter in model]
                for position in 1, 0, 1:
                    model.zero_grad()
                    ([1.0, 5.0][index] * model[position].sum()).backward()
                    optimizers[position].step()
                updates.append([parameter[0].item() - start for parameter, start in zip(model, starts, strict=True)])
        return updates

    algorithm = msgspec.structs.replace(PLAIN_AVERAGE, drift_gain=1.0)
    options = {"worker_count": 2, "rounds": 2, "local_steps": 10, "algorithm": algorithm}
    with start_cluster(tmp_path, nn.ParameterList([torch.zeros(3), torch.zeros(3)]), **options) as cluster:
        for updates in run_workers(train_worker, 2):
            assert len(updates) == 20 and updates[-1] == pytest.approx([-0.3, -1.2], rel=1e-3)


@pytest.mark.parametrize(
    ("create_options", "message"),
    [
        (lambda model, first: {"epochs": 0}, "epochs = 0; expected a positive integer"),
        (lambda model, first: {"scheduler": ExponentialLR(first, 0.9)}, "2 optimizers and 1 schedulers"),
        (lambda model, first: {"scheduler": [None, ExponentialLR(first, 0.9)]}, "the optimizer has a scheduler"),
        (lambda model, first: {"scheduler": lambda _: 1, "scheduler_unit": "epoch"}, "needs the number of epochs"),
        (lambda model, first: {"unfreeze": {model[0]: 3}, "epochs": 3}, "starts at 3, but the epochs are 0 to 2"),
        (lambda model, first: {"unfreeze": {nn.Linear(2, 2): 1}}, "the optimizer lacks a parameter of the Linear"),
    ],
)
def test_options_that_cannot_work_are_refused(create_options, message):
    model = create_model()
    optimizers = [torch.optim.SGD(layer.parameters()) for layer in model]
    with pytest.raises(ConfigError, match=message):
        Worker(model, optimizers, **create_options(model, optimizers[0]))


def test_more_epochs_than_rounds_are_refused(tmp_path):
    """WRONG-1057"""
    model = create_model()
    with pytest.raises(ConfigError, match=r"has 5 epochs .* run\.rounds is 4"):
        Worker(model, torch.optim.SGD(model.parameters()), create_config(tmp_path, rounds=4).path, epochs=5, index=0)


def test_parameter_that_the_script_freezes_after_its_start_stays_frozen():
    """WRONG-1351"""
    model = create_model()
    unfreezing = Unfreezing({model: 1}, model.parameters(), RunLength(4, 1, 2))
    unfreezing.begin_round(2)
    model[0].requires_grad_(False)
    unfreezing.begin_round(3)
    assert [layer.weight.requires_grad for layer in model] == [False, True]


def test_freeze_in_a_frameworks_set_up_ends_if_the_modules_start_has_passed():
    """WRONG-1351"""
    model = create_model()
    with Worker(model, torch.optim.SGD(model.parameters()), epochs=2, unfreeze={model[0]: 0}) as worker:
        worker.select_loader([None])
        worker.begin_epoch()
        for expected in True, False:
            model[0].requires_grad_(False)
            worker.restore_frozen_parameters()
            assert model[0].weight.requires_grad == expected and worker.prepare_batch()
            worker.take_batch()


@pytest.mark.parametrize("direction", [1, -1])
def test_innermost_module_decides_when_a_parameter_is_unfrozen(direction):
    """WRONG-1057"""
    model = create_model()
    starts = dict([(model[1], 1), (model, 3)][::direction])
    Unfreezing(starts, model.parameters(), RunLength(4, 1)).begin_round(1)
    assert [layer.weight.requires_grad for layer in model] == [False, True]
    model[1].weight = model[0].weight
    with pytest.raises(ConfigError, match="the Linear at 1 and the Linear at 2 share a parameter"):
        Unfreezing({model[0]: 1, model[1]: 2}, model.parameters(), RunLength(4, 1))


def test_loop_that_ignores_the_batches_of_an_epoch_is_refused():
    model = create_model()
    worker = Worker(model, torch.optim.SGD(model.parameters()), epochs=2)
    with worker, pytest.raises(ConfigError, match="took no batch in epoch 0"):
        list(worker.iterate_epochs([None]))


def test_gradient_of_a_closure_is_clipped(tmp_path):
    """Lightning computes the gradient inside `optimizer.step`."""
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    norms = []
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=8, algorithm=LARGE_RUN_SETTINGS) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for inputs, labels in worker.iterate(create_batches(0)):

            def compute_loss(inputs=inputs, labels=labels):
                optimizer.zero_grad()
                scale = 1e6 if worker.step_count == 7 else 1
                (scale * nn.functional.cross_entropy(model(inputs - 10), labels)).backward()

            optimizer.step(closure=compute_loss)
            norms.append(model[3].weight.grad.norm())
    assert norms[7] < 20 * max(norms[:7])


def train_and_freeze(index):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
    for epoch, batches in Worker(model, optimizer, epochs=4).iterate_epochs(create_batches(index)):
        model[1].train(epoch < 1)
        for batch in batches:
            take_step(model, optimizer, batch)


@pytest.mark.parametrize("rounds", [4, 8])
def test_layer_that_is_frozen_at_the_top_of_an_epoch_replays(tmp_path, rounds):
    """The self-test replays rounds 3 and 4, which are inside an epoch or begin one."""
    assert check_replay(create_config(tmp_path, rounds=rounds), train_and_freeze)["rank count"] == "1"
