"""launch.json: the options that define a local run, so that only the same command resumes it.

A changed `--initial-model` file is refused. So is a finished run if a `.py` file in its command has changed; imported
modules and data are not compared.
"""

from collections.abc import Mapping
from os.path import isfile
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from pullpush.errors import ConfigError, RunFailedError
from pullpush.files import compute_hash, write_durably
from pullpush.protocol.records import Record
from pullpush.storage.data_origin import LAUNCH_FILE_NAME


class LaunchRecord(Struct, frozen=True, kw_only=True):
    """The content of launch.json, which is written before anything else in the output directory."""

    options: dict[str, Any]
    started_at: float
    finish_by: str | None
    """The option as typed: repeating `--finish-by 8h` must not move the deadline."""
    launch_id: str | None = None
    """A random id, which the run's credentials and data directory hold too. None in runs of earlier releases."""
    model_file_hash: str | None = None
    """The hash of the file `run.initial_model` that the first start wrote. A repeated start may replace that file."""
    input_hashes: dict[str, str] = {}
    """The result of `compute_input_hashes`, as of the last launch that trained."""
    is_export_pending: bool = False
    """Whether a launch has trained since the output files were last written."""
    is_export_final: bool | None = None
    """Whether the last export was of the final round. Earlier releases recorded that only in summary.json."""
    script_outcome: Literal["pending", "early-exit"] | None = None
    """`pending` until the scripts of `run` have completed their work after the final model."""
    has_trained: bool = False
    """Whether a launch has seen round 1 committed. An empty data directory then does not mean a new run."""
    head_position: tuple[int, int] | None = None
    """`Record.position` of the newest commit that a launch has seen. A data directory that ends earlier is outdated."""
    failure: tuple[str, int] | None = None
    """The cause in the last failure.txt that a launch removed, and the last round at that time."""

    @classmethod
    def load(cls, directory: Path) -> "LaunchRecord | None":
        """Returns the directory's record, if it has one."""
        path = directory / LAUNCH_FILE_NAME
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls) if path.exists() else None
        except ValueError as error:
            raise ConfigError(f"{path} is damaged: {error}") from None

    def save(self, directory: Path) -> None:
        """Writes the record durably."""
        write_durably(directory / LAUNCH_FILE_NAME, [msgspec.json.format(msgspec.json.encode(self)), b"\n"])

    def list_changed_inputs(self) -> list[str]:
        """Returns the files of `input_hashes` whose content has changed."""
        hashes = compute_input_hashes(self.options)
        return [name for name, value in self.input_hashes.items() if hashes.get(name, value) != value]

    def check_failure(self, head: Record) -> None:
        """Raises RunFailedError if `finish_by` passed before a failed run committed again."""
        if self.failure and not head.commit.is_final:
            reason, last_round = self.failure
            if head.round <= last_round:
                raise RunFailedError(f"the run failed: {reason}\nGive a later --finish-by to resume it")

    def check_options(self, directory: Path, options: Mapping[str, Any]) -> None:
        """Raises ConfigError, naming the first difference, unless `options` describes the same run."""
        for name in {**options, **self.options}:
            if options.get(name) != self.options.get(name):
                raise ConfigError(
                    f"{directory} holds a run with {name} = {self.options.get(name)!r}, not {options.get(name)!r}; "
                    "repeat its command to resume it, or choose another --output-directory"
                )


def compute_input_hashes(options: Mapping[str, Any]) -> dict[str, str]:
    """Returns the hash of `--initial-model` and of each Python file that the training command names."""
    paths = [options["--initial-model"], *(word for word in options.get("command", []) if word.endswith(".py"))]
    return {path: compute_hash(Path(path).read_bytes()) for path in paths if path and isfile(path)}
