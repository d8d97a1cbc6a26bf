"""What produced a run: a line per distinct launch, beside the cluster file. An archive copies the file."""

import importlib.metadata
import itertools
from collections.abc import Sequence
from os.path import isfile
from pathlib import Path

import msgspec
from msgspec import Struct

from pullpush.files import compute_hash, write_durably
from pullpush.storage.redaction import redact_command, redact_text

PROVENANCE_FILE_NAME = "provenance.jsonl"
_SCRIPT_SUFFIXES = (".py", ".sh", ".yaml", ".yml", ".toml", ".json")


class Provenance(Struct, frozen=True, kw_only=True):
    """One launch."""

    release: str
    command: list[str]
    script_hashes: dict[str, str]
    """The BLAKE3 hash of each script and configuration file that the command names."""


def get_release() -> str:
    """Returns the version of this installation."""
    return importlib.metadata.version("pullpush")


def record_provenance(directory: Path, command: Sequence[str]) -> None:
    """Adds the training command to the file in `directory`, unless its last line is the same."""
    hashes = {redact_text(path): compute_hash(Path(path).read_bytes()) for path in _list_scripts(command)}
    provenance = Provenance(release=get_release(), command=redact_command(command), script_hashes=hashes)
    line = msgspec.json.encode(provenance) + b"\n"
    path = directory / PROVENANCE_FILE_NAME
    content = path.read_bytes() if path.exists() else b""
    if not content.endswith(line):
        write_durably(path, [content, line])


def _list_scripts(command: Sequence[str]) -> list[str]:
    words = [word.rpartition("=")[2] for argument in command for word in (argument, *argument.split())]
    for option, module in itertools.pairwise(command):
        if option == "-m":
            stem = module.replace(".", "/")
            words += [f"{stem}.py", f"{stem}/__main__.py"]
    return [word for word in words if word.endswith(_SCRIPT_SUFFIXES) and isfile(word)]
