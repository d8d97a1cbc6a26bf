"""Reads the file of `--initial-model`: safetensors, or a PyTorch checkpoint without running any code from it."""

import argparse
import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from pullpush.errors import ConfigError
from pullpush.protocol.layout import DTYPES, Array, TensorSpec
from pullpush.storage.model_file import load_model

_MODEL_KEYS = ("state_dict", "model_state_dict", "model_state", "model", "module", "net", "network", "weights")
"""Where torchvision, timm, Lightning, DeepSpeed and PyTorch's tutorials put the weights, in order of preference."""
_ZIP_MAGIC = b"PK\x03\x04"
_LEGACY_MAGIC = bytes.fromhex("8a0a6cfc9c46f9206aa850")
"""The pickled number with which `torch.save` began a file before it wrote ZIP archives."""
_MAX_DEPTH = 3


@dataclass(frozen=True)
class Checkpoint:
    """The tensors of a file. `specs` is None unless pullpush wrote the file."""

    source: str
    """The path, and the entry that holds the tensors, for messages."""
    tensors: dict[str, Array]
    specs: tuple[TensorSpec, ...] | None = None


def load_checkpoint(path: Path) -> Checkpoint:
    """Selects the format by the content. Raises ConfigError, naming the cause, for a file that holds no model."""
    try:
        with path.open("rb") as file:
            start = file.read(32)
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    if not start.startswith(_ZIP_MAGIC) and _LEGACY_MAGIC not in start:
        return Checkpoint(str(path), *load_model(path))
    keys, state_dict = _select_state_dict(path, _load_torch_file(path))
    source = str(path) + "".join(f"[{key!r}]" for key in keys)
    return Checkpoint(source, {name: _convert_tensor(source, name, tensor) for name, tensor in state_dict.items()})


def _load_torch_file(path: Path) -> object:
    import torch

    # Plain data that usual checkpoints hold beside the weights: the script's options, and the best score so far.
    numpy_scalar = np.float64(0).__reduce__()[0]
    # NumPy 1 pickles a scalar under this name, and torch looks up an allowed global by its name.
    numpy_1_scalar = type("scalar", (), {"__module__": "numpy.core.multiarray", "__init__": lambda *_: None})
    dtype_classes = [type(np.dtype(name)) for name in ("float32", "float64", "int32", "int64", "bool")]
    allowed: list[Any] = [argparse.Namespace, numpy_scalar, numpy_1_scalar, np.dtype, *dtype_classes]
    try:
        with torch.serialization.safe_globals(allowed):
            return torch.load(path, map_location="cpu", weights_only=True)
    except Exception as error:  # A damaged pickle raises nearly any type.
        if unsafe := re.search(r"GLOBAL (\S+)", str(error)):
            cause = f"it holds an object of {unsafe[1]}, and loading that could run code"
        elif "TorchScript" in str(error):
            cause = "it is a TorchScript archive, and loading that could run code"
        else:
            raise ConfigError(f"{path} is damaged, or is not a PyTorch checkpoint: {error}") from None
        raise ConfigError(f"{path}: {cause}; write it with `torch.save(model.state_dict(), path)`") from None


def _list_state_dicts(content: object, keys: tuple[str, ...]) -> Iterator[tuple[tuple[str, ...], dict[str, Any]]]:
    """Yields the keys and the tensors of each nested mapping that holds tensors by name."""
    import torch

    if not isinstance(content, Mapping) or len(keys) > _MAX_DEPTH:
        return
    entries = {key: value for key, value in content.items() if isinstance(key, str)}
    if tensors := {key: value for key, value in entries.items() if isinstance(value, torch.Tensor)}:
        yield keys, tensors
    for key, value in entries.items():
        yield from _list_state_dicts(value, (*keys, key))


def _select_state_dict(path: Path, content: object) -> tuple[tuple[str, ...], dict[str, Any]]:
    candidates = dict(_list_state_dicts(content, ()))
    if not candidates:
        raise ConfigError(f"{path} holds a {type(content).__name__} with no tensors by name; expected a state dict")
    if usual := [keys for keys in candidates if keys and set(keys) <= set(_MODEL_KEYS)]:
        keys = min(usual, key=lambda keys: (-len(keys), _MODEL_KEYS.index(keys[0])))
        return keys, candidates[keys]
    # A wrapper's own tensors, such as the last loss, are scalars.
    models = [keys for keys, tensors in candidates.items() if any(tensor.ndim for tensor in tensors.values())]
    if len(models) != 1:
        entries = ", ".join(".".join(keys) or "the top level" for keys in candidates)
        raise ConfigError(f"{path} has tensors in {entries}; save the model's state dict alone, or as 'state_dict'")
    return models[0], candidates[models[0]]


def _convert_tensor(source: str, name: str, tensor: Any) -> Array:
    import torch

    from pullpush.worker.torch.tensors import convert_to_array

    if str(tensor.dtype).removeprefix("torch.") not in DTYPES or tensor.layout != torch.strided or tensor.is_meta:
        raise ConfigError(
            f"{source}: {name!r} is {tensor.dtype}, {tensor.layout} on {tensor.device}, which is unsupported"
        )
    return convert_to_array(tensor)
