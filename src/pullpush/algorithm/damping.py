"""Slows the local steps in the directions in which a worker would otherwise fit its own shard within a round.

An update says little about the gradient in such a direction, so neither the average nor the drift correction finds the
fleet's optimum there. The stiffest directions shift a layer's output for all samples alike: the mean of a kernel or
of a unit's weights, and a normalization layer's parameters.
journal/step-damping.md has the evidence.
"""

import math
from collections.abc import Mapping, Sequence

_DAMPINGS_PER_ROUND = 16
_MIN_INTERVAL = 4
_MAX_INTERVAL = 32


def get_damping_interval(local_steps: int) -> int:
    """Returns the number of steps whose summed change is damped at once. A round's last steps are damped too."""
    return min(max(local_steps // _DAMPINGS_PER_ROUND, _MIN_INTERVAL), _MAX_INTERVAL)


def select_damped_means(shapes: Mapping[str, Sequence[int]]) -> dict[str, int]:
    """Returns, for each damped parameter, the first of the dimensions over which its damped means are taken.

    `shapes` has a model's parameters in order. Activations are mostly positive, so the mean of a unit's weights is
    stiff, except in the first weight, whose inputs are the data. A normalization layer is a module whose `weight` is
    a vector, and each of its values is a mean. Damping the other biases costs an MLP 0.6 points.
    """
    first_weight_name = next((name for name, shape in shapes.items() if len(shape) > 1), None)
    dimensions = {}
    for name, shape in shapes.items():
        module_name, separator, _ = name.rpartition(".")
        if len(shape) == 1 and len(shapes.get(f"{module_name}{separator}weight", ())) == 1:
            dimensions[name] = 1
        elif math.prod(shape[2:]) > 1:
            dimensions[name] = 2
        elif math.prod(shape[1:]) > 1 and name != first_weight_name:
            dimensions[name] = 1
    return dimensions
