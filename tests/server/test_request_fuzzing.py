"""Arbitrary requests and reports from a worker get an orderly answer, and change nothing."""

import asyncio
import urllib.parse

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from harness.faults.hostile import open_request, read_reply
from pullpush.protocol.messages import ContributionHeader, WorkerReport
from pullpush.transport.client import Transport
from tests.server.test_hostile_workers import AGGREGATOR, HOSTILE, start_cluster, train_honestly

seeded = settings(derandomize=True, deadline=None, database=None, max_examples=150)
scalars = st.none() | st.booleans() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.text(max_size=80)
values = st.recursive(
    scalars, lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner), max_leaves=4
)
segments = (
    st.sampled_from(["0", "1", "2", "1-ab", "1e3", "1.0", "..", ""]) | st.integers().map(str) | st.text(max_size=8)
)


@pytest.fixture(scope="module")
def open_run(tmp_path_factory):
    """Afterwards no server has logged an exception, and the run finishes with the honest workers' model."""
    with start_cluster(tmp_path_factory.mktemp("fuzzing")) as (config, client, header):
        yield config, header

        async def train():
            await asyncio.gather(*(asyncio.to_thread(train_honestly, config, index) for index in (0, 1)))

        asyncio.run(train())
        assert set(client.get_model()["weight"].tolist()) == {2}
        for path in config.resolve_path("logs").iterdir():
            assert "Traceback" not in path.read_text()


def send_request(config, path, header=b"", body=b""):
    async def send():
        async with open_request(config, int(HOSTILE.name), AGGREGATOR, path, len(body), header) as (reader, writer):
            writer.write(body)
            return await read_reply(reader)

    return asyncio.run(send())


@seeded
@given(
    changes=st.dictionaries(st.sampled_from([*ContributionHeader.__struct_fields__, "other"]), values, max_size=2),
    body=st.binary(max_size=16) | st.binary(min_size=4, max_size=4).map(lambda value: 512 * value),
)
def test_arbitrary_header_and_slice_are_answered(open_run, changes, body):
    config, header = open_run
    text = msgspec.json.encode(msgspec.structs.asdict(header) | {"round": 1} | changes, order="sorted")
    assert send_request(config, "/contribute/0", text.replace(b"\x7f", b""), body) != "500"


@settings(seeded, max_examples=60)
@given(route=st.sampled_from(["contribute", "aggregate", "snapshot"]), arguments=st.lists(segments, max_size=4))
def test_arbitrary_path_is_refused(open_run, route, arguments):
    path = "/".join(["", route, *map(urllib.parse.quote, arguments)])
    assert send_request(open_run[0], path) not in ("500", "accepted")


@seeded
@given(
    st.binary(max_size=40)
    | st.dictionaries(st.sampled_from(WorkerReport.__struct_fields__), values, max_size=2).map(
        lambda changes: msgspec.msgpack.encode({"kind": "verified", "round": 1} | changes)
    )
)
def test_arbitrary_report_does_not_disturb_the_leader(open_run, report):
    async def send():
        transport = Transport(open_run[0], HOSTILE)
        async with transport.subscribe("coordinator-0", "/subscribe") as websocket:
            await websocket.receive_str()
            announcement = msgspec.msgpack.decode(await websocket.receive_bytes())
            await websocket.send_bytes(report)
        await transport.close()
        return announcement

    assert asyncio.run(send())["epoch"] == 1
