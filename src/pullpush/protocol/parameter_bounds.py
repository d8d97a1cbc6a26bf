"""The ranges to which the training loop clamps parameters, and to which the outer step then clamps them too."""

from collections import Counter
from collections.abc import Collection
from typing import Annotated

import numpy as np
from msgspec import Meta

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.outer.interface import TensorBounds
from pullpush.protocol.layout import Layout

MAX_BOUND_COUNT = 512
"""The most clamped tensors in one report, since each upload's header has them."""
MAX_BOUND = float(np.finfo(np.float32).max)
"""Stands for the absence of a bound, since JSON has no infinity."""

ReportedBounds = Annotated[TensorBounds, Meta(max_length=MAX_BOUND_COUNT)]


def select_bounds(reports: Collection[TensorBounds], byzantine_count: int, layout: Layout) -> TensorBounds:
    """Returns the valid entries that more than `byzantine_count` of the `reports`, and most of them, contain."""
    counts = Counter(entry for report in reports for entry in set(report))
    agreed = [entry for entry, count in counts.items() if count > max(byzantine_count, len(reports) / 2)]
    indices = range(len(layout.get_specs("parameter")) if agreed else 0)
    valid = [entry for entry in agreed if entry[0] in indices and -MAX_BOUND <= entry[1] <= entry[2] <= MAX_BOUND]
    return tuple(sorted(valid))


def clamp_parameters(layout: Layout, bounds: TensorBounds, values: Floats, start: int) -> None:
    """Clamps `values`, which are the flat parameters from index `start` on."""
    specs = layout.get_specs("parameter") if bounds else []
    for index, lower, upper in bounds:
        offset = layout.get_offset(specs[index]) - start
        tensor = values[max(offset, 0) : max(offset + specs[index].size, 0)]
        # The sign of a zero from `np.clip` depends on the processor.
        np.copyto(tensor, np.float32(lower), where=tensor < np.float32(lower))
        np.copyto(tensor, np.float32(upper), where=tensor > np.float32(upper))
