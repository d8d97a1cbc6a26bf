"""`--set KEY=VALUE`: changes any key of a cluster file from the command line."""

import re
import tomllib
from collections.abc import Iterable, Mapping
from datetime import datetime
from typing import Any

import msgspec

from pullpush.config import ClusterFile, explain_validation_error
from pullpush.errors import ConfigError

Overrides = Mapping[str, str]
"""The text of each value, by a key such as `run.quorum` or `workers.0.count`."""

_KEY_PATTERN = re.compile(r"(run|algorithm|gate|(servers|workers|spares|auditors)\.(\d{1,9}|\*))\.\w+", re.ASCII)


def parse_overrides(texts: Iterable[str] | None) -> dict[str, str]:
    """Returns the values of `--set` by key. Raises ConfigError for a malformed key, or a key with two values."""
    overrides: dict[str, str] = {}
    for text in texts or ():
        key, _, value = map(str.strip, text.partition("="))
        key = re.sub(r"\[(.*?)\]", r".\1", key)  # Error messages write `workers[0].count`.
        if not value or not _KEY_PATTERN.fullmatch(key):
            raise ConfigError(
                f"--set {text!r}: expected TABLE.KEY=VALUE for run, algorithm and gate, as in algorithm.push=0.1, or "
                "TABLE.INDEX.KEY=VALUE for servers, workers, spares and auditors, where * is every index"
            )
        if overrides.setdefault(key, value) != value:
            raise ConfigError(f"--set gives {key} two values, {overrides[key]!r} and {value!r}")
    return overrides


def check_repeated_options(overrides: Overrides, options: object) -> None:
    """Raises ConfigError if a key of `overrides` is also given as an option, which is an attribute of `options`."""
    for key in overrides:
        table_name, _, field = key.partition(".")
        if table_name in ("run", "algorithm") and getattr(options, field, None) is not None:
            raise ConfigError(f"--set {key} repeats --{field.replace('_', '-')}; give only one of them")


def apply_overrides(document: ClusterFile, overrides: Overrides) -> ClusterFile:
    """Returns `document` with `overrides` applied in order. Raises ConfigError, naming the key, for a bad value."""
    for key, text in overrides.items():
        errors = []
        for value in _list_interpretations(text):
            try:
                document = _set_value(document, key, value)
                break
            except msgspec.ValidationError as error:
                errors.append(explain_validation_error(str(error)).removesuffix("; remove the quotes"))
        else:
            raise ConfigError(f"--set {key}={text}: {errors[0]}")
    return document


def _list_interpretations(text: str) -> list[object]:
    """Returns `text` as a TOML value, and as a string whose quotes a shell has removed. The key's type decides."""
    try:
        (value,) = tomllib.loads(f"value = {text}").values()
    except ValueError:
        return [text]
    return [value] if isinstance(value, str) else [value, text]


def _set_value(document: ClusterFile, key: str, value: object) -> ClusterFile:
    content: dict[str, Any] = msgspec.to_builtins(document, builtin_types=[datetime])
    table_name, *index, field = key.split(".")
    tables = content[table_name] if index else [content[table_name]]
    selected = tables[int(index[0]) :][:1] if index not in ([], ["*"]) else tables
    if not selected:
        raise ConfigError(f"--set {key}: there are {len(tables)} entries in {table_name}, and the first index is 0")
    for table in selected:
        table[field] = value
    return msgspec.convert(content, ClusterFile)
