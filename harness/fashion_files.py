"""Stands in for Fashion-MNIST, so that tests need no data set."""

import gzip

import numpy as np

from pullpush.demo.fashion_mnist import DIRECTORY_VARIABLE


def install_fashion_files(directory, monkeypatch):
    """Writes 6,400 training images and 1,000 test images in the data set's format. Each class has a noisy pattern."""
    generator = np.random.default_rng(0)
    patterns = generator.integers(100, size=(10, 28, 28), dtype=np.uint8)
    for split, count in (("train", 6400), ("t10k", 1000)):
        labels = generator.permutation(count) % 10
        images = patterns[labels] + generator.integers(64, size=(count, 28, 28), dtype=np.uint8)
        for name, array in (("images-idx3", images), ("labels-idx1", labels.astype(np.uint8))):
            header = np.array([0x800 + array.ndim, *array.shape], ">u4").tobytes()
            (directory / f"{split}-{name}-ubyte.gz").write_bytes(gzip.compress(header + array.tobytes(), 0))
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(directory))
