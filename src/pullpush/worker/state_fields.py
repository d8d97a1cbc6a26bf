"""Implements `StateHolder` for dataclasses whose fields are arrays, numbers, flags or None."""

from collections.abc import Container, Mapping
from typing import Any

import numpy as np

from pullpush.protocol.layout import Array

_FLAGS = (None, False, True)


def export_fields(parts: Mapping[str, object]) -> dict[str, Array]:
    """Returns a copy of each field, named `part.field`."""
    return {
        f"{prefix}.{name}": _export_value(value) for prefix, part in parts.items() for name, value in vars(part).items()
    }


def import_fields(
    parts: Mapping[str, object], state: Mapping[str, Array], resizable_names: Container[str] = ()
) -> None:
    """Inverts `export_fields`. Raises ValueError, and changes nothing, if a name, dtype or shape does not fit."""
    expected = export_fields(parts)
    if different_names := sorted(expected.keys() ^ state.keys()):
        raise ValueError(
            f"the state {'lacks' if different_names[0] in expected else 'has the unknown'} {different_names[0]!r}"
        )
    for name, array in expected.items():
        actual = state[name]
        has_shape = actual.ndim == array.ndim if name in resizable_names else actual.shape == array.shape
        if actual.dtype != array.dtype or not has_shape:
            raise ValueError(f"{name!r} is {actual.dtype} {actual.shape}, expected {array.dtype} {array.shape}")
    for prefix, part in parts.items():
        for name, current in vars(part).items():
            array = state[f"{prefix}.{name}"]
            value: Any = array.copy() if isinstance(current, np.ndarray) else array.item()
            if _is_flag(current):
                value = _FLAGS[value % len(_FLAGS)]
            elif isinstance(current, int | np.integer) and value.is_integer():
                value = int(value)
            setattr(part, name, value)


def _export_value(value: Any) -> Array:
    """Returns `value` as an array. Numbers become float64, since `min(value, 1)` can put an int into a float field."""
    if _is_flag(value):
        return np.array(_FLAGS.index(value), np.int8)
    return np.array(value, None if isinstance(value, np.ndarray) else np.float64)


def _is_flag(value: object) -> bool:
    return value is None or isinstance(value, bool)
