"""A local cluster of real server processes, for a model given as arrays."""

import contextlib
import os

from pullpush import save_model
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.launcher.local.local_cluster import LocalCluster

# A test's run is so small that "auto" gives it no outer momentum, and a wrong velocity would then change no model.
LARGE_RUN_SETTINGS = AlgorithmSettings(
    outer_rate=1.3, outer_momentum=0.85, drift_gain=0.3, drift_decay=0.94, second_moment="tensor"
)
CLUSTER_SETTINGS = AlgorithmSettings() if "PULLPUSH_TEST_DEFAULT_SETTINGS" in os.environ else LARGE_RUN_SETTINGS


@contextlib.contextmanager
def start_array_cluster(directory, tensors, run, *, worker_count=1, **options):
    options.setdefault("algorithm", CLUSTER_SETTINGS)
    with LocalCluster.create(directory, run, worker_count=worker_count, **options) as cluster:
        save_model(cluster.config.initial_model_path, tensors)
        cluster.start()
        yield cluster
