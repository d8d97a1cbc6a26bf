"""Lets a script train without servers if it names no cluster file and has no launcher."""

import os
import sys
from collections.abc import Iterable, Mapping
from os import PathLike
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import LOOPBACK_HOST, ClusterFile, Config, Role, RunSettings, ServerSpec, WorkerGroup
from pullpush.protocol.layout import Array, TensorSpec
from pullpush.protocol.records import FORMAT_VERSION, Commit, Manifest
from pullpush.worker import environment
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.round_arrays import Outcome, Round
from pullpush.worker.script_settings import create_script_config
from pullpush.worker.unconnected_arrays import create_arrays

_LAUNCHER_VARIABLES = (
    environment.CLUSTER_FILE_VARIABLE,
    environment.WORKER_INDEX_VARIABLE,
    environment.INITIAL_MODEL_VARIABLE,
    "PULLPUSH_STATUS_FILE",
    "PULLPUSH_PROCESS_TOKEN",
)
_RUN = RunSettings(rounds=20)
"""The run's length when training alone, which equals the default of `pullpush run`."""


def is_alone(cluster_file: str | PathLike[str] | None) -> bool:
    """Returns whether neither `cluster_file` nor any launcher's variable is set. An empty variable counts as set."""
    return cluster_file is None and not any(name in os.environ for name in _LAUNCHER_VARIABLES)


def load_worker_config(cluster_file: str | PathLike[str] | None = None) -> Config:
    """Returns the launcher's cluster file, or else `cluster_file`, or else the settings with which to train alone."""
    if not is_alone(cluster_file):
        return create_script_config(environment.load_worker_config(cluster_file))
    roles: tuple[Role, ...] = "coordinator", "aggregator", "replica"
    servers = [
        ServerSpec(name=role, role=role, site="alone", host=LOOPBACK_HOST, port=port)  # Nothing connects to them.
        for port, role in enumerate(roles, 1)
    ]
    document = ClusterFile(
        run=_RUN,
        algorithm=AlgorithmSettings(rule="mean", batch_norm="local", second_moment="element"),
        servers=tuple(servers),
        workers=(WorkerGroup(host=LOOPBACK_HOST, site="alone", count=1),),
    )
    return Config(document, Path("no cluster file"))


def fit_rounds_to_epochs(config: Config, epochs: int | None) -> Config:
    """Returns the settings for training alone, with the same steps in more rounds if each epoch needs one."""
    if not isinstance(epochs, int) or epochs <= config.run.rounds:
        return config
    run = replace(config.run, rounds=epochs, local_steps=max(config.run.total_steps // epochs, 1))
    return Config(replace(config.document, run=run), config.path)


def announce_training_alone(length: str) -> None:
    """Prints that the script trains alone. `length` is a phrase such as "for 20 rounds"."""
    print(
        f"pullpush: no cluster file and no launcher, so this script trains alone, {length}, and commits nothing. "
        "Start it with `pullpush run` or `pullpush workers` to train with others.",
        file=sys.stderr,
    )


class AloneWorker(ArrayWorker):
    """A worker without servers. Each round continues from the local model, as ordinary training does."""

    def __init__(self, tensors: Mapping[str, Array], config: Config, specs: tuple[TensorSpec, ...]) -> None:
        self.config, self.index, self.seed = config, 0, 0
        manifest = Manifest(
            format_version=FORMAT_VERSION,
            run_id="",
            tensors=specs,
            slice_count=1,
            download_bits=32,
            snapshot_interval=1,
            settings={},
        )
        self.algorithm = manifest.get_algorithm(self.config)
        self.arrays = create_arrays(manifest, self.algorithm)
        self.arrays.committed.load_tensors(tensors)
        self.layout, self.tensors, self.channel_values = (
            self.arrays.layout,
            self.arrays.tensors,
            self.arrays.channel_values,
        )
        self._round_count = 0
        announce_training_alone(f"for {config.run.rounds} rounds of {config.run.local_steps} steps")

    @property
    def verified_commit(self) -> Commit:
        """A placeholder commit whose `round` is the number of finished rounds."""
        return Commit(round=self._round_count, attempt="", parent_hash="", model_hash="")

    def close(self) -> None:
        """Does nothing, since there is no run to leave."""

    def declare_classes(self, labels: Iterable[tuple[int, str]]) -> None:
        """Does nothing, since there are no other workers to compare with."""

    def wait_for_round(self) -> Round | None:
        """Returns the next round, or None after the last."""
        count, run = self._round_count, self.config.run
        is_last = count + 1 == run.rounds
        return Round(count + 1, count, "", run.local_steps, 0.0, is_last=is_last) if count < run.rounds else None

    def is_round_over(self, step_count: int) -> bool:
        """Returns whether the round has had all its local steps."""
        return step_count >= self.config.run.local_steps

    def finish_round(self, *arguments: Any, **options: Any) -> Outcome:
        """Commits the local model, in memory only."""
        self.arrays.committed.load_tensors(self.tensors)
        self._round_count += 1
        return Outcome(True)
