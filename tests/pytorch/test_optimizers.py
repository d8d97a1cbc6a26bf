"""Every way to step a torch optimizer is counted once, and gets the drift correction."""

import msgspec
import pytest
import torch
from torch import nn
from torch.nn.utils import prune

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    read_records,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.errors import ConfigError


class DelegatingSGD(torch.optim.SGD):
    """Torch wraps `step` once per class that has had an instance, so this one runs its hooks twice."""

    def __init__(self, parameters, **options):
        super().__init__(parameters, **options)
        torch.optim.SGD([torch.zeros(1)])

    def step(self, closure=None):
        return super().step(closure)


class RebindingSGD(torch.optim.Optimizer):
    """Gives each parameter a new storage, as `vector_to_parameters` and SAM do."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                parameter.data = parameter.data - group["lr"] * parameter.grad


@pytest.mark.parametrize("optimizer_class", [DelegatingSGD, RebindingSGD])
def test_custom_optimizer_takes_all_steps_with_drift_correction(tmp_path, optimizer_class):
    """With constant gradients, one round at gain 1 gives each worker exactly the mean gradient in the next."""
    gradients = [1.0, 5.0]

    def train_worker(index):
        model = nn.ParameterList([torch.zeros(3)])
        updates = []
        optimizer = optimizer_class(model.parameters(), lr=0.1)
        options = {"on_round_end": lambda worker: updates.append((worker.parameters - worker.start)[0])}
        with Worker(model, optimizer, cluster.config.path, index=index, **options) as worker:
            for _ in worker.iterate([None]):
                optimizer.zero_grad()
                (gradients[index] * model[0].sum()).backward()
                optimizer.step()
        return updates

    algorithm = msgspec.structs.replace(PLAIN_AVERAGE, drift_gain=1.0)
    options = {"worker_count": 2, "rounds": 2, "local_steps": 10, "algorithm": algorithm}
    with start_cluster(tmp_path, nn.ParameterList([torch.zeros(3)]), **options) as cluster:
        assert run_workers(train_worker, 2) == [pytest.approx([-1, -3], rel=1e-4), pytest.approx([-5, -3], rel=1e-4)]


def test_several_steps_per_batch_may_pass_the_end_of_a_round(tmp_path):
    model = create_classifier()
    rates = []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 50)
    with start_cluster(tmp_path, model, rounds=4, local_steps=10) as cluster:
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=0) as worker:
            for batch in worker.iterate(create_batches(0)):
                rates.append(optimizer.param_groups[0]["lr"])
                for _ in range(3):
                    take_step(model, optimizer, batch)
                    scheduler.step()
        assert [record.sealed[0].steps for record in read_records(cluster)] == [10] * 4
    assert rates == pytest.approx(
        [0.01 * (1 - (10 * index + step) / 50) for index in range(4) for step in (0, 3, 6, 9)]
    )


def test_compiled_optimizer_step_is_not_compiled_again_for_each_step(tmp_path):
    model = create_classifier()
    optimizer = torch.optim.AdamW(model.parameters(), lr=torch.tensor(0.01))
    step = torch.compile(lambda: optimizer.step(), backend="eager")
    with start_cluster(tmp_path, model, rounds=3, local_steps=12) as cluster:
        options = {"scheduler": lambda completed_rounds: 0.5**completed_rounds, "index": 0}
        with Worker(model, optimizer, cluster.config.path, **options) as worker:
            for index, (inputs, labels) in enumerate(worker.iterate(create_batches(0))):
                optimizer.zero_grad()
                nn.functional.cross_entropy(model(inputs), labels).backward()
                with torch._dynamo.config.patch(error_on_recompile=index > 1):
                    step()
        assert [record.sealed[0].steps for record in read_records(cluster)] == [12] * 3
    assert optimizer.param_groups[0]["lr"].item() == pytest.approx(0.0025)


OPTIMIZERS = {
    "sgd-foreach": lambda parameters: torch.optim.SGD(parameters, 0.02, 0.9, nesterov=True, foreach=True),
    "adam-fused": lambda parameters: torch.optim.Adam(parameters, eps=1e-3, amsgrad=True, fused=True),
    "adagrad": lambda parameters: torch.optim.Adagrad(parameters, eps=1e-3),
    "lbfgs": lambda parameters: torch.optim.LBFGS(parameters, 0.05, max_iter=2, history_size=1),
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_one_worker_equals_ordinary_training_with_a_closure(tmp_path, name):
    def train_model(model, optimizer, batches):
        for inputs, labels in batches:

            def compute_loss(inputs=inputs, labels=labels):
                optimizer.zero_grad()
                loss = nn.functional.cross_entropy(model(inputs), labels)
                loss.backward()
                return loss

            optimizer.step(compute_loss)

    reference = create_classifier()
    model = create_classifier()
    train_model(reference, OPTIMIZERS[name](reference.parameters()), create_batches(0, count=6))
    optimizer = OPTIMIZERS[name](model.parameters())
    with start_cluster(tmp_path, model, rounds=2, local_steps=3, algorithm=PLAIN_AVERAGE) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            train_model(model, optimizer, worker.iterate(create_batches(0, count=6)))
        torch.testing.assert_close(read_state_dict(cluster), reference.state_dict(), atol=1e-4, rtol=1e-3)


def add_parameter_outside_the_model(model, optimizer):
    optimizer.add_param_group({"params": [nn.Parameter(torch.ones(7))]})


def prune_first_layer(model, optimizer):
    prune.l1_unstructured(model[0], "weight", 0.5)


def add_layer(model, optimizer):
    model.append(nn.Linear(4, 4))
    optimizer.add_param_group({"params": model[-1].parameters()})


@pytest.mark.parametrize(
    ("add_parameter", "message"),
    [
        (add_parameter_outside_the_model, r"group 1 holds a parameter of shape \[7\]"),
        (add_layer, r"parameter '4.weight' was added after Worker"),
        (prune_first_layer, r"'0.weight' was removed or renamed after Worker"),
    ],
)
def test_parameter_that_is_added_during_the_run_is_refused(tmp_path, add_parameter, message):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=1) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match=message),
    ):
        for batch in worker.iterate(create_batches(0)):
            add_parameter(model, optimizer)
            take_step(model, optimizer, batch)


def test_infinite_second_moment_is_reset_after_an_included_round(tmp_path):
    """OTHER-27"""
    model = nn.Linear(8, 4)
    optimizer = torch.optim.AdamW(model.parameters())
    batches = create_batches(0, count=4)
    batches[0][0][:, 0] = 1e30
    with start_cluster(tmp_path, model, rounds=2, local_steps=2, algorithm=PLAIN_AVERAGE) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(batches):
                take_step(model, optimizer, batch)
        assert len(read_records(cluster)) == 2
    assert optimizer.state[model.weight]["exp_avg_sq"].isfinite().all()
