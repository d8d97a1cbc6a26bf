"""The flat arrays in which a round is computed, with no network. `ArrayWorker` and a replay use the same code."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.kernels import Bytes, Floats
from pullpush.algorithm.outer.interface import TensorBounds
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.protocol.batch_norm import NO_BATCH_NORM_STATE, BatchNormState
from pullpush.protocol.records import Commit
from pullpush.storage.model_state import ModelState
from pullpush.worker.views import ViewDict


@dataclass(frozen=True)
class Round:
    """An open round. `schedule_round` rounds of the learning-rate schedule are complete.

    `local_steps` is the run's, or fewer while the run is late for `finish_by`.
    """

    number: int
    schedule_round: int
    parent_hash: str
    local_steps: int
    outer_momentum: float
    """The momentum of the outer step that will commit the round."""
    min_local_steps: int = 1
    is_last: bool = False
    batch_norm: BatchNormState = NO_BATCH_NORM_STATE
    """The fleet's decisions up to the parent commit."""
    spread: float = 0.0
    """The `spread` of the parent commit."""
    gain_factor: float = 1.0
    """This worker's factor on `algorithm.drift_gain`, which follows from the shard sizes."""


@dataclass(frozen=True)
class Outcome:
    """Whether the commit's sealed set has this worker's contribution, and otherwise why not."""

    is_included: bool
    reason: str | None = None


class RoundArrays:
    """The arrays of one worker. A round is `load_start`, local steps, `record_work`, and `encode_slice` per slice.

    The caller advances `committed` in place, and makes `consensus` absorb each aggregate that includes the upload.
    """

    def __init__(self, committed: ModelState, consensus: ConsensusState, algorithm: ResolvedSettings) -> None:
        self.committed = committed
        self.consensus = consensus
        self.algorithm = algorithm
        self.slicing = slicing = committed.slicing
        self.layout = slicing.layout
        self.parameters, self.correction = consensus.local, consensus.correction
        self.channel_values = ViewDict({name: np.zeros_like(value) for name, value in committed.channel_values.items()})
        self.tensors = ViewDict(
            self.layout.get_views(self.parameters, self.channel_values["buffers"], committed.constants)
        )
        self.stored_average_keys: tuple[int, ...] = ()
        """This worker's keys in the commit at which it joined: see `AverageKeys`."""
        self.average_keys: tuple[int, ...] = ()
        """The keys that the next upload reports."""
        self.parameter_bounds: TensorBounds = ()
        """The bounds that the next upload reports."""
        sizes = [slicing.get_payload_size(index, algorithm.upload_bits) for index in slicing.parameter_indices]
        self._payloads = [np.empty(size, np.uint8) for size in sizes]

    def load_start(self, current: Round | None) -> None:
        """Sets `tensors` to the start of round `current`, or to the committed model if the run has ended."""
        for name, value in self.channel_values.items():
            value[:] = self.committed.channel_values[name]
        if current is None:
            self.parameters[:] = self.committed.parameters
        else:
            self.consensus.gain_factor = np.float64(current.gain_factor)  # A Python float would round twice.
            self.consensus.begin_round(self.committed.parameters, current.spread)

    def order_rate_sums(self, learning_rate_sums: float | Mapping[str, float]) -> Floats:
        """Returns the summed learning rate of each parameter tensor, from one value or by name.

        A missing name gets 0.
        """
        specs = self.layout.get_specs("parameter")
        if isinstance(learning_rate_sums, Mapping):
            return np.array([learning_rate_sums.get(spec.name, 0) for spec in specs], np.float32)
        return np.array([learning_rate_sums] * len(specs), np.float32)

    def record_work(self, current: Round, step_count: int, learning_rate_sums: float | Mapping[str, float]) -> None:
        """Records the round's steps and summed learning rates, as in `order_rate_sums`, in the consensus state."""
        self.consensus.record_work(self.order_rate_sums(learning_rate_sums), min(step_count / current.local_steps, 1))

    def scale_correction(self, factor: float) -> None:
        """Applies the `correction_factor` of a commit that includes the upload, before its aggregate is absorbed."""
        if factor != 1:
            self.correction *= np.float32(factor)

    def encode_slice(self, index: int) -> Bytes:
        """Returns one slice of the upload, which is valid until the next round. Call it once for each slice."""
        if name := self.slicing.channel_names.get(index):
            return self.slicing.channels[name].compute_payload(self.channel_values[name], self.tensors)
        return self.consensus.encode_update(self.slicing.block_ranges[index], self._payloads[index])


def create_round(
    parent: Commit, arrays: RoundArrays, round_count: int, *, local_steps: int, min_local_steps: int, gain_factor: float
) -> Round:
    """Returns the round that follows `parent` in a run of `round_count` rounds."""
    outer_optimizer = arrays.slicing.outer_optimizer
    return Round(
        parent.round + 1,
        parent.schedule_round,
        parent.model_hash,
        local_steps,
        outer_optimizer.compute_coefficients(arrays.algorithm, parent.schedule_round + 1, round_count).momentum,
        min_local_steps=min_local_steps,
        is_last=parent.schedule_round + 1 >= round_count,
        batch_norm=parent.batch_norm or NO_BATCH_NORM_STATE,
        spread=parent.spread,
        gain_factor=gain_factor,
    )
