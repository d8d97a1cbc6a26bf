"""The stored state of the built-in rules. Its layout is part of the stored format."""

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE
from pullpush.algorithm.threads import copy_rows

DEVIATION_SUM_DECAYS = (0.996, 0.85)
"""The decay per round of the long sum and of the short sum. The long sum outlasts the memory of drift correction, which
amplifies a persistent bias.
"""
DISPLACEMENT_DECAYS = (1.0, 0.998, 0.985, 0.93)
"""The decay per round of each displacement. `filter_groups` requires the first to be 1."""
MAX_TENSOR_SUM_COUNT = 256
"""The most tensor sums per worker. In a model with more tensors, adjacent tensors share a sum, so that the state fits
into one message.
"""
DIRECTION_SUM_SIZE = 256
"""The length of each worker's direction in dominant_shards.py and new_data.py."""

_ROW_SIZE = len(DEVIATION_SUM_DECAYS) * SKETCH_SIZE + 1
_DISPLACEMENT_ROW_COUNT = len(DISPLACEMENT_DECAYS) // len(DEVIATION_SUM_DECAYS)


def _split_sections(stored: Floats) -> list[Floats]:
    """Splits a state, which ends with each section's shape and minus the section count. An old state has neither."""
    if not len(stored) or stored[-1] > -1:
        return [stored]
    shapes = stored[2 * int(stored[-1]) - 1 : -1].astype(np.int64).reshape(-1, 2)
    return np.split(stored, shapes.prod(axis=1).cumsum())[:-1]


def list_sums(stored: Floats) -> list[Floats]:
    """Returns views of the workers' sums of sketches, with a row per worker. A state of an earlier layout has none."""
    if len(sections := _split_sections(stored)) < 10:
        return []
    worker_rows = sections[0].reshape(-1, _ROW_SIZE)[_DISPLACEMENT_ROW_COUNT:]
    tensor_sums, exemption_rows, persistence_rows, relaxation_rows = (
        sections[index].reshape(len(worker_rows), -1) for index in (3, 4, 8, 9)
    )
    return [
        worker_rows[:, :-1],
        tensor_sums,
        exemption_rows[:, :DIRECTION_SUM_SIZE],
        persistence_rows[:, :SKETCH_SIZE],
        relaxation_rows[:, -DIRECTION_SUM_SIZE:],
    ]


class FilterState:
    """A writable copy of a stored state, which consists of two-dimensional sections.

    In the first section, a row is one sketch per value of DEVIATION_SUM_DECAYS, then one number. The leading rows hold
    the model's displacements: sums of the aggregates, one per value of DISPLACEMENT_DECAYS. The first row's number
    counts those aggregates. A row per worker follows, with the decayed sums of its deviations and the trust that it
    has yet to recover.

    The other sections belong to damping.py, sign_flip_filter.py, tensor_filter.py, dominant_shards.py and new_data.py.
    """

    def __init__(self, stored: Floats, worker_count: int, tensor_count: int = 1) -> None:
        """Workers and sections that `stored` lacks are filled with zeros."""
        stored_sections = _split_sections(stored)
        worker_count = max(worker_count, len(stored_sections[0]) // _ROW_SIZE - _DISPLACEMENT_ROW_COUNT)
        tensor_count = min(tensor_count, MAX_TENSOR_SUM_COUNT)
        shapes = [
            (_DISPLACEMENT_ROW_COUNT + worker_count, _ROW_SIZE),
            (1, SKETCH_SIZE + 5),
            (worker_count, 2),
            (worker_count, tensor_count * TENSOR_SKETCH_SIZE),
            (worker_count, DIRECTION_SUM_SIZE + 3),
            (1, 3),
            (worker_count, tensor_count),
            (worker_count, 3),
            (worker_count, SKETCH_SIZE + 2),
            (worker_count, 4 + DIRECTION_SUM_SIZE),
        ]
        trailer = np.append(shapes, -len(shapes))
        self.values = np.zeros(np.prod(shapes, axis=1).sum() + len(trailer), np.float32)
        self.values[-len(trailer) :] = trailer
        sections = _split_sections(self.values)
        for section, stored_section in zip(sections, stored_sections, strict=False):
            copy_rows(stored_section, section)
        rows = sections[0].reshape(-1, _ROW_SIZE)
        self._displacement_rows = rows[:_DISPLACEMENT_ROW_COUNT, :-1]
        self.worker_rows = rows[_DISPLACEMENT_ROW_COUNT:]
        self.previous_aggregate, self.damping_row = np.split(sections[1], [SKETCH_SIZE])
        self.agreement_rows = sections[2].reshape(worker_count, -1)
        self.tensor_sums = sections[3].reshape(worker_count, tensor_count, TENSOR_SKETCH_SIZE)
        self.exemption_rows = sections[4].reshape(worker_count, -1)
        self.norm_row = sections[5]
        self.tensor_cosines = sections[6].reshape(worker_count, tensor_count)
        self.reversal_scores, self.recent_agreements, self.overshoots = sections[7].reshape(worker_count, -1).T
        self.persistence_sums, self.lead_rows = np.split(sections[8].reshape(worker_count, -1), [SKETCH_SIZE], axis=1)
        self.relaxation_rows, self.previous_directions = np.split(sections[9].reshape(worker_count, -1), [4], axis=1)

    @property
    def aggregate_count(self) -> int:
        """The number of aggregates that were added to this state."""
        return int(self.values[_ROW_SIZE - 1])

    def get_displacements(self) -> Floats:
        """Returns one sketch per value of DISPLACEMENT_DECAYS."""
        return self._displacement_rows.reshape(-1, SKETCH_SIZE)

    def decay_deviation_sums(self) -> None:
        """Applies one round's decay to every worker's sums."""
        self.worker_rows[:, :-1] *= np.repeat(np.array(DEVIATION_SUM_DECAYS, np.float32), SKETCH_SIZE)

    def add_aggregate(self, sketch: Doubles) -> None:
        """Advances the displacements by the sketch of a round's aggregate."""
        displacements = np.array(DISPLACEMENT_DECAYS)[:, None] * self.get_displacements() + sketch
        self._displacement_rows[:] = displacements.reshape(_DISPLACEMENT_ROW_COUNT, -1)
        self.values[_ROW_SIZE - 1] += 1
