"""Timings survive the replacement of replicas, and the size of the fleet does not depend on them."""

import shutil
from types import SimpleNamespace

import pullpush
from pullpush.inspection.run_statistics import RunStatistics
from pullpush.storage.store import Store
from tests.cli.commands import wait_until
from tests.inspection.test_local_directories import cluster as cluster


def test_replica_with_an_empty_disk_copies_the_timings(cluster):
    store, peer_store = (Store(cluster.config.get_data_directory(f"replica-{index}")) for index in range(2))
    wait_until(lambda: len({timings.round for timings in peer_store.read_timings()}) == 5)
    process = cluster.processes["replica-0"]
    process.kill()
    shutil.rmtree(store.directory)
    process.start()
    wait_until(lambda: {timings.round for timings in store.read_timings()} == {1, 2, 3, 4, 5}, 60)


def test_worker_counts_come_from_the_records(cluster):
    with pullpush.Client(cluster.config.path) as client:
        grown_run = SimpleNamespace(rounds=client.get_records(1), timings=[], worker_sites=["a", "b"])
    assert RunStatistics.worker_counts.func(grown_run) == [1] * 5
