"""The data, batches and stragglers of the simulator, for worker processes that train with PyTorch."""

import time

import numpy as np
import torch

from benchmarks.simulation.problem import Scenario, create_problem
from pullpush.demo.tasks import create_task
from pullpush.demo.training import prepare_for_fork

_MIN_SLEEP_SECONDS = 0.02


class TrainingData:
    """One draw of a task. Create it before forking, so that a host's workers share it."""

    def __init__(self, name, worker_count, site_count, seed):
        task_options = {"worker_count": worker_count, "site_count": site_count, "seed": seed}
        self.task = create_task(name, **task_options)
        self.problem = create_problem(Scenario(task=name, **task_options))
        self.slowdown_indices = self.problem.get_slowdown_indices(seed)
        prepare_for_fork(self.task)

    def iterate_batches(self, index, start_step=0):
        """Yields worker `index`'s batches without end, drawn with replacement."""
        generator = np.random.default_rng([self.task.seed, 4, index, start_step])
        inputs, labels = self.problem.shards[index]
        while True:
            for rows in generator.integers(len(labels), size=(64, self.task.batch_size)):
                yield torch.from_numpy(inputs[rows]), torch.from_numpy(labels[rows])

    def evaluate_model(self, model):
        """Returns the held-out loss, and accuracies in percent."""
        return self.problem.evaluate(model.eval())


class StepPacer:
    """Stretches one round's steps to `slowdown` times `step_seconds`, or times their own duration if that is longer."""

    def __init__(self, step_seconds, slowdown):
        self._step_seconds = step_seconds
        self._slowdown = slowdown
        self._started_at = time.monotonic()
        self._resumed_at = self._started_at
        self._work_seconds = 0.0

    def finish_step(self, step_count):
        """Sleeps if the round is ahead of schedule. Returns the seconds into the round at which the step is due."""
        now = time.monotonic()
        self._work_seconds += now - self._resumed_at
        due_seconds = self._slowdown * max(self._step_seconds * step_count, self._work_seconds)
        if (delay := self._started_at + due_seconds - now) > _MIN_SLEEP_SECONDS:
            time.sleep(delay)
        self._resumed_at = time.monotonic()
        return due_seconds
