"""Runs PyTorch workers as threads against a local cluster of real server processes."""

import contextlib
import traceback
from multiprocessing.pool import ThreadPool

import msgspec
import torch
from torch import nn

from harness.clusters import LARGE_RUN_SETTINGS
from pullpush import Client, save_model
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.worker.torch.tensors import convert_to_arrays, convert_to_tensor, describe_tensors, get_tensors

# With one worker, these settings make a run equal to ordinary training.
PLAIN_AVERAGE = AlgorithmSettings(
    rule="mean",
    outer_rate=1,
    outer_momentum=0,
    batch_norm="local",
    second_moment="element",
    pull=1,
    push=0,
    upload_bits=32,
    download_bits=32,
)
LIVE_BATCH_NORM = msgspec.structs.replace(LARGE_RUN_SETTINGS, batch_norm="local")


def save_module(path, model):
    tensors = get_tensors(model)
    save_model(path, convert_to_arrays(tensors), describe_tensors(tensors))


@contextlib.contextmanager
def start_cluster(
    directory, model, *, worker_count=1, site_count=1, auditor_count=0, algorithm=LIVE_BATCH_NORM, **run_settings
):
    """By default every round waits for all steps of all workers, so that results do not depend on timing."""
    defaults = {"quorum": worker_count, "min_local_steps": run_settings["local_steps"], "seed": 0}
    run = RunSettings(**(defaults | run_settings))
    options = {"worker_count": worker_count, "site_count": site_count, "algorithm": algorithm}
    with LocalCluster.create(directory, run, auditor_count=auditor_count, **options) as cluster:
        save_module(cluster.config.initial_model_path, model)
        cluster.start()
        yield cluster


def run_workers(train_worker, worker_count):
    """Calls `train_worker(index)` concurrently and returns the results."""

    def train_or_report(index):
        try:
            return train_worker(index)
        except Exception:
            traceback.print_exc()  # The others may wait for this worker until the test's timeout.
            raise

    with ThreadPool(worker_count) as pool:  # daemon threads, so that a failed test does not block the exit
        return pool.map(train_or_report, range(worker_count), chunksize=1)


def read_state_dict(cluster, round_number=None):
    with Client(cluster.config.path) as client:
        return {name: convert_to_tensor(array) for name, array in client.get_model(round_number).items()}


def read_records(cluster):
    with Client(cluster.config.path) as client:
        return client.get_records(1)


def create_classifier():
    """Returns the same small network on every call."""
    model = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 4))
    generator = torch.Generator().manual_seed(0)
    for parameter in [*model[0].parameters(), *model[3].parameters()]:
        nn.init.normal_(parameter, std=0.2, generator=generator)
    return model


def create_samples(seed, count=256):
    """Four separable classes, far from the origin, so that accuracy depends on the BatchNorm statistics."""
    generator = torch.Generator().manual_seed(seed)
    labels = torch.randint(4, (count,), generator=generator)
    return 10 + 5 * torch.eye(4, 8)[labels] + torch.randn(count, 8, generator=generator), labels


def create_batches(seed, count=16):
    inputs, labels = create_samples(seed, 16 * count)
    return list(zip(inputs.split(16), labels.split(16), strict=True))


def take_step(model, optimizer, batch):
    inputs, labels = batch
    optimizer.zero_grad()
    nn.functional.cross_entropy(model(inputs), labels).backward()
    optimizer.step()


def measure_accuracy(state_dict):
    model = create_classifier().eval()
    inputs, labels = create_samples(1000)
    model.load_state_dict(state_dict, strict=True)
    return (model(inputs).argmax(1) == labels).float().mean().item()
