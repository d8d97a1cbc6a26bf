"""An aggregator obeys only the connected leader with the latest term."""

import aiohttp
import msgspec
import pytest

from pullpush.protocol import routes
from pullpush.protocol.log_id import LogId
from pullpush.protocol.messages import AggregatorOrder, Announcement, Placement
from pullpush.protocol.records import Commit
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from tests.server.test_residuals import NAMES, run_on_sites


@pytest.mark.parametrize(
    ("earlier", "later"), [({"epoch": 1}, {"epoch": 2}), ({"epoch": 9}, {"epoch": 1, "log_id": LogId(0, 1, "new")})]
)
def test_order_of_a_deposed_leader_is_not_applied(tmp_path, earlier, later):
    """HANG-1002"""
    head = Commit(round=0, attempt="first", parent_hash="", model_hash="")
    deposed, current = (Announcement(head=head, placement=Placement(), **fields) for fields in (earlier, later))

    async def run(sites):
        service = sites.services[0]
        transport = Transport(
            service.config, Identity("coordinator", service.config.get_servers("coordinator")[0].name)
        )

        async def send_order(websocket, announcement):
            """Returns whether the aggregator keeps the link."""
            await websocket.send_bytes(msgspec.msgpack.encode(AggregatorOrder(announcement, sites.manifest)))
            return (await websocket.receive()).type == aiohttp.WSMsgType.BINARY

        path = routes.LINK.get_path()
        try:
            async with transport.subscribe(NAMES[0], path) as first, transport.subscribe(NAMES[0], path) as second:
                assert await send_order(first, current)
                assert not await send_order(second, deposed)
                assert service._state.announcement == current
        finally:
            await transport.close()

    run_on_sites(tmp_path / "run", run)
