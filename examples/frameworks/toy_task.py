"""The data and the model of the scripts in this directory: eight classes, each a mixture of three Gaussians."""

import os

import torch
from torch import nn
from torch.utils.data import TensorDataset


def create_samples(seed, sample_count):
    centers = torch.randn(24, 16, generator=torch.Generator().manual_seed(0))
    generator = torch.Generator().manual_seed(seed)
    clusters = torch.randint(24, (sample_count,), generator=generator)
    return centers[clusters] + 0.8 * torch.randn(sample_count, 16, generator=generator), clusters % 8


def load_train_set():
    """Stands for the data on this machine's disk: a worker's shard, or all of it without a launcher."""
    worker_index = int(os.environ.get("PULLPUSH_WORKER_INDEX", 0))
    worker_count = int(os.environ.get("PULLPUSH_WORKER_COUNT", 1))
    inputs, labels = create_samples(1, 8000)
    return TensorDataset(inputs[worker_index::worker_count], labels[worker_index::worker_count])


def load_test_set():
    return TensorDataset(*create_samples(2, 8000))


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(16, 64, bias=False), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 8))


@torch.no_grad()
def print_accuracy(model):
    inputs, labels = (tensor.to(next(model.parameters()).device) for tensor in load_test_set().tensors)
    print(f"test accuracy {(model.eval()(inputs).argmax(1) == labels).float().mean():.4f}", flush=True)
