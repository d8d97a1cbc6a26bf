"""One recorded PyTorch worker of `benchmarks.training_run`: its training loop, its attack and its marks.

As a module, it is the training command of `pullpush workers` and `pullpush auditor`.
"""

import argparse
import os
import zlib
from pathlib import Path

import ml_dtypes
import msgspec
import numpy as np
import torch

import pullpush
from benchmarks.evasive_attackers import EvasiveAttacker
from benchmarks.training_workload import StepPacer, TrainingData
from harness.faults import marks
from harness.faults.history import Answered, Finished, Observed, Recorder, Sent
from pullpush.demo.attacks import ATTACK_NAMES, corrupt_labels, corrupt_model
from pullpush.demo.stragglers import get_relative_slowdown
from pullpush.transport.credentials import HOST_VARIABLE
from pullpush.worker.torch.loss import AdjustedLoss
from pullpush.worker.torch.tensors import convert_to_arrays, get_tensors

ATTACKER_FRACTION = 0.1
SHIFT_ATTACK = "shift-constant"
SHIFT_STRENGTH = 0.06
"""The length of the shift, in spreads."""


class Job(msgspec.Struct, frozen=True):
    """The options that every host needs."""

    task: str
    seed: int
    attack: str | None
    strength: float | None
    compute_seconds: float
    parameters: int
    learning_rate: float | None
    weight_decay: float | None = None

    def count_attackers(self, config):
        """The attackers have the lowest indices, so they are all in the first site."""
        return int(ATTACKER_FRACTION * config.worker_count) if self.attack else 0


def add_marks(config, job, model):
    """Adds the tensors of harness/faults/marks.py, which no step uses. They also pad `model` to `job.parameters`."""
    padding_count = job.parameters - sum(parameter.numel() for parameter in model.parameters())
    tensors = marks.create_model(config.worker_count, padding_count, [marks.EMBEDDED_NAME])
    model.register_parameter(marks.EMBEDDED_NAME, torch.nn.Parameter(torch.from_numpy(tensors[marks.EMBEDDED_NAME])))
    for name in marks.BUFFER_NAMES:
        model.register_buffer(name, torch.from_numpy(tensors[name]))
    return model


def get_arrays(model):
    return convert_to_arrays(get_tensors(model))


def get_trained_specs(layout):
    return [spec for spec in layout.get_specs("parameter") if spec.name != marks.EMBEDDED_NAME]


def corrupt_upload(job, worker, generator):
    """Adds the attack to the error-feedback residual, so that the attacker keeps the state of an honest worker."""
    arrays = worker.array_worker
    layout = worker.array_worker.layout
    if job.attack == SHIFT_ATTACK:  # along a direction from a seed that all attackers share
        shared_generator = torch.Generator().manual_seed(0)
        change = np.zeros_like(arrays.parameters)
        for spec in get_trained_specs(layout):
            layout.get_view(spec, change)[:] = torch.randn(spec.shape, generator=shared_generator).numpy()
        change *= (job.strength or SHIFT_STRENGTH) * arrays.verified_commit.spread / np.linalg.norm(change)
    else:
        change = arrays.parameters.copy()
        settings = {"round_number": worker.round.number, "generator": generator, "strength": job.strength}
        corrupt_model(job.attack, change, arrays.start, **settings)
        change -= arrays.parameters
    residual = arrays.arrays.consensus.residual.view(ml_dtypes.bfloat16)
    for spec in get_trained_specs(layout):  # The marks stay readable.
        layout.get_view(spec, residual)[:] += layout.get_view(spec, change)


def compute_mark(worker):
    """Returns the mark of the current update. It differs between processes, unless an auditor must compute it too."""
    process_id = 0 if worker.config.auditors else os.getpid()
    return zlib.crc32(f"{process_id} {worker.index} {worker.round.parent_hash} {worker.step_count}".encode()) | 1


