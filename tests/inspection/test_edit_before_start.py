"""WRONG-81: a reader that is opened before a run starts follows every edit of its cluster file."""

import numpy as np
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.client import Client
from pullpush.config import RunSettings


def test_reader_adopts_new_addresses_that_come_with_other_rounds(tmp_path):
    with start_array_cluster(tmp_path, {"weight": np.zeros(3, np.float32)}, RunSettings(rounds=5)) as cluster:
        document = cluster.config.document
        path = tmp_path / "reader.toml"
        servers = tuple(replace(server, host="127.0.0.9") for server in document.servers)
        replace(document, run=replace(document.run, rounds=9, data_directory="absent"), servers=servers).save(path)
        with Client(path, timeout_seconds=60) as client:
            document.save(path)
            assert client.get_head().round == 0
