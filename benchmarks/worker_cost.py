"""Measures a worker's own costs, where its training costs next to nothing. Each command prints one line of JSON.

    OMP_NUM_THREADS=1 python -m benchmarks.worker_cost round [--audited] [--preconditioned] [--parameters 300000000]
    OMP_NUM_THREADS=1 python -m benchmarks.worker_cost step [--preconditioned]

`round` gives the CPU time between two rounds and the memory beside training, by default of ResNet-50. No auditor runs.
`step` gives the host time that a step gains, with ResNet-50's layers at a sixteenth of their width.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from torch import nn

from benchmarks.run_figures import read_peak_megabytes
from harness.resnet import Bottleneck, create_resnet50
from harness.torch_training import save_module
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.transport.credentials import AUDIT_SECRET_FILE

_IMAGE_SHAPE = 3, 32, 32


def create_wide_model(parameter_count):
    if not parameter_count:
        return create_resnet50()
    layers = [nn.Linear(3072, 3072) for _ in range(round(parameter_count / 3072**2))]
    return nn.Sequential(nn.Flatten(), *layers)


def create_narrow_model():
    layers, channel_count = [nn.Conv2d(3, 4, 7, 2, 3, bias=False), nn.BatchNorm2d(4), nn.MaxPool2d(3, 2, 1)], 4
    for stage, block_count in enumerate((3, 4, 6, 3)):
        for index in range(block_count):
            layers.append(Bottleneck(channel_count, 4 * 2**stage, 2 if stage and not index else 1))
            channel_count = 16 * 2**stage
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(channel_count, 10))


class Training:
    def __init__(self, create_model, *arguments, batch_size=4):
        torch.manual_seed(0)
        self.model = create_model(*arguments)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 1e-6, momentum=0.9, foreach=True)
        self._batch = torch.randn(batch_size, *_IMAGE_SHAPE), torch.randint(10, (batch_size,))

    def take_step(self):
        self.optimizer.zero_grad()
        nn.functional.cross_entropy(self.model(self._batch[0]), self._batch[1]).backward()
        self.optimizer.step()


@contextlib.contextmanager
def start_cluster(model, algorithm, **run_options):
    run = RunSettings(deadline_seconds=1e5, **run_options)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(Path(directory), run, worker_count=1, algorithm=algorithm) as cluster,
    ):
        Path(directory, "credentials", AUDIT_SECRET_FILE).write_text("0" * 64)
        save_module(cluster.config.initial_model_path, model)
        del model
        cluster.start()
        yield cluster.config.path


def train_plainly(parameter_count):
    training = Training(create_wide_model, parameter_count)
    for _ in range(16):
        training.take_step()
    return read_peak_megabytes(os.getpid()), sum(parameter.numel() for parameter in training.model.parameters())


def train_rounds(options, cluster_path):
    """Returns the peak memory, and the mean CPU seconds of a round: on the training thread, and on the others."""
    from pullpush import Worker  # Its imports count as the worker's memory.

    training, rows = Training(create_wide_model, options.parameters), []
    input_shape = _IMAGE_SHAPE if options.preconditioned else None
    with Worker(training.model, training.optimizer, cluster_path, index=0, input_shape=input_shape) as worker:
        stopped_at = 0.0
        for _ in worker.iterate([None]):
            if worker.step_count == 0:
                rows.append((time.thread_time() - stopped_at, time.process_time() - time.thread_time()))
            training.take_step()
            stopped_at = time.thread_time()
    own_seconds, other_seconds = zip(*rows[options.warmup_rounds :], strict=True)
    other_mean = (other_seconds[-1] - other_seconds[0]) / (len(other_seconds) - 1)
    return read_peak_megabytes(os.getpid()), statistics.fmean(own_seconds), other_mean


def call_in_new_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def measure_rounds(options):
    plain_megabytes, parameter_count = call_in_new_process(train_plainly, options.parameters)
    run_options = {"rounds": options.warmup_rounds + options.rounds + 1, "local_steps": 2}
    algorithm = AlgorithmSettings(
        rule="audited" if options.audited else "spectral", download_bits=options.download_bits
    )
    with start_cluster(Training(create_wide_model, options.parameters).model, algorithm, **run_options) as cluster_path:
        megabytes, own_seconds, other_seconds = call_in_new_process(train_rounds, options, cluster_path)
    return {
        "training_thread_milliseconds": 1000 * own_seconds,
        "other_threads_milliseconds": 1000 * other_seconds,
        "added_megabytes": megabytes - plain_megabytes,
        "bytes_per_parameter": 1e6 * (megabytes - plain_megabytes) / parameter_count,
    }


def measure_steps(options):
    from pullpush import Worker

    plain, training = (Training(create_narrow_model, batch_size=2) for _ in range(2))
    input_shape, rows = _IMAGE_SHAPE if options.preconditioned else None, []
    with (
        start_cluster(training.model, AlgorithmSettings(rule="mean"), rounds=1, local_steps=500) as cluster_path,
        Worker(training.model, training.optimizer, cluster_path, index=0, input_shape=input_shape) as worker,
        contextlib.closing(worker.iterate([None])) as batches,
    ):
        for _ in range(400):
            times = [time.thread_time()]
            for function in plain.take_step, batches.__next__, training.take_step:
                function()
                times.append(time.thread_time())
            rows.append((times[1] - times[0], times[2] - times[1], times[3] - times[2] - (times[1] - times[0])))
    plain_times, between_times, added_times = zip(*rows[1:], strict=True)
    return {
        "plain_milliseconds": 1000 * statistics.median(plain_times),
        # The mean, since a worker does a part of this work once in several steps.
        "added_between_steps_milliseconds": 1000 * statistics.fmean(between_times),
        "added_in_step_milliseconds": 1000 * statistics.median(added_times),
    }


def main():
    commands = {"round": measure_rounds, "step": measure_steps}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--audited", action="store_true")
    parser.add_argument("--parameters", type=int, help="of an MLP, in place of ResNet-50")
    parser.add_argument("--rounds", type=int, default=16, help="measured rounds")
    parser.add_argument("--warmup-rounds", type=int, default=8, help="state files are reused after six")
    parser.add_argument("--download-bits", type=int, default=3)
    parser.add_argument("--preconditioned", action="store_true")
    options = parser.parse_args()
    figures = {name: round(value, 2) for name, value in commands[options.command](options).items()}
    print(json.dumps({name: value for name, value in vars(options).items() if value} | figures))


if __name__ == "__main__":
    main()
