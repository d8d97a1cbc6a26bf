"""Buffers that start as infinity or empty are synchronized and exported; other changes of shape are refused."""

import pytest
import torch
from torch import nn

from harness.torch_training import create_batches, read_state_dict, start_cluster, take_step
from pullpush import Worker
from pullpush.config import RunSettings
from pullpush.errors import ConfigError
from pullpush.launcher.local.local_cluster import LocalCluster


class ObservedLinear(nn.Linear):
    def __init__(self):
        super().__init__(8, 4)
        nn.init.zeros_(self.weight)
        self.register_buffer("mask", torch.tensor([0, -torch.inf]))
        self.register_buffer("minimum", torch.tensor(torch.inf))
        self.register_buffer("channel_maxima", torch.zeros(0))
        self.register_buffer("scales", torch.ones(1))
        self.register_buffer("call_count", torch.tensor(0.0))

    def forward(self, inputs):
        self.call_count += 1
        self.minimum = torch.minimum(self.minimum, inputs.min())
        if self.channel_maxima.numel() == 0 and self.call_count >= 2:
            self.channel_maxima.resize_(8).fill_(0)
            self.scales = torch.ones(8)
        if self.channel_maxima.numel() > 0:
            self.channel_maxima.copy_(torch.maximum(self.channel_maxima, inputs.amax(0)))
        return super().forward(inputs)


def train_model(cluster, model, last_round=2):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
    with Worker(model, optimizer, cluster.config.path, index=0) as worker:
        for batch in worker.iterate(create_batches(0, count=3)):
            if worker.round.number > last_round:
                break
            take_step(model, optimizer, batch)
    return model


def test_first_run_of_the_script_finds_the_shapes_and_a_restarted_worker_adopts_them(tmp_path, monkeypatch):
    run = RunSettings(rounds=2, local_steps=3, min_local_steps=3)
    with LocalCluster.create(tmp_path, run, worker_count=1) as cluster:
        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            patch.setenv("PULLPUSH_INITIAL_MODEL_OUTPUT", str(cluster.config.initial_model_path))
            train_model(cluster, ObservedLinear())
        cluster.start()
        train_model(cluster, ObservedLinear(), last_round=1)
        model = train_model(cluster, ObservedLinear())
        initial = read_state_dict(cluster, 0)
        committed = read_state_dict(cluster)
    inputs = torch.cat([inputs for inputs, _ in create_batches(0, count=3)])
    assert (initial["minimum"], initial["call_count"], initial["weight"].any()) == (torch.inf, 0, False)
    assert (committed["minimum"], committed["mask"][1], committed["call_count"]) == (inputs.min(), -torch.inf, 6)
    assert torch.equal(committed["channel_maxima"], inputs.amax(0))
    torch.testing.assert_close(model.state_dict(), committed, atol=0, rtol=0)


def test_shape_that_differs_from_round_0_is_refused_before_round_1_commits(tmp_path):
    with start_cluster(tmp_path, ObservedLinear(), rounds=2, local_steps=3) as cluster:
        with pytest.raises(ConfigError, match=r"'channel_maxima' \(float32 \[0\]\) now has the shape \[8\]"):
            train_model(cluster, ObservedLinear())
        assert read_state_dict(cluster)["call_count"] == 0


@pytest.mark.parametrize(("name", "value"), [("mask", torch.nan), ("call_count", torch.inf)])
def test_nan_and_unexpected_infinity_are_still_divergence(tmp_path, name, value):
    model = ObservedLinear()
    optimizer = torch.optim.SGD(model.parameters())
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=1) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for attempt, _ in enumerate(worker.iterate([None])):
            optimizer.step()
            if attempt == 0:
                model.get_buffer(name).fill_(value)
    assert (attempt, model.mask.tolist(), model.call_count) == (1, [0, -torch.inf], 0)
