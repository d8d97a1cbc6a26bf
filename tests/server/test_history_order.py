"""No clock and no round number decides between two histories."""

import asyncio
import threading
from pathlib import Path
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from aiohttp import WSMsgType
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client, UnavailableError
from pullpush.config import RunSettings
from pullpush.files import write_checked
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol import routes
from pullpush.protocol.messages import AggregatorOrder, AggregatorReport, Announcement, Placement, ReplicaStatus
from pullpush.protocol.records import Resumption
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.coordinator.collector import Collector
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.storage.store import Store
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from pullpush.transport.sockets import is_listening
from tests.cli.commands import wait_until
from tests.cli.test_stale_servers import wait_for_leader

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


def test_rounds_that_an_earlier_resume_gave_up_do_not_overtake_a_later_one(cluster):
    first, second = Resumption(10, 2, 0, frozenset()), Resumption(20, 3, 10, frozenset({10}))
    head = replace(RECORDS[3], generation=first.generation)
    statuses = {
        "replica-0": ReplicaStatus(head, True, None, 0, resumption=second, held_generations=(10, 20)),
        "replica-1": ReplicaStatus(head, True, None, 0, resumption=second),  # It lost its holds with its disk.
        "replica-2": ReplicaStatus(RECORDS[5], False, None, 0),
    }
    assert ReplicaView(cluster.config, statuses).overtaken_generations == set()


def test_decision_of_an_earlier_release_still_gives_up_its_rounds(tmp_path):
    content = b'{"revoked":[3],"resumption":{"generation":1700000900,"last_round":4,"head_generation":1700000000}}'
    write_checked(tmp_path / "decisions", [content])
    resumption = OperatorDecisions(tmp_path).resumption
    assert resumption.discards_record(RECORDS[5])
    assert resumption.discards_record(replace(RECORDS[5], generation=1700000000))
    assert not resumption.discards_record(replace(RECORDS[4], generation=1700000000))
    assert not resumption.discards_record(replace(RECORDS[5], generation=1700000900))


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
        async with transport.subscribe("aggregator-0", path) as current:
            is_current_accepted = await is_order_accepted(current, 7, RECORDS[2])
            # A link that opened earlier would have queued heartbeats from before its order.
            async with transport.subscribe("aggregator-0", path) as outdated:
                results = is_current_accepted, await is_order_accepted(outdated, 0, RECORDS[5])
        await transport.close()
        return results

    assert asyncio.run(send_orders()) == (True, False)


def test_resumption_without_a_round_yields_only_to_a_majority_that_did_not_hold_its_heads(cluster):
    resumption = Resumption(7, 2, 0, frozenset())

    def create_view(*heads, holders=("replica-0", "replica-1")):
        statuses = {f"replica-{index}": ReplicaStatus(head, True, None, 0) for index, head in enumerate(heads)}
        statuses["replica-0"] = replace(statuses["replica-0"], resumption=resumption)
        statuses |= {name: replace(statuses[name], held_generations=(7,)) for name in statuses.keys() & holders}
        return ReplicaView(cluster.config, statuses)

    assert create_view(RECORDS[2], RECORDS[4], RECORDS[5]).newest_head == RECORDS[5]
    for heads in ((RECORDS[2], RECORDS[5], None), (RECORDS[2], None, RECORDS[5])):
        assert create_view(*heads, holders=["replica-0"]).newest_head == RECORDS[5]
    assert create_view(RECORDS[2], RECORDS[5]).may_be_overtaken
    for heads in ((RECORDS[2], RECORDS[2], RECORDS[5]), (replace(RECORDS[3], generation=7), RECORDS[4], RECORDS[5])):
        view = create_view(*heads)
        assert (view.newest_head, view.may_be_overtaken) == (heads[0], False)


def test_workers_send_their_slices_again_after_a_leader_of_another_generation_made_aggregators_drop_them(tmp_path):
    tensors = {"weight": np.zeros(300, np.float32)}
    run = RunSettings(rounds=9, quorum=2)

    def contribute(index):
        with ArrayWorker(tensors, cluster.config.path, index=index) as worker:
            worker.begin_round()
            worker.parameters += 1
            worker.finish_round(500, 1.0)

    async def send_order(head):
        transport = Transport(cluster.config, Identity("coordinator", "coordinator-0"))
        announcement = Announcement(epoch=1, generation=7, head=head.commit, placement=Placement())
        async with transport.subscribe("aggregator-0", routes.LINK.get_path()) as websocket:
            await websocket.send_bytes(msgspec.msgpack.encode(AggregatorOrder(announcement)))
            for _ in range(3):
                await websocket.receive()
        await transport.close()

    with start_array_cluster(tmp_path, tensors, run, worker_count=2) as cluster, Client(cluster.config.path) as client:
        threads = [threading.Thread(target=contribute, args=(index,), daemon=True) for index in range(2)]
        threads[0].start()
        wait_for_leader(cluster, lambda status: status.contribution_count == 1)
        asyncio.run(send_order(client.get_head()))
        threads[1].start()
        wait_until(lambda: not any(thread.is_alive() for thread in threads))
        assert client.get_head().contributors == (0, 1)


def test_leader_ignores_a_receipt_of_the_open_round_with_another_parent():
    collector = Mock(_term=Mock(run=Mock(head=RECORDS[4], revoked=frozenset())), state=Mock(contributions={}))
    receipts = [Mock(header=Mock(round=5, parent_hash=RECORDS[number].commit.model_hash)) for number in (3, 4)]
    Collector._add_report(collector, "aggregator-0", AggregatorReport("incarnation", receipts))
    assert [call.args[1] for call in collector.state.add_receipt.call_args_list] == receipts[1:]
