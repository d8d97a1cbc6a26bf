"""The harness's comparison of a replica's status with its disk, which it reads a moment later (TEST-1203)."""

import contextlib
from types import SimpleNamespace

import pytest

from harness.faults import cluster as cluster_module
from harness.faults.cluster import FaultCluster

FILE_NAMES = ["00000000.record", "00000000.a.snapshot0"]
FILE_NAMES += [f"{number:08}.{suffix}" for number in (1, 2) for suffix in ("record", "a.aggregate")]
ABANDON_HEAD = {"00000002.record": "00000002.a.abandoned"}


@pytest.mark.parametrize(
    ("earlier_renames", "later_renames", "expected_rounds"),
    [
        ({}, {}, set()),
        ({}, ABANDON_HEAD, set()),
        (ABANDON_HEAD, {}, {2}),
        ({}, {"00000002.record": "deleted"}, {2}),
        ({}, {"00000002.record": "00000002.b.abandoned"}, {2}),
        ({}, ABANDON_HEAD | {"00000002.a.aggregate": "deleted"}, {2}),
        ({}, ABANDON_HEAD | {"00000001.record": "00000001.a.abandoned"}, {1}),
    ],
)
def test_only_a_head_that_is_abandoned_after_its_status_may_be_missing(
    tmp_path, monkeypatch, earlier_renames, later_renames, expected_rounds
):
    def rename_files(renames):
        for name, new_name in renames.items():
            (tmp_path / "rounds" / name).rename(tmp_path / "rounds" / new_name.replace("deleted", f"../{name}"))

    def get_replica_statuses():
        rename_files(later_renames)
        head = SimpleNamespace(round=2, commit=SimpleNamespace(attempt="a"))
        return {"replica-0": SimpleNamespace(is_ready=True, head=head, head_round=2, missing_rounds=())}

    (tmp_path / "rounds").mkdir()
    for name in FILE_NAMES:
        (tmp_path / "rounds" / name).touch()
    rename_files(earlier_renames)
    events, replicas = [], [SimpleNamespace(name="replica-0")]

    class MockCluster(FaultCluster):
        config = SimpleNamespace(path=None, get_data_directory=lambda name: tmp_path, get_servers=lambda role: replicas)
        recorder = SimpleNamespace(record=events.append)
        head_round, has_other_faults, damaged_files = 2, False, ()

        def __init__(self):
            self.poll, self.wait_until = lambda: None, lambda condition, description: condition()

    client = SimpleNamespace(get_replica_statuses=get_replica_statuses)
    monkeypatch.setattr(cluster_module, "Client", lambda path: contextlib.nullcontext(client))
    MockCluster().wait_for_replicas()
    assert [set(event.copy_counts) for event in events] == [expected_rounds]
