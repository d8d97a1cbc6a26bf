"""A rule, an outer optimizer and a channel each need one class and one table entry, and old manifests keep working."""

import msgspec
import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from harness.toy_method import run_with_toys
from pullpush.config import RunSettings
from pullpush.errors import ConfigError
from pullpush.protocol.records import Manifest
from pullpush.storage.model_state import Slicing

RELEASED_MANIFEST = (
    b'{"format_version":1,"run_id":"run","tensors":[{"name":"weight","dtype":"float32","shape":[3]}],'
    b'"slice_count":1,"download_bits":8,"snapshot_interval":4,"settings":{}}'
)

RUN_CLUSTER = """
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import pullpush
from harness.clusters import start_array_cluster
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings

tensors = {"weight": np.zeros(512, np.float32), "count": np.array([7])}
run = RunSettings(rounds=4, local_steps=1, quorum=2, snapshot_interval=3)
algorithm = AlgorithmSettings(rule="toy", pull=1, push=0, upload_bits=32, download_bits=32)
refusals = []

def train(index):
    with pullpush.ArrayWorker(tensors, cluster.config.path, index=index) as worker:
        if index == 0 and worker.begin_round():
            worker.parameters += 2000
            refusals.append(worker.finish_round(1, 1.0).reason)
        while worker.begin_round():
            worker.parameters += 1 + 2 * index
            worker.finish_round(1, 1.0)
        toy_value = worker.channel_values["toy"].view(np.float32)
        return [float(worker.tensors["weight"][0]), int(worker.tensors["count"][0]), float(toy_value[0])]

with start_array_cluster(Path("run").resolve(), tensors, run, worker_count=2, algorithm=algorithm) as cluster:
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(train, range(2)))
    results.append(train(1))  # It loads the snapshot of round 3, and replays round 4.
    with pullpush.Client(cluster.config.path) as client:
        manifest = client.get_manifest()
        spreads = [record.commit.spread for record in client.get_records(1, 4)]
print(json.dumps([results, refusals, spreads, manifest.outer_optimizer, manifest.channels]))
"""


@pytest.mark.timeout(120)
def test_toy_rule_optimizer_and_channel_run_on_a_cluster(tmp_path):
    results, refusals, spreads, outer_optimizer, channels = run_with_toys(RUN_CLUSTER, tmp_path)
    aggregate = (1 * 1 + 3 * 3) / (1 + 3)
    weight = 0.0
    toy_value = 0.0
    for round_number in range(1, 5):
        toy_value += weight + 3
        previous = aggregate if round_number > 1 else 0
        weight += (round_number * aggregate + previous) / round_number
    assert results == [pytest.approx([weight, 7, toy_value], rel=1e-5)] * 3
    assert refusals == ["non-finite"]
    assert spreads == [1, 2, 3, 4]
    assert (outer_optimizer, channels) == ("toy", ["buffers", "toy"])


def test_released_manifest_keeps_its_bytes_and_its_meaning():
    manifest = msgspec.json.decode(RELEASED_MANIFEST, type=Manifest)
    assert msgspec.json.encode(manifest) == RELEASED_MANIFEST
    slicing = Slicing(manifest)
    assert slicing.outer_optimizer.state_names == ("velocity",)
    assert (slicing.indices, slicing.constant_index) == (range(1), 2)


def test_new_run_stores_a_manifest_with_only_the_released_fields_and_its_method(tmp_path):
    tensors = {"weight": np.zeros(3, np.float32)}
    with start_array_cluster(tmp_path, tensors, RunSettings(rounds=1)) as cluster:
        pullpush.ArrayWorker(tensors, cluster.config.path, index=0).close()
    record = next(tmp_path.rglob("00000000.record")).read_bytes()[:-32]
    expected = {*msgspec.json.decode(RELEASED_MANIFEST), "outer_optimizer", "seed", "rule_version"}
    assert set(msgspec.json.decode(record)["manifest"]) == expected


@pytest.mark.parametrize("change", [{"outer_optimizer": "future"}, {"channels": ("buffers", "future")}])
def test_manifest_of_a_later_version_is_refused_with_the_name(change):
    manifest = msgspec.structs.replace(msgspec.json.decode(RELEASED_MANIFEST, type=Manifest), **change)
    with pytest.raises(ConfigError, match="'future', which this version lacks; upgrade pullpush"):
        Slicing(manifest)
