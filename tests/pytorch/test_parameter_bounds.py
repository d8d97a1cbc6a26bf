"""WRONG-1104: the module stays within the bounds to which the loop clamps it after each step."""

import math
import shutil

import pytest
import torch
from torch import nn

from harness.audited_runs import create_config
from harness.torch_training import read_state_dict, start_cluster
from pullpush import Client, Worker
from pullpush.auditor.self_test import check_replay
from pullpush.worker.environment import select_worker_state_directory
from pullpush.worker.torch import parameter_bounds
from pullpush.worker.torch.parameter_bounds import ParameterBounds

MIN_SCALE = 0.001


def create_model():
    return nn.ParameterList([torch.ones(4)])


def train_until(cluster, stop_epoch, wrap_step=lambda step: step):
    """The outer momentum carries each commit below MIN_SCALE."""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 1)
    take_step = wrap_step(optimizer.step)
    with Worker(model, optimizer, cluster.config.path, index=0, epochs=3) as worker:
        for epoch, batches in worker.iterate_epochs([None]):
            if epoch == stop_epoch:
                return
            for _ in batches:
                assert model[0].min() >= MIN_SCALE
                model[0].sum().backward()
                take_step()
                model[0].data.clamp_(min=MIN_SCALE)
            assert model[0].min() >= MIN_SCALE
    assert not torch.overrides._get_current_function_mode_stack()


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, create_model(), rounds=3, local_steps=2) as cluster:
        yield cluster


def test_commits_and_a_new_host_are_within_the_range_of_the_loops_clamp(cluster):
    train_until(cluster, 1)
    shutil.rmtree(select_worker_state_directory(cluster.config) / "loops")
    train_until(cluster, None)
    assert all(read_state_dict(cluster, number)["0"].min() == MIN_SCALE for number in (1, 2, 3))
    with Client(cluster.config.path) as client:
        assert len(list(client.verify())) == 4


def test_module_stays_in_a_range_that_the_commits_lack(cluster, monkeypatch):
    monkeypatch.setattr(parameter_bounds, "MAX_BOUND_COUNT", 0)
    train_until(cluster, 1)
    assert read_state_dict(cluster)["0"].min() < 0
    train_until(cluster, None)


def test_clamp_after_a_compiled_step_is_repeated(cluster):
    train_until(cluster, None, lambda step: torch.compile(step, backend="eager"))


@pytest.mark.parametrize("is_periodic", [False, True])
def test_bound_that_a_later_step_exceeds_is_not_repeated(cluster, is_periodic):
    """WRONG-1263. The bound follows the weights, or the loop clamps only after some steps."""

    def train_rounds(stop_round):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), 1)
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for _ in worker.iterate([None]):
                if worker.step_count == 0 and worker.round.number > 1:
                    assert model[0].min() > 2.5
                if worker.round.number == stop_round:
                    break
                optimizer.zero_grad()
                (-model[0]).sum().backward()
                optimizer.step()
                if worker.step_count == 1 or not is_periodic:
                    model[0].data.clamp_(max=model[0].mean().item())
        return model[0]

    train_rounds(2)
    assert torch.equal(train_rounds(None), read_state_dict(cluster)["0"])


def train_with_clamp(_):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 1)
    for _, batches in Worker(model, optimizer, epochs=2).iterate_epochs([None]):
        for _ in batches:
            optimizer.zero_grad()
            (model[0] + model[0].square()).sum().backward()
            optimizer.step()
            model[0].data.clamp_(min=MIN_SCALE)


def test_replay_repeats_the_clamp(tmp_path):
    assert check_replay(create_config(tmp_path, rounds=4), train_with_clamp)


@pytest.mark.parametrize(
    ("run_loop_code", "expected"),
    [
        (lambda weight: weight.data.clamp_(0, 2), (0, 2)),
        (lambda weight: weight.clip_(max=torch.tensor(2.0)), (-math.inf, 2)),
        (lambda weight: weight.clamp_min_(0).clamp_max_(2), (0, 2)),
        (lambda weight: weight.relu_(), (0, math.inf)),
        (lambda weight: setattr(weight, "data", torch.clamp(weight.data, None, 2)), (-math.inf, 2)),
        (lambda weight: weight.copy_(weight.clamp(min=0)), (0, math.inf)),
        (lambda weight: torch.clamp(weight, 0, 2, out=weight), (0, 2)),
        (lambda weight: weight.clamp(0, 2), None),
        (lambda weight: weight.copy_(4.6), None),  # WRONG-1264
        (lambda weight: weight.copy_(other=torch.ones(4)), None),
        (lambda weight: weight[:2].clamp_(0, 2), None),
        (lambda weight: weight.clamp_(0, 2).add_(5), None),
        (lambda weight: weight.clamp_(min=torch.zeros(4)), None),
    ],
)
def test_only_a_clamp_that_reaches_a_whole_parameter_is_a_bound(run_loop_code, expected):
    model = create_model()
    bounds, replayed = ParameterBounds(model), ParameterBounds(model)
    with torch.device("cpu"):
        bounds.begin_observation()
    with torch.no_grad():
        run_loop_code(model[0])
    bounds.finish_observation()
    replayed.import_state(bounds.export_state())
    assert replayed.by_name.get("0") == expected and not torch.overrides._get_current_function_mode_stack()
