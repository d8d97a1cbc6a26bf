"""The workers' local steps of one round, in this process or in several."""

import multiprocessing
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from benchmarks.simulation.network import Network, Optimizer
from benchmarks.simulation.problem import Shard
from pullpush.algorithm.adjusted_loss import Adjustment
from pullpush.algorithm.fleet_statistics import FleetStatistics
from pullpush.algorithm.kernels import Floats, Indices

_CHUNKS_PER_PROCESS = 4


@dataclass
class LocalRound:
    """The arguments of `Network.train` for one worker."""

    worker: int
    samples: Indices
    parameters: Floats
    statistics: Floats
    optimizer: Optimizer
    learning_rate: float
    adjustment: Adjustment
    correction: Floats
    fleet: FleetStatistics | None


class LocalTrainer:
    """Runs local rounds. With a `process_count` above 1, it returns copies of them, with the same values."""

    def __init__(self, network: Network, shards: list[Shard], process_count: int) -> None:
        self._network = network
        self._shards = shards
        self._chunk_size = max(len(shards) // (_CHUNKS_PER_PROCESS * process_count), 1)
        self._executor = None
        if process_count > 1:
            context = multiprocessing.get_context("fork")
            self._executor = ProcessPoolExecutor(process_count, context, _set_forked_trainer, (self,))

    def train_rounds(self, rounds: list[LocalRound]) -> Iterator[LocalRound]:
        """Yields the rounds in order, after their steps."""
        if self._executor is None:
            return map(self.train_round, rounds)
        return self._executor.map(_train_forked_round, rounds, chunksize=self._chunk_size)

    def train_round(self, local: LocalRound) -> LocalRound:
        """Advances `local` in place, and returns it."""
        state = local.parameters, local.statistics, local.optimizer
        options = {"adjustment": local.adjustment, "correction": local.correction, "fleet": local.fleet}
        self._network.train(self._shards[local.worker], local.samples, *state, local.learning_rate, **options)
        return local


_forked_trainer: LocalTrainer


def _set_forked_trainer(trainer: LocalTrainer) -> None:
    global _forked_trainer
    _forked_trainer = trainer


def _train_forked_round(local: LocalRound) -> LocalRound:
    return _forked_trainer.train_round(local)
