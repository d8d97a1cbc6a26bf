"""A small residual network with BatchNorm (He et al., 2015, arXiv:1512.03385), for 28x28 images with one channel."""

from torch import Tensor, nn


def _create_layers(input_count: int, output_count: int, size: int, stride: int) -> tuple[nn.Module, nn.Module]:
    convolution = nn.Conv2d(input_count, output_count, size, stride, padding=size % 2 * (size // 2), bias=False)
    return convolution, nn.BatchNorm2d(output_count)


class ResidualBlock(nn.Module):
    """Two 3x3 convolutions and a shortcut, which is the identity if `stride` is 1."""

    def __init__(self, input_count: int, output_count: int, stride: int) -> None:
        super().__init__()
        self.shortcut = nn.Sequential(*_create_layers(input_count, output_count, 1, stride) if stride > 1 else ())
        self.body = nn.Sequential(
            *_create_layers(input_count, output_count, 3, stride),
            nn.ReLU(),
            *_create_layers(output_count, output_count, 3, 1),
        )

    def forward(self, inputs: Tensor) -> Tensor:
        outputs: Tensor = self.shortcut(inputs) + self.body(inputs)
        return outputs.relu()


def create_resnet(class_count: int) -> nn.Sequential:
    """Returns a ResNet-8 with nine BatchNorm layers. Its stem has a stride of 4, which makes a large fleet cheap."""
    blocks = ResidualBlock(16, 16, 2), ResidualBlock(16, 32, 2), ResidualBlock(32, 32, 1)
    return nn.Sequential(*_create_layers(1, 16, 4, 4), nn.ReLU(), *blocks, nn.Flatten(), nn.Linear(128, class_count))
