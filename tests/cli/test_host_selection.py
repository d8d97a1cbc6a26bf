"""A bundle names its host, whatever certificates an earlier copy left beside it."""

import shutil

import msgspec
import numpy as np

from pullpush import save_model
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.launcher.deploy.bundles import write_bundles
from pullpush.launcher.deploy.host import select_host
from tests.cli.test_replica_placement import create_plan


def test_host_is_recognized_after_its_replica_moved_to_another(tmp_path):
    servers = create_plan({"a": "x", "b": "y", "c": "z"})
    moved_servers = tuple(
        msgspec.structs.replace(spec, host="new") if spec.name == "replica-2" else spec for spec in servers
    )
    for entries in (servers, moved_servers):
        document = ClusterFile(run=RunSettings(rounds=1), servers=entries, workers=(WorkerGroup(host="w", site="a"),))
        config = Config(document, tmp_path / "cluster.toml")
        save_model(config.initial_model_path, {"weight": np.zeros(300, np.float32)})
        write_bundles(config)
        shutil.copytree(tmp_path / "bundles" / "z", tmp_path / "copy", dirs_exist_ok=True)
        assert select_host(Config.load(tmp_path / "copy" / "cluster.toml"), None) == "z"


def test_host_that_gains_a_server_keeps_its_keys_out_of_the_workers_bundle(tmp_path):
    servers = create_plan({"a": "x", "b": "y", "c": "z"})
    added = msgspec.structs.replace(next(spec for spec in servers if spec.role == "replica"), name="added", host="w")
    for entries in (servers, (*servers, added), (*servers, added)):
        document = ClusterFile(run=RunSettings(rounds=1), servers=entries, workers=(WorkerGroup(host="w", site="a"),))
        config = Config(document, tmp_path / "cluster.toml")
        save_model(config.initial_model_path, {"weight": np.zeros(300, np.float32)})
        write_bundles(config)
        assert {path.name for path in tmp_path.glob("bundles/w/credentials/*.pem")} == {"ca.pem", "host-w.pem"}
    directory = tmp_path / "server-bundles" / "w"
    assert (directory / "credentials" / "replica-added.pem").exists()
    assert select_host(Config.load(directory / "cluster.toml"), None) == "w"
