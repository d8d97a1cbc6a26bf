"""`--set KEY=VALUE`: changes any key of a cluster file from the command line."""

import re
import tomllib
from collections.abc import Iterable, Mapping
from datetime import datetime
from typing import Any

import msgspec

from pullpush.config import ClusterFile
from pullpush.errors import ConfigError

Overrides = Mapping[str, str]
"""The text of each value, by a key such as `run.quorum` or `workers.0.count`. An empty one restores the default."""

_KEY_PATTERN = re.compile(r"(run|algorithm|gate|(servers|workers)\.(\d+|\*))\.\w+", re.ASCII)
_STRING_FIELDS = ("name", "site", "host", "listen_host", "data_directory", "credentials_directory", "initial_model")


def parse_overrides(texts: Iterable[str] | None) -> dict[str, str]:
    """Returns the values of `--set`. Raises ConfigError for a malformed key, or one that has two values."""
    overrides: dict[str, str] = {}
    for text in texts or ():
        key, separator, value = map(str.strip, text.partition("="))
        key = re.sub(r"\[(.*?)\]", r".\1", key)  # Error messages write `workers[0].count`.
        if not separator or not _KEY_PATTERN.fullmatch(key):
            raise ConfigError(
                f"--set {text!r}: expected TABLE.KEY=VALUE for the tables run, algorithm and gate, such as "
                "algorithm.push=0.1, or servers.INDEX.KEY=VALUE or workers.INDEX.KEY=VALUE, where * is every index"
            )
        if overrides.setdefault(key, value) != value:
            raise ConfigError(f"--set gives {key} two values, {overrides[key]!r} and {value!r}")
    return overrides


def apply_overrides(document: ClusterFile, overrides: Overrides) -> ClusterFile:
    """Returns `document` with the values set, in their order. Raises ConfigError, naming the key, for a bad one."""
    for key, text in overrides.items():
        source = f"--set {key}={text}"
        content = msgspec.to_builtins(document, builtin_types=[datetime])
        *table_path, field = key.split(".")
        for table in _select_tables(content, table_path, source):
            if text:
                table[field] = _parse_value(field, text)
            elif field in _list_fields(document, table_path[0]):
                table.pop(field, None)
            else:
                raise ConfigError(f"{source}: {table_path[0]} has no key `{field}`")
        try:
            document = ClusterFile.from_builtins(content, source)
        except ConfigError as error:  # The advice for a file does not fit a value that was typed without quotes.
            raise ConfigError(str(error).replace("remove the quotes", "expected a number")) from None
    return document


def _list_fields(document: ClusterFile, table_name: str) -> tuple[str, ...]:
    table = getattr(document, table_name)
    fields: tuple[str, ...] = (table[0] if isinstance(table, tuple) else table).__struct_fields__
    return fields


def _select_tables(content: dict[str, Any], table_path: list[str], source: str) -> list[dict[str, Any]]:
    selected = content[table_path[0]]
    if len(table_path) == 1:
        return [selected]
    if table_path[1] == "*":
        return list(selected)
    if int(table_path[1]) >= len(selected):
        raise ConfigError(f"{source}: the entries of {table_path[0]} are 0 to {len(selected) - 1}")
    return [selected[int(table_path[1])]]


def _parse_value(field: str, text: str) -> object:
    """Returns `text` as a TOML value, or as a string, whose quotes a shell has removed."""
    try:
        (value,) = tomllib.loads(f"value = {text}").values()
    except ValueError:
        if re.fullmatch(r"[\d.,\s+-]+|\[.*", text) and field not in _STRING_FIELDS:
            raise ConfigError(
                f"--set: {text!r} is no value for {field}; write 0.5, 1000 or [1, 2], as in TOML"
            ) from None
        return text
    return text if field in _STRING_FIELDS and not isinstance(value, str) else value
