"""A run on a real cluster whose updates give an extreme whitening."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

import pullpush
from harness.clusters import LARGE_RUN_SETTINGS, start_array_cluster
from pullpush.config import RunSettings

WORKER_COUNT = 4
ROUND_TIMEOUT_SECONDS = 60
TENSORS = {"embedding": np.zeros((1024, 1024), np.float32), "weight": np.zeros(4096, np.float32)}


def train_round(worker):
    """Changes one value of `embedding`, which therefore has almost no variance after its whitening."""
    generator = np.random.default_rng([worker.index, worker.begin_round().number])
    worker.tensors["embedding"][0, 0] += generator.standard_normal()
    worker.tensors["weight"] += generator.standard_normal(4096, np.float32)
    return worker.finish_round(1, 1.0).is_included


def count_whitened_rounds(config, head_round):
    log = config.resolve_path("logs", "aggregator-0.log").read_text()
    match = re.search(r"fitted a whitening of slice 0, which applies from round (\d+)", log)
    return head_round + 1 - int(match[1]) if match else 0


def test_run_continues_after_the_whitening_of_a_tensor_with_one_changing_value(tmp_path):
    algorithm = msgspec.structs.replace(LARGE_RUN_SETTINGS, byzantine_fraction=0.25)
    run = RunSettings(rounds=1000, local_steps=1, quorum=3, deadline_seconds=ROUND_TIMEOUT_SECONDS)
    with ThreadPoolExecutor(WORKER_COUNT) as pool, contextlib.ExitStack() as stack:
        cluster = start_array_cluster(tmp_path, TENSORS, run, worker_count=WORKER_COUNT, algorithm=algorithm)
        config = stack.enter_context(cluster).config
        workers = [
            stack.enter_context(pullpush.ArrayWorker(TENSORS, config.path, index=index))
            for index in range(WORKER_COUNT)
        ]
        while count_whitened_rounds(config, workers[0].verified_commit.round) < 3:
            assert all(pool.map(train_round, workers, timeout=ROUND_TIMEOUT_SECONDS))
            assert np.isfinite(workers[0].verified_commit.spread)
