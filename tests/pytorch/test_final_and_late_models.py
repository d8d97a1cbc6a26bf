"""What a worker or an evaluator holds after a late round, after the run, and after a change of the weights."""

import subprocess
import sys

import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, create_batches, read_state_dict, start_cluster, take_step
from pullpush import ArrayWorker, Client, Worker, evaluate_commits
from pullpush.errors import ConfigError
from pullpush.worker.torch.weight_copies import check_optimizer


class CachingLinear(nn.Linear):
    cached_weight = None

    def train(self, mode=True):
        if mode:
            self.cached_weight = None
        return super().train(mode)

    def forward(self, inputs):
        if self.training or self.cached_weight is None:
            self.cached_weight = self.weight.clone()
        return (inputs - 10) @ self.cached_weight.T


def create_model():
    model = CachingLinear(8, 4)
    nn.init.zeros_(model.weight)
    return model


def train_model(model, cluster, index=0):
    optimizer = torch.optim.SGD([model.weight], lr=0.05, momentum=0.9)
    with Worker(model, optimizer, cluster.config.path, index=index) as worker:
        for batch in worker.iterate(create_batches(0)):
            take_step(model, optimizer, batch)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_evaluation_ignores_cached_weights_and_frozen_parameters(tmp_path, is_frozen):
    model, evaluated_model = create_model(), create_model().eval()
    model.bias.requires_grad_(not is_frozen)
    evaluated_model(torch.zeros(1, 8))
    with start_cluster(tmp_path, model, rounds=1, local_steps=20) as cluster:
        train_model(model, cluster)
        (evaluation,) = evaluate_commits(evaluated_model, create_batches(1), cluster.config.path)
    assert evaluation.accuracy > 0.95


def test_worker_that_diverges_in_a_round_that_commits_without_it_resets_its_optimizer(tmp_path):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    options = {"worker_count": 2, "quorum": 1, "deadline_seconds": 0.1, "algorithm": PLAIN_AVERAGE}
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=1, **options) as cluster,
        Worker(model, optimizer, cluster.config.path, index=1) as worker,
    ):
        for inputs, labels in worker.iterate(create_batches(0)):
            take_step(model, optimizer, (inputs * torch.nan, labels))
            train_model(create_model(), cluster)
    assert not optimizer.state


class WrappingOptimizer(torch.optim.Optimizer):
    def __init__(self, parameters, **options):
        super().__init__(parameters, options)
        self.base_optimizer = torch.optim.SGD(self.param_groups, **options)

    def step(self):
        self.base_optimizer.step()


@pytest.mark.parametrize(("optimizer_class", "skips_nan"), [(WrappingOptimizer, False), (torch.optim.SGD, True)])
def test_one_nan_batch_costs_one_attempt(tmp_path, optimizer_class, skips_nan):
    model = create_model()
    optimizer = optimizer_class(model.parameters(), lr=0.05, momentum=0.9)
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=5) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for index, (inputs, labels) in enumerate(worker.iterate(create_batches(0))):
            assert index < (300 if skips_nan else 10)
            if not skips_nan or model(inputs).isfinite().all():
                take_step(model, optimizer, (inputs * (1 if index else torch.nan), labels))
    assert model.weight.isfinite().all()


def test_array_that_is_assigned_to_tensors_is_contributed(tmp_path):
    model = nn.Linear(1, 1, bias=False)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=1, algorithm=PLAIN_AVERAGE) as cluster,
        ArrayWorker({"weight": model.weight.detach().numpy()}, cluster.config.path, index=0) as worker,
    ):
        while worker.begin_round():
            worker.tensors["weight"] = worker.tensors["weight"] / 2
            worker.finish_round(1, 0.1)
        assert read_state_dict(cluster)["weight"].item() == pytest.approx(model.weight.item() / 4)


def test_prefetched_batch_cannot_change_the_final_model(tmp_path):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=2) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for batch in worker.iterate(create_batches(0)):
            take_step(model, optimizer, batch)
        with pytest.raises(ConfigError, match="after the run has ended"):
            take_step(model, optimizer, batch)
        assert torch.equal(model.weight, read_state_dict(cluster)["weight"])


def test_transposed_tie_is_refused(tmp_path):
    """WRONG-1062"""
    values = torch.ones(2, 3)
    model = nn.ParameterList([nn.Parameter(values), nn.Parameter(values.T)])
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=2) as cluster,
        Worker(model, torch.optim.SGD(model.parameters()), cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match=r"'0' .* and parameter '1' .* are different views"),
    ):
        next(worker.iterate([0]))


def test_transposed_tie_is_corrected_once(tmp_path, monkeypatch):
    monkeypatch.setattr("pullpush.worker.torch.worker.check_ties", lambda _: None)  # As in a resumed run.
    values = torch.ones(2, 3)
    model = nn.ParameterList([nn.Parameter(values), nn.Parameter(values.T)])
    optimizer = torch.optim.SGD(model.parameters(), lr=0.5)
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=2) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        next(worker.iterate([0]))
        worker.array_worker.correction[:] = 1
        worker._local_round._load_start()  # A view with other strides has its own copy of the correction.
        optimizer.step()
    assert values.unique().tolist() == [1.5]


class FollowTheLeader(torch.optim.Optimizer):
    """FTRL without regularization. With `is_proximal` false it is AdaGrad, followed by a normalization."""

    def __init__(self, parameters, is_proximal):
        super().__init__(parameters, {"lr": 0.1})
        self.is_proximal = is_proximal

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        (parameter,) = group["params"]
        state = self.state[parameter]
        previous_norm = state.get("norm", torch.zeros_like(parameter))
        norm = state["norm"] = previous_norm.hypot(parameter.grad)
        state["sum"] = state.get("sum", 0) + parameter.grad - (norm - previous_norm) / group["lr"] * parameter
        if self.is_proximal:
            parameter.copy_(-group["lr"] * state["sum"] / norm)
        else:
            parameter.copy_(nn.functional.normalize(parameter - group["lr"] * parameter.grad / norm))


def test_optimizer_that_computes_the_weights_from_its_state_is_refused():
    torch.manual_seed(0)
    check_optimizer(FollowTheLeader([nn.Linear(32, 8).weight], is_proximal=False))
    with pytest.raises(ConfigError, match="writes its own copy"):
        check_optimizer(FollowTheLeader([nn.Linear(32, 8).weight], is_proximal=True))


LATE_THREAD_SCRIPT = """
import sys, threading
import numpy as np
from pullpush import ArrayWorker, Client

def train_and_read():
    threading.main_thread().join()
    with ArrayWorker({"weight": np.zeros((1, 1), np.float32)}, sys.argv[1], index=0) as worker:
        while worker.begin_round():
            worker.finish_round(1, 0.1)
    with Client(sys.argv[1]) as client:
        print(list(client.get_model(2)))

threading.Thread(target=train_and_read).start()
"""


def test_worker_and_client_outlive_the_main_thread(tmp_path):
    with start_cluster(tmp_path, nn.Linear(1, 1, bias=False), rounds=2, local_steps=1) as cluster:
        command = [sys.executable, "-c", LATE_THREAD_SCRIPT, cluster.config.path]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
        assert result.stdout == "['weight']\n", result.stderr
        with Client(cluster.config.path) as client:
            assert client.get_head().round == 2
