"""No clock and no round number decides between two histories."""

import asyncio
from pathlib import Path

import msgspec
import pytest
from aiohttp import WSMsgType
from msgspec.structs import replace

from pullpush import UnavailableError
from pullpush.config import RunSettings
from pullpush.files import write_checked
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol import routes
from pullpush.protocol.messages import AggregatorOrder, Announcement, Placement, ReplicaStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.storage.store import Store
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from pullpush.transport.sockets import is_listening

STORED_RUN = Store(Path(__file__).parents[1] / "inspection" / "stored_run")
RECORDS = [STORED_RUN.read_record(round_number) for round_number in range(7)]
LATER_RIVAL = replace(RECORDS[4], commit=replace(RECORDS[4].commit, attempt="2-rival"), committed_at=4e9)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=20) as cluster:
        yield cluster


def test_two_records_of_one_round_are_ordered_by_the_log_and_not_by_their_times(cluster):
    heads = [LATER_RIVAL, RECORDS[4], None]
    statuses = {f"replica-{index}": ReplicaStatus(head, False, None, 0) for index, head in enumerate(heads)}
    assert ReplicaView(cluster.config, statuses, RECORDS[4]).newest_head == RECORDS[4]
    assert ReplicaView(cluster.config, statuses, RECORDS[5]).newest_head == RECORDS[4]
    with pytest.raises(UnavailableError, match=r"replica-0 has round 4 .* replica-1 has round 4"):
        ReplicaView(cluster.config, statuses).check_history()


def test_decision_of_an_earlier_release_still_gives_up_its_rounds(tmp_path):
    content = b'{"revoked":[3],"resumption":{"generation":1700000900,"last_round":4,"head_generation":1700000000}}'
    write_checked(tmp_path / "decisions", [content])
    resumption = OperatorDecisions(tmp_path).resumption
    assert resumption.gives_up(RECORDS[5])
    assert resumption.gives_up(replace(RECORDS[5], generation=1700000000))
    assert not resumption.gives_up(replace(RECORDS[4], generation=1700000000))
    assert not resumption.gives_up(replace(RECORDS[5], generation=1700000900))


def test_aggregator_drops_a_leader_from_before_the_resume_although_its_round_is_higher(cluster):
    cluster.processes["aggregator-0"].start()
    manifest = replace(RECORDS[0].manifest, settings={})

    async def is_order_accepted(websocket, generation, record):
        announcement = Announcement(epoch=1, generation=generation, head=record.commit, placement=Placement())
        await websocket.send_bytes(msgspec.msgpack.encode(AggregatorOrder(announcement, manifest)))
        return {(await websocket.receive()).type for _ in range(4)} == {WSMsgType.BINARY}

    async def send_orders():
        while not is_listening(cluster.config.servers["aggregator-0"]):
            await asyncio.sleep(0.05)
        transport = Transport(cluster.config, Identity("coordinator", "coordinator-0"))
        path = routes.LINK.get_path()
        async with (
            transport.subscribe("aggregator-0", path) as current,
            transport.subscribe("aggregator-0", path) as outdated,
        ):
            results = await is_order_accepted(current, 7, RECORDS[2]), await is_order_accepted(outdated, 0, RECORDS[5])
        await transport.close()
        return results

    assert asyncio.run(send_orders()) == (True, False)
