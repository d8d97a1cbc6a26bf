"""`--seed` of `run` and `init` becomes the seed of the run's data order."""

import sys

import numpy as np

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client, save_model
from pullpush.config import Config, RunSettings
from tests.cli.commands import run_pullpush

SCRIPT = """
import numpy as np, pullpush
with pullpush.ArrayWorker({"weight": np.zeros(4, np.float32)}) as worker:
    assert worker.seed == 12
    while worker.begin_round():
        worker.finish_round(1, 1.0)
"""


def test_run_stores_its_seed_in_the_manifest(tmp_path):
    options = ["--workers=1", "--rounds=1", "--local-steps=1", "--no-etcd", "--seed=12"]
    run_pullpush("run", *options, "--output-directory", tmp_path / "run", "--", sys.executable, "-c", SCRIPT)
    with Client(tmp_path / "run" / "cluster.toml") as client:
        assert client.get_manifest().seed == 12


def test_run_without_a_seed_derives_it_from_its_initial_model(tmp_path):
    """WRONG-1055"""
    seeds = []
    for name, value in ("first", 0), ("repeated", 0), ("next", 1):
        tensors = {"weight": np.full(4, value, np.float32)}
        with (
            start_array_cluster(tmp_path / name, tensors, RunSettings(rounds=1)) as cluster,
            ArrayWorker(tensors, cluster.config.path, index=0) as worker,
        ):
            seeds.append(worker.seed)
    assert seeds[0] == seeds[1] != seeds[2]


def test_init_writes_its_seed_and_a_template_does_not_pass_it_on(tmp_path):
    save_model(tmp_path / "model.safetensors", {"weight": np.zeros(4, np.float32)})
    model = ["--initial-model", tmp_path / "model.safetensors"]
    paths = [tmp_path / name / "cluster.toml" for name in ("first", "second", "third")]
    run_pullpush("init", paths[0], "--servers=a=127.0.0.2", "--workers=a=127.0.0.3", "--rounds=1", "--seed=12", *model)
    run_pullpush("init", paths[1], "--template", paths[0], *model)
    run_pullpush("init", paths[2], "--template", paths[0], "--seed=0", *model)
    assert [Config.load(path).run.seed for path in paths] == [12, None, None]
    assert "differs from these options" in run_pullpush("init", paths[0], "--seed=0", expected_code=2).stderr
