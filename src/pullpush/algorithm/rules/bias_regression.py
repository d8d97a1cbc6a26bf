"""Measures the part of a group's bias that the other workers' deviation sums do not explain. See journal/filter.md.

An honest group's bias is mostly a class or a site, which other workers hold too, so their gradients counteract a shift
in its direction. No gradient counteracts a shift outside their span, so that part of a bias gets a limit of its own.
"""

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.linear_algebra import multiply_arrays

_RIDGE = 0.3  # relative to a row's squared norm
_ITERATION_COUNT = 5  # within 3% of the exact solution, whose cost is cubic in the worker count


def compute_residuals(gram: Floats, coefficients: Floats, is_regressor: NDArray[np.bool_]) -> Floats:
    """Returns the residual norm of a ridge regression of each group's bias on the rows `is_regressor[group]`.

    A bias is the sum of the rows times `coefficients[group]`. All groups are solved together, by conjugate gradients
    with the ridge penalties as the preconditioner.
    """
    median = max(float(np.median(gram.diagonal())), 1e-6)
    penalties = _RIDGE * np.maximum(gram.diagonal(), median)
    # The constant keeps the sum of a fit's coefficients near the bias's. Otherwise any group is minus the other rows.
    gram = gram + median
    products = multiply_arrays(coefficients, gram)
    squared_residuals = (products * coefficients).sum(axis=1)
    gradients = products * is_regressor
    directions = gradients / penalties
    squared_norms = (gradients * directions).sum(axis=1)
    for _ in range(_ITERATION_COUNT):
        products = (multiply_arrays(directions, gram) + penalties * directions) * is_regressor
        step_sizes = squared_norms / np.maximum((directions * products).sum(axis=1), 1e-20)
        squared_residuals -= step_sizes * squared_norms
        gradients -= step_sizes[:, None] * products
        previous_squared_norms = np.maximum(squared_norms, 1e-20)
        squared_norms = (gradients**2 / penalties).sum(axis=1)
        directions = gradients / penalties + (squared_norms / previous_squared_norms)[:, None] * directions
    residuals: Floats = np.sqrt(np.maximum(squared_residuals, 0))
    return residuals
