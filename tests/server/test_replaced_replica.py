"""A replaced host that boots again does not answer for its replacement. LOSS-29."""

import pytest
from msgspec.structs import replace

from pullpush.protocol.membership import FileVersion
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.replica.currency import find_missing_proof
from tests.server.test_history_order import RECORDS, cluster  # noqa: F401

# ruff: noqa: F811


def create_status(config, host, revision, *, is_ready):
    """Its cluster file has replica-2 on `host`."""
    servers = tuple(replace(spec, host=host) if spec.name == "replica-2" else spec for spec in config.document.servers)
    return ReplicaStatus(RECORDS[3], is_ready, None, 0, file_version=FileVersion(revision), listed_servers=servers)


@pytest.mark.parametrize("new_revision", [1, 2])
@pytest.mark.parametrize("is_old_host_ready", [False, True])
def test_restored_replica_waits_for_the_replacement_that_a_peer_lists(cluster, new_revision, is_old_host_ready):
    statuses = {
        "replica-0": create_status(cluster.config, "new", new_revision, is_ready=True),
        "replica-1": create_status(cluster.config, "old", 1, is_ready=False),
        "replica-2": create_status(cluster.config, "old", 1, is_ready=is_old_host_ready),
    }
    view = ReplicaView(cluster.config, statuses)
    assert "replica-2 answers from an outdated address" in (find_missing_proof(view, None) or "")
    assert view.list_absent() == ["replica-2"]
    assert not view.has_majority()


def test_replacement_counts_although_older_files_list_the_replaced_host(cluster):
    statuses = {
        "replica-0": create_status(cluster.config, "new", 2, is_ready=False),
        "replica-1": create_status(cluster.config, "old", 1, is_ready=False),
        "replica-2": create_status(cluster.config, "new", 2, is_ready=False),
    }
    assert find_missing_proof(ReplicaView(cluster.config, statuses), None) is None
