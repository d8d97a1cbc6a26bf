"""WRONG-1035: uploads that share a slow link keep their slots, and do not use up each other's timeouts."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from pullpush.auditor import state_inbox
from pullpush.auditor.replayer import Audit
from pullpush.auditor.state_inbox import StateInbox


def test_uploads_in_progress_share_the_time_and_hold_their_slots(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(state_inbox, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def receive_slowly():
        inbox, streams = StateInbox(100, Mock()), [asyncio.StreamReader() for _ in range(4)]
        with contextlib.ExitStack() as stack:
            deliveries = [stack.enter_context(inbox.expect_state(i, 1, "host", tmp_path / str(i))) for i in range(4)]
            requests = (SimpleNamespace(content_length=100, content=stream) for stream in streams)
            calls = (Mock(arguments=[str(index), "1"], request=request) for index, request in enumerate(requests))
            uploads = [asyncio.create_task(inbox.receive_state(call, "host")) for call in calls]
            for _ in range(60):
                for stream in streams[:3]:
                    stream.feed_data(b"x")
                await asyncio.sleep(0)
                clock.now += 1
                inbox.record_leader_contact()
            assert not any(upload.done() for upload in uploads)
            assert [delivery.charged_seconds for delivery in deliveries] == pytest.approx([20, 20, 20, 60])
            audits = [Audit(Mock(), is_stalled=True, awaited=delivery) for delivery in deliveries]
            assert [audit.holds_slot for audit in audits] == [True, True, True, False]

    asyncio.run(receive_slowly())


@pytest.mark.parametrize(
    ("upload_seconds", "problem", "expected_seconds"),
    [(250, None, 250), (400, "the worker sent 8% of its state in 31 s", 31)],
)
def test_upload_outlasts_the_timeout_if_it_keeps_its_pace(
    tmp_path, monkeypatch, upload_seconds, problem, expected_seconds
):
    """WRONG-1313. After the first timeout it holds no slot."""
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(state_inbox, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def receive_slowly():
        inbox, stream = StateInbox(2000, Mock()), asyncio.StreamReader()
        with inbox.expect_state(1, 1, "host", tmp_path / "state", 2000) as delivery:
            call = Mock(arguments=["1", "1"], request=SimpleNamespace(content_length=2000, content=stream))
            upload = asyncio.create_task(inbox.receive_state(call, "host"))
            waiting = asyncio.create_task(inbox.wait_for_state(delivery))
            while not waiting.done():
                stream.feed_data(bytes(2000 // upload_seconds))
                await asyncio.sleep(0)
                clock.now += 1
                inbox.record_leader_contact()
                await asyncio.wait([waiting], timeout=0.001)
                assert Audit(Mock(), is_stalled=True, awaited=delivery).holds_slot == (clock.now <= 30)
            assert (waiting.result(), clock.now, upload.done()) == (problem, expected_seconds, not problem)

    asyncio.run(receive_slowly())


@pytest.mark.parametrize("is_other_relayed", [False, True])
def test_relayed_state_is_no_witness_against_a_direct_upload(tmp_path, is_other_relayed):
    async def receive_both():
        inbox, streams = StateInbox(100, Mock()), [asyncio.StreamReader() for _ in range(2)]
        with (
            inbox.expect_state(0, 1, "a", tmp_path / "0") as slow,
            inbox.expect_state(1, 1, "b", tmp_path / "1") as fast,
        ):
            streams[1].feed_data(b"x")
            uploads = [inbox._store_upload(slow, 1, streams[0], is_relayed=is_other_relayed)]
            uploads.append(inbox._store_upload(fast, 1, streams[1], is_relayed=True))
            await asyncio.wait(list(map(asyncio.create_task, uploads)), return_when=asyncio.FIRST_COMPLETED)
            return inbox.has_bypassed_others(fast)

    assert asyncio.run(receive_both()) != is_other_relayed
