"""An invalid edit of the cluster file does not reach an archive."""

import numpy as np

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings


def test_archive_gets_the_last_valid_cluster_file(tmp_path):
    tensors = {"weight": np.zeros(4, np.float32)}
    with (
        start_array_cluster(tmp_path / "run", tensors, RunSettings(rounds=3), worker_count=1) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        path = cluster.config.path
        expected = Config.load(path).document
        client.get_head()
        client.archive(tmp_path / "extended")
        assert (tmp_path / "extended" / "cluster.toml").read_bytes() == path.read_bytes()
        path.write_text(path.read_text().replace("[run]", "[run]\nqourum = 3"))
        for name in ("extended", "new"):
            client.archive(tmp_path / name)
            assert Config.load(tmp_path / name / "cluster.toml").document == expected