class RoundRecorder:
    """Records a worker's rounds. It wraps `finish_round`, whose outcome `Worker` hides."""

    def __init__(self, worker, model, history_directory):
        self._worker = worker
        self._model = model
        self._arrays = worker.array_worker
        self._recorder = Recorder(history_directory, f"worker-{worker.index}", os.environ.get(HOST_VARIABLE))
        self._finish_round = self._arrays.finish_round
        self._arrays.finish_round = self._finish_recorded_round
        self._included_round = None
        self._start = None

    def record_round_start(self):
        current = self._worker.round
        tensors = get_arrays(self._model)
        self._record_commit()
        # An audited worker that restarts keeps the offset on its disk, from a round that this process did not see.
        has_stored_offset = bool(self._worker.config.auditors) and self._start is None and current.number > 1
        may_have_offset = self._included_round == current.number - 1 or has_stored_offset
        self._start = {"parent_hash": current.parent_hash, "start_probe": marks.get_probe(tensors)}
        if not may_have_offset:
            self._start["start_hash"] = marks.hash_model(tensors)

    def record_run_end(self):
        number = self._arrays.verified_commit.round
        model_hash = marks.hash_model(get_arrays(self._model))
        self._record_commit()
        self._recorder.record(Observed(source="model", round=number, model_hash=model_hash))
        self._recorder.record(Finished(round=number))

    def _record_commit(self):
        names = ("round", "model_hash", "attempt", "parent_hash")
        fields = {name: getattr(self._arrays.verified_commit, name) for name in names}
        self._recorder.record(Observed(source="worker", **fields))

    def _copy_correction(self):
        layout = self._arrays.layout
        correction = self._arrays.correction
        return np.concatenate([layout.get_view(spec, correction).ravel() for spec in get_trained_specs(layout)])

    def _finish_recorded_round(self, step_count, learning_rate_sums, **options):
        worker = self._worker
        previous_correction = self._copy_correction()
        identity = {"worker": worker.index, "round": worker.round.number, "mark": compute_mark(worker)}
        self._recorder.record(Sent(**identity, **self._start, steps=step_count))
        outcome = self._finish_round(step_count, learning_rate_sums, **options)
        correction = self._copy_correction()
        answer = Answered(**identity, is_included=outcome.is_included, reason=outcome.reason)
        answer.has_advanced_correction = bool(correction.any() and (correction != previous_correction).any())
        self._recorder.record(answer)
        self._included_round = worker.round.number if outcome.is_included else None
        return outcome


def run_worker(config, job, data, index, directory, is_honest=False):
    """Trains as worker `index` until the run ends, and records the checker's history under `directory`."""
    task = data.task
    is_attacker = not is_honest and index < job.count_attackers(config)
    generator = np.random.default_rng(index)
    model = task.create_model()
    optimizer = task.create_optimizer(model)
    for group in optimizer.param_groups:
        group["lr"] = job.learning_rate or group["lr"]
        group["weight_decay"] = job.weight_decay or group["weight_decay"]
    inputs, labels = data.problem.shards[index]
    poisoner = None
    if is_attacker and job.attack in ATTACK_NAMES:
        labels = corrupt_labels(job.attack, labels, task.class_count)
    elif is_attacker and job.attack != SHIFT_ATTACK:
        poisoner = EvasiveAttacker(job.attack, job.seed, index, optimizer)
        shard = poisoner.corrupt_shard(torch.from_numpy(inputs), torch.from_numpy(labels), task.class_count)
        inputs, labels = (tensor.numpy() for tensor in shard)
    data.problem.shards[index] = inputs, labels
    class_counts = np.bincount(labels, minlength=task.class_count)
    criterion = AdjustedLoss(
        torch.nn.CrossEntropyLoss(), class_counts, task.get_reference_prior(index), worker_count=config.worker_count
    )

    def edit_upload(arrays):
        marks.add_update(arrays.tensors, config.worker_count, index, worker.round.number, compute_mark(worker))
        if is_attacker and not poisoner:
            corrupt_upload(job, worker, generator)

    with pullpush.Worker(
        add_marks(config, job, model),
        optimizer,
        config.path,
        scheduler=lambda completed_rounds: task.get_learning_rate_factor(completed_rounds / config.run.rounds),
        input_shape=inputs.shape[1:],
        index=index,
        on_round_end=edit_upload,
    ) as worker:
        recorder = None if worker.is_replay else RoundRecorder(worker, model, directory / "history")
        for inputs, labels in worker.iterate(lambda start_step: data.iterate_batches(index, start_step)):
            if recorder and worker.step_count == 0:
                recorder.record_round_start()
                slowdown = 1.0
                if not is_attacker:
                    slowdown_index = data.slowdown_indices[index]
                    slowdown = get_relative_slowdown(config.worker_count, worker.round.number, job.seed, slowdown_index)
                pacer = StepPacer(job.compute_seconds / config.run.local_steps, slowdown)
                if poisoner:
                    poisoner.begin_round(worker.array_worker)
            optimizer.zero_grad()
            criterion(model(inputs), labels).backward()
            optimizer.step()
            if recorder:
                pacer.finish_step(worker.step_count)
        recorder.record_run_end()


def load_job(config, directory):
    job = msgspec.json.decode((directory / "job.json").read_bytes(), type=Job)
    return job, TrainingData(job.task, config.worker_count, len(set(config.worker_sites)), job.seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds job.json, and receives the history")
    parser.add_argument("--honest", action="store_true", help="for spares and auditors, which never attack")
    options = parser.parse_args()
    config = pullpush.load_worker_config()
    index = int(os.environ["RANK"])
    run_worker(config, *load_job(config, options.directory), index, options.directory, options.honest)


if __name__ == "__main__":
    main()
