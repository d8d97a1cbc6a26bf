"""How a worker retries an upload, against a mock transport."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest

from pullpush.concurrency import Signal
from pullpush.errors import RefusedError
from pullpush.protocol.messages import Placement
from pullpush.worker.round_timer import UploadSample
from pullpush.worker.uploader import Uploader
from tests.server.builders import create_header


@pytest.mark.parametrize(
    ("reasons", "expected_delays"),
    [(["duplicate"] * 7, [0.3, 0.6, 1.2, 2.4, 4.8, 5, 5]), (["duplicate", "duplicate", "misrouted"], [0.3, 0.6, 0.3])],
)
def test_retries_back_off_only_after_a_duplicate_refusal(reasons, expected_delays):
    remaining_reasons = iter(reasons)

    @contextlib.asynccontextmanager
    async def request(*arguments, **options):
        if reason := next(remaining_reasons, None):
            raise RefusedError(reason, "")
        yield SimpleNamespace(read=mock.AsyncMock(return_value=msgspec.msgpack.encode(0.5)))

    uploader = Uploader(SimpleNamespace(transport=SimpleNamespace(request=request), changed=Signal()))
    with mock.patch("asyncio.sleep") as sleep:
        asyncio.run(uploader._send_slice("aggregator-0", create_header(), 0, np.zeros(4, np.uint8)))
    assert [call.args[0] for call in sleep.call_args_list] == pytest.approx(expected_delays)
    assert uploader.refusal is None
    assert {index: entry.window_seconds for index, entry in uploader._acknowledgements.items()} == {0: 0.5}


@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize(("incarnation", "generation", "expected_count"), [("a", 0, 1), ("b", 0, 2), ("a", 1, 2)])
def test_new_leader_causes_an_upload_only_if_the_aggregator_dropped_the_slice(
    incarnation, generation, expected_count, is_answered
):
    """OTHER-1"""
    connection = mock.MagicMock(error=None, site="a", changed=Signal())
    response = connection.transport.request.return_value.__aenter__.return_value
    response.read = mock.AsyncMock(return_value=msgspec.msgpack.encode(0.0)) if is_answered else asyncio.Future

    async def announce(incarnation, generation):
        placement = Placement({"a": ["aggregator-0"]}, ["aggregator-0"], {"aggregator-0": incarnation})
        connection.get_placement.return_value = placement if incarnation else None
        connection.announcement.generation = generation
        connection.changed.notify()
        for _ in range(20):
            await asyncio.sleep(0)

    async def change_leader():
        await announce("a", 0)
        upload = asyncio.create_task(Uploader(connection).upload_slice(create_header(), 0, np.zeros(4, np.uint8)))
        for arguments in (("a", 0), (None, generation), (incarnation, generation)):
            await announce(*arguments)
        assert upload.cancel()

    asyncio.run(change_leader())
    assert connection.transport.request.call_count == expected_count


def test_cancelled_upload_reports_its_acknowledged_bytes(monkeypatch):
    """HANG-1071"""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr("pullpush.worker.uploader.time", clock)
    connection = mock.MagicMock(error=None, site="a", changed=Signal())
    names = ["aggregator-0", "aggregator-1"]
    connection.get_placement.return_value = Placement({"a": names}, names, dict.fromkeys(names, "a"))

    @contextlib.asynccontextmanager
    async def request(name, *arguments, **options):
        if name == names[1]:
            await asyncio.Future()
        clock.now += 3.0
        yield SimpleNamespace(read=mock.AsyncMock(return_value=msgspec.msgpack.encode(0.5)))

    async def upload_first_slice():
        connection.transport.request = request
        uploader = Uploader(connection)
        payloads = [np.zeros(size, np.uint8) for size in (3, 1)]
        uploads = [asyncio.create_task(uploader.upload_slice(create_header(), *entry)) for entry in enumerate(payloads)]
        for _ in range(20):
            await asyncio.sleep(0)
        assert all(upload.cancel() for upload in uploads)
        return await uploader.measure_contribution(0.0)

    assert asyncio.run(upload_first_slice()) == UploadSample(3.0, 0.75, 0.5, unqueued_seconds=4.0)
