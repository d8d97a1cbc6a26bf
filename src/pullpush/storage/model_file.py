"""Models as safetensors files. The tensor specs are in the metadata, so an export can start another run."""

import json
from collections.abc import Iterable, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors
import safetensors.numpy

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError
from pullpush.files import write_durably
from pullpush.paths import parse_path
from pullpush.protocol.layout import (
    DTYPES,
    Array,
    Layout,
    TensorSpec,
    describe_arrays,
    is_floating,
    remove_compile_prefixes,
)

_SPECS_KEY = "pullpush.tensors"
_DTYPE_BY_CODE = {
    "BF16": DTYPES["bfloat16"],
    "F16": DTYPES["float16"],
    "F32": DTYPES["float32"],
    "F64": DTYPES["float64"],
    "BOOL": DTYPES["bool"],
    "U8": DTYPES["uint8"],
    "I8": DTYPES["int8"],
    "I16": DTYPES["int16"],
    "I32": DTYPES["int32"],
    "I64": DTYPES["int64"],
}


def save_model(
    path: str | PathLike[str],
    tensors: Mapping[str, Array],
    specs: Iterable[TensorSpec] | None = None,
    metadata: Mapping[str, str] | None = None,
) -> None:
    """Writes a model atomically. Without `specs`, floating-point arrays are parameters and the others buffers."""
    path = parse_path(path)
    layout = Layout(specs or describe_arrays(tensors))
    all_metadata = {"format": "pt", _SPECS_KEY: msgspec.json.encode(layout.specs).decode(), **(metadata or {})}
    arrays = {name: np.asarray(array, order="C") for name, array in tensors.items()}
    header, data = _split_file(np.frombuffer(safetensors.numpy.save(arrays, all_metadata), np.uint8))
    # The library writes metadata in a random order, and one model must always give the same bytes.
    text = msgspec.json.encode(header, order="sorted")
    text += b" " * (-len(text) % 8)
    write_durably(path, [len(text).to_bytes(8, "little"), text, data])


def load_model(path: str | PathLike[str]) -> tuple[dict[str, Array], tuple[TensorSpec, ...] | None]:
    """Returns a safetensors file's tensors in name order, and their specs if it has any. Refuses NaN and infinity."""
    try:
        with open(path, "rb") as file:
            content = np.fromfile(file, np.uint8)
            # The library only validates the open file, since loading through it would hold the GIL for seconds.
            with safetensors.safe_open(f"/dev/fd/{file.fileno()}", "numpy") as reader:
                names = sorted(reader.keys())
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror or error}") from None
    except safetensors.SafetensorError as error:
        raise ConfigError(f"{path}: not a safetensors file: {error}") from None
    header, data = _split_file(content)
    tensors = {}
    for name in names:
        entry = header[name]
        if entry["dtype"] not in _DTYPE_BY_CODE:
            raise ConfigError(f"{path}: tensor {name!r} has the unsupported dtype {entry['dtype']}")
        values = data[slice(*entry["data_offsets"])].view(_DTYPE_BY_CODE[entry["dtype"]])
        tensors[name] = np.require(values, requirements=["ALIGNED"]).reshape(entry["shape"])
        if not np.isfinite(tensors[name]).all():
            raise ConfigError(
                f"{path}: tensor {name!r} holds NaN or infinity; register a constant mask with persistent=False, "
                "and initialize quantization observers with a forward pass before creating the Worker"
            )
    metadata = header.get("__metadata__") or {}
    if _SPECS_KEY not in metadata:
        return tensors, None
    try:
        specs = msgspec.json.decode(metadata[_SPECS_KEY], type=tuple[TensorSpec, ...])
    except msgspec.DecodeError as error:
        raise ConfigError(f"{path}: the metadata {_SPECS_KEY} is invalid: {error}") from None
    declared_types = {spec.name: (spec.dtype, spec.shape) for spec in specs}
    stored_types = {name: (array.dtype.name, array.shape) for name, array in tensors.items()}
    if declared_types != stored_types:
        raise ConfigError(f"{path}: the metadata {_SPECS_KEY} does not describe the file's tensors")
    return tensors, specs


def load_initial_model(path: Path) -> tuple[dict[str, Array], Layout]:
    """Returns the tensors and the layout of round 0 of a run that starts from `path`.

    Parameters are kept in float32, so those of float64 are rounded. Raises ConfigError if one overflows.
    """
    tensors, specs = load_model(path)
    layout = Layout(specs or describe_arrays(tensors))
    for spec in layout.specs:
        if spec.tied_to is not None:
            tensors[spec.name] = tensors[spec.tied_to]
        elif spec.kind == "parameter" and spec.dtype == "float64":
            with np.errstate(over="ignore"):
                tensors[spec.name] = tensors[spec.name].astype(np.float32).astype(np.float64)
            if not np.isfinite(tensors[spec.name]).all():
                raise ConfigError(f"{path}: {spec} has values outside the range of float32")
    return tensors, layout


def _split_file(content: Bytes) -> tuple[dict[str, Any], Bytes]:
    """Returns the header and the tensor data of a valid safetensors file."""
    end = 8 + int.from_bytes(content[:8].tobytes(), "little")
    return json.loads(content[8:end].tobytes()), content[end:]


def conform_tensors(values: Mapping[str, Array], specs: Sequence[TensorSpec], source: str) -> dict[str, Array]:
    """Returns `values` in the dtypes of `specs`, with tied entries filled in. Raises ConfigError on any mismatch."""
    spec_names = {remove_compile_prefixes(spec.name): spec.name for spec in specs}
    values = {spec_names.get(remove_compile_prefixes(name), name): array for name, array in values.items()}
    if extra_names := sorted(values.keys() - {spec.name for spec in specs}):
        raise ConfigError(f"{source} has the tensor {extra_names[0]!r}, which the model does not have")
    owners: dict[str, Array] = {}
    for spec in specs:
        if spec.name not in values:
            continue
        array = values[spec.name]
        with np.errstate(over="ignore", invalid="ignore"):
            converted = array.astype(DTYPES[spec.dtype], copy=False)
        if array.shape != spec.shape or is_floating(array) != is_floating(converted):
            raise ConfigError(f"{source} has {array.dtype.name} {list(array.shape)} where the model has {spec}")
        if not (np.isfinite(converted).all() if is_floating(array) else np.array_equal(array, converted)):
            raise ConfigError(f"{source} has values outside the range of {spec}")
        owner = owners.setdefault(spec.tied_to or spec.name, converted)
        if owner is not converted and not np.array_equal(owner, converted):
            raise ConfigError(f"{source} has different values for the two entries of {spec}")
    if missing := next((spec for spec in specs if (spec.tied_to or spec.name) not in owners), None):
        raise ConfigError(f"{source} has no values for the model's {missing}")
    return {spec.name: owners[spec.tied_to or spec.name] for spec in specs}
