"""Revocations and settings that an operator changes during a run."""

import asyncio
import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.protocol.roster import Dismissal
from pullpush.server.commit_log.sqlite import SqliteLog
from tests.cli.commands import run_pullpush, wait_until
from tests.inspection.test_local_directories import cluster as cluster
from tests.server.test_commit_log import etcd_cluster as etcd_cluster
from tests.server.test_commit_log import open_etcd_log

TENSORS = {"weight": np.zeros(4, np.float32)}


def test_concurrent_revocations_leave_the_quorum(tmp_path):
    run = RunSettings(rounds=5, local_steps=1, quorum=7)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=8) as servers, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(pullpush.Client(servers.config.path)) for _ in range(8)]
        for client in clients:
            client.get_head()
            client.get_status()
        with ThreadPoolExecutor(8) as executor:
            futures = [executor.submit(client.revoke, index) for index, client in enumerate(clients)]
        assert sum(isinstance(future.exception(), ConfigError) for future in futures) == 7
        assert len(clients[0].get_status().revoked) == 1


async def check_revocation(log):
    old_epoch = await log.acquire_leadership("first", set())
    await log.add_revoked(old_epoch, set(range(4000)))
    epoch = await log.acquire_leadership("second", {"first"})
    with pytest.raises(UnavailableError):
        await log.add_revoked(old_epoch, {4001, 4002})
    for _ in range(2):
        await log.add_revoked(epoch, {4000})
    conviction = Dismissal(worker=1, host="7", reason="convicted", rounds=(2, 3), detail="a, b")
    await log.add_revoked(epoch, {"7", conviction})
    assert await log.read_revoked() == {*range(4001), "7", conviction}


def test_sqlite_revokes_a_set_in_one_fenced_write(tmp_path):
    asyncio.run(check_revocation(SqliteLog(tmp_path / "log")))


def test_etcd_revokes_a_set_in_one_fenced_write(etcd_cluster):
    async def check_log():
        async with open_etcd_log(etcd_cluster.config) as log:
            await check_revocation(log)

    asyncio.run(check_log())


def test_worker_repeats_its_round_after_min_local_steps_is_raised(tmp_path):
    run = RunSettings(rounds=1_000_000, local_steps=10, min_local_steps=1)
    with start_array_cluster(tmp_path, TENSORS, run) as servers:
        path = servers.config.path
        with pullpush.ArrayWorker(TENSORS, path, index=0) as worker:
            path.write_text(path.read_text().replace("min_local_steps = 1", "min_local_steps = 8"))
            while (current := worker.begin_round()) and (outcome := worker.finish_round(2, 1.0)).is_included:
                pass
            assert outcome.reason == "wrong-steps"
            assert worker.begin_round().number == current.number
            assert not worker.is_round_over(7)
            assert worker.finish_round(8, 1.0).is_included


def test_lower_min_local_steps_reaches_the_open_round(tmp_path):
    """HANG-1004"""
    run = RunSettings(rounds=2, local_steps=10, min_local_steps=8, deadline_seconds=0.001)
    with start_array_cluster(tmp_path, TENSORS, run) as servers:
        path = servers.config.path
        with pullpush.ArrayWorker(TENSORS, path, index=0) as worker:
            worker.begin_round()
            wait_until(lambda: worker.is_round_over(8))
            assert not worker.is_round_over(2)
            path.write_text(path.read_text().replace("min_local_steps = 8", "min_local_steps = 2"))
            wait_until(lambda: worker.is_round_over(2))
            while not worker.finish_round(2, 1.0).is_included:  # The aggregator may learn the change after the worker.
                worker.begin_round()
            assert worker.begin_round().min_local_steps == 2


def test_changed_deadline_reaches_the_open_round(tmp_path):
    """HANG-1004"""
    run = RunSettings(rounds=2, local_steps=10, quorum=1, deadline_seconds=3600.0)
    with (
        start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as servers,
        pullpush.ArrayWorker(TENSORS, servers.config.path, index=0) as worker,
    ):
        path = servers.config.path
        worker.begin_round()
        for old_seconds, new_seconds in ((3600.0, 0.001), (0.001, 3600.0)):
            path.write_text(path.read_text().replace(f"seconds = {old_seconds}", f"seconds = {new_seconds}"))
            wait_until(lambda: worker.is_round_over(5) == (new_seconds < 1))  # noqa: B023 - called at once


def test_verify_reports_damage_on_every_live_replica(cluster, tmp_path):
    operator = shutil.copytree(tmp_path / "run", tmp_path / "operator", ignore=shutil.ignore_patterns("data"))
    wait_until(lambda: len(list(tmp_path.glob("run/data/*/rounds/00000005.record"))) == 3)
    for path in list(tmp_path.glob("run/data/*/rounds/*.aggregate")):
        path.write_bytes(b"damaged")
    with pullpush.Client(operator / "cluster.toml", timeout_seconds=3) as client, pytest.raises(IntegrityError):
        list(client.verify())
    assert "no replica has an intact copy" in run_pullpush("archive", operator, tmp_path / "a", expected_code=5).stderr
    cluster.processes["replica-2"].kill()  # Its copy may be intact.
    with pullpush.Client(operator / "cluster.toml", timeout_seconds=3) as client:
        with pytest.raises(UnavailableError) as raised:
            list(client.verify())
        assert not isinstance(raised.value, IntegrityError)


@pytest.mark.parametrize("site", ["a", "z"])
def test_running_worker_contributes_after_its_site_has_changed(tmp_path, site):
    """HANG-180"""

    def train_until_site_changes():
        while dict(client.get_head().membership.site_runs).get("b"):
            worker.begin_round()
            assert worker.finish_round(1, 1.0).is_included

    run = RunSettings(rounds=1_000_000, local_steps=1, quorum=1, deadline_seconds=0.5)
    with (
        ThreadPoolExecutor(1) as executor,
        start_array_cluster(tmp_path, TENSORS, run, worker_count=2, site_count=2) as servers,
        pullpush.Client(servers.config.path) as client,
        pullpush.ArrayWorker(TENSORS, servers.config.path, index=1) as worker,
    ):
        first, second = servers.config.document.workers
        replace(servers.config.document, workers=(first, replace(second, site=site))).save(servers.config.path)
        executor.submit(train_until_site_changes).result(timeout=60)


def test_check_counts_a_revocation_that_is_in_no_record(tmp_path):
    """WRONG-171"""
    run = RunSettings(rounds=5, quorum=2)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=3, site_count=3) as servers:
        with pullpush.Client(servers.config.path) as client:
            client.get_head()
            client.revoke(2)
        assert "1 workers for a quorum of 2" in run_pullpush("check", tmp_path, expected_code=1).stdout
