"""`--seed` of `run` and `init` becomes the seed of the run's data order."""

import sys

import numpy as np

from pullpush import Client, save_model
from pullpush.config import Config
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


def test_init_writes_its_seed_and_a_template_passes_it_on(tmp_path):
    save_model(tmp_path / "model.safetensors", {"weight": np.zeros(4, np.float32)})
    model = ["--initial-model", tmp_path / "model.safetensors"]
    paths = [tmp_path / name / "cluster.toml" for name in ("first", "second", "third")]
    run_pullpush("init", paths[0], "--servers=a=127.0.0.2", "--workers=a=127.0.0.3", "--rounds=1", "--seed=12", *model)
    run_pullpush("init", paths[1], "--template", paths[0], *model)
    run_pullpush("init", paths[2], "--template", paths[0], "--seed=0", *model)
    assert [Config.load(path).run.seed for path in paths] == [12, 12, None]
    assert "differs from these options" in run_pullpush("init", paths[0], "--seed=0", expected_code=2).stderr
