"""Status reads from replicas whose handshakes take longer than a read's timeout."""

import asyncio
from types import SimpleNamespace

from pullpush.protocol import routes
from pullpush.storage import replica_source


def test_handshake_outlives_the_read_that_started_it(monkeypatch):
    async def read_statuses():
        may_connect, is_connected = asyncio.Event(), asyncio.Event()

        async def call(name, route, message, **options):
            await may_connect.wait()
            is_connected.set()

        replica = SimpleNamespace(name="replica-0", site="a", address=("a", 1))
        source = replica_source.ReplicaSource(SimpleNamespace(call=call, get_replicas=lambda: {replica.name: replica}))
        assert await source._call_replicas(routes.REPLICA_STATUS, None) == {}
        may_connect.set()
        await asyncio.wait_for(is_connected.wait(), 10)

    monkeypatch.setattr(replica_source, "STATUS_TIMEOUT_SECONDS", 0.01)
    asyncio.run(read_statuses())
