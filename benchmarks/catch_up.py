"""Times an empty replica until it votes, and until it has every round: `python -m benchmarks.catch_up`."""

import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import typer
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import list_replica_stores


def _enlarge_records(store, worker_count):
    """Gives each record but the first and the head the contributions of `worker_count` workers."""
    records = store.read_records(range(1, store.find_last_round()))
    for record in records:
        store.get_path(record.round, "record").unlink()
    indices = tuple(range(worker_count))
    store.write_records(
        [
            replace(record, contributors=indices, sealed=tuple(replace(record.sealed[0], worker=i) for i in indices))
            for record in records
        ]
    )


def _wait_for_status(client, predicate):
    while not ((status := client.get_replica_statuses()["replica-0"]) and predicate(status)):
        time.sleep(0.1)


def main(rounds: int = 1903, parameter_count: int = 1000, record_worker_count: int = 256, repeat_count: int = 3):
    tensors = {"weight": np.zeros(parameter_count, np.float32)}
    with (
        tempfile.TemporaryDirectory() as directory,
        start_array_cluster(Path(directory), tensors, RunSettings(rounds=rounds + 1, local_steps=1)) as cluster,
        Client(cluster.config.path) as client,
    ):
        with ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round().number <= rounds:
                worker.parameters += 0.001
                worker.finish_round(1, 1.0)
        _wait_for_status(client, lambda status: status.head_round == rounds)
        cluster.stop()
        stores = list_replica_stores(cluster.config)
        for store in stores:
            _enlarge_records(store, record_worker_count)
        cluster.start()
        client.wait_for_copies()
        for _ in range(repeat_count):
            cluster.processes["replica-0"].kill()
            shutil.rmtree(stores[0].directory)
            started_at = time.monotonic()
            cluster.start()
            _wait_for_status(client, lambda status: status.is_ready)
            ready_seconds = time.monotonic() - started_at
            _wait_for_status(client, lambda status: not status.missing_rounds)
            print(f"votes after {ready_seconds:.1f} s; has every round after {time.monotonic() - started_at:.1f} s")


if __name__ == "__main__":
    typer.run(main)
