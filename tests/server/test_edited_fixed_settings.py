"""HANG-138: a server that restarts with an edited `run.rounds`."""

import asyncio
import contextlib
import time

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.inspection.server_health import probe_servers
from tests.cli.commands import wait_until

TENSORS = {"weight": np.zeros(4, np.float32)}
RUN = RunSettings(rounds=5, local_steps=1)


def save_run_settings(config, **changes):
    replace(config.document, run=replace(config.run, **changes)).save(config.path)


def restart_with_edited_rounds(cluster, name):
    save_run_settings(cluster.config, rounds=RUN.rounds + 1)
    cluster.processes[name].kill()
    cluster.processes[name].start()
    wait_until(lambda: name not in asyncio.run(probe_servers(cluster.config)).problems)


def has_healthy_leader(client):
    with contextlib.suppress(UnavailableError):
        status = client.get_status()
        return status.head is not None and not status.unreachable_servers
    return False


def test_aggregator_that_rejects_the_manifest_never_counts_as_live(tmp_path):
    def count_log_messages(name, text):
        return (cluster.log_directory / f"{name}.log").read_text().count(text)

    with start_array_cluster(tmp_path, TENSORS, RUN) as cluster, pullpush.Client(cluster.config.path) as client:
        wait_until(lambda: has_healthy_leader(client))
        restart_with_edited_rounds(cluster, "aggregator-0")
        wait_until(lambda: count_log_messages("aggregator-0", "the run started with"))
        lost_count = count_log_messages("coordinator-0", "lost the link")
        time.sleep(2)
        assert count_log_messages("coordinator-0", "lost the link") == lost_count


@pytest.mark.parametrize("name", ["aggregator-0", "coordinator-0", "replica-0"])
def test_server_that_started_with_edited_rounds_adopts_the_corrected_file(tmp_path, name):
    def has_corrected_file():
        status = client.get_replica_statuses()["replica-0"]
        return status and status.file_revision == 7

    with start_array_cluster(tmp_path, TENSORS, RUN) as cluster, pullpush.Client(cluster.config.path) as client:
        wait_until(lambda: has_healthy_leader(client))
        restart_with_edited_rounds(cluster, name)
        save_run_settings(cluster.config, revision=7)
        wait_until(lambda: has_corrected_file() and has_healthy_leader(client), timeout_seconds=40)
