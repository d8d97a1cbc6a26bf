"""A moving average of the weights is local, starts from the committed model, and is exported as its source."""

import copy

import pytest
import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

from harness.torch_training import create_batches, create_classifier, read_state_dict, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.errors import ConfigError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.worker.torch.moving_averages import MovingAverages


def create_model():
    model = nn.ModuleDict({"average": create_classifier().requires_grad_(False), "online": create_classifier()})
    model.average[0].reset_parameters()
    return model


def update_average(model):
    for average, online in zip(model.average.parameters(), model.online.parameters(), strict=True):
        average.data.lerp_(online.data, 0.01)


def test_average_inside_the_module_survives_rounds_and_restarts_from_the_commit(tmp_path, monkeypatch):
    def create_worker(model):
        optimizer = torch.optim.SGD(model.online.parameters(), lr=0.05)
        averages = {model.average: model.online}
        return Worker(model, optimizer, cluster.config.path, moving_averages=averages, index=0), optimizer

    run = RunSettings(rounds=4, local_steps=5, min_local_steps=5)
    with LocalCluster.create(tmp_path, run, worker_count=1, algorithm=AlgorithmSettings()) as cluster:
        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            patch.setenv("PULLPUSH_INITIAL_MODEL_OUTPUT", str(cluster.config.initial_model_path))
            create_worker(create_model())
        cluster.start()
        for last_round in (2, 4):
            model = create_model()
            worker, optimizer = create_worker(model)
            expected = None
            with worker:
                for batch in worker.iterate(create_batches(0)):
                    if worker.round.number > last_round:
                        break
                    torch.testing.assert_close(model.average.state_dict(), expected or model.online.state_dict())
                    take_step(model.online, optimizer, batch)
                    model.average(batch[0])  # as a teacher, in training mode
                    update_average(model)
                    expected = copy.deepcopy(model.average.state_dict())
        committed = read_state_dict(cluster)
    torch.testing.assert_close(model.state_dict(), committed, atol=0, rtol=0)
    torch.testing.assert_close(model.average.state_dict(), model.online.state_dict(), atol=0, rtol=0)
    assert not torch.equal(model.online[0].weight, create_classifier()[0].weight)


def test_average_beside_the_module_starts_from_the_run_and_recovers_from_divergence(tmp_path):
    model = create_classifier()
    model[0].reset_parameters()
    average = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.9))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with (
        start_cluster(tmp_path, create_classifier(), rounds=2, local_steps=5) as cluster,
        Worker(model, optimizer, cluster.config.path, moving_averages={average: model}, index=0) as worker,
    ):
        for step, (inputs, labels) in enumerate(worker.iterate(create_batches(0))):
            if step == 0:
                torch.testing.assert_close(average.module.state_dict(), create_classifier().state_dict())
            take_step(model, optimizer, (inputs * (torch.nan if step == 7 else 1), labels))
            average.update_parameters(model)
    assert step == 14
    assert 0 < (average.module[0].weight - model[0].weight).norm() < 1


def test_average_of_a_ddp_wrapper_follows_the_module_inside(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
    try:
        wrapper = nn.parallel.DistributedDataParallel(create_classifier())
        average = AveragedModel(wrapper)
        wrapper.module[0].reset_parameters()
        MovingAverages(wrapper.module, {average: wrapper}).copy_sources(include_outer=True)
        torch.testing.assert_close(average.module.state_dict(), wrapper.state_dict(), atol=0, rtol=0)
    finally:
        torch.distributed.destroy_process_group()


def test_undeclared_average_is_refused_before_round_1_commits(tmp_path):
    model = create_model()
    optimizer = torch.optim.SGD(model.online.parameters(), lr=0.05)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=2) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match=r"'average.0.weight' changed.* moving_averages="),
    ):
        for batch in worker.iterate(create_batches(0)):
            take_step(model.online, optimizer, batch)
            update_average(model)
    assert worker.array_worker.verified_commit.round == 0


@pytest.mark.parametrize(
    ("select_averages", "message"),
    [
        (lambda model: {model.average: model}, "must not contain its average"),
        (lambda model: {model.average: create_classifier()}, "must be the model or a part of it"),
        (lambda model: {model.average[0]: model.online[3]}, r"'weight' is torch.float32 \[16, 8\] in the average"),
        (lambda model: {object(): model.online}, "object is not a torch.nn.Module"),
        (lambda model: {model.average.half(): model.online}, "torch.float16"),
    ],
)
def test_average_that_does_not_match_its_source_is_refused_before_joining(select_averages, message):
    model = create_model()
    with pytest.raises(ConfigError, match=message):
        Worker(model, torch.optim.SGD(model.parameters()), "missing.toml", moving_averages=select_averages(model))
