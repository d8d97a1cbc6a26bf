"""Small configurations and messages for tests of the pure parts of the servers."""

from pathlib import Path

import numpy as np

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE, pack_sketches
from pullpush.config import ClusterFile, Config, RunSettings, ServerSpec
from pullpush.launcher.local.local_cluster import plan_worker_groups
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import ContributionHeader, Receipt
from pullpush.protocol.records import FORMAT_VERSION, Manifest
from pullpush.storage.model_state import Slicing

SPECS = (
    TensorSpec("weight", "float32", (40, 50)),
    TensorSpec("bias", "float32", (7,)),
    TensorSpec("mean", "float32", (5,), "buffer"),
    TensorSpec("count", "int64", (), "buffer"),
    TensorSpec("variance", "float32", (3,), "buffer"),
)


def create_config(worker_count=20, site_count=4, aggregators_per_site=2, algorithm=None, **run):
    workers = plan_worker_groups(worker_count, site_count)
    roles = [("aggregator", group.site) for group in workers for _ in range(aggregators_per_site)]
    servers = tuple(
        ServerSpec(name=f"{role}-{index}", role=role, site=site, host="127.0.0.1", port=1 + index)
        for index, (role, site) in enumerate([*roles, ("coordinator", "a"), ("replica", "a")])
    )
    settings = {"run": RunSettings(rounds=100, **run), "algorithm": algorithm or AlgorithmSettings()}
    return Config(ClusterFile(**settings, servers=servers, workers=workers), Path("cluster.toml"))


def create_slicing(specs=SPECS, slice_count=2, download_bits=8):
    fields = {"format_version": FORMAT_VERSION, "run_id": "run", "snapshot_interval": 4, "settings": {}}
    return Slicing(Manifest(tensors=specs, slice_count=slice_count, download_bits=download_bits, **fields))


def list_live_aggregators(config):
    return {server.name: "first" for server in config.get_servers("aggregator")}


def create_header(round_number=5, nonce="nonce", projected_seconds=10.0):
    fields = {"run_id": "run", "parent_hash": "parent", "steps": 500, "train_seconds": 1.0}
    return ContributionHeader(round=round_number, nonce=nonce, projected_seconds=projected_seconds, **fields)


def create_receipt(slicing, worker, index, header, token=0):
    if slicing.get_channel(index):
        return Receipt(worker, index, token, header, b"", b"", b"")
    tensors = slicing.get_tensor_range(index)
    sketch = np.ones(SKETCH_SIZE, np.float32)
    norms = np.ones(tensors.stop - tensors.start)
    tensor_sketches = np.ones((len(norms), TENSOR_SKETCH_SIZE), np.float32)
    return Receipt(
        worker, index, token, header, pack_sketches(sketch[None]), norms.tobytes(), pack_sketches(tensor_sketches)
    )
