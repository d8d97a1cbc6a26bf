"""OTHER-28: a reset TLS handshake that nobody awaits any longer is not logged as an unhandled error."""

import asyncio
import contextlib

import pytest

from pullpush.concurrency import create_event_loop
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR


@pytest.mark.parametrize(("error_type", "is_logged"), [(ConnectionResetError, False), (ValueError, True)])
def test_unread_error_of_a_future_is_logged_unless_it_is_a_reset(caplog, error_type, is_logged):
    with contextlib.closing(create_event_loop()) as loop:
        loop.create_future().set_exception(error_type("unread error"))
    assert ("unread error" in caplog.text) == is_logged


def test_request_that_outlives_its_transport_is_unavailable(tmp_path):
    """`init` returns at the leader's answer, while it is still asking the standbys for their servers."""

    async def exchange_after_close(config):
        transport = Transport(config, OPERATOR)
        await transport.close()
        await transport.exchange_servers("coordinator-0")

    cluster = LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=1)
    with cluster, pytest.raises(UnavailableError, match="closed"):
        asyncio.run(exchange_after_close(cluster.config))
