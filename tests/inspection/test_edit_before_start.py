"""WRONG-81: a reader that is opened before a run starts follows every edit of its cluster file."""

import numpy as np
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.client import Client
from pullpush.config import RunSettings
from tests.cli.commands import wait_until


def test_reader_adopts_new_addresses_that_come_with_other_rounds(tmp_path):
    with start_array_cluster(tmp_path, {"weight": np.zeros(3, np.float32)}, RunSettings(rounds=5)) as cluster:
        document = cluster.config.document
        path = tmp_path / "reader.toml"
        servers = tuple(replace(server, host="127.0.0.9") for server in document.servers)
        replace(document, run=replace(document.run, rounds=9, data_directory="absent"), servers=servers).save(path)
        with Client(path, timeout_seconds=60) as client:
            document.save(path)
            assert client.get_head().round == 0


def test_reader_of_a_started_run_ignores_what_its_servers_ignore(tmp_path, caplog):
    with (
        start_array_cluster(tmp_path, {"weight": np.zeros(3, np.float32)}, RunSettings(rounds=5)) as cluster,
        Client(cluster.config.path, timeout_seconds=180) as client,
    ):
        wait_until(lambda: any(client.get_replica_statuses().values()))
        replace(cluster.config.document, run=replace(cluster.config.run, rounds=9)).save(cluster.config.path)
        wait_until(lambda: "ignoring the changed cluster file" in caplog.text or client.config.run.rounds == 9)
        assert client.config.run.rounds == 5
