"""A module on a CPU trains in the flat array, unless something else uses a parameter's memory."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from pullpush import Worker
from pullpush.worker.torch.tensors import convert_to_arrays, get_tensors


@pytest.fixture
def model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(3, 4), nn.Linear(4, 2))


def train_alone(model, **options):
    """Returns the worker after one step of its second round."""
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with Worker(model, optimizer, **options) as worker:
        for inputs in worker.iterate([torch.ones(1, 3)]):
            optimizer.zero_grad()
            model(inputs).square().sum().backward()
            optimizer.step()
            if worker.round.number == 2:
                return worker


@pytest.mark.parametrize("options", [{}, {"input_shape": (3,)}], ids=str)
def test_shared_parameters_train_as_copied_ones_do(model, options):
    other = copy.deepcopy(model)
    aliases = [parameter.detach() for parameter in other.parameters()]
    arrays, other_arrays = (train_alone(module, **options).array_worker.parameters for module in (model, other))
    assert all(np.shares_memory(array, arrays) for array in convert_to_arrays(get_tensors(model)).values())
    assert not any(np.shares_memory(alias.numpy(), other_arrays) for alias in aliases)
    torch.testing.assert_close(list(model.parameters()), aliases, rtol=0, atol=0)


def test_parameter_in_shared_memory_stays_there(model):
    train_alone(model.share_memory())
    assert all(parameter.is_shared() for parameter in model.parameters())
