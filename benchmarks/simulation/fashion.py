"""Tasks on Zalando Research's Fashion-MNIST, pooled to 14x14."""

import gzip
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np
from torch import Tensor, nn

from pullpush.algorithm.kernels import Floats, Indices


def read_fashion_mnist(directory: Path, prefix: str, is_flat: bool) -> tuple[Floats, Indices]:
    """Returns the images, which are padded to 208 values if `is_flat`, and their labels."""
    images, labels = (
        np.frombuffer(gzip.decompress((directory / f"{prefix}-{name}-ubyte.gz").read_bytes()), np.uint8, offset=offset)
        for name, offset in (("images-idx3", 16), ("labels-idx1", 8))
    )
    inputs = (images.reshape(-1, 1, 14, 2, 14, 2).mean(axis=(3, 5)) / 255 - 0.286) / 0.33
    if is_flat:
        inputs = np.pad(inputs.reshape(-1, 196), ((0, 0), (0, 12)))
    return inputs.astype(np.float32), labels.astype(np.int64)


def _create_mlp() -> nn.Sequential:
    return nn.Sequential(nn.Linear(208, 64), nn.ReLU(), nn.Linear(64, 32), nn.ReLU(), nn.Linear(32, 10))


def _create_convolution(input_width: int, width: int, kernel_size: int, stride: int = 1) -> nn.Sequential:
    convolution = nn.Conv2d(input_width, width, kernel_size, stride, kernel_size // 2, bias=False)
    return nn.Sequential(convolution, nn.BatchNorm2d(width))


class _ResidualBlock(nn.Module):
    """A block that doubles the width also halves the resolution."""

    def __init__(self, input_width: int, width: int, is_bottleneck: bool) -> None:
        super().__init__()
        stride = width // input_width
        if is_bottleneck:
            layers = [(input_width, width // 4, 1), (width // 4, width // 4, 3, stride), (width // 4, width, 1)]
        else:
            layers = [(input_width, width, 3, stride), (width, width, 3)]
        self.branch = nn.Sequential(_create_convolution(*layers[0]))
        for layer in layers[1:]:
            self.branch.extend([nn.ReLU(), _create_convolution(*layer)])
        self.shortcut = _create_convolution(input_width, width, 1, stride) if stride > 1 else nn.Identity()

    def forward(self, inputs: Tensor) -> Tensor:
        return (self.branch(inputs) + self.shortcut(inputs)).relu()


def _create_resnet(widths: list[int], first_stride: int, is_bottleneck: bool) -> nn.Sequential:
    blocks = [_ResidualBlock(*pair, is_bottleneck) for pair in pairwise(widths)]
    head = nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(widths[-1], 10)
    return nn.Sequential(_create_convolution(1, widths[0], 3, first_stride), nn.ReLU(), *blocks, *head)


@dataclass(frozen=True)
class FashionTask:
    create_model: Callable[[], nn.Sequential]
    learning_rate: float
    weight_decay: float
    is_flat: bool = False


FASHION_TASKS = {
    "fashion-mnist": FashionTask(_create_mlp, 0.01, 1e-3, is_flat=True),
    "resnet-14": FashionTask(lambda: _create_resnet([8, 8, 8, 16, 16, 32, 32], 1, False), 0.03, 5e-4),
    "resnet-50": FashionTask(lambda: _create_resnet([16] * 4 + [32] * 4 + [64] * 9, 2, True), 0.01, 5e-4),
}
