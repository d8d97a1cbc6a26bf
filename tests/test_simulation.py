import numpy as np
import pytest
import torch

from benchmarks.simulation.network import Network, Optimizer
from pullpush.demo.tasks import create_task


@pytest.mark.parametrize(
    ("name", "optimizer_name", "is_frozen", "batch_count"),
    [("mlp", "sgd", False, 3), ("mlp", "adamw", False, 1), ("cnn", "sgd", False, 1), ("cnn", "sgd", True, 1)],
)
def test_kernels_match_pytorch(name, optimizer_name, is_frozen, batch_count):
    task = create_task(name, worker_count=256, site_count=4, seed=0)
    (inputs, labels), generator = task.get_shard(0), np.random.default_rng(0)
    samples = generator.integers(len(labels), size=(5, batch_count, 16))
    offsets = generator.standard_normal(task.class_count, np.float32)

    expected = task.create_model().train(not is_frozen)
    optimizer = torch.optim.SGD(expected.parameters(), 0.01, momentum=0.9, weight_decay=0.01)
    if optimizer_name == "adamw":
        optimizer = torch.optim.AdamW(expected.parameters(), 0.01, weight_decay=0.01)
    for batch in samples.reshape(5, -1):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(expected(inputs[batch]) + torch.from_numpy(offsets), labels[batch]).backward()
        optimizer.step()

    network = Network(task.create_model(), inputs.shape[1:], 16)
    values = network.initial_parameters, network.initial_statistics
    state, shard = Optimizer(optimizer_name, 0.01, len(values[0])), (inputs.numpy(), labels.numpy())
    network.train(shard, samples, *values, state, 0.01, logit_offsets=offsets, is_frozen=is_frozen)
    for key, tensor in network.load(*values).state_dict().items():
        if tensor.is_floating_point():
            torch.testing.assert_close(tensor, expected.state_dict()[key], rtol=0, atol=1e-4)
