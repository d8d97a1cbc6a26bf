"""The files of a run that are not in its replicas: the cluster file and the evaluations."""

import contextlib
from dataclasses import dataclass
from os import PathLike
from pathlib import Path

import msgspec
from msgspec import Struct

from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError
from pullpush.paths import parse_path
from pullpush.storage.archive import EVALUATIONS_FILE_NAME
from pullpush.storage.store import Store


class Evaluation(Struct, frozen=True, kw_only=True):
    """The held-out accuracy of one committed model, from 0 to 1."""

    round: int
    model_hash: str
    accuracy: float
    class_accuracies: list[float | None] = []
    """None for a class without held-out samples."""


@dataclass(frozen=True)
class RunFiles:
    """A run as the user names it: by its cluster file, its output directory or an archive."""

    source: Path
    """What Client reads: a cluster file or an archive."""
    cluster_file: Path
    """In an archive, a copy that may be missing."""

    @classmethod
    def locate(cls, path: str | PathLike[str]) -> "RunFiles":
        """Raises ConfigError if `path` is a directory without a run."""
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
        """Returns the site of each worker index, or nothing without a cluster file."""
        return Config.load(self.cluster_file).worker_sites if self.cluster_file.exists() else []

    def append_evaluation(self, evaluation: Evaluation) -> None:
        """Adds a line to the evaluations, after terminating a partial one that a crash left."""
        with self.evaluations_file.open("a+b") as file:
            file.seek(max(file.tell() - 1, 0))
            if file.read() not in (b"", b"\n"):
                file.write(b"\n")
            file.write(msgspec.json.encode(evaluation) + b"\n")

    def read_evaluations(self, model_hashes: dict[int, str]) -> list[Evaluation]:
        """Returns the newest evaluation of each given model, in round order. Skips partial lines and other runs."""
        evaluations = {}
        for line in self.evaluations_file.read_bytes().splitlines() if self.evaluations_file.exists() else []:
            with contextlib.suppress(ValueError):
                evaluation = msgspec.json.decode(line, type=Evaluation)
                if model_hashes.get(evaluation.round) == evaluation.model_hash:
                    evaluations[evaluation.round] = evaluation
        return [evaluations[round_number] for round_number in sorted(evaluations)]
