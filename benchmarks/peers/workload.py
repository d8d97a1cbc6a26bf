"""The local steps that every peer runs: a delay as in `benchmarks.sync_round`, or real training."""

import itertools
import time

import numpy as np
import torch
from torch.nn.utils import parameters_to_vector

from benchmarks.peers.reports import Contribution, Result, publish_report, sample_values
from benchmarks.training_workload import StepPacer, TrainingData
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.outer import create_outer_optimizer, get_default_optimizer_kind
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.demo.stragglers import get_relative_slowdown
from pullpush.worker.torch.loss import AdjustedLoss

_OFFSET_COUNT = 2**22


def load_weights(model, weights):
    torch.nn.utils.vector_to_parameters(torch.tensor(weights), model.parameters())


def get_slowdown(options, round_number, slowdown_index):
    if not options.stragglers:
        return 1.0
    return get_relative_slowdown(options.workers, round_number, options.seed, slowdown_index)


class Workload:
    """What a host's workers share. The flat vector holds the trained weights, if any, and then the padding."""

    def __init__(self, options):
        self.initial_weights = np.empty(0, np.float32)
        if options.train:
            self.data = TrainingData("mixture", options.workers, options.sites, options.seed)
            self.initial_weights = parameters_to_vector(self.data.task.create_model().parameters()).detach().numpy()
        self.weight_count = len(self.initial_weights)
        self.parameter_count = max(options.parameters, self.weight_count)
        self._noise = np.random.default_rng(1).standard_normal(self.parameter_count + 2 * _OFFSET_COUNT, np.float32)
        self._noise *= 1e-3

    def draw_update(self, generator, update):
        """Fills `update` with noise. A term common to all workers keeps the checked average from vanishing."""
        offset = generator.integers(_OFFSET_COUNT)
        np.add(self._noise[: len(update)], self._noise[offset : offset + len(update)], out=update)

    def compute_accuracy(self, weights):
        model = self.data.task.create_model()
        load_weights(model, weights)
        return self.data.evaluate_model(model)["accuracy"]


class Trainer:
    """One worker's shard, model and optimizer, with pullpush's loss for skewed labels."""

    def __init__(self, options, data, index):
        self._options = options
        self._task = data.task
        self._batches = data.iterate_batches(index)
        self._model = data.task.create_model()
        self._optimizer = data.task.create_optimizer(self._model)
        self._learning_rate = options.learning_rate or data.problem.learning_rate
        class_counts = np.bincount(data.problem.shards[index][1], minlength=data.task.class_count)
        self._criterion = AdjustedLoss(
            torch.nn.CrossEntropyLoss(),
            class_counts,
            data.task.get_reference_prior(index),
            worker_count=options.workers,
        )

    def iterate_steps(self, round_number, weights):
        """Takes one optimizer step per iteration, starting from `weights`."""
        load_weights(self._model, weights)
        factor = self._task.get_learning_rate_factor((round_number - 1) / self._options.round_count)
        self._optimizer.param_groups[0]["lr"] = factor * self._learning_rate
        for inputs, labels in itertools.islice(self._batches, self._options.local_steps):
            self._optimizer.zero_grad()
            self._criterion(self._model(inputs), labels).backward()
            self._optimizer.step()
            yield

    def get_weights(self):
        return parameters_to_vector(self._model.parameters()).detach().numpy()


class ModelCopy:
    """One copy of the model, with pullpush's outer optimizer. Peers average updates, which suits their compression."""

    def __init__(self, options, workload, store, index):
        self._options = options
        self._workload = workload
        self._store = store
        self._index = index
        self._generator = np.random.default_rng(index)
        self._trainer = Trainer(options, workload.data, index) if options.train else None
        self._slowdown_index = workload.data.slowdown_indices[index] if options.train else index
        self._model = np.zeros(workload.parameter_count, np.float32)
        self._weights = self._model[: workload.weight_count]
        self._weights[:] = workload.initial_weights
        overrides = {name: getattr(options, name) for name in ("outer_rate", "outer_momentum")}
        self._settings = resolve_settings(
            AlgorithmSettings(**{name: value for name, value in overrides.items() if value is not None}),
            worker_count=options.workers,
            round_count=options.round_count,
            local_steps=options.local_steps,
        )
        self._outer_optimizer = create_outer_optimizer(get_default_optimizer_kind())
        self._outer_state = self._outer_optimizer.create_state(workload.parameter_count)

    def compute_update(self, round_number, update):
        """Runs the round's local steps and writes their sum to `update`."""
        options = self._options
        started_at = time.monotonic()
        slowdown = get_slowdown(options, round_number, self._slowdown_index)
        step_seconds = options.compute_seconds / options.local_steps
        pacer = StepPacer(step_seconds, slowdown)
        self._workload.draw_update(self._generator, update)
        steps = range(options.local_steps)
        if self._trainer:
            steps = self._trainer.iterate_steps(round_number, self._weights)
        for step_count, _ in enumerate(steps, 1):
            # A step that would end after the deadline is not started, since all other workers would wait for it.
            if pacer.finish_step(step_count) + slowdown * step_seconds > options.deadline_seconds:
                break
        if self._trainer:
            update[: len(self._weights)] = self._trainer.get_weights() - self._weights
        contribution = Contribution(step_count, time.monotonic() - started_at, sample_values(update))
        publish_report(self._store, round_number, self._index, contribution)

    def apply_sum(self, round_number, total, summand_count=1):
        """Takes the outer step along `total / summand_count`. Dividing the rate instead saves a pass over the model."""
        coefficients = self._outer_optimizer.compute_coefficients(
            self._settings, round_number, self._options.round_count
        )
        coefficients = coefficients._replace(rate=coefficients.rate / summand_count)
        state = self._outer_state
        self._outer_optimizer.apply_step(total, coefficients, self._model, state, self._model, state)

    def finish_round(self, round_number, total, summand_count=1):
        """Applies the average `total / summand_count` and reports it."""
        self.apply_sum(round_number, total, summand_count)
        weights = self._weights.tobytes() if self._index == 0 else b""
        result = Result(time.time(), sample_values(total, summand_count), weights)
        publish_report(self._store, round_number, self._index, result)
