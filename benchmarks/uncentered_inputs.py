"""Compares the default BatchNorm with `batch_norm = "local"` on random MLP runs whose inputs are not centered.

    python -m benchmarks.uncentered_inputs FIRST_SEED END_SEED

Workers are threads against real servers. Each seed prints a JSON line. journal/bugs/wrong-32-site-brightness.md.
"""

import argparse
import copy
import json
import math
import tempfile
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np
import torch
from torch import nn

from harness.torch_training import read_state_dict, run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import RunFailedError

ROUND_COUNT = 20
LOCAL_STEPS = 40
BATCH_SIZE = 32


@dataclass(frozen=True)
class Case:
    seed: int
    feature_count: int
    hidden_layer_count: int
    worker_count: int
    shards: str
    """Either "iid", "shifted", "dirichlet", "two-classes" or "one-class"."""
    mean: float
    """Of every feature, in deviations."""
    is_adam: bool
    learning_rate: float


def draw_case(seed: int) -> Case:
    generator = np.random.default_rng(seed)
    is_adam = bool(generator.integers(2))
    return Case(
        seed=seed,
        feature_count=int(generator.choice([16, 64, 256])),
        hidden_layer_count=int(generator.integers(1, 4)),
        worker_count=int(generator.integers(2, 7)),
        shards=str(generator.choice(["iid", "shifted", "dirichlet", "two-classes", "one-class"])),
        mean=round(2 * 50 ** generator.random(), 1),
        is_adam=is_adam,
        learning_rate=round((0.001 if is_adam else 0.02) * 10 ** generator.random(), 4),
    )


def create_shards(case: Case, sample_count: int, stream: int) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """Every `stream` has other samples of the same distributions."""
    generator, count = np.random.default_rng([case.seed, 0]), case.worker_count
    if case.shards.endswith(("class", "classes")):
        priors = np.repeat(np.eye(count), 1 if case.shards == "one-class" else 2, axis=1)
    else:
        priors = generator.dirichlet(np.full(10, 0.3 if case.shards == "dirichlet" else 1e6), count)
    centers = generator.normal(size=(priors.shape[1], case.feature_count)) * 2.5 / math.sqrt(case.feature_count)
    means = case.mean + np.linspace(-1, 1, count) * generator.uniform(1, 6) * (case.shards == "shifted")
    generator = np.random.default_rng([case.seed, stream])
    shards = []
    for prior, mean in zip(priors, means, strict=True):
        labels = generator.choice(len(prior), sample_count, p=prior / prior.sum())
        inputs = mean + centers[labels] + generator.normal(size=(sample_count, case.feature_count))
        shards.append((torch.from_numpy(inputs).float(), torch.from_numpy(labels)))
    return shards


def measure_accuracies(case: Case, batch_norm: str, directory: Path) -> list[float]:
    """Returns the accuracy of every commit, in percent."""
    shards = create_shards(case, ROUND_COUNT * LOCAL_STEPS * BATCH_SIZE // 4, stream=1)
    inputs, labels = map(torch.cat, zip(*create_shards(case, 1000, stream=2), strict=True))
    torch.manual_seed(case.seed)
    sizes = pairwise([case.feature_count] + [64] * case.hidden_layer_count)
    layers = [layer for size in sizes for layer in (nn.Linear(*size), nn.BatchNorm1d(64), nn.ReLU())]
    model = nn.Sequential(*layers, nn.Linear(64, 12))

    def train_worker(index: int) -> None:
        local_model = copy.deepcopy(model)
        options = {"lr": case.learning_rate, "foreach": True} | ({} if case.is_adam else {"momentum": 0.9})
        optimizer = (torch.optim.AdamW if case.is_adam else torch.optim.SGD)(local_model.parameters(), **options)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, ROUND_COUNT)
        batches = list(zip(*(tensor.split(BATCH_SIZE) for tensor in shards[index]), strict=True))
        with Worker(local_model, optimizer, cluster.config.path, scheduler=scheduler, index=index) as worker:
            for batch in worker.iterate(batches):
                take_step(local_model, optimizer, batch)

    # With these settings a run does not depend on the seed of its sketches, except through the damping.
    algorithm = AlgorithmSettings(batch_norm=batch_norm, rule="mean", upload_bits=32, download_bits=32)
    options = {"rounds": ROUND_COUNT, "local_steps": LOCAL_STEPS, "deadline_seconds": 600, "algorithm": algorithm}
    accuracies = []
    with start_cluster(directory, model, worker_count=case.worker_count, **options) as cluster:
        run_workers(train_worker, case.worker_count)
        for round_number in range(1, ROUND_COUNT + 1):
            model.load_state_dict(read_state_dict(cluster, round_number))
            accuracies.append(round(100 * (model.eval()(inputs).argmax(1) == labels).float().mean().item(), 1))
    return accuracies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seeds", type=int, nargs=2)
    torch.set_num_threads(1)
    for case in map(draw_case, range(*parser.parse_args().seeds)):
        results = {}
        for batch_norm in ("fleet", "local"):
            with tempfile.TemporaryDirectory() as directory:
                try:
                    results[batch_norm] = measure_accuracies(case, batch_norm, Path(directory))
                except RunFailedError as error:
                    results[batch_norm] = str(error)
        print(json.dumps(asdict(case) | results), flush=True)


if __name__ == "__main__":
    main()
