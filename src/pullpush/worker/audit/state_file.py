"""A stored state: a safetensors file with its header last, so that each array can be written when it is final.

The file holds the arrays' bytes, the JSON header, and the header's length as 8 little-endian bytes.
"""

import contextlib
import io
import itertools
import json
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np

from pullpush.protocol.layout import Array
from pullpush.worker.state import CarriedState, combine_array_hashes, compute_array_hash

_LENGTH_SIZE = 8
_PIECE_SIZE = 2**20
_DTYPES = {"BOOL": np.dtype(np.bool_)} | {
    f"{kind.upper()}{8 * size}": np.dtype(f"<{kind}{size}")
    for kind, sizes in {"u": (1, 2, 4, 8), "i": (1, 2, 4, 8), "f": (2, 4, 8)}.items()
    for size in sizes
}
_DTYPE_NAMES = {dtype: name for name, dtype in _DTYPES.items()}


class _Entry(NamedTuple):
    name: str
    array: Array
    array_hash: str


class StateWriter:
    """Hashes a state and writes it over any file at `path`, since cached pages cost much less than new pages.

    No method raises OSError. After one, the file continues in memory, since the arrays change before the next call.
    """

    def __init__(self, path: Path) -> None:
        self.error: OSError | None = None
        self.buffer = io.BytesIO()
        """The file's content after an `error`."""
        self._path = path
        self._entries: list[_Entry] = []

    def add_arrays(self, arrays: Mapping[str, Array]) -> None:
        """Hashes `arrays` and appends them to the file."""
        offset = self._get_data_size()
        self._entries += [_Entry(name, array, compute_array_hash(name, array)) for name, array in arrays.items()]
        self._write_pieces(offset, [np.ascontiguousarray(array).reshape(-1).data for array in arrays.values()])

    def finish(self, state: CarriedState) -> str:
        """Completes the file and returns the hash of `state`. Reuses the added arrays up to the first that it lacks."""
        self._entries = list(
            itertools.takewhile(lambda entry: state.arrays.get(entry.name) is entry.array, self._entries)
        )
        added_names = {entry.name for entry in self._entries}
        self.add_arrays({name: array for name, array in state.arrays.items() if name not in added_names})
        offsets = itertools.pairwise([0, *itertools.accumulate(entry.array.nbytes for entry in self._entries)])
        header = json.dumps(
            {
                name: {"dtype": _DTYPE_NAMES[array.dtype], "shape": array.shape, "data_offsets": span}
                for (name, array, _), span in zip(self._entries, offsets, strict=True)
            }
        ).encode()
        trailer = header + len(header).to_bytes(_LENGTH_SIZE, "little")
        self._write_pieces(self._get_data_size(), [memoryview(trailer)], is_end=True)
        return combine_array_hashes(entry.array_hash for entry in self._entries)

    def _get_data_size(self) -> int:
        return sum(entry.array.nbytes for entry in self._entries)

    def _write_pieces(self, offset: int, pieces: list[memoryview], *, is_end: bool = False) -> None:
        if not self.error:
            try:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                self._path.touch()
                with self._path.open("r+b") as file:
                    return _write_at(file, offset, pieces, is_end)
            except OSError as error:
                self.move_to_memory(error, offset)
        _write_at(self.buffer, offset, pieces, is_end)

    def move_to_memory(self, error: OSError, size: int = -1) -> None:
        """Copies the file's first `size` bytes to `buffer`."""
        self.error = error
        with contextlib.suppress(OSError), self._path.open("rb") as file:
            self.buffer.write(file.read(size))


def _write_at(file: BinaryIO, offset: int, pieces: list[memoryview], is_end: bool) -> None:
    file.seek(offset)
    file.writelines(pieces)
    if is_end:
        file.truncate()


def _read_header(file: BinaryIO) -> tuple[bytes, int]:
    """Returns the header and the size of the data, and rewinds `file`. Raises OSError if the length does not fit."""
    end = file.seek(-_LENGTH_SIZE, os.SEEK_END)
    length = int.from_bytes(file.read(), "little")
    data_size = file.seek(max(end - length, -1))
    header = file.read(length)
    file.seek(0)
    return header, data_size


def read_safetensors_pieces(file: BinaryIO) -> Iterator[bytes]:
    """Yields the safetensors file of a stored state, which has the same size. Raises OSError."""
    header, data_size = _read_header(file)
    yield len(header).to_bytes(_LENGTH_SIZE, "little") + header
    for offset in range(0, data_size, _PIECE_SIZE):
        yield file.read(min(_PIECE_SIZE, data_size - offset))


def read_state(path: Path) -> CarriedState:
    """Maps the file into memory. Raises OSError or ValueError if its header is damaged; the caller checks the hash."""
    with path.open("rb") as file:
        header, data_size = _read_header(file)
        data = np.asarray(np.memmap(file, np.uint8, "r"))[:data_size]
    try:
        return CarriedState(
            {
                name: data[slice(*entry["data_offsets"])].view(_DTYPES[entry["dtype"]]).reshape(entry["shape"])
                for name, entry in json.loads(header).items()
            }
        )
    except (AttributeError, KeyError, TypeError) as error:
        raise ValueError(f"the header of {path} is damaged: {error!r}") from None
