"""The files of a run that are not in its replicas: the cluster file and the evaluations."""

import contextlib
import fcntl
import os
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from os import PathLike
from pathlib import Path

import msgspec

from pullpush.client import Client
from pullpush.config import CLUSTER_FILE_NAME, Config, GateSettings
from pullpush.errors import ConfigError
from pullpush.inspection.evaluation import Evaluation, decode_evaluations, group_by_metric
from pullpush.protocol.messages import StoredEvaluations
from pullpush.protocol.records import Record
from pullpush.storage.archive import EVALUATIONS_FILE_NAME
from pullpush.storage.store import Store


@dataclass(frozen=True)
class RunFiles:
    """A run as the user names it: by its cluster file, its output directory or an archive."""

    source: Path
    """What Client reads: a cluster file or an archive."""
    cluster_file: Path
    """In an archive, a copy that may be missing."""
    stored_evaluations: StoredEvaluations | None = None
    """From `add_stored_evaluations`. They stand for the evaluations file."""

    @classmethod
    def locate(cls, path: str | PathLike[str]) -> "RunFiles":
        """Raises ConfigError if `path` is a directory without a run."""
        path = Path(path)
        if not path.is_dir():
            return cls(path, path)
        cluster_file = path / CLUSTER_FILE_NAME
        if Store(path).rounds_directory.is_dir():
            return cls(path, cluster_file)
        if not cluster_file.is_file():
            raise ConfigError(f"{path} has no {CLUSTER_FILE_NAME} and is not an archive")
        return cls(cluster_file, cluster_file)

    @property
    def is_archive(self) -> bool:
        """Whether the run is read from a directory, not from its servers."""
        return self.source != self.cluster_file

    @property
    def evaluations_file(self) -> Path:
        """Beside the cluster file. It exists once an evaluator has started, and a running one holds a lock on it."""
        return self.cluster_file.with_name(EVALUATIONS_FILE_NAME)

    def add_stored_evaluations(self, client: Client) -> "RunFiles":
        """Returns these files with the replicas' current evaluations, unless an evaluator has started here."""
        if self.evaluations_file.exists():
            return self
        return replace(self, stored_evaluations=client.get_stored_evaluations())

    def load_config(self) -> Config | None:
        """Returns the cluster file, which an archive may lack."""
        return Config.load(self.cluster_file) if self.cluster_file.exists() else None

    def load_gate_settings(self) -> GateSettings:
        """Returns the `[gate]` table, or its defaults without a cluster file."""
        config = self.load_config()
        return config.document.gate if config else GateSettings()

    def mark_evaluator_started(self) -> None:
        """Puts the gate in force, whether or not an evaluation follows."""
        self.evaluations_file.touch()

    @contextlib.contextmanager
    def attach_evaluator(self) -> Iterator[None]:
        """Marks an evaluator as started, and as running until the `with` block or this process ends."""
        with self.evaluations_file.open("a+") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            yield

    def has_evaluator_started(self) -> bool:
        """Returns whether an evaluator was ever started for this run."""
        return self.stored_evaluations is not None or self.evaluations_file.exists()

    def is_evaluator_running(self) -> bool:
        """Returns whether a process is inside `attach_evaluator`."""
        if self.stored_evaluations:
            return self.stored_evaluations.is_evaluator_running
        mode = "r+b" if os.access(self.evaluations_file, os.W_OK) else "rb"  # NFS locks only a writable file.
        try:
            with self.evaluations_file.open(mode) as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            pass
        return False

    def load_worker_sites(self) -> list[str]:
        """Returns the site of each worker index, or nothing without a cluster file."""
        config = self.load_config()
        return config.worker_sites if config else []

    def append_evaluation(self, evaluation: Evaluation) -> None:
        """Adds a line to the evaluations, after terminating a partial one that a crash left."""
        with self.evaluations_file.open("a+b") as file:
            file.seek(max(file.tell() - 1, 0))
            if file.read() not in (b"", b"\n"):
                file.write(b"\n")
            file.write(msgspec.json.encode(evaluation) + b"\n")

    def read_record_evaluations(self, records: Sequence[Record]) -> list[Evaluation]:
        """Like `read_evaluations`, for consecutive records."""
        return self.read_evaluations({record.round: record.commit.model_hash for record in records})

    def read_evaluations(self, model_hashes: Mapping[int, str]) -> list[Evaluation]:
        """Returns the newest evaluation of each model up to the last given one, by metric and then in round order.

        Skips partial lines, earlier generations, and models that differ from `model_hashes`. Rounds before the first
        one of `model_hashes` cannot be checked against this run's history.
        """
        first_round = min(model_hashes, default=0)
        lines = [
            evaluation
            for evaluation in decode_evaluations(self._read_lines())
            if evaluation.round < first_round or model_hashes.get(evaluation.round) == evaluation.model_hash
        ]
        evaluations = []
        for series in group_by_metric(lines).values():
            generation = max(evaluation.generation for evaluation in series)
            by_round = {evaluation.round: evaluation for evaluation in series if evaluation.generation == generation}
            evaluations += [by_round[round_number] for round_number in sorted(by_round)]
        return evaluations

    def _read_lines(self) -> list[bytes]:
        if self.stored_evaluations:
            return self.stored_evaluations.lines
        return self.evaluations_file.read_bytes().splitlines() if self.evaluations_file.exists() else []
