"""The files of a run that are not in its replicas: the cluster file and the evaluations."""

import re
from dataclasses import dataclass
from os import PathLike
from pathlib import Path

import msgspec

from pullpush.config import CLUSTER_FILE_NAME, Config, GateSettings
from pullpush.errors import ConfigError
from pullpush.files import append_lines, read_lines
from pullpush.inspection.evaluation import Evaluation, decode_evaluations, select_evaluations
from pullpush.paths import parse_path
from pullpush.storage.archive import EVALUATIONS_FILE_NAME
from pullpush.storage.store import Store


@dataclass(frozen=True)
class RunFiles:
    """A run as the user names it: by its cluster file, its output directory or an archive."""

    source: Path
    """The path that Client opens: a cluster file or an archive."""
    cluster_file: Path
    """The path of the cluster file. In an archive, this is a copy that may be missing."""

    @classmethod
    def locate(cls, path: str | PathLike[str]) -> "RunFiles":
        """Returns the files of the run at `path`. Raises ConfigError if `path` is a directory without a run."""
        path = parse_path(path)
        if not path.is_dir():
            return cls(path, path)
        cluster_file = path / CLUSTER_FILE_NAME
        if Store(path).rounds_directory.is_dir():
            return cls(path, cluster_file)
        if not cluster_file.is_file():
            raise ConfigError(f"{path} has no {CLUSTER_FILE_NAME} and is not an archive")
        return cls(cluster_file, cluster_file)

    @property
    def evaluations_file(self) -> Path:
        """The evaluator's output, beside the cluster file."""
        return self.cluster_file.with_name(EVALUATIONS_FILE_NAME)

    def load_worker_sites(self) -> list[str]:
        """Returns the site of each worker index, or an empty list without a cluster file."""
        return Config.load(self.cluster_file).worker_sites if self.cluster_file.exists() else []

    def load_gate_settings(self) -> GateSettings:
        """Returns the `[gate]` table.

        Skips a cluster file without that table, since an old archive's may be invalid.
        """
        has_table = self.cluster_file.exists() and re.search(rb"\bgate\b", self.cluster_file.read_bytes())
        return Config.load(self.cluster_file).document.gate if has_table else GateSettings()

    def append_evaluations(self, evaluations: list[Evaluation]) -> None:
        """Appends to evaluations.jsonl. An empty list creates the file, which puts the promotion gate in force."""
        append_lines(self.evaluations_file, list(map(msgspec.json.encode, evaluations)))

    def read_evaluations(self, model_hashes: dict[int, str]) -> list[Evaluation]:
        """Returns `select_evaluations` of this machine's file."""
        return select_evaluations(decode_evaluations(read_lines(self.evaluations_file) or []), model_hashes)
