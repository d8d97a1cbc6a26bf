"""A client never returns a record of a history other than the one that it has seen."""

import shutil

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.storage.store import Store
from tests.inspection.histories import fork_history, read_records, truncate_history

READS = {
    "get_head": lambda client, _: client.get_head(),
    "get_records": lambda client, _: client.get_records(6, 6),
    "get_model": lambda client, _: client.get_model(6),
    "export": lambda client, path: client.export(path),
    "follow_commits": lambda client, _: next(client.follow_commits(4)),
    "archive": lambda client, path: client.archive(path),
    "verify": lambda client, _: list(client.verify()),
}


@pytest.mark.parametrize("first_forked_round", [0, 3])
@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_fork_that_has_passed_the_known_head_is_refused(archive, tmp_path, read, first_forked_round):
    records = read_records(archive)
    for path in archive.glob("rounds/*[456].record"):
        path.unlink()
    with pullpush.Client(archive) as client:
        assert client.get_head() == records[3]
        fork_history(archive, records, first_forked_round)
        for _ in range(2):
            with pytest.raises(IntegrityError, match=r"round [34]"):
                read(client, tmp_path / "output")
    assert not (tmp_path / "output").exists()
    with pullpush.Client(archive) as client:
        assert len(list(client.verify())) == 7


@pytest.mark.parametrize("read", [lambda client: client.get_records(1, 2), lambda client: client.get_model(2)])
def test_older_round_of_another_history_is_refused(archive, read):
    with pullpush.Client(archive) as client:
        client.get_head()
        fork_history(archive, read_records(archive), 1)
        with pytest.raises(IntegrityError, match="round 6 does not follow that of round 5"):
            read(client)


def test_records_of_two_histories_are_not_returned_as_one(archive):
    records = read_records(archive)
    fork_history(archive, records, 2)
    Store(archive).get_path(2, "record").unlink()
    Store(archive).write_record(records[2])
    with pullpush.Client(archive) as client, pytest.raises(IntegrityError, match="round 3 does not follow"):
        client.get_records()


def test_older_head_is_unavailable_unless_it_contradicts_the_known_history(archive):
    with pullpush.Client(archive) as client:
        records = client.get_records()
        truncate_history(archive, 4)
        with pytest.raises(UnavailableError, match="round 6 was read before"):
            client.get_head()
        fork_history(archive, records[:5], 4)
        with pytest.raises(IntegrityError, match="round 4 differs"):
            client.get_head()


def test_follower_refuses_another_run_on_the_same_servers(tmp_path):
    tensors = {"weight": np.zeros(4, np.float32)}

    def train_until(last_round):
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round().number <= last_round:
                worker.parameters += 1
                worker.finish_round(1, 1.0)

    with (
        start_array_cluster(tmp_path, tensors, RunSettings(rounds=20, local_steps=1)) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        train_until(3)
        records = client.follow_commits()
        assert [next(records).round for _ in range(4)] == [0, 1, 2, 3]
        cluster.stop()
        shutil.rmtree(tmp_path / "data")
        cluster.start()
        train_until(6)
        with pytest.raises(IntegrityError, match="round 4 does not follow that of round 3"):
            next(records)
