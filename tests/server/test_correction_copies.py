"""ACCURACY-17: a worker on a new host gets its drift correction from an aggregator."""

import asyncio
import shutil

import numpy as np
import pytest

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.config import RunSettings
from pullpush.errors import RefusedError
from pullpush.protocol import routes
from pullpush.protocol.correction_copy import (
    COPY_INTERVAL,
    decode_correction,
    encode_correction,
    get_copy_size,
    parse_copy_round,
)
from pullpush.worker.connection import Connection
from tests.cli.commands import wait_until
from tests.server.test_correction_files import TENSORS, VALUE_COUNT, train_rounds

RUN = RunSettings(rounds=3 * COPY_INTERVAL, local_steps=10, quorum=2)


def list_copies(cluster):
    return sorted(cluster.config.resolve_path("data").glob("aggregator-*/corrections/worker-?"))


def read_copy_rounds(cluster):
    return [parse_copy_round(path.read_bytes().partition(b"\n")[2]) for path in list_copies(cluster)]


def train_until_copied(cluster):
    """A worker uploads its first correction. Returns those, after deleting the files on the workers' hosts."""
    corrections = train_rounds(cluster, 1, lambda: wait_until(lambda: len(list_copies(cluster)) == 2))
    shutil.rmtree(cluster.config.get_data_directory("corrections"))
    assert np.abs(corrections).min() > 0.1
    return corrections


def read_correction(cluster, index):
    with ArrayWorker(TENSORS, cluster.config.path, index=index) as worker:
        return worker.correction.copy()


def test_replacement_gets_the_copy_also_after_the_aggregators_restart(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RUN, worker_count=2, site_count=2) as cluster:
        expected = train_until_copied(cluster)
        for server in cluster.config.get_servers("aggregator"):
            cluster.processes[server.name].kill()
        cluster.start()
        np.testing.assert_allclose([read_correction(cluster, index) for index in range(2)], expected, rtol=0.01)
        # HANG-94: a correction on which the script crashes must not end every restart.
        assert not read_correction(cluster, 0).any()


def test_copy_is_renewed_once_in_each_interval_and_deleted_after_the_run(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RUN, worker_count=2) as cluster:
        expected = [COPY_INTERVAL, COPY_INTERVAL - 1]

        def wait_for_renewal():
            wait_until(lambda: len(rounds := read_copy_rounds(cluster)) == 2 and min(rounds) >= COPY_INTERVAL - 1)

        def wait_for_copy(worker):
            worker._correction_files._copies._upload.result()

        train_rounds(cluster, 2 * COPY_INTERVAL - 2, wait_for_renewal, wait_for_copy)
        assert read_copy_rounds(cluster) == expected
        train_rounds(cluster, COPY_INTERVAL + 2)
        wait_until(lambda: list_copies(cluster) == [])


def test_host_with_old_files_gets_the_newer_copy(tmp_path):
    with start_array_cluster(tmp_path / "run", TENSORS, RUN, worker_count=2) as cluster:
        directory = cluster.config.get_data_directory("corrections")
        train_rounds(cluster, 1)
        directory.rename(tmp_path / "old")
        train_rounds(cluster, COPY_INTERVAL)
        last_round = COPY_INTERVAL + 2
        expected = train_rounds(cluster, 1, lambda: wait_until(lambda: read_copy_rounds(cluster) == [last_round] * 2))
        shutil.rmtree(directory)
        (tmp_path / "old").rename(directory)
        np.testing.assert_allclose(read_correction(cluster, 0), expected[0], rtol=0.01)


def test_damaged_or_missing_copy_gives_no_correction(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RUN, worker_count=2) as cluster:
        train_until_copied(cluster)
        damaged, missing = list_copies(cluster)
        damaged.write_bytes(damaged.read_bytes()[:-100])
        missing.unlink()
        assert not np.any([read_correction(cluster, index) for index in range(2)])


def test_training_goes_on_if_no_aggregator_can_store_a_copy(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RUN, worker_count=2) as cluster:
        cluster.config.get_data_directory("aggregator-0").mkdir(exist_ok=True)
        (cluster.config.get_data_directory("aggregator-0") / "corrections").touch()
        train_rounds(cluster, RUN.rounds)
        with Client(cluster.config) as client:
            assert client.get_head().commit.is_final


@pytest.mark.parametrize("excess", [-1, 1])
def test_copy_of_another_size_is_refused(tmp_path, excess):
    async def upload_copy():
        connection = Connection(cluster.config, 0)
        transport = connection.transport
        try:
            await connection.changed.wait_until(connection.get_placement)
            await transport.fetch(
                "aggregator-0", routes.STORE_CORRECTION.get_path(), bytes(get_copy_size(512) + excess)
            )
        finally:
            await transport.close()

    with start_array_cluster(tmp_path, TENSORS, RUN, worker_count=2) as cluster:
        with pytest.raises(RefusedError, match="wrong-size"):
            asyncio.run(upload_copy())
        assert list_copies(cluster) == []


@pytest.mark.parametrize(("value", "is_valid"), [(3.0, True), (np.nan, False), (np.inf, False)])
def test_copy_that_is_not_finite_is_ignored(value, is_valid):
    """The previous holder of an index may have been hostile, and can compute the digest."""
    stored = np.ones(VALUE_COUNT, np.float32)
    stored[-1] = value
    content = np.concatenate(list(encode_correction(stored, "run", 5)))
    assert len(content) == get_copy_size(VALUE_COUNT)
    correction = np.zeros_like(stored)
    assert decode_correction(content, "run", correction) == is_valid
    np.testing.assert_allclose(correction, stored if is_valid else 0, atol=0.02)
