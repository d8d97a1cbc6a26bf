"""Measures of the valley around a committed model, on the training loss."""

import numpy as np
import torch

from benchmarks.simulation.cluster import Simulation
from pullpush.algorithm.consensus import decode_halves, measure_norm
from pullpush.algorithm.kernels import Floats

_SAMPLE_COUNT = 8192
_DIRECTION_COUNT = 8


def measure_flatness(simulation: Simulation) -> dict[str, float]:
    """Returns the top Hessian eigenvalue and the valley width.

    The width is the mean distance at which the loss doubles, from the model toward each of a few workers' last
    local models. It therefore depends on those directions, and the eigenvalue does not.
    """
    generator = np.random.default_rng(0)
    union = [np.concatenate(arrays) for arrays in zip(*simulation.problem.shards, strict=True)]
    samples = generator.integers(len(union[1]), size=_SAMPLE_COUNT)
    inputs, labels = (torch.from_numpy(array[samples]) for array in union)

    def compute_loss(parameters: Floats) -> torch.Tensor:
        module = simulation.network.load(parameters, simulation.statistics)
        return torch.nn.functional.cross_entropy(module(inputs), labels)

    limit = 2 * compute_loss(simulation.model).item()
    widths = []
    for state in simulation.states[:: max(len(simulation.states) // _DIRECTION_COUNT, 1)]:
        direction = decode_halves(state.deviation) / measure_norm(state.deviation)
        low, high = 0.0, 64.0
        for _ in range(14):
            middle = (low + high) / 2
            is_inside = compute_loss(simulation.model + middle * direction).item() < limit
            low, high = (middle, high) if is_inside else (low, middle)
        widths.append(low)

    parameters = list(simulation.network.module.parameters())
    gradient = torch.cat(
        [
            gradient.ravel()
            for gradient in torch.autograd.grad(compute_loss(simulation.model), parameters, create_graph=True)
        ]
    )
    vector = torch.from_numpy(generator.standard_normal(len(gradient), np.float32))
    for _ in range(50):  # power iteration
        products = torch.autograd.grad(gradient @ (vector / vector.norm()), parameters, retain_graph=True)
        vector = torch.cat([product.ravel() for product in products])
    return {"top_eigenvalue": round(vector.norm().item(), 3), "valley_width": round(float(np.mean(widths)), 3)}
