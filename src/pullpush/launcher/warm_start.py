"""Fits a checkpoint to today's model, and says which values came from it. journal/warm-start.md.

Only the differences that new classes explain are accepted. Any other one more likely means a wrong file.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from pullpush.errors import ConfigError
from pullpush.launcher.checkpoint import Checkpoint
from pullpush.protocol.layout import DTYPES, Array, TensorSpec, is_floating, remove_compile_prefixes

_USUAL_PREFIXES = ("", "module.", "model.", "net.")
_BATCH_COUNTER_NAME = "num_batches_tracked"  # Old checkpoints of BatchNorm layers lack it.


@dataclass(frozen=True)
class WarmStart:
    """The model of round 0, and a description of where its values came from."""

    tensors: dict[str, Array]
    report: str


def fit_checkpoint(
    checkpoint: Checkpoint, specs: Sequence[TensorSpec], defaults: Mapping[str, Array] | None = None
) -> WarmStart:
    """Returns the model of `specs` with the checkpoint's values. Raises ConfigError for a checkpoint of another model.

    `defaults` are the script's own values. They fill the rows of new classes, and an output layer that is missing or
    has fewer classes. Without them, the checkpoint must have every value.
    """
    source = checkpoint.source
    values, notes = _match_names(checkpoint, specs)
    owners = _select_owner_values(values, specs, source)
    owner_specs = [spec for spec in specs if spec.tied_to is None]
    missing = [spec for spec in owner_specs if spec.name not in owners]
    extra_names = sorted(values.keys() - {spec.name for spec in specs})
    _check_names(source, owner_specs, missing, extra_names, has_defaults=defaults is not None)
    resized = [spec for spec in owner_specs if spec.name in owners and owners[spec.name].shape != spec.shape]
    for spec in resized:
        array = owners[spec.name]
        is_rows_only = array.ndim == len(spec.shape) and array.shape[1:] == spec.shape[1:]
        if defaults is None or not is_rows_only or all(len(other.shape) < 2 for other in resized):
            raise ConfigError(_describe_mismatch(source, array, spec))

    loaded_count = 0
    for spec in owner_specs:
        if spec in missing or spec in resized:
            assert defaults is not None
            owners[spec.name], value_count, note = _fill_tensor(spec, owners.get(spec.name), defaults[spec.name])
            notes.append(f"{spec.name} {list(spec.shape)}: {note}")
            loaded_count += value_count
        else:
            loaded_count += spec.size
    if loaded_count == 0:
        raise ConfigError(f"{source} has no values that fit the model: {'; '.join(notes)}")
    notes += [f"{name}: only in the file, and not loaded" for name in extra_names]
    whole_count = len(owner_specs) - len(missing) - len(resized)
    heading = (
        f"Loaded {loaded_count:,} of {sum(spec.size for spec in owner_specs):,} values from {source}: "
        f"{whole_count} of {len(owner_specs)} tensors whole"
    )
    tensors = {spec.name: owners[spec.tied_to or spec.name] for spec in specs}
    return WarmStart(tensors, "\n  ".join([heading, *notes]))


def _fill_tensor(spec: TensorSpec, array: Array | None, default: Array) -> tuple[Array, int, str]:
    """Returns a tensor that the file does not have whole, the number of values from the file, and a description."""
    if array is None:
        return default, 0, "from the script, because the file lacks it"
    row_count = len(array)
    if row_count > spec.shape[0]:
        return (
            default,
            0,
            f"from the script, because the file has {row_count} rows and any of them may have been removed",
        )
    note = f"rows 0 to {row_count - 1} from the file, and rows {row_count} to {spec.shape[0] - 1} from the script"
    return np.concatenate([array, default[row_count:]]), array.size, note


def _match_names(checkpoint: Checkpoint, specs: Sequence[TensorSpec]) -> tuple[dict[str, Array], list[str]]:
    """Returns the checkpoint's tensors under the model's names. Either side may have a wrapper's prefix."""
    values = {remove_compile_prefixes(name): array for name, array in checkpoint.tensors.items()}
    spec_names = {remove_compile_prefixes(spec.name): spec.name for spec in specs}
    model_prefixes = [
        prefix for prefix in _list_prefixes(spec_names) if all(name.startswith(prefix) for name in spec_names)
    ]

    def count_matches(prefixes: tuple[str, str]) -> int:
        file_prefix, model_prefix = prefixes
        return len([name for name in spec_names if file_prefix + name.removeprefix(model_prefix) in values])

    # `max` returns the first of equals, and the usual prefixes come first.
    candidates = [(prefix, model_prefix) for model_prefix in model_prefixes for prefix in _list_prefixes(values)]
    file_prefix, model_prefix = best = max(candidates, key=count_matches)
    if file_prefix not in _USUAL_PREFIXES:
        rivals = [
            prefix for prefix in _list_prefixes(values) if count_matches((prefix, model_prefix)) == count_matches(best)
        ]
        if len(rivals) > 1:
            raise ConfigError(
                f"{checkpoint.source} has the model under each of {rivals}; save only the one to start from"
            )
    notes = []
    if file_prefix != model_prefix:
        notes.append(f"a name with the prefix {file_prefix!r} in the file has the prefix {model_prefix!r} in the model")
    matched = {}
    for name, array in values.items():
        if name.startswith(file_prefix):
            model_name = model_prefix + name.removeprefix(file_prefix)
            matched[spec_names.get(model_name, model_name)] = array
    if other_prefixes := sorted({name.partition(".")[0] for name in values if not name.startswith(file_prefix)}):
        notes.append(f"{', '.join(other_prefixes)}: outside {file_prefix!r} in the file, and not loaded")
    return matched, notes


