"""WRONG-88: an assignment to an array of an ArrayWorker acts like a step in place."""

import copy
import operator

import numpy as np
import pytest
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import ArrayWorker


@pytest.fixture
def worker(tmp_path):
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=2, algorithm=PLAIN_AVERAGE) as cluster,
        ArrayWorker({"weight": model.weight.detach().numpy()}, cluster.config.path, index=0) as worker,
    ):
        worker.begin_round()
        yield worker


@pytest.mark.parametrize(
    "take_step",
    [
        lambda worker: operator.setitem(worker.tensors, "weight", worker.tensors["weight"] + 1),
        lambda worker: worker.tensors.update(weight=worker.tensors["weight"] + 1),
        lambda worker: operator.ior(worker.tensors, {"weight": worker.tensors["weight"] + 1}),
        lambda worker: setattr(worker, "tensors", {"weight": worker.tensors["weight"] + 1}),
        lambda worker: setattr(worker, "parameters", worker.parameters + (np.arange(len(worker.parameters)) < 2)),
    ],
)
def test_assigned_step_and_correction_are_both_committed(worker, take_step):
    for _ in range(2):
        take_step(worker)
        worker.parameters[:2] += 0.5
    assert worker.finish_round(2, 0.2).is_included
    assert worker.begin_round() is None
    np.testing.assert_allclose(worker.tensors["weight"], 3, rtol=1e-3)
    assert np.shares_memory(worker.tensors["weight"], worker.parameters)


@pytest.mark.parametrize("name", ["start", "correction"])
def test_assignment_keeps_the_array(worker, name):
    array = getattr(worker, name)
    setattr(worker, name, np.ones_like(array))
    assert getattr(worker, name) is array
    assert (array == 1).all()


def test_assignment_that_would_be_lost_is_refused(worker):
    with pytest.raises(ValueError, match="has shape"):
        worker.parameters = np.ones(1)
    with pytest.raises(ValueError, match="'bias' cannot be added"):
        worker.tensors["bias"] = np.ones(1)
    with pytest.raises(ValueError, match="removed"):
        worker.tensors = {}
    worker.tensors["weight"] = weight = np.zeros((1, 2))
    weight += 1
    with pytest.raises(ValueError, match="modified after the assignment"):
        worker.finish_round(2, 0.2)


def test_step_on_an_assigned_dict_is_refused(worker):
    worker.tensors = state = dict(worker.tensors)
    state["weight"] = state["weight"] + 1
    with pytest.raises(ValueError, match="modified after the assignment"):
        worker.finish_round(2, 0.2)


def test_step_on_an_assigned_vector_is_refused(worker):
    worker.parameters = vector = worker.parameters.copy()
    vector[:2] += 1
    with pytest.raises(ValueError, match="modified after the assignment"):
        worker.finish_round(2, 0.2)


def test_copy_of_tensors_is_a_plain_dict(worker):
    assert type(copy.deepcopy(worker.tensors)) is dict
