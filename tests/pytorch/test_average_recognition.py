"""Which copies of the weights are moving averages is known when a process starts, and no decay is guessed."""

import copy
import gc

import msgspec
import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import parameters_to_vector
from torch.optim.swa_utils import AveragedModel

from harness.torch_training import read_state_dict, start_cluster
from pullpush import Worker
from pullpush.protocol.average_keys import MAX_KEY_COUNT, AverageKeys, Keys, add_reports
from pullpush.worker.torch.copy_search import find_copies
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.moving_averages import MovingAverages

DECAY, STEP_COUNT = 0.9, 4


def create_model():
    return nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8))


def flatten(module):
    return parameters_to_vector(module.parameters()).detach()


@torch.no_grad()
def interpolate(average, source):
    torch._foreach_lerp_(list(average.parameters()), list(source.parameters()), 1 - DECAY)


def take_step(module, optimizer):
    optimizer.zero_grad()
    (module(torch.eye(8)) - torch.eye(8)).square().sum().backward()
    optimizer.step()


def test_new_process_knows_the_averages_from_the_run(tmp_path):
    """WRONG-1056. The processes stop in round 3, finish the run, and start after it."""

    def train(last_round):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.02)
        reference, teacher, by_epoch = (copy.deepcopy(model) for _ in range(3))
        initial, first_values = flatten(model), None
        with Worker(model, optimizer, cluster.config.path, index=0, epochs=4) as worker:
            for _, batches in worker.iterate_epochs([None]):
                first_values = first_values or (flatten(teacher), flatten(by_epoch))
                if worker.round.number > last_round:
                    break
                for _ in batches:
                    take_step(model, optimizer)
                    interpolate(teacher, model)
                interpolate(by_epoch, model)
        assert torch.equal(flatten(reference), initial)
        return first_values or (flatten(teacher), flatten(by_epoch))

    with start_cluster(tmp_path, create_model(), rounds=4, local_steps=STEP_COUNT) as cluster:
        train(2)
        for joined_round in 2, 4:
            first_values = train(4)
            committed = parameters_to_vector(read_state_dict(cluster, joined_round).values())
            assert all(torch.equal(values, committed) for values in first_values)


def test_keys_of_few_workers_apply_only_to_those():
    keys = add_reports(None, {0: (7, 8), 1: (7,), 2: (9, 9)}, byzantine_count=1)
    keys = add_reports(keys, {1: ()}, byzantine_count=1)
    assert [keys.get_keys(worker) for worker in range(4)] == [(7, 8), (7,), (7, 9, 9), (7,)]
    assert add_reports(None, {0: ()}, byzantine_count=0) is None
    hostile = add_reports(AverageKeys(), {worker: tuple(range(worker, worker + 16)) for worker in range(999)}, 333)
    assert len(msgspec.msgpack.encode(hostile)) < 2000
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert([0] * (MAX_KEY_COUNT + 1), Keys)


def run_round(averages, model, train_batch):
    """Makes the calls of `LocalRound`. The commit is half of the local model, which no average of the steps is."""
    averages.begin_round()
    for _ in range(STEP_COUNT):
        train_batch()
        averages.record_batch()
    averages.finish_round()
    for parameter in model.parameters():
        parameter.data *= 0.5
    averages.find_copies()
    averages.follow_commit()


def start_averages(model, declared=()):
    """Starts as a process whose script has other weights than the run."""
    averages = MovingAverages(model, declared)
    averages.find_copies()
    for parameter in model.parameters():
        parameter.data += 0.1
    averages.follow_commit()
    return averages


def test_well_known_class_is_an_average_at_once_unless_it_is_of_another_model():
    """WRONG-1056"""
    model = create_model()
    average, foreign = AveragedModel(model), AveragedModel(create_model())
    foreign_values = flatten(foreign)
    start_averages(model)
    assert torch.equal(flatten(average), flatten(model)) and torch.equal(flatten(foreign), foreign_values)


def test_teacher_loses_the_script_weights_at_its_first_update():
    """WRONG-1056. No key is stored in round 1 of a run with an initial model."""
    model = create_model()
    teacher, optimizer = copy.deepcopy(model), torch.optim.SGD(model.parameters(), 0.02)
    averages = start_averages(model)
    averages.begin_round()
    take_step(model, optimizer)
    interpolate(teacher, model)
    averages.record_batch()
    assert torch.equal(flatten(teacher), flatten(model))


@pytest.mark.parametrize("has_same_start", [False, True])
@pytest.mark.parametrize("form", ["sum", "running mean", "exponential"])
def test_update_between_epochs_stays_unless_it_began_from_replaced_weights(form, has_same_start):
    """WRONG-1152"""
    model = create_model()
    optimizer, average = torch.optim.SGD(model.parameters(), 0.02), copy.deepcopy(model).requires_grad_(False)
    if form != "exponential":
        torch._foreach_zero_(list(average.parameters()))
    history = [flatten(model)]
    averages = MovingAverages(model, ())
    averages.find_copies()
    for parameter in model.parameters():
        parameter.data += 0.0 if has_same_start else 0.1
    for count in 1, 2, 3:
        run_round(averages, model, lambda: take_step(model, optimizer))
        averages.begin_pause()
        history.append(flatten(model))
        for tensor, source in zip(average.parameters(), model.parameters(), strict=True):
            if form == "sum":
                tensor += source.detach() / 3
            else:
                tensor.lerp_(source.detach(), 1 / count if form == "running mean" else 0.5)
        averages.finish_pause()
    weights = [0, 1, 1, 1] if form != "exponential" else [1, 1, 2, 4] if has_same_start else [0, 2, 2, 4]
    torch.testing.assert_close(flatten(average), torch.tensor(weights) / sum(weights) @ torch.stack(history))


