"""Measures BatchNorm's cold starts, warm starts and bad batches, with worker threads against real servers.

    python -m benchmarks.batch_norm DIRECTORY cnn:cold:70 resnet:warm:70 resnet50:nights:70 ...

Each case prints a JSON line. The networks `resnet` and `resnet50` need FASHION_MNIST_DIRECTORY. The file also runs
in a checkout of an earlier release, for a baseline. The warm cases continue the export of `cold` in DIRECTORY.
"""

import argparse
import copy
import functools
import gzip
import json
import math
import os
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn

from harness.resnet import Bottleneck
from harness.torch_training import read_records, run_workers, start_cluster
from pullpush import AdjustedLoss, Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.demo.data import draw_class_priors
from pullpush.demo.tasks import create_task

Samples = tuple[Tensor, Tensor]
CLASS_COUNT = 10


class BasicBlock(nn.Module):
    def __init__(self, input_channels: int, width: int, stride: int) -> None:
        super().__init__()
        first = nn.Conv2d(input_channels, width, 3, stride, 1, bias=False), nn.BatchNorm2d(width), nn.ReLU()
        self.body = nn.Sequential(*first, nn.Conv2d(width, width, 3, 1, 1, bias=False), nn.BatchNorm2d(width))
        self.shortcut = nn.Sequential()
        if stride != 1:
            self.shortcut = nn.Sequential(
                nn.Conv2d(input_channels, width, 1, stride, bias=False), nn.BatchNorm2d(width)
            )

    def forward(self, inputs: Tensor) -> Tensor:
        return (self.body(inputs) + self.shortcut(inputs)).relu()


def create_resnet() -> nn.Module:
    """Returns a ResNet with 11 BatchNorm layers."""
    stem = nn.Conv2d(1, 8, 3, 1, 1, bias=False), nn.BatchNorm2d(8), nn.ReLU()
    blocks = BasicBlock(8, 16, 2), BasicBlock(16, 16, 1), BasicBlock(16, 32, 2), BasicBlock(32, 32, 1)
    return nn.Sequential(*stem, *blocks, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(32, CLASS_COUNT))


def create_narrow_resnet50() -> nn.Module:
    """Returns the 53 BatchNorm layers of ResNet-50, with 32 to 64 channels between the blocks."""
    layers: list[nn.Module] = [nn.Conv2d(1, 16, 3, 2, 1, bias=False), nn.BatchNorm2d(16), nn.ReLU()]
    channel_count = 16
    for block_count, width, stride in ((3, 8, 1), (4, 10, 2), (6, 12, 1), (3, 16, 2)):
        for index in range(block_count):
            layers.append(Bottleneck(channel_count, width, 1 if index else stride))
            channel_count = 4 * width
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(channel_count, CLASS_COUNT))


@dataclass(frozen=True)
class Night:
    """The settings of one run."""

    worker_count: int
    rounds: int
    local_steps: int
    learning_rate: float
    weight_decay: float
    batch_size: int = 16
    has_adjusted_loss: bool = True
    batch_norm: str = "fleet"
    bad_batch: tuple[int, int, float] | None = None
    """The round, the index within it and the scale of one batch of worker 0."""


NIGHTS = {
    "cnn": Night(8, 40, 50, 0.01, 2e-4),
    "resnet": Night(6, 24, 25, 0.05, 5e-4),
    "resnet50": Night(4, 20, 20, 0.02, 5e-4),
    "drift": Night(5, 24, 50, 0.05, 2e-3, has_adjusted_loss=False),
}
"""`drift` is `resnet` with two classes per worker, a plain loss and a strong weight decay: its buffers drift most."""


@dataclass(frozen=True)
class Problem:
    model: nn.Module
    shards: list[Samples]
    held_out: Samples


@functools.cache
def load_fashion_mnist(split: str) -> Samples:
    """Returns images of 14 x 14 in [0, 1]."""

    def read_values(name: str, offset: int) -> Tensor:
        content = gzip.decompress((Path(os.environ["FASHION_MNIST_DIRECTORY"]) / f"{split}-{name}.gz").read_bytes())
        return torch.tensor(np.frombuffer(content, np.uint8, offset=offset))

    images = read_values("images-idx3-ubyte", 16).view(-1, 1, 28, 28) / 255
    return nn.functional.avg_pool2d(images, 2), read_values("labels-idx1-ubyte", 8).long()


def create_problem(network: str, worker_count: int, seed: int, *, is_unit_range: bool = False) -> Problem:
    """The shards have Dirichlet(0.1) labels, except for `drift`."""
    if network == "cnn":
        task = create_task("cnn", worker_count=worker_count, site_count=4, seed=seed)
        model, splits = task.create_model(), [*map(task.get_shard, range(worker_count)), task.held_out]
        if is_unit_range:
            splits = [((0.5 + inputs / 6).clamp(0, 1), labels) for inputs, labels in splits]
        return Problem(model, splits[:-1], splits[-1])
    torch.manual_seed(seed)
    model = create_narrow_resnet50() if network == "resnet50" else create_resnet()
    splits = [load_fashion_mnist("train"), load_fashion_mnist("t10k")]
    (inputs, labels), held_out = splits if is_unit_range else [((x - 0.286) / 0.32, y) for x, y in splits]
    owners = labels * worker_count // CLASS_COUNT
    if network != "drift":
        shares = np.full(CLASS_COUNT, 1 / CLASS_COUNT)
        sites, sizes = np.zeros(worker_count, np.int64), np.ones(worker_count, np.int64)
        priors = draw_class_priors(np.random.default_rng(seed), sites, sizes, shares, 0.1)
        owners = torch.multinomial(torch.from_numpy(priors.T)[labels], 1)[:, 0]
    return Problem(model, [(inputs[owners == i], labels[owners == i]) for i in range(worker_count)], held_out)


