"""Exported models. An export names its round, so that a later export can prove that replacing it loses nothing."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

import safetensors

from pullpush.errors import ConfigError
from pullpush.protocol.records import Record
from pullpush.storage.model_file import load_model, save_model

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import ModelState

_ROUND_KEY = "pullpush.round"
_HASH_KEY = "pullpush.model_hash"


def write_export(path: Path, state: ModelState, record: Record) -> None:
    """Writes `state`, the model of `record`, as a safetensors file."""
    metadata = {_ROUND_KEY: str(record.round), _HASH_KEY: record.commit.model_hash}
    save_model(path, state.get_tensors(), state.slicing.layout.specs, metadata)


def check_export_path(path: Path, round_number: int, get_record: Callable[[int], Record]) -> None:
    """Raises ConfigError unless `path` is missing, empty, or this run's export of a round up to `round_number`.

    `get_record` returns a round's record in this run.
    """
    from pullpush.storage.model_state import compute_model_hash

    if not path.exists() or (path.is_file() and path.stat().st_size == 0):
        return
    advice = "so it is not replaced; move it, or choose another path"
    if (exported_round := _read_exported_round(path)) is None:
        raise ConfigError(f"{path} exists and is not a pullpush export, {advice}")
    if exported_round > round_number:
        raise ConfigError(f"{path} holds a model of round {exported_round}, which is after {round_number}, {advice}")
    if compute_model_hash(load_model(path)[0]) != get_record(exported_round).commit.model_hash:
        raise ConfigError(f"{path} holds a model that is not round {exported_round} of this run, {advice}")


def _read_exported_round(path: Path) -> int | None:
    if path.is_file():
        with contextlib.suppress(safetensors.SafetensorError), safetensors.safe_open(path, "numpy") as file:
            text = (file.metadata() or {}).get(_ROUND_KEY, "")
            return int(text) if text.isdecimal() else None
    return None
