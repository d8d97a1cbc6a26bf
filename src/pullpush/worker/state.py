"""The state that a worker carries from one round to the next. See journal/carried-state.md."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Protocol, Self

import numpy as np
import safetensors
import safetensors.numpy

from pullpush.files import compute_hash
from pullpush.protocol.layout import Array
from pullpush.storage.model_state import compute_model_hash

_OFFSET_NAMES = "consensus.deviation", "consensus.residual", "consensus.squared_deviation"


def compute_array_hash(name: str, array: Array) -> str:
    """Returns one array's hash. Arrays are hashed separately, so that each can be hashed as soon as it is final."""
    return compute_model_hash({name: array})


def combine_array_hashes(hashes: Iterable[str]) -> str:
    """Returns the hash of a state from the `hashes` of its arrays, in any order."""
    return compute_hash("".join(sorted(hashes)).encode())


class StateHolder(Protocol):
    """A part of a worker whose behavior in a round depends on earlier rounds. Both calls are made between rounds."""

    def export_state(self) -> dict[str, Array]:
        """Returns the arrays, possibly views, that a new instance needs to compute the next round bit for bit."""

    def import_state(self, state: Mapping[str, Array]) -> None:
        """Adopts a result of `export_state`. Raises ValueError if a name, dtype or shape does not fit."""


class Resets(NamedTuple):
    """Counts a worker's resets. A state follows from the previous round's only if both have the same `Resets`."""

    first_round: int
    """The round in which the worker's process started."""
    consensus_count: int
    """The number of times that the process has discarded its correction and its offset."""
    optimizer_count: int
    """The number of times that the process has reset the optimizer to its state at construction."""


@dataclass(frozen=True, eq=False)
class CarriedState:
    """All that a worker carries from one round to the next, as `arrays` that are named `holder.name`.

    Together with the committed model and the round's batch count, it determines the upload and the next state.
    """

    arrays: Mapping[str, Array]

    @classmethod
    def from_holders(cls, holders: Mapping[str, StateHolder]) -> Self:
        """Exports the state of each holder."""
        parts = {prefix: holder.export_state() for prefix, holder in holders.items()}
        return cls({f"{prefix}.{name}": array for prefix, part in parts.items() for name, array in part.items()})

    @classmethod
    def from_bytes(cls, content: bytes) -> Self:
        """Reads a result of `to_bytes`. Raises ValueError if it is not a safetensors file."""
        try:
            return cls(safetensors.numpy.load(content))
        except (safetensors.SafetensorError, KeyError) as error:
            raise ValueError(f"the carried state is not a safetensors file of NumPy arrays: {error}") from None

    @classmethod
    def from_file(cls, path: Path) -> Self:
        """Like `from_bytes`, with one copy fewer. Raises OSError if the file cannot be read."""
        try:
            return cls(safetensors.numpy.load_file(path))
        except (safetensors.SafetensorError, KeyError, TypeError) as error:
            raise ValueError(f"the carried state is not a safetensors file of NumPy arrays: {error}") from None

    @property
    def resets(self) -> Resets:
        """What this state declares about its origin."""
        names = "data.first_round", "consensus.reset_count", "optimizer.reset_count"
        return Resets(*(int(self.arrays[name].flat[0]) for name in names))

    def to_bytes(self) -> bytes:
        """Returns a safetensors file, which unlike a pickle cannot run code in the process that reads it."""
        return safetensors.numpy.save(self._get_contiguous_arrays())

    def save_file(self, path: Path) -> None:
        """Writes `to_bytes` without building it in memory. Raises OSError."""
        try:
            safetensors.numpy.save_file(self._get_contiguous_arrays(), path)
        except safetensors.SafetensorError as error:
            raise OSError(str(error)) from None

    def copy(self) -> Self:
        """Returns a state that shares no memory with the worker."""
        return type(self)({name: array.copy() for name, array in self.arrays.items()})

    def drop_offset(self) -> Self:
        """Returns the state without the offset and the quantization residual, as after a missed round."""
        return type(self)({name: array for name, array in self.arrays.items() if name not in _OFFSET_NAMES})

    def skip_batches(self, count: int) -> Self:
        """Returns the state whose data position is `count` batches later."""
        if not count:
            return self
        position = self.arrays["data.position"]
        values = {"position": position + count, "epoch": -1, "offset": 0}  # The position gives the epoch again.
        return type(self)({**self.arrays, **{f"data.{name}": np.full_like(position, values[name]) for name in values}})

    def find_skipped_state(self, state_hash: str, counts: Iterable[int]) -> Self | None:
        """Returns the result of `skip_batches` with one of `counts` that has `state_hash`, or None."""
        names = [name for name in self.arrays if name.startswith("data.")]
        hashes = [compute_array_hash(name, array) for name, array in self.arrays.items() if name not in names]
        for state in map(self.skip_batches, counts):
            data_hashes = [compute_array_hash(name, state.arrays[name]) for name in names]
            if combine_array_hashes(hashes + data_hashes) == state_hash:
                return state
        return None

    def compute_hash(self) -> str:
        """Hashes the names, dtypes, shapes and values."""
        return combine_array_hashes(compute_array_hash(name, array) for name, array in self.arrays.items())

    def load_into(self, holders: Mapping[str, StateHolder]) -> None:
        """Imports this state into `holders`. Raises ValueError, and may leave them unusable, if it does not fit."""
        parts: dict[str, dict[str, Array]] = {prefix: {} for prefix in holders}
        for full_name, array in self.arrays.items():
            prefix, _, name = full_name.partition(".")
            if prefix not in parts:
                raise ValueError(f"the carried state has the unknown array {full_name!r}")
            parts[prefix][name] = array
        for prefix, holder in holders.items():
            try:
                holder.import_state(parts[prefix])
            except (LookupError, RuntimeError, TypeError, ValueError) as error:
                raise ValueError(f"the carried state's part {prefix!r} does not fit this worker: {error!r}") from error

    def _get_contiguous_arrays(self) -> dict[str, Array]:
        """Returns C-contiguous arrays, since safetensors writes an array's memory regardless of its strides."""
        return {name: np.asarray(array, order="C") for name, array in self.arrays.items()}