@torch.no_grad()
def measure_accuracy(model: nn.Module, samples: Samples) -> float:
    predictions = torch.cat([model.eval()(inputs).argmax(1) for inputs in samples[0].split(250)])
    return round(100 * (predictions == samples[1]).float().mean().item(), 2)


def train_night(problem: Problem, model: nn.Module, night: Night, seed: int) -> tuple[nn.Module, int]:
    """Returns the final model and the number of clipped steps."""

    def get_factor(completed_rounds: int) -> float:
        return (1 + math.cos(math.pi * completed_rounds / night.rounds)) / 2

    def train_worker(index: int) -> nn.Module:
        local_model = copy.deepcopy(model).train()
        inputs, labels = problem.shards[index]
        options = {"momentum": 0.9, "weight_decay": night.weight_decay, "foreach": True}
        optimizer = torch.optim.SGD(local_model.parameters(), night.learning_rate, **options)
        class_counts = labels.bincount(minlength=CLASS_COUNT)
        prior = np.full(CLASS_COUNT, 1 / CLASS_COUNT)
        criterion = AdjustedLoss(nn.CrossEntropyLoss(), class_counts, prior, worker_count=night.worker_count)
        if not night.has_adjusted_loss:
            criterion = nn.CrossEntropyLoss()
        batch_counts = Counter[int]()
        bad_batch = night.bad_batch if index == 0 else None
        with Worker(local_model, optimizer, cluster.config.path, scheduler=get_factor, index=index) as worker:
            for _ in worker.iterate(list(range(night.local_steps))):
                position = worker.round.number, batch_counts[worker.round.number]
                batch_counts[worker.round.number] += 1  # Every release trains on the same batches.
                indices = np.random.default_rng([seed, index, *position]).integers(len(labels), size=night.batch_size)
                batch = inputs[indices] * (bad_batch[2] if bad_batch and position == bad_batch[:2] else 1)
                optimizer.zero_grad()
                criterion(local_model(batch), labels[indices]).backward()
                optimizer.step()
        return local_model

    options = {"rounds": night.rounds, "local_steps": night.local_steps, "deadline_seconds": 3600}
    algorithm = AlgorithmSettings(batch_norm=night.batch_norm)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(
            Path(directory), model, worker_count=night.worker_count, algorithm=algorithm, **options
        ) as cluster,
    ):
        final_model = run_workers(train_worker, night.worker_count)[0]
        members = [member for record in read_records(cluster) for member in record.sealed]
    return final_model, sum(getattr(member, "clipped_step_count", 0) for member in members)


def run_case(directory: Path, network: str, case: str, seed: int, arguments: list[float]) -> dict[str, object]:
    """`case` is one of:

    - `cold`, which writes the export; `unit`, `unit-local`, `unit-iid` and `unit-iid-local`, on inputs in [0, 1];
    - `warm:FRACTION`, for half of the cold start's rounds, at that fraction of its learning rate;
    - `nights`: ten warm starts in a row at a rate of 1e-7;
    - `bad:ROUND:INDEX:SCALE`: a short warm start of two workers with one bad batch. Scale 1 is the reference.
      `bad-cold` is a whole cold start.
    """
    night = NIGHTS[network]
    problem = create_problem(network, night.worker_count, seed, is_unit_range=case.startswith("unit"))
    model = problem.model
    export_path = directory / f"{network}-{seed}.pt"
    measure: Callable[[nn.Module], float] = functools.partial(measure_accuracy, samples=problem.held_out)
    results: dict[str, object] = {}
    if case in ("warm", "nights", "bad"):
        model.load_state_dict(torch.load(export_path))
        results["initial"] = measure(model)
        seed += 1000
    if case == "nights":
        accuracies = []
        for index in range(10):
            model, _ = train_night(problem, model, replace(night, rounds=3, learning_rate=1e-7), seed + index)
            accuracies.append(measure(model))
        return results | {"accuracies": accuracies}
    if case == "warm":
        night = replace(night, rounds=night.rounds // 2, learning_rate=arguments[0] * night.learning_rate)
    elif case.startswith("bad"):
        halves = [tuple(map(torch.cat, zip(*problem.shards[index::2], strict=True))) for index in range(2)]
        problem = replace(problem, shards=halves)
        bad_batch = int(arguments[0]), int(arguments[1]), arguments[2]
        night = replace(night, worker_count=2, bad_batch=bad_batch)
        night = replace(night, rounds=6, learning_rate=night.learning_rate / 5) if case == "bad" else night
    elif case.startswith("unit"):
        night = replace(night, batch_norm="local" if case.endswith("local") else "fleet")
        if "iid" in case:
            inputs, labels = map(torch.cat, zip(*problem.shards, strict=True))
            parts = torch.randperm(len(labels), generator=torch.Generator().manual_seed(seed)).chunk(night.worker_count)
            problem = replace(problem, shards=[(inputs[part], labels[part]) for part in parts])
    model, clipped_step_count = train_night(problem, model, night, seed)
    if case == "cold":
        torch.save(model.state_dict(), export_path)
    return results | {"accuracy": measure(model), "clipped_steps": clipped_step_count}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("cases", nargs="+", metavar="NETWORK:CASE:SEED[:ARGUMENT...]")
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    torch.set_num_threads(1)
    for text in options.cases:
        network, case, seed, *arguments = text.split(":")
        started_at = time.monotonic()
        results = run_case(options.directory, network, case, int(seed), list(map(float, arguments)))
        print(json.dumps({"case": text, **results, "seconds": round(time.monotonic() - started_at)}), flush=True)


if __name__ == "__main__":
    main()
