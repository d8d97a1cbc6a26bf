"""A script's moving average follows the committed models, and not one worker's steps."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import parameters_to_vector
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

from harness.torch_training import PLAIN_AVERAGE, read_state_dict, run_workers, start_cluster
from pullpush import ConfigError, Worker

ROUNDS, LOCAL_STEPS, DECAY = 4, 10, 0.95


def create_model():
    return nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8))


@torch.no_grad()
def interpolate(averages, sources):
    for average, source in zip(averages, sources, strict=True):
        average.lerp_(source, 1 - DECAY)


def take_step(model, optimizer, index):
    """The workers have opposite targets, so that each local model leaves the committed one."""
    optimizer.zero_grad()
    (model(torch.eye(8)) - (3 * index - 1) * torch.eye(8)).square().sum().backward()
    optimizer.step()


def compute_expected_average(cluster, name, first_round):
    expected = read_state_dict(cluster, first_round)[name]
    for number in range(first_round + 1, ROUNDS + 1):
        expected = read_state_dict(cluster, number)[name].lerp(expected, DECAY**LOCAL_STEPS)
    return expected


def test_averages_equal_the_average_of_the_commits_and_other_copies_are_left_alone(tmp_path):
    def train_worker(index):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.02)
        wrapped = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(DECAY))
        wrapped.update_parameters(model)
        manual, snapshot = (copy.deepcopy(model) for _ in range(2))
        teacher = AveragedModel(model).module  # As from an earlier experiment in this process.
        child, tensors = copy.deepcopy(model[1]), [parameter.detach().clone() for parameter in model.parameters()]
        shadows = [tensor.clone() for tensor in tensors]
        by_name = {name: tensor.clone() for name, tensor in model.state_dict().items()}
        late = None
        teacher_weight = teacher[1].weight.clone()
        with Worker(model, optimizer, cluster.config.path, index=index, moving_averages=[(tensors, model)]) as worker:
            for _ in worker.iterate([None]):
                take_step(model, optimizer, index)
                wrapped.update_parameters(model)
                for average, source in (manual.parameters(), model), (child.parameters(), model[1]), (tensors, model):
                    interpolate(average, source.parameters())
                late = late or copy.deepcopy(model)
                for average in shadows, by_name.values(), late.parameters():
                    interpolate(average, model.parameters())
                snapshot.load_state_dict(model.state_dict())
                local_weight = model[1].weight.clone()
        assert torch.equal(teacher[1].weight, teacher_weight) and torch.equal(snapshot[1].weight, local_weight)
        found = [manual[1].weight, child.weight, shadows[2], by_name["1.weight"]]
        return [tensors[2], wrapped.module[1].weight], found, [late[1].weight]

    run = {"worker_count": 2, "rounds": ROUNDS, "local_steps": LOCAL_STEPS, "algorithm": PLAIN_AVERAGE}
    with start_cluster(tmp_path, create_model(), **run) as cluster:
        for known, found, late in run_workers(train_worker, 2):
            for first_round, weights in enumerate([known, found, late]):  # A found average starts at its first commit.
                for weight in weights:
                    expected = compute_expected_average(cluster, "1.weight", first_round)
                    torch.testing.assert_close(weight.detach(), expected, atol=1e-4, rtol=0)


def create_module_average(source):
    average = copy.deepcopy(source)
    return lambda: interpolate(average.parameters(), source.parameters()), lambda: average.weight


def create_list_average(source):
    average = [parameter.detach().clone() for parameter in source.parameters()]
    return lambda: interpolate(average, source.parameters()), lambda: average[0]


def create_reassigned_average(source):
    average = copy.deepcopy(source.state_dict())

    def update_average():
        for name, tensor in source.state_dict().items():
            average[name] = DECAY * average[name] + (1 - DECAY) * tensor

    return update_average, lambda: average["weight"]


def create_array_average(source):
    average = source.weight.detach().numpy().copy()
    return lambda: interpolate([torch.from_numpy(average)], [source.weight]), lambda: torch.from_numpy(average)


@pytest.mark.parametrize(
    "create_average", [create_module_average, create_list_average, create_reassigned_average, create_array_average]
)
def test_undeclared_average_of_a_nested_module_follows_the_commits(tmp_path, create_average):
    """WRONG-280"""

    def train_worker(index):
        model = nn.Sequential(nn.Sequential(create_model()))
        optimizer = torch.optim.SGD(model.parameters(), 0.02)
        update_average, get_weight = create_average(model[0][0][1])
        with Worker(model, optimizer, cluster.config.path, index=index) as worker:
            for _ in worker.iterate([None]):
                take_step(model, optimizer, index)
                update_average()
        return get_weight().detach()

    run = {"worker_count": 2, "rounds": ROUNDS, "local_steps": LOCAL_STEPS, "algorithm": PLAIN_AVERAGE}
    with start_cluster(tmp_path, nn.Sequential(nn.Sequential(create_model())), **run) as cluster:
        for weight in run_workers(train_worker, 2):
            torch.testing.assert_close(weight, compute_expected_average(cluster, "0.0.1.weight", 1), atol=1e-4, rtol=0)


def test_averages_that_a_declared_function_returns_follow_the_commits(tmp_path):
    """WRONG-460. Each update replaces the arrays and their containers."""

    def create_scaled_model():
        model = create_model()
        model[1].scale = nn.Parameter(torch.ones(()))
        model[1].register_forward_hook(lambda layer, _, outputs: layer.scale * outputs)
        return model

    def train_worker(index):
        model = create_scaled_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.005)

        def read_weights():
            flat = parameters_to_vector(model.parameters()).detach()
            arrays = [parameter.detach().numpy().copy() for parameter in model.parameters()]
            return flat, flat.double().numpy(), arrays, copy.deepcopy(model.state_dict())

        flat, flat_array, arrays, by_name = _initial_weights = read_weights()  # The search also finds the initial dict.
        declared = dict.fromkeys([lambda: flat, lambda: flat_array, lambda: arrays, lambda: by_name], model)
        with Worker(model, optimizer, cluster.config.path, index=index, moving_averages=declared) as worker:
            for _ in worker.iterate([None]):
                take_step(model, optimizer, index)
                weights = read_weights()
                flat, flat_array = flat.lerp(weights[0], 1 - DECAY), DECAY * flat_array + (1 - DECAY) * weights[1]
                arrays = [DECAY * old + (1 - DECAY) * new for old, new in zip(arrays, weights[2], strict=True)]
                by_name = {name: tensor.lerp(weights[3][name], 1 - DECAY) for name, tensor in by_name.items()}
        return flat, flat_array, np.concatenate(arrays, axis=None), parameters_to_vector(by_name.values())

    model = create_scaled_model()
    run = {"worker_count": 2, "rounds": ROUNDS, "local_steps": LOCAL_STEPS, "algorithm": PLAIN_AVERAGE}
    with start_cluster(tmp_path, model, **run) as cluster:
        results = run_workers(train_worker, 2)
        expected = parameters_to_vector(compute_expected_average(cluster, name, 0) for name in model.state_dict())
    for average in (average for averages in results for average in averages):
        torch.testing.assert_close(torch.as_tensor(average).float(), expected, atol=1e-4, rtol=0)


@pytest.mark.parametrize(
    "average",
    [np.zeros(144), lambda: np.zeros(144), lambda vector=np.zeros(143): vector, lambda: None],  # noqa: B008
    ids=["no-function", "new-copy", "wrong-length", "none"],
)
def test_declared_average_that_cannot_be_written_is_refused(average):
    model = create_model()
    with pytest.raises(ConfigError, match="pass a function that returns them without a copy"):
        Worker(model, torch.optim.SGD(model.parameters(), 0.02), moving_averages=[(average, model)])


def test_average_that_is_updated_before_the_step_follows_the_commits(tmp_path):
    """One worker, since a second one in this process would start its rounds at the same weights."""
    torch.manual_seed(0)
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    average = copy.deepcopy(model)
    with start_cluster(tmp_path, model, rounds=ROUNDS, local_steps=LOCAL_STEPS, algorithm=PLAIN_AVERAGE) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for _ in worker.iterate([None]):
                interpolate(average.parameters(), model.parameters())
                take_step(model, optimizer, 1)
        # In round 2 the first update has no effect, since the average equals the model, and so cannot be measured.
        expected = compute_expected_average(cluster, "1.weight", 1)
        torch.testing.assert_close(average[1].weight.detach(), expected, atol=3e-3, rtol=0)


def test_average_recovers_from_a_divergence_and_starts_from_the_commit_after_a_restart(tmp_path):
    with start_cluster(tmp_path, create_model(), rounds=ROUNDS, local_steps=LOCAL_STEPS) as cluster:
        for last_round in 1, ROUNDS:
            model = create_model()
            optimizer = torch.optim.SGD(model.parameters(), 0.02)
            average = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(DECAY))
            average.update_parameters(model)
            failures = [(3, 9)]
            with Worker(model, optimizer, cluster.config.path, index=0, moving_averages={average: model}) as worker:
                for _ in worker.iterate([None]):
                    if worker.round.number > last_round:
                        break
                    if (worker.round.number, worker.step_count) == (2, 0):
                        assert torch.equal(average.module[1].weight, read_state_dict(cluster, 1)["1.weight"])
                    if (worker.round.number, worker.step_count) in failures:
                        model[1].weight.data.fill_(failures.clear() or torch.nan)
                    take_step(model, optimizer, 0)
                    average.update_parameters(model)
    assert not failures and average.module[1].weight.isfinite().all()


def test_frozen_average_inside_the_model_is_synchronized_if_declared():
    model = nn.ModuleDict({"online": nn.Linear(8, 8), "average": nn.Linear(8, 8).requires_grad_(False)})
    optimizer = torch.optim.SGD(model.online.parameters(), 0.02)

    def train(**options):
        with Worker(model, optimizer, **options) as worker:
            for _ in worker.iterate([None]):
                if worker.round.number > 1:
                    return worker.array_worker.layout
                take_step(model.online, optimizer, 0)
                interpolate(model.average.parameters(), model.online.parameters())

    layout = train(moving_averages={model.average: model.online})
    assert [spec.name for spec in layout.get_specs("buffer")] == ["average.weight", "average.bias"]
    nn.init.zeros_(model.average.weight)
    with pytest.raises(ConfigError, match=r"moving_averages=\{module: source\}"):
        train()
    with pytest.raises(ConfigError, match="does not have the shapes"):
        train(moving_averages={nn.Linear(8, 4): model.online})
    with pytest.raises(ConfigError, match="is not a part of the model"):
        train(moving_averages={model.average: nn.Linear(8, 8)})
