"""Reads Fashion-MNIST (Xiao, Rasul and Vollgraf, 2017, arXiv:1708.07747), and splits a labeled set over workers."""

import gzip
import os
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Indices
from pullpush.errors import ConfigError

DIRECTORY_VARIABLE = "FASHION_MNIST_DIRECTORY"
_DEBIAN_DIRECTORY = "/usr/share/datasets/fashion-mnist"


def _read_idx_file(name: str, header_size: int) -> NDArray[np.uint8]:
    path = Path(os.environ.get(DIRECTORY_VARIABLE, _DEBIAN_DIRECTORY), f"{name}-ubyte.gz")
    try:
        return np.frombuffer(gzip.decompress(path.read_bytes()), np.uint8, offset=header_size)
    except (OSError, EOFError) as error:
        raise ConfigError(
            f"cannot read {path}: {error}; install the Debian package dataset-fashion-mnist, or set "
            f"{DIRECTORY_VARIABLE} to a directory with the four .gz files of Fashion-MNIST"
        ) from error


def read_fashion_mnist(split: Literal["train", "t10k"]) -> tuple[NDArray[np.uint8], Indices]:
    """Returns the images, as [sample, 1, 28, 28], and their labels."""
    images = _read_idx_file(f"{split}-images-idx3", 16).reshape(-1, 1, 28, 28)
    return images, _read_idx_file(f"{split}-labels-idx1", 8).astype(np.int64)


def assign_owners(generator: np.random.Generator, labels: Indices, shard_sizes: Indices, priors: Doubles) -> Indices:
    """Returns the worker of each sample. Workers get the shares `shard_sizes` and the class frequencies `priors`.

    If `shard_sizes` sum to the sample count, each worker gets exactly its size. `priors` must average to the
    frequencies of `labels`.
    """
    workers = np.repeat(np.arange(len(shard_sizes)), shard_sizes)
    quantiles = np.concatenate([(np.arange(size) + 0.5) / size for size in shard_sizes])
    expected_labels = np.count_nonzero(quantiles[:, None] >= priors.cumsum(axis=1)[workers, :-1], axis=1)
    # Workers and samples are sorted by class and then matched, so rounding gives a few samples to holders of the next
    # class.
    workers = workers[np.argsort(expected_labels + generator.random(len(workers)))]
    ranks = np.argsort(np.argsort(labels + generator.random(len(labels))))
    owners: Indices = workers[ranks * len(workers) // len(labels)]
    return owners
