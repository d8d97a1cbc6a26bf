"""`CarriedState` holds any optimizer's state without a pickle, refuses a foreign one, and declares each reset."""

import math
import pickle

import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import create_batches, create_classifier, start_cluster, take_step
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.optimizer_state import OptimizerRollback


class CountingOptimizer(torch.optim.SGD):
    """Keeps a part of its state in its groups, as Prodigy does, and a part under a name, as MADGRAD does."""

    def step(self, closure):
        self.state["count"] = self.state.get("count", 0) + 1
        self.param_groups[0]["dampening"] += 0.01 * self.state["count"]
        return super().step(closure)


OPTIMIZERS = {
    "SGD": lambda parameters: torch.optim.SGD(parameters, 0.1, momentum=0.9),
    "AdamW": lambda parameters: torch.optim.AdamW(parameters, amsgrad=True),
    "NAdam": torch.optim.NAdam,
    "Adagrad": torch.optim.Adagrad,
    "Adafactor": torch.optim.Adafactor,
    "LBFGS": lambda parameters: torch.optim.LBFGS(parameters, 0.1, max_iter=2),
    "SparseAdam": torch.optim.SparseAdam,
    "counting": lambda parameters: CountingOptimizer(parameters, 0.1, momentum=0.9),
}


def create_holder(name, dtype=torch.float32, is_sparse=False):
    model = nn.Embedding(6, 3, sparse=is_sparse, dtype=dtype)
    optimizer = OPTIMIZERS[name](model.parameters())
    rollback = OptimizerRollback(model, optimizer)

    def compute_loss():
        optimizer.zero_grad()
        loss = model(torch.tensor([1, 4, 1])).sin().sum()
        loss.backward()
        return loss

    def take_steps():
        for _ in range(3):
            rollback.begin_step()
            optimizer.step(compute_loss)
            rollback.finish_step()

    return model, {"optimizer": rollback}, take_steps


@pytest.mark.parametrize(
    ("name", "options"),
    [
        *((name, {"is_sparse": name == "SparseAdam"}) for name in OPTIMIZERS),
        ("SGD", {"is_sparse": True}),
        ("AdamW", {"dtype": torch.bfloat16}),
    ],
    ids=str,
)
def test_optimizer_continues_bit_for_bit_from_the_file(name, options):
    (model, holders, take_steps), (other_model, other_holders, take_other_steps) = (
        create_holder(name, **options) for _ in range(2)
    )
    take_steps()
    state = CarriedState.from_holders(holders).copy()
    first_hash = state.compute_hash()
    other_model.load_state_dict(model.state_dict())
    take_steps()
    assert state.compute_hash() == first_hash, "the state is a copy"
    CarriedState.from_bytes(state.to_bytes()).load_into(other_holders)
    take_other_steps()
    assert torch.equal(other_model.weight, model.weight)
    next_hash, other_hash = (CarriedState.from_holders(value).compute_hash() for value in (holders, other_holders))
    assert next_hash == other_hash != first_hash


def test_value_that_needs_a_pickle_is_refused():
    model = nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    rollback = OptimizerRollback(model, optimizer)
    optimizer.state[model.weight]["projector"] = nn.Identity()
    with pytest.raises(ConfigError, match="holds a value of type Identity"):
        rollback.export_state()


@pytest.mark.parametrize("content", [b"", b"\xff" * 64, pickle.dumps({"correction": np.zeros(3)})])
def test_file_of_another_format_is_refused(content):
    with pytest.raises(ValueError, match="not a safetensors file"):
        CarriedState.from_bytes(content)


def replace_text(arrays, old, new):
    content = arrays["optimizer.structure"].tobytes()
    assert old in content
    arrays["optimizer.structure"] = np.frombuffer(content.replace(old, new), np.uint8)


@pytest.mark.parametrize(
    "damage",
    [
        lambda arrays: arrays.pop("consensus.correction"),
        lambda arrays: arrays.update({"consensus.residual": np.zeros(1, np.float32)}),
        lambda arrays: arrays.update({"other.value": np.zeros(1)}),
        lambda arrays: arrays.update({"data.value": np.zeros((), np.int64)}),
        lambda arrays: arrays.update({"schedule.unit": np.array(7)}),
        lambda arrays: arrays.update({"optimizer.0": arrays["optimizer.0"][:-4]}),
        lambda arrays: replace_text(arrays, b"0.weight", b"9.weight"),
        lambda arrays: replace_text(arrays, b"float32", b"load"),
        lambda arrays: replace_text(arrays, b"]", b""),
    ],
)
def test_state_that_does_not_fit_is_refused(trained_worker, damage):
    worker, (*_, (_, state)) = trained_worker
    arrays = dict(state.arrays)
    damage(arrays)
    with pytest.raises(ValueError, match="the carried state"):
        worker._local_round.import_state(CarriedState(arrays))


@pytest.fixture(scope="module")
def trained_worker(tmp_path_factory):
    """Returns a worker that started in round 2 and diverged once in round 3, and the state of each attempt."""
    states = []
    with start_cluster(tmp_path_factory.mktemp("run"), create_classifier(), rounds=5, local_steps=2) as cluster:
        for last_round in (1, 5):
            model = create_classifier()
            optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
            options = {"index": 0, "on_round_start": lambda *arguments: states.append(arguments)}
            with Worker(model, optimizer, cluster.config.path, **options) as worker:
                for inputs, labels in worker.iterate(create_batches(0)):
                    if worker.round.number > last_round:
                        break
                    take_step(model, optimizer, (inputs * (math.nan if len(states) == 4 else 1), labels))
    return worker, states


def test_restart_and_divergence_are_declared_and_counted(trained_worker):
    _, states = trained_worker
    assert [(current.number, *state.resets) for current, state in states] == [
        (1, 1, 0, 0),
        (2, 1, 0, 0),
        (2, 2, 0, 0),
        (3, 2, 0, 0),
        (3, 2, 1, 1),
        (4, 2, 1, 1),
        (5, 2, 1, 1),
    ]
    _, state = states[4]
    assert not state.arrays["consensus.correction"].any()
    assert {"consensus.deviation", "optimizer.0"}.isdisjoint(state.arrays)
