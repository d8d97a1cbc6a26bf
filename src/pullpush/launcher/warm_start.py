"""Fits a checkpoint to the script's model, and reports which values came from it. See journal/warm-start.md.

Only the differences that new classes explain are accepted, since any other difference suggests a wrong file.

The weights may be under a key such as `state_dict` or `model`, and their names may have a prefix such as `module.`.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from pullpush.errors import ConfigError
from pullpush.launcher.checkpoint import Checkpoint
from pullpush.protocol.layout import Array, TensorSpec, remove_compile_prefixes
from pullpush.storage.model_file import conform_tensors

_COUNTER_NAME = "num_batches_tracked"


class WarmStart(NamedTuple):
    """The model of round 0, and a description of where its values came from."""

    tensors: dict[str, Array]
    report: str


def fit_checkpoint(checkpoint: Checkpoint, specs: Sequence[TensorSpec], defaults: Mapping[str, Array]) -> WarmStart:
    """Returns the model of `specs` with the checkpoint's values. Raises ConfigError for a checkpoint of another model.

    `defaults` are the script's own values, if there is a script. They fill the rows of new classes, and an output
    layer that is missing or has fewer classes.
    """
    values, notes = _match_names(checkpoint.tensors, [remove_compile_prefixes(spec.name) for spec in specs])
    stored_names = {remove_compile_prefixes(spec.name): spec.name for spec in specs}
    values = {stored_names.get(name, name): array for name, array in values.items()}
    owners = [spec for spec in specs if spec.tied_to is None]
    loaded_count = sum(spec.size for spec in owners)
    fills = _plan_fills(values, specs) if defaults else {}
    stored_row_counts = {spec: len(values[spec.name]) for spec in fills if spec.name in values}
    for spec, row_count in fills.items():
        default = defaults[spec.name]
        if row_count:
            values[spec.name] = np.concatenate([values[spec.name], default[row_count:].astype(values[spec.name].dtype)])
            origin = (
                f"rows 0 to {row_count - 1} from the file, and the other {len(default) - row_count} from the script"
            )
        elif spec.name.endswith(
            _COUNTER_NAME
        ):  # The script's count of a trial batch would mark the layer as untrained.
            values[spec.name], origin = np.zeros_like(default), "zero, because the file lacks it"
        else:
            cause = f"has {len(values[spec.name])} rows" if spec.name in values else "lacks it"
            values[spec.name], origin = default, f"from the script, because the file {cause}"
        if spec in owners:
            loaded_count -= default[row_count:].size if row_count else spec.size
        notes.append(f"{spec.name} {list(spec.shape)}: {origin}")
    tensors = conform_tensors(values, specs, checkpoint.source)
    if table := _find_inner_table(stored_row_counts, specs):
        raise ConfigError(
            f"{checkpoint.source} has {stored_row_counts[table]} rows where the model has {table}, and "
            "no output layer shows that these rows are classes; if the change is intended, load and adapt the weights "
            "in the script before creating the Worker, and omit --initial-model"
        )
    heading = f"Loaded {loaded_count:,} of {sum(spec.size for spec in owners):,} values from {checkpoint.source}"
    return WarmStart(tensors, "\n  ".join([heading, *notes]))


def _find_inner_table(stored_row_counts: Mapping[TensorSpec, int], specs: Sequence[TensorSpec]) -> TensorSpec | None:
    """Returns a resized tensor whose change of rows is not that of an output layer, or None.

    A resized weight and bias form an output layer, since a consumer's second dimension would have changed too. A table
    has no bias, so a last layer without one counts only if it grows, which discards no value.
    """
    changes = {spec.name: (row_count, spec.shape[0]) for spec, row_count in stored_row_counts.items()}
    class_changes = {
        change
        for spec in stored_row_counts
        if len(spec.shape) > 1 and (change := changes.get(spec.name.removesuffix("weight") + "bias"))
    }
    if (change := changes.get(_get_last_parameter_name(specs))) and change[0] < change[1]:
        class_changes.add(change)
    return next((spec for spec in stored_row_counts if changes[spec.name] not in class_changes), None)


def _get_last_parameter_name(specs: Sequence[TensorSpec]) -> str:
    return [spec.name for spec in specs if spec.kind == "parameter"][-1]


def _plan_fills(values: Mapping[str, Array], specs: Sequence[TensorSpec]) -> dict[TensorSpec, int]:
    """Returns the tensors that the script completes, and the number of their rows that the file gives."""
    output_layer = _get_last_parameter_name(specs).rpartition(".")[0]
    stored_owners = {spec.tied_to or spec.name for spec in specs if spec.name in values}
    fills = {}
    for spec in specs:
        layer, _, leaf_name = spec.name.rpartition(".")
        if (array := values.get(spec.name)) is None:
            # Old checkpoints of BatchNorm layers lack the counter.
            is_optional = (layer and layer == output_layer) or leaf_name == _COUNTER_NAME
            if is_optional and (spec.tied_to or spec.name) not in stored_owners:
                fills[spec] = 0
        elif array.shape != spec.shape and array.ndim == len(spec.shape) and array.shape[1:] == spec.shape[1:]:
            fills[spec] = len(array) if len(array) < spec.shape[0] else 0  # With fewer classes, no row can be matched.
    resized = [spec for spec in fills if spec.name in values]
    is_usable = any(spec.name in values and (spec not in fills or fills[spec]) for spec in specs)
    return fills if is_usable and (not resized or any(len(spec.shape) > 1 for spec in resized)) else {}


def _match_names(tensors: Mapping[str, Array], names: Sequence[str]) -> tuple[dict[str, Array], list[str]]:
    """Returns `tensors` under the model's `names`. Either side may have a wrapper's prefix, such as `module.`."""
    values = {remove_compile_prefixes(name): array for name, array in tensors.items()}

    def rename_values(prefixes: tuple[str, str]) -> dict[str, Array]:
        return {prefixes[1] + name.removeprefix(prefixes[0]): array for name, array in values.items()}

    candidates = itertools.product(_list_common_prefixes(values), _list_common_prefixes(names))
    prefixes = max(candidates, key=lambda prefixes: len(rename_values(prefixes).keys() & names))
    notes = [f"the prefix {prefixes[0]!r} in the file is {prefixes[1]!r} in the model"] if any(prefixes) else []
    return rename_values(prefixes), notes


def _list_common_prefixes(names: Collection[str]) -> list[str]:
    """Returns the dotted prefixes that all `names` share. The empty prefix comes first, so that it wins a tie."""
    parts = next(iter(names), "").split(".")[:-1]
    prefixes = itertools.accumulate((f"{part}." for part in parts), initial="")
    return [prefix for prefix in prefixes if all(name.startswith(prefix) for name in names)]
