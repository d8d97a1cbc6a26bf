import msgspec
import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, read_state_dict, run_workers, start_cluster
from pullpush import Worker

STEP_DAMPING = 0.8
DAMPED_AVERAGE = msgspec.structs.replace(PLAIN_AVERAGE, step_damping=STEP_DAMPING)


def create_model(gradients):
    """Returns a module with a parameter of zeros for each name, such as "head.bias"."""
    model = nn.ModuleDict({name.split(".")[0]: nn.Module() for name in gradients})
    for name, gradient in gradients.items():
        module_name, parameter_name = name.split(".")
        model[module_name].register_parameter(parameter_name, nn.Parameter(torch.zeros_like(gradient)))
    return model


def train_on_gradients(cluster, index, gradients):
    """Returns the first value of each round's update."""
    model = create_model(gradients)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    updates = []
    options = {"index": index, "on_round_end": lambda worker: updates.append((worker.parameters - worker.start)[0])}
    with Worker(model, optimizer, cluster.config.path, **options) as worker:
        for _ in worker.iterate([None]):
            for name, parameter in model.named_parameters():
                parameter.grad = gradients[name].clone()
            optimizer.step()
    return updates


@pytest.mark.parametrize("first_shape", [(3, 4), (3, 2, 3, 3)], ids=["linear", "convolution"])
def test_only_normalization_layers_and_the_means_of_kernels_and_rows_are_damped(tmp_path, first_shape):
    """Ten steps at a rate of 0.1 are two whole intervals and a partial one, and move by one gradient."""
    shapes = {
        "first.weight": first_shape,
        "norm.weight": (3,),
        "norm.bias": (3,),
        "convolution.weight": (4, 3, 3, 3),
        "pointwise.weight": (4, 3, 1, 1),
        "head.weight": (2, 6),
        "head.bias": (2,),
        "other.scalar": (),
        "other.column": (3, 1),
        "other.empty": (0, 4),
    }
    generator = torch.Generator().manual_seed(0)
    gradients = {name: torch.randn(shape, generator=generator) for name, shape in shapes.items()}
    with start_cluster(
        tmp_path, create_model(gradients), rounds=1, local_steps=10, algorithm=DAMPED_AVERAGE
    ) as cluster:
        train_on_gradients(cluster, 0, gradients)
        parameters = read_state_dict(cluster)

    expected = {name: -gradient for name, gradient in gradients.items()}
    for name in ("norm.weight", "norm.bias"):
        expected[name] *= 1 - STEP_DAMPING
    for name in ("pointwise.weight", "head.weight"):
        expected[name] -= STEP_DAMPING * expected[name].mean(1, keepdim=True)
    for name in ("first.weight", "convolution.weight"):
        if expected[name].dim() == 4:
            expected[name] -= STEP_DAMPING * expected[name].mean((2, 3), keepdim=True)
    torch.testing.assert_close(parameters, expected)


def test_drift_correction_is_not_damped(tmp_path):
    """At a gain of 1, the second round's correction cancels the whole difference between the workers."""
    algorithm = msgspec.structs.replace(DAMPED_AVERAGE, drift_gain=1.0, drift_decay=1.0)
    gradients = [{"norm.weight": torch.full((3,), value)} for value in (5.0, 25.0)]
    options = {"worker_count": 2, "rounds": 2, "local_steps": 10, "algorithm": algorithm}
    with start_cluster(tmp_path, create_model(gradients[0]), **options) as cluster:
        updates = run_workers(lambda index: train_on_gradients(cluster, index, gradients[index]), 2)
    assert updates == [pytest.approx([-1, -3], rel=1e-4), pytest.approx([-5, -3], rel=1e-4)]
