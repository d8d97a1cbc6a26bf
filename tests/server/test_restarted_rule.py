"""Servers that restart continue from exactly the rule's state that they had."""

import threading
from multiprocessing.pool import ThreadPool

import numpy as np

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.config import RunSettings

WORKER_COUNT, ROUND_COUNT = 10, 7
TENSORS = {name: np.zeros(2000, np.float32) for name in "ab"}


def train(directory, restart_round):
    """Returns the records. Worker 0 has a bias that only the sums of several rounds show."""

    def restart_servers():
        for process in cluster.processes.values():
            process.kill()
        cluster.start()

    def run_worker(index):
        generator = np.random.default_rng(index)
        with ArrayWorker(
            {name: array.copy() for name, array in TENSORS.items()}, cluster.config.path, index=index
        ) as worker:
            while current := worker.begin_round():
                if current.number == restart_round:
                    barrier.wait(120)
                worker.parameters += 0.01 * (generator.standard_normal(len(worker.parameters)) + 0.7 * (index == 0))
                worker.finish_round(500, 1.0)

    barrier = threading.Barrier(WORKER_COUNT, restart_servers)
    run = RunSettings(rounds=ROUND_COUNT, quorum=WORKER_COUNT)
    with start_array_cluster(directory, TENSORS, run, worker_count=WORKER_COUNT, sketch_seed=0) as cluster:
        with ThreadPool(WORKER_COUNT) as pool:
            pool.map(run_worker, range(WORKER_COUNT), chunksize=1)
        with Client(cluster.config.path) as client:
            return client.get_records(0)


def test_restart_of_all_servers_changes_no_committed_byte(tmp_path):
    expected, actual = train(tmp_path / "steady", None), train(tmp_path / "restarted", 5)
    assert actual[-1].commit.attempt.split("-")[0] != actual[1].commit.attempt.split("-")[0]
    assert expected[-1].sealed[0].trust < 0.9
    assert [record.commit.model_hash for record in actual] == [record.commit.model_hash for record in expected]