def test_decay_is_measured_on_a_layer_that_trains():
    """WRONG-460. The other layer gets no gradient, and the layers change their roles in the third round."""
    model = create_model()
    average, optimizer = copy.deepcopy(model), torch.optim.SGD(model.parameters(), 0.02)
    averages = start_averages(model, [(average, model)])

    def train_batch():
        take_step(trained, optimizer)
        interpolate(average[index], trained)

    for index, decay in (0, DECAY**STEP_COUNT), (0, DECAY**STEP_COUNT), (1, 0), (1, DECAY**STEP_COUNT):
        trained, start = model[index], flatten(average)
        run_round(averages, model, train_batch)
        torch.testing.assert_close(flatten(average), flatten(model).lerp(start, decay), atol=1e-4, rtol=0)
    start = flatten(average)
    run_round(averages, model, lambda: take_step(model, optimizer))
    assert torch.equal(flatten(average), start)


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize("form", ["floating", "sorted", "weights"])
def test_dict_is_paired_by_its_keys(form, is_declared):
    """WRONG-460"""
    model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Linear(8, 8))
    optimizer, state = torch.optim.SGD(model.parameters(), 0.02), model.state_dict()
    names = [name for name, tensor in state.items() if tensor.is_floating_point()]
    names = {"floating": names, "sorted": sorted(names, reverse=True), "weights": ["2.weight", "0.weight"]}[form]
    average = {name: state[name].clone() for name in names}

    def train_batch():
        take_step(model, optimizer)
        for name in names:
            average[name].lerp_(state[name], 1 - DECAY)

    averages = start_averages(model, [(average, model)] * is_declared)
    run_round(averages, model, train_batch)
    start = [tensor.clone() for tensor in average.values()]
    run_round(averages, model, train_batch)
    for name, tensor in zip(names, start, strict=True):
        torch.testing.assert_close(average[name], state[name].lerp(tensor, DECAY**STEP_COUNT), atol=1e-4, rtol=0)


def test_undeclared_arrays_flat_vectors_and_rebuilt_containers_are_found():
    """WRONG-460"""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    flat, flat_array = flatten(model), flatten(model).double().numpy()
    arrays = [parameter.detach().numpy().copy() for parameter in model.parameters()]
    by_name = copy.deepcopy(model.state_dict())

    def train_batch():
        nonlocal flat, flat_array, arrays, by_name
        take_step(model, optimizer)
        state = model.state_dict()
        flat = flat.lerp(flatten(model), 1 - DECAY)
        flat_array = DECAY * flat_array + (1 - DECAY) * flatten(model).numpy()
        arrays = [DECAY * old + (1 - DECAY) * new.numpy() for old, new in zip(arrays, state.values(), strict=True)]
        by_name = {name: tensor.lerp(state[name], 1 - DECAY) for name, tensor in by_name.items()}

    averages = start_averages(model)
    run_round(averages, model, train_batch)
    start = flatten(model)
    run_round(averages, model, train_batch)
    expected = flatten(model).lerp(start, DECAY**STEP_COUNT)
    for average in flat, flat_array, np.concatenate(arrays, axis=None), parameters_to_vector(by_name.values()):
        torch.testing.assert_close(torch.as_tensor(average).float(), expected, atol=1e-4, rtol=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-460: only the model's own layout is compared")
def test_transposed_average_is_found():
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    transposed = [parameter.detach().t().clone() for parameter in model.parameters()]

    def train_batch():
        take_step(model, optimizer)
        for average, parameter in zip(transposed, model.parameters(), strict=True):
            average.lerp_(parameter.detach().t(), 1 - DECAY)

    averages = start_averages(model)
    run_round(averages, model, train_batch)
    assert averages.has_averages


def test_array_average_that_is_deep_within_other_objects_is_found():
    """WRONG-460"""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    nested = [[[[[[flatten(model).numpy()]]]]]]

    def train_batch():
        take_step(model, optimizer)
        torch.from_numpy(nested[0][0][0][0][0][0]).lerp_(flatten(model), 1 - DECAY)

    averages = start_averages(model)
    run_round(averages, model, train_batch)
    assert averages.has_averages


def test_module_average_that_is_deep_within_other_objects_has_a_key():
    """WRONG-1056"""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    nested = [[[[[[copy.deepcopy(model)]]]]]]

    def train_batch():
        take_step(model, optimizer)
        interpolate(nested[0][0][0][0][0][0], model)

    averages = start_averages(model)
    run_round(averages, model, train_batch)
    assert averages.list_keys()


TWO_COPIES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1056: neither copy has a name")


@pytest.mark.parametrize("copy_count", [1, pytest.param(2, marks=TWO_COPIES)])
def test_module_average_at_the_end_of_a_long_list_has_a_key(copy_count):
    """WRONG-1056"""
    gc.collect()
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    items = [*[None] * 64, *(copy.deepcopy(model) for _ in range(copy_count))]

    def train_batch():
        take_step(model, optimizer)
        interpolate(items[-1], model)

    averages = start_averages(model)
    run_round(averages, model, train_batch)
    assert averages.list_keys()


def test_frozen_heap_hides_no_instance():
    """WRONG-460"""
    model = create_model()
    gc.freeze()
    try:
        assert any(instance is model for instance in find_instances(nn.Sequential))
    finally:
        gc.unfreeze()


def test_parameter_is_no_flat_copy_of_a_smaller_layer():
    """OTHER-1202."""
    model = torch.nn.Sequential(torch.nn.LayerNorm(37), torch.nn.Linear(37, 74), torch.nn.LayerNorm(74))
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    names = [found.name or "" for found in find_copies(model, [])]
    assert not [name for name in names if "param_groups" in name], optimizer
