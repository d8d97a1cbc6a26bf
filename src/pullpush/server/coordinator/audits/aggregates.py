"""The sketches of the aggregates, from the aggregators' reports until the next round is sealed."""

from collections.abc import Iterable

import numpy as np

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.protocol.messages import AggregateSketch
from pullpush.protocol.records import AttemptId
from pullpush.storage.model_state import Slicing


class AggregateSketches:
    """The sketches of the head and of later attempts. No worker may read them, since they reveal the projection."""

    def __init__(self, slicing: Slicing) -> None:
        self._slicing = slicing
        self._slices: dict[AttemptId, dict[int, bytes]] = {}

    def add_sketches(self, sketches: Iterable[AggregateSketch], head_round: int) -> None:
        """Stores `sketches`, and drops the sketches of the rounds before `head_round`."""
        for sketch in sketches:
            attempt_id = AttemptId(sketch.round, sketch.attempt)
            self._slices.setdefault(attempt_id, {})[sketch.slice_index] = sketch.tensor_sketches
        self._slices = {key: slices for key, slices in self._slices.items() if key.round >= head_round}

    def sum_slices(self, attempt_id: AttemptId) -> Floats:
        """Returns [tensor, TENSOR_SKETCH_SIZE], with NaN for each tensor in a slice that no aggregator has reported."""
        slicing, slices = self._slicing, self._slices.get(attempt_id, {})
        total = np.zeros((slicing.layout.block_tensors[-1] + 1, TENSOR_SKETCH_SIZE), np.float32)
        for index in slicing.parameter_indices:
            rows = total[slicing.get_tensor_range(index)]
            rows += np.frombuffer(slices[index], np.float32).reshape(rows.shape) if index in slices else np.nan
        return total
