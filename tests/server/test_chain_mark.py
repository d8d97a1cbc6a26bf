"""LOSS-5: restarted workers keep servers that all return with old disks from committing a round again."""

import contextlib
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.worker.committed_model import CommittedModel
from tests.cli.commands import wait_until
from tests.server.test_correction_files import TENSORS, train_rounds

RUN = RunSettings(rounds=20, local_steps=10, quorum=2)
WORKER_DIRECTORY_NAMES = ("corrections", "marks")


def copy_server_disks(source, target):
    target.mkdir(exist_ok=True)
    for path in target.iterdir():
        if path.name not in WORKER_DIRECTORY_NAMES:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(source, target, dirs_exist_ok=True, ignore=shutil.ignore_patterns(*WORKER_DIRECTORY_NAMES))


def swap_server_disks(cluster, *, save_to=None, restore_from=None):
    for process in cluster.processes.values():
        process.kill()
    if save_to:
        copy_server_disks(cluster.config.resolve_path("data"), save_to)
    if restore_from:
        copy_server_disks(restore_from, cluster.config.resolve_path("data"))
    cluster.start()


def read_reason(client):
    with contextlib.suppress(UnavailableError):
        return client.get_status().reason
    return ""


@pytest.mark.parametrize("old_round", [None, 2], ids=["empty disks", "old disks"])
@pytest.mark.parametrize("remedy", ["newer disks", "resume"])
def test_restarted_workers_wait_for_their_round_or_for_a_resume(tmp_path, old_round, remedy):
    old_disks, new_disks = tmp_path / "old", tmp_path / "new"
    old_disks.mkdir()
    executor = ThreadPoolExecutor(1)
    with start_array_cluster(tmp_path / "run", TENSORS, RUN, worker_count=2) as cluster:
        train_rounds(cluster, 2)
        if old_round:
            swap_server_disks(cluster, save_to=old_disks)
        train_rounds(cluster, 3)
        with Client(cluster.config) as client:
            expected = client.get_head().commit
        # Worker 1's host had verified that round under another index, as a spare can have.
        (mark_path,) = cluster.config.get_data_directory("marks").glob("*/worker-1")
        mark_path.rename(mark_path.with_name("worker-7"))
        swap_server_disks(cluster, save_to=new_disks, restore_from=old_disks)

        training = executor.submit(train_rounds, cluster, 1)
        with Client(cluster.config) as client:
            wait_until(lambda: "verified a round that this history lacks: 0, 1" in read_reason(client))
            assert client.get_head().round == (old_round or 0)
            if remedy == "resume":
                client.resume(old_round or 0)
        if remedy == "newer disks":
            swap_server_disks(cluster, restore_from=new_disks)
        training.result()
        with Client(cluster.config) as client:
            head = client.get_head().commit
        if remedy == "resume":
            assert head.round == (old_round or 0) + 1
        else:
            assert (head.round, head.parent_attempt) == (6, expected.attempt)


def wait_for_commit_or_refusal(cluster, round_number):
    """Starts two workers for one round, and returns the head once they have committed it or refused the history."""
    training = ThreadPoolExecutor(1).submit(train_rounds, cluster, 1)
    with Client(cluster.config) as client:
        wait_until(lambda: training.done() or "this history lacks: 0, 1" in read_reason(client))
        head = client.get_head()
        if not training.done():
            client.resume(round_number - 1)
        training.result()
    return head


def interrupt_round(cluster, monkeypatch, owner, method_name):
    """Runs one round in which each worker delivers, and then ends in `owner.method_name`. Returns the new head."""

    def deliver_update(worker):
        with pytest.raises(KeyboardInterrupt):
            worker.finish_round(10, 1.0)

    with contextlib.ExitStack() as stack, Client(cluster.config) as client:
        executor = stack.enter_context(ThreadPoolExecutor(2))
        workers = list(executor.map(lambda index: ArrayWorker(TENSORS, cluster.config.path, index=index), range(2)))
        for worker in workers:
            number = stack.enter_context(worker).begin_round().number
            worker.parameters += 7
        stack.enter_context(monkeypatch.context()).setattr(owner, method_name, Mock(side_effect=KeyboardInterrupt))
        list(executor.map(deliver_update, workers))
        wait_until(lambda: client.get_head().round == number)
        return client.get_head()


@pytest.mark.parametrize(
    "method_name",
    [
        pytest.param("_replay_commits", id="during the download"),
        pytest.param(
            "advance_to",
            id="before the announcement",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="LOSS-5: no process knows that the round was committed"
            ),
        ),
    ],
)
def test_round_whose_workers_ended_after_their_uploads_is_not_committed_again(tmp_path, monkeypatch, method_name):
    """In the second case, every disk is as after a power loss before the commit, after which the run must go on."""
    with start_array_cluster(tmp_path / "run", TENSORS, RUN, worker_count=2) as cluster:
        train_rounds(cluster, 1)
        swap_server_disks(cluster, save_to=tmp_path / "old")
        exposed = interrupt_round(cluster, monkeypatch, CommittedModel, method_name)
        swap_server_disks(cluster, restore_from=tmp_path / "old")
        head = wait_for_commit_or_refusal(cluster, exposed.round)
    assert head.round < exposed.round or head.commit.model_hash == exposed.commit.model_hash


def test_status_names_running_workers_that_have_verified_a_lost_round(tmp_path):
    def restore_old_disks():
        if barrier.wait() == 0:
            swap_server_disks(cluster, restore_from=tmp_path / "old")
        with Client(cluster.config) as client:
            wait_until(lambda: "verified a round that this history lacks: 0, 1" in read_reason(client))
            assert client.get_head().round == 2
        barrier.wait()

    barrier = threading.Barrier(2, timeout=300)
    with start_array_cluster(tmp_path / "run", TENSORS, RUN, worker_count=2) as cluster:
        train_rounds(cluster, 2)
        swap_server_disks(cluster, save_to=tmp_path / "old")
        train_rounds(cluster, 3, restore_old_disks)


def test_status_names_a_worker_that_keeps_uploading_to_a_lost_round(tmp_path):
    with start_array_cluster(tmp_path / "run", TENSORS, RUN, worker_count=2) as cluster:
        train_rounds(cluster, 2)
        swap_server_disks(cluster, save_to=tmp_path / "old")
        train_rounds(cluster, 3)
        with ArrayWorker(TENSORS, cluster.config.path, index=0) as worker, Client(cluster.config) as client:
            worker.begin_round()
            swap_server_disks(cluster, restore_from=tmp_path / "old")
            wait_until(lambda: "this history lacks: 0" in read_reason(client))
            ThreadPoolExecutor(1).submit(worker.finish_round, 10, 1.0)
            wait_until(lambda: worker._uploader.refusal == "early")
            time.sleep(1)  # Lets the aggregator report that refusal.
            wait_until(lambda: "this history lacks: 0" in read_reason(client))


def test_mark_of_another_run_or_a_damaged_one_is_ignored(tmp_path):
    with start_array_cluster(tmp_path / "first", TENSORS, RUN, worker_count=2) as cluster:
        train_rounds(cluster, 2)
        marks = cluster.config.get_data_directory("marks")
    damaged_path, _ = sorted(marks.glob("*/*"))
    damaged_path.write_bytes(damaged_path.read_bytes()[:-1])
    with start_array_cluster(tmp_path / "second", TENSORS, RUN, worker_count=2) as cluster:
        shutil.copytree(marks, cluster.config.get_data_directory("marks"))
        train_rounds(cluster, 1)
        with Client(cluster.config) as client:
            assert client.get_head().round == 1
