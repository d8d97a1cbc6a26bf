"""Timings survive the replacement of replicas, and the size of the fleet does not depend on them."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from aiohttp import ClientResponse

import pullpush
from pullpush.errors import UnavailableError
from pullpush.inspection.run_statistics import RunStatistics
from pullpush.protocol import routes
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.storage.store import Store
from tests.cli.commands import wait_until
from tests.inspection.commands import read_json
from tests.inspection.test_local_directories import cluster as cluster


def test_replica_with_an_empty_disk_copies_the_timings(cluster):
    store, peer_store = (Store(cluster.config.get_data_directory(f"replica-{index}")) for index in range(2))
    wait_until(lambda: len({timings.round for timings in peer_store.read_timings()}) == 5)
    process = cluster.processes["replica-0"]
    process.kill()
    shutil.rmtree(store.directory)
    process.start()
    wait_until(lambda: {timings.round for timings in store.read_timings()} == {1, 2, 3, 4, 5}, 60)


def test_worker_counts_come_from_the_records(cluster):
    with pullpush.Client(cluster.config.path) as client:
        grown_run = SimpleNamespace(rounds=client.get_records(1), timings=[], worker_sites=["a", "b"])
    assert RunStatistics.worker_counts.func(grown_run) == [1] * 5


@pytest.mark.parametrize("is_failing", [False, True])
def test_archive_never_omits_timings_that_are_slow_to_arrive(cluster, tmp_path, monkeypatch, is_failing):
    read_body = ClientResponse.read

    async def read_slowly(response):
        if response.url.path == routes.TIMINGS.get_path():
            if is_failing:
                raise UnavailableError("the link is down")
            await asyncio.sleep(STATUS_TIMEOUT_SECONDS + 0.5)
        return await read_body(response)

    with pullpush.Client(cluster.config.path) as client:
        wait_until(lambda: len(client.get_timings()) == 5)
    monkeypatch.setattr(ClientResponse, "read", read_slowly)
    with pullpush.Client(cluster.config.path, timeout_seconds=3 if is_failing else 30) as client:
        if is_failing:
            with pytest.raises(UnavailableError):
                client.archive(tmp_path / "archive")
        else:
            client.archive(tmp_path / "archive")
            assert len(Store(tmp_path / "archive").read_timings()) == 5


def test_sites_come_from_the_records_after_an_edit_of_the_workers(cluster, tmp_path):
    operator = shutil.copytree(tmp_path / "run", tmp_path / "operator", ignore=shutil.ignore_patterns("data"))
    head, _, workers = (operator / "cluster.toml").read_text().partition("[[workers]]")
    (operator / "cluster.toml").write_text(head + "[[workers]]" + workers.replace('site = "a"', 'site = "b"'))
    assert list(read_json("wait", operator)["sites"]) == ["a"]
    assert read_json("status", operator)["site_sizes"] == {"a": 1}
