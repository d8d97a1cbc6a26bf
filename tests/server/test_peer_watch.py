"""When a standby takes a coordinator for lost."""

import asyncio
from types import SimpleNamespace

import pytest

from pullpush.errors import UnavailableError
from pullpush.server.commit_log.lease_backoff import LeaseBackoff
from pullpush.server.coordinator.peer_watch import PeerWatch


@pytest.mark.parametrize(
    ("replies", "expected"),
    [
        ({"leader": None, "other": {"leader"}}, {"leader"}),
        ({"leader": None, "other": set()}, set()),  # Only this standby's link to the leader is cut.
        ({"leader": set(), "other": {"leader"}}, set()),
        ({"leader": None, "other": None}, set()),
        ({"leader": None}, set()),
    ],
)
def test_coordinator_is_lost_only_if_a_majority_suspects_it(replies, expected):
    async def call(name, *arguments):
        probed.add(name)
        if replies[name] is None:
            raise UnavailableError(name)
        return replies[name]

    async def watch_peers():
        config = SimpleNamespace(get_servers=lambda role: [SimpleNamespace(name=name) for name in ("own", *replies)])
        config.servers, config.document = {}, SimpleNamespace(workers=())
        watch = PeerWatch(SimpleNamespace(config=config, call=call), "own", LeaseBackoff())
        task = asyncio.create_task(watch.run())
        while probed != replies.keys():
            await asyncio.sleep(0.01)
        task.cancel()
        return watch.get_lost()

    probed = set()
    assert asyncio.run(watch_peers()) == expected
