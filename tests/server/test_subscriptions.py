"""A broadcast to more subscriptions than one turn of the event loop serves, on stub WebSockets."""

import asyncio
from collections import Counter
from types import SimpleNamespace

from pullpush.concurrency import Signal
from pullpush.server.coordinator.subscriptions import BACKGROUND_BATCH_SIZE, BROADCAST_BATCH_SIZE, Subscriptions
from tests.protocol.test_announcement_stream import OPENED

WORKER_COUNT = 3 * BROADCAST_BATCH_SIZE


def record_sent_turns(broadcasts):
    """`broadcasts` has the `is_background` of the announcement in each turn with one."""
    subscriptions = Subscriptions(lambda: None, SimpleNamespace(server_list=None))
    clock = SimpleNamespace(turn=0)
    sent_turns = {}

    def create_call(worker):
        async def send_bytes(message):
            sent_turns.setdefault(worker, []).append(clock.turn)

        async def accept_websocket(max_message_bytes):
            return SimpleNamespace(send_bytes=send_bytes, receive=asyncio.Event().wait)

        return SimpleNamespace(accept_websocket=accept_websocket, budget=None)

    async def run_turns():
        tasks = [asyncio.create_task(subscriptions.serve_worker(i, "", create_call(i))) for i in range(WORKER_COUNT)]
        for clock.turn in range(30):
            if clock.turn in broadcasts:
                subscriptions.send_announcement(is_background=broadcasts[clock.turn])
            await asyncio.sleep(0)
        for task in tasks:
            task.cancel()

    asyncio.run(run_turns())
    assert len(sent_turns) == WORKER_COUNT
    return sent_turns


def test_announcement_during_a_broadcast_reaches_every_worker_in_batches():
    sent_turns = record_sent_turns({10: False, 13: False})
    assert all(turns[-1] >= 13 for turns in sent_turns.values())
    counts_by_turn = Counter(turn for turns in sent_turns.values() for turn in turns[1:])
    assert max(counts_by_turn.values()) == BROADCAST_BATCH_SIZE


def test_background_broadcast_has_small_batches_until_the_next_announcement():
    sent_turns = record_sent_turns({10: True, 20: False})
    assert all(turns[-1] >= 20 for turns in sent_turns.values())
    counts_by_turn = Counter(turn for turns in sent_turns.values() for turn in turns[1:])
    assert max(counts_by_turn[turn] for turn in range(20)) == BACKGROUND_BATCH_SIZE


def test_leader_sends_an_unchanged_head_only_once():
    messages = []
    collector = SimpleNamespace(hosts={0: "host"}, get_announcement=lambda worker: OPENED, changed=Signal())
    leader = SimpleNamespace(collector=collector, term=SimpleNamespace(run=SimpleNamespace(head=OPENED.head)))
    subscriptions = Subscriptions(lambda: leader, SimpleNamespace(server_list=None))

    async def send_bytes(message):
        messages.append(message)
        subscriptions.send_announcement()

    async def accept_websocket(max_message_bytes):
        return SimpleNamespace(send_bytes=send_bytes, receive=asyncio.Event().wait)

    async def receive_messages():
        call = SimpleNamespace(accept_websocket=accept_websocket, budget=None)
        task = asyncio.create_task(subscriptions.serve_worker(0, "host", call))
        while len(messages) < 3 and not task.done():
            await asyncio.sleep(0)
        task.cancel()

    asyncio.run(receive_messages())
    assert [OPENED.head.model_hash.encode() in message for message in messages[:3]] == [True, False, False]