def _list_prefixes(names: Collection[str]) -> list[str]:
    """Returns the usual prefixes, and then the first one or two components of each name."""
    parts = [name.split(".")[:-1] for name in names]
    found = {"".join(f"{part}." for part in components[:depth]) for components in parts for depth in (1, 2)}
    return [prefix for prefix in _USUAL_PREFIXES if prefix in found or not prefix] + sorted(
        found - set(_USUAL_PREFIXES)
    )


def _select_owner_values(values: Mapping[str, Array], specs: Sequence[TensorSpec], source: str) -> dict[str, Array]:
    """Returns the values in the model's dtypes. A tied entry's are under the name of the tensor that it shares."""
    owners: dict[str, Array] = {}
    for spec in specs:
        if (array := values.get(spec.name)) is None:
            continue
        with np.errstate(over="ignore", invalid="ignore"):
            converted = array.astype(DTYPES[spec.dtype], copy=False)
        if is_floating(array) != is_floating(converted):
            raise ConfigError(_describe_mismatch(source, array, spec))
        if not (spec.is_valid(converted) if is_floating(array) else np.array_equal(array, converted)):
            raise ConfigError(f"{source} has NaN, or values outside the range of {spec}")
        owner = owners.setdefault(spec.tied_to or spec.name, converted)
        if owner is not converted and not np.array_equal(owner, converted):
            raise ConfigError(f"{source} has different values for the two entries of {spec}")
    return owners


def _check_names(
    source: str,
    specs: Sequence[TensorSpec],
    missing: Sequence[TensorSpec],
    extra_names: Sequence[str],
    *,
    has_defaults: bool,
) -> None:
    """Only the output layer may be missing, and only then may the file have one layer of its own instead."""
    output_layer = _get_layer([spec.name for spec in specs if spec.kind == "parameter"][-1])
    replaceable = [spec for spec in missing if has_defaults and output_layer and _get_layer(spec.name) == output_layer]
    if len({_get_layer(name) for name in extra_names}) > (1 if replaceable else 0):
        raise ConfigError(f"{source} has the tensor {extra_names[0]!r}, which the model does not have")
    for spec in missing:
        if spec not in replaceable and not (has_defaults and spec.name.endswith(_BATCH_COUNTER_NAME)):
            raise ConfigError(f"{source} has no values for the model's {spec}")


def _get_layer(tensor_name: str) -> str:
    return tensor_name.rpartition(".")[0]


def _describe_mismatch(source: str, array: Array, spec: TensorSpec) -> str:
    return f"{source} has {array.dtype.name} {list(array.shape)} where the model has {spec}"
