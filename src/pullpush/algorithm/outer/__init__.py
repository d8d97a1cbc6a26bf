"""The outer optimizers. To add an optimizer, subclass OuterOptimizer in a new file and list it in OUTER_OPTIMIZERS."""

import pkgutil

from pullpush.algorithm.outer.interface import OuterOptimizer

OUTER_OPTIMIZERS = {
    "nesterov": "pullpush.algorithm.outer.nesterov:NesterovOptimizer",
    "gated_nesterov": "pullpush.algorithm.outer.gated_nesterov:GatedNesterovOptimizer",
}
"""Classes by the manifest's `outer_optimizer`. A new run uses the last; the others stay, to replay stored runs.

They are imported on first use, so that reading records skips Numba.
"""


def get_default_optimizer_kind() -> str:
    """Returns the kind that a new run records in its manifest."""
    return list(OUTER_OPTIMIZERS)[-1]


def create_outer_optimizer(kind: str) -> OuterOptimizer:
    """Returns the optimizer that a manifest names."""
    optimizer: OuterOptimizer = pkgutil.resolve_name(OUTER_OPTIMIZERS[kind])()
    return optimizer
