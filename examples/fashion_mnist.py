"""An ordinary PyTorch training script. The three lines marked `changed` make it one worker of a run.

    pullpush run --workers 8 --rounds 20 --local-steps 100 -- python examples/fashion_mnist.py DATA_DIRECTORY

DATA_DIRECTORY holds the four gzipped IDX files of Fashion-MNIST (Zalando Research, MIT license). Debian's package
dataset-fashion-mnist installs them in /usr/share/datasets/fashion-mnist.
"""

import argparse
import gzip
import os
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import pullpush


def read_idx_file(path, header_size):
    return np.frombuffer(gzip.decompress(path.read_bytes()), np.uint8, offset=header_size)


def load_split(directory, split):
    images = read_idx_file(directory / f"{split}-images-idx3-ubyte.gz", header_size=16)
    labels = read_idx_file(directory / f"{split}-labels-idx1-ubyte.gz", header_size=8)
    return images.reshape(-1, 1, 28, 28), labels


def create_dataset(images, labels):
    return TensorDataset(torch.tensor(images) / 128 - 0.5, torch.tensor(labels).long())


def select_shard(labels, worker_index, worker_count):
    """Simulates a machine's own data: each class is split unevenly over the workers."""
    generator = np.random.default_rng(0)
    sample_workers = np.empty(len(labels), int)
    for label in range(10):
        shares = generator.dirichlet([0.5] * worker_count)
        sample_workers[labels == label] = generator.choice(worker_count, np.sum(labels == label), p=shares)
    return sample_workers == worker_index


def create_model():
    return nn.Sequential(
        nn.Conv2d(1, 16, 5, stride=2, padding=2, bias=False),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.Conv2d(16, 32, 3, stride=2, padding=1, bias=False),
        nn.BatchNorm2d(32),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(32 * 7 * 7, 64),
        nn.ReLU(),
        nn.Linear(64, 10),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path)
    arguments = parser.parse_args()
    worker_index = int(os.environ.get("PULLPUSH_WORKER_INDEX", 0))
    worker_count = int(os.environ.get("PULLPUSH_WORKER_COUNT", 1))

    images, labels = load_split(arguments.data_directory, "train")
    shard = select_shard(labels, worker_index, worker_count)
    loader = DataLoader(create_dataset(images[shard], labels[shard]), batch_size=32, shuffle=True, drop_last=True)

    model = create_model()
    criterion = nn.CrossEntropyLoss()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.9, weight_decay=1e-4)
    schedule_length = pullpush.load_worker_config("cluster.toml").run.rounds  # changed
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=schedule_length)

    with pullpush.Worker(model, optimizer, "cluster.toml", scheduler=scheduler) as worker:  # changed
        for images, labels in worker.iterate(loader):  # changed
            optimizer.zero_grad()
            criterion(model(images), labels).backward()
            optimizer.step()

    if worker_index == 0:
        images, labels = create_dataset(*load_split(arguments.data_directory, "t10k")).tensors
        with torch.no_grad():
            accuracy = (model.eval()(images).argmax(1) == labels).float().mean()
        print(f"test accuracy {accuracy:.2%}")


if __name__ == "__main__":
    main()
