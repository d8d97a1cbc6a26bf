"""Trains the task `resnet` on real processes after a real shuffle of its skewed shards, and simulates its baseline.

python -m benchmarks.shuffle_accuracy DIRECTORY --seed 70
"""

import argparse
import functools
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import torch

import pullpush
from benchmarks.simulation.baseline import train_baseline
from benchmarks.simulation.problem import Scenario
from harness.sample_files import write_files
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.client import Client
from pullpush.config import RunSettings
from pullpush.demo.forks import ForkedProcess, print_error, start_together
from pullpush.demo.tasks import create_task
from pullpush.demo.training import _ShuffledBatches, prepare_for_fork
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.supervisor import Supervisor
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors

PULLPUSH = [sys.executable, "-m", "pullpush.cli"]
SITE_COUNT = 4


def shuffle_shards(directory, config, task):
    """Writes each skewed shard as one host's files of raw floats, and runs both commands."""
    for worker, host in enumerate(config.worker_hosts):
        samples = enumerate(zip(*task.get_shard(worker), strict=True))
        contents = {f"{label}/{number}.raw": image.numpy().tobytes() for number, (image, label) in samples}
        write_files(directory / "copy" / host, contents)
    subprocess.run([*PULLPUSH, "index", config.path, directory / "copy", directory / "index"], check=True)
    processes = [
        subprocess.Popen(
            [*PULLPUSH, "shuffle", config.path, directory / "copy" / host, directory / "shards", "--host", host],
            stderr=subprocess.DEVNULL,
        )
        for host in config.worker_hosts
    ]
    assert [process.wait() for process in processes] == [0] * len(processes)


def train_worker(arguments, config, task, index, on_ready):
    paths = sorted(arguments.directory.glob(f"shards/{index}/*/*"))
    inputs = torch.from_numpy(np.stack([np.fromfile(path, np.float32).reshape(1, 28, 28) for path in paths]))
    labels = torch.tensor([int(path.parent.name) for path in paths])
    model = task.create_model()
    optimizer = torch.optim.SGD(model.parameters(), arguments.rate, momentum=0.9, weight_decay=arguments.decay)

    def get_factor(completed_rounds):
        return task.get_learning_rate_factor(completed_rounds / config.run.rounds)

    with pullpush.Worker(model, optimizer, config.path, scheduler=get_factor, index=index) as worker:
        on_ready()
        for images, targets in worker.iterate(_ShuffledBatches(inputs, labels, task.batch_size)):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(images), targets).backward()
            optimizer.step()


def train_shuffled(arguments):
    task = create_task("resnet", worker_count=arguments.workers, site_count=SITE_COUNT, seed=arguments.seed)
    model = task.create_model()
    with LocalCluster.create(
        arguments.directory / "run",
        RunSettings(rounds=arguments.rounds, local_steps=arguments.local_steps, seed=arguments.seed),
        worker_count=arguments.workers,
        site_count=SITE_COUNT,
        algorithm=AlgorithmSettings(batch_norm=arguments.batch_norm),
    ) as cluster:
        config, tensors = cluster.config, get_tensors(model)
        pullpush.save_model(config.initial_model_path, convert_to_arrays(tensors), describe_tensors(tensors))
        cluster.start()
        shuffle_shards(arguments.directory, config, task)
        prepare_for_fork(task)
        train = functools.partial(train_worker, arguments, config, task)
        processes = [
            ForkedProcess(f"worker-{index}", functools.partial(train, index), niceness=5)
            for index in range(arguments.workers)
        ]
        start_together(processes)
        Supervisor(processes, print_error).run()
        with Client(config.path) as client:
            model.load_state_dict({name: torch.tensor(array) for name, array in client.get_model().items()})
    inputs, labels = task.held_out
    with torch.no_grad():
        is_correct = (torch.cat([model.eval()(chunk) for chunk in inputs.split(1000)]).argmax(1) == labels) * 100.0
    class_accuracies = labels.bincount(is_correct) / labels.bincount()
    return {"accuracy": is_correct.mean().item(), "worst_class_accuracy": class_accuracies.min().item()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=70)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--local-steps", type=int, default=20)
    parser.add_argument("--rate", type=float, default=0.1)
    parser.add_argument("--decay", type=float, default=1e-3)
    parser.add_argument("--batch-norm", choices=("local", "fleet"), default="local")
    parser.add_argument("--baseline", action="store_true", help="synchronize every step, with --rate and --decay")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    if arguments.baseline:
        sizes = {"worker_count": arguments.workers, "round_count": arguments.rounds}
        rates = {"learning_rate": arguments.rate, "weight_decay": arguments.decay}
        scenario = Scenario(task="resnet", seed=arguments.seed, local_steps=arguments.local_steps, **sizes, **rates)
    scores = train_baseline(scenario) if arguments.baseline else train_shuffled(arguments)
    print(json.dumps(vars(arguments) | scores, default=str))


if __name__ == "__main__":
    main()
