"""WRONG-1301: `index` reads from the run which workers will not train."""

import contextlib

import numpy as np

import pullpush
from harness.sample_files import write_files
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.shuffle.sample_index import SampleIndex
from tests.cli.commands import run_pullpush


def test_drained_worker_gets_no_samples_of_its_own(tmp_path):
    with LocalCluster.create(tmp_path / "run", RunSettings(rounds=1), worker_count=4) as cluster:
        config = cluster.config
        pullpush.save_model(config.initial_model_path, {"weight": np.ones(4, np.float32)})
        cluster.start()
        with pullpush.Client(config.path, timeout_seconds=180) as client:
            client.drain(2)
        names = (f"{host}/class/{number}" for host in config.worker_hosts for number in range(3))
        write_files(tmp_path / "copy", dict.fromkeys(names, b"sample"))
        run_pullpush("index", config.path, tmp_path / "copy", tmp_path / "index")
    with contextlib.closing(SampleIndex(tmp_path / "index")) as index:
        shards = index.iterate_shards(dict.fromkeys(config.worker_hosts, "a"))
        counts = {worker: sum(len(batch.samples) for batch in batches) for worker, batches in shards}
    assert counts == {0: 4, 1: 4, 3: 4}
