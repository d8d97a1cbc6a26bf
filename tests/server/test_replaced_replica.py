"""A replaced host that boots again does not answer for its replacement. LOSS-29."""

import asyncio

import pytest
from msgspec.structs import replace

from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import Acknowledgement, ReplicaStatus
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.server_list import ServerList
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.replica.readiness_proofs import find_missing_proof, has_announced_address
from tests.server.test_history_order import RECORDS, cluster  # noqa: F401

# ruff: noqa: F811


def create_status(config, host, *, is_ready):
    """It knows replica-2 on `host`, which is "old" or "new"."""
    counters = {"revision": 1, "move_count": 1} if host == "new" else {}
    moved = replace(config.servers["replica-2"], host=host, **counters)
    servers = tuple((config.servers | {moved.name: moved}).values())
    return ReplicaStatus(
        RECORDS[3], is_ready, None, 0, server_list=ServerList().add_moves(servers), listed_servers=servers
    )


@pytest.mark.parametrize("is_old_host_ready", [False, True])
def test_restored_replica_waits_for_the_replacement_that_a_peer_lists(cluster, is_old_host_ready):
    statuses = {
        "replica-0": create_status(cluster.config, "new", is_ready=True),
        "replica-1": create_status(cluster.config, "old", is_ready=False),
        "replica-2": create_status(cluster.config, "old", is_ready=is_old_host_ready),
    }
    view = ReplicaView(cluster.config, statuses)
    assert "replica-2 answers from an outdated address" in (find_missing_proof(view, None) or "")
    assert view.list_absent() == ["replica-2"]
    assert not view.has_majority()


@pytest.mark.parametrize("peer_host", ["old", "new"])
def test_replacement_counts_once_every_peer_knows_its_address(cluster, peer_host):
    statuses = {
        "replica-0": create_status(cluster.config, "new", is_ready=False),
        "replica-1": create_status(cluster.config, peer_host, is_ready=False),
        "replica-2": create_status(cluster.config, "new", is_ready=False),
    }
    # An emptied directory beside the moved one would be no proof (LOSS-1004), but both peers have been ready before.
    statuses |= {name: replace(statuses[name], ready_move_count=0) for name in ("replica-0", "replica-1")}
    view = ReplicaView(cluster.config, statuses)
    assert find_missing_proof(view, None) is None
    assert has_announced_address(view, "replica-2") == (peer_host == "new")


@pytest.mark.parametrize("peer_host", ["old", "new"])
def test_replaced_process_makes_no_majority_with_a_peer_that_knows_of_the_move(cluster, peer_host):
    class Transport:
        async def call(self, name, *arguments, **options):
            if name == "replica-0":
                raise UnavailableError("replica-0 is unreachable")
            status = create_status(cluster.config, "old" if name == "replica-2" else peer_host, is_ready=True)
            return Acknowledgement(name, status.server_list.moves)

    async def is_stored():
        replica_sets = ReplicaSets.from_record(None, cluster.config)
        task = asyncio.create_task(ReplicaGroup(Transport()).store_on_majority(replica_sets, routes.COMMIT, None))
        await asyncio.wait([task], timeout=30 if peer_host == "old" else 1)
        return task.done()

    assert asyncio.run(is_stored()) == (peer_host == "old")
