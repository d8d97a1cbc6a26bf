"""Writes the archive in stored_warm_start/, of format version 2. Never replace it once it is released.

python -m tests.inspection.create_stored_warm_start DIRECTORY
"""

import sys
import tempfile
from pathlib import Path

import torch
from torch import nn

from harness.torch_training import create_batches, create_samples, run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.cli.inspect_commands import archive


def create_model():
    """The names' order is not that of the layers. Layer 2 has its own `eps`, and layer 6 a frozen gain."""
    torch.manual_seed(0)
    identities = [nn.Identity() for _ in range(3)]
    layers = nn.Identity(), nn.Linear(8, 6), nn.BatchNorm1d(6, eps=1e-3), nn.ReLU(), nn.Identity(), nn.Linear(6, 6)
    model = nn.Sequential(*layers, nn.BatchNorm1d(6), *identities, nn.BatchNorm1d(6), nn.Linear(6, 4))
    torch.optim.swa_utils.update_bn([create_samples(9)[0]] * 20, model)
    model[6].weight.requires_grad_(False)
    model[10].running_var /= 9
    return model


def main():
    def train_worker(index):
        model = models[index]
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        with Worker(model, optimizer, cluster.config.path, index=index) as worker:
            for batch in worker.iterate(create_batches(index)):
                take_step(model, optimizer, batch)

    models = [create_model() for _ in range(3)]
    options = {"worker_count": 3, "rounds": 3, "local_steps": 10, "algorithm": AlgorithmSettings()}
    with tempfile.TemporaryDirectory() as directory, start_cluster(Path(directory), models[0], **options) as cluster:
        run_workers(train_worker, 3)
        archive(cluster.config.path, Path(sys.argv[1]))


if __name__ == "__main__":
    main()
