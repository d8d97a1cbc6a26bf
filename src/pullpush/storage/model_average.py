"""Exports the mean of consecutive committed models."""

from __future__ import annotations

from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from pullpush.protocol.layout import DTYPES, Array
from pullpush.storage.model_file import save_model

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import ModelState


def write_average(path: Path, states: Iterable[ModelState], rounds: str) -> None:
    """Averages the parameters and BatchNorm's statistics. Any other buffer, such as a mask, is the last model's."""
    sums: dict[str, Array] = {}
    count = 0
    for state in states:
        specs = state.slicing.layout.get_specs("parameter")
        specs += [spec for layer in state.slicing.batch_norm_layers for spec in (layer.mean, layer.variance)]
        for name in {spec.tied_to or spec.name for spec in specs}:
            sums[name] = sums.get(name, 0) + state.views[name].astype(np.float64)
        count += 1
    tensors = state.get_tensors()
    for spec in state.slicing.layout.specs:
        if (total := sums.get(spec.tied_to or spec.name)) is not None:
            tensors[spec.name] = np.asarray(total / count).astype(DTYPES[spec.dtype])
    save_model(path, tensors, state.slicing.layout.specs, {"pullpush.averaged_rounds": rounds})
