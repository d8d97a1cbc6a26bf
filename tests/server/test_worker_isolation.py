"""HANG-193: when a leader yields to a coordinator that more workers reach."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from pullpush.server.coordinator import worker_isolation
from pullpush.server.coordinator.worker_isolation import is_peer_preferable
from tests.server.builders import create_config


@pytest.mark.parametrize(
    ("own_count", "peer_count", "revoked", "expected"),
    [
        (0, 20, set(), True),
        (9, 12, set(), True),
        (10, 12, set(), False),  # f workers withhold their subscriptions from the leader.
        (10, 13, {12}, False),
        (12, 20, set(), False),
        (0, 11, set(), False),
    ],
)
def test_peer_needs_a_quorum_and_more_than_f_additional_workers(own_count, peer_count, revoked, expected):
    config = create_config(worker_count=20, quorum=12)
    assert config.byzantine_count == 2
    assert is_peer_preferable(config, set(range(own_count)), set(range(peer_count)), revoked) == expected


@pytest.mark.parametrize(("gain_per_second", "expected"), [(10, False), (1, True), (0, True)])
def test_leader_that_gains_more_than_f_workers_is_not_isolated(monkeypatch, gain_per_second, expected):
    """OTHER-1210: a standby has its quorum first when a large fleet starts."""
    clock, subscribed, results = SimpleNamespace(seconds=0), set(), []

    async def list_subscribers(*_, **__):
        return set(range(1000))

    async def advance_clock(_):
        results.append(isolation.is_isolated)
        clock.seconds += 1
        subscribed.update(range(clock.seconds * gain_per_second))
        if clock.seconds == 50:
            raise TimeoutError

    config = create_config(worker_count=1000, quorum=600)
    service = SimpleNamespace(config=config, name="leader", transport=SimpleNamespace(call=list_subscribers))
    isolation = worker_isolation.WorkerIsolation(service, subscribed, set)
    monkeypatch.setattr(worker_isolation, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    monkeypatch.setattr(worker_isolation, "asyncio", SimpleNamespace(gather=asyncio.gather, sleep=advance_clock))
    with contextlib.suppress(TimeoutError):
        asyncio.run(isolation.run())
    assert any(results) == expected
