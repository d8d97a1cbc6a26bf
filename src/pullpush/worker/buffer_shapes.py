"""Gives the buffers of a model that has not run yet the shapes that they have in the run."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from pullpush.protocol.layout import Array, Layout, TensorSpec


def adopt_buffer_shapes(
    layout: Layout, tensors: Mapping[str, Array], specs: tuple[TensorSpec, ...]
) -> tuple[Mapping[str, Array], tuple[TensorSpec, ...]]:
    """Changes nothing unless a buffer is empty here but not in the run. The resized arrays hold zeros."""
    shapes = {spec.name: spec.shape for spec in layout.specs if spec.kind == "buffer"}
    resized = [spec for spec in specs if spec.kind == "buffer" and shapes.get(spec.name, spec.shape) != spec.shape]
    if not any(spec.size == 0 for spec in resized):
        return tensors, specs
    arrays = {spec.name: np.zeros(shapes[spec.name], tensors[spec.name].dtype) for spec in resized}
    adopted = tuple(replace(spec, shape=shapes[spec.name]) if spec.name in arrays else spec for spec in specs)
    return {**tensors, **arrays}, adopted
