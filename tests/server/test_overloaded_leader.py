"""A leader whose event loop is busy with its workers is not a failed leader."""

import asyncio
import contextlib

import numpy as np
import pytest
from aiohttp import web

import pullpush
from harness.clusters import start_array_cluster
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity, create_tls_context
from pullpush.transport.handshakes import HandshakeQueue
from pullpush.transport.tls import TlsConnection

# One join occupies the event loop for as long as the handshakes of a large fleet do on starved cores.
SLOW_JOIN = """
import functools, os, time
os.sched_getaffinity = lambda pid: {0}
from pullpush.server.coordinator.service import Coordinator
block_once = functools.cache(lambda: time.sleep(4))
handle_join = Coordinator._handle_join
async def handle_slow_join(self, *arguments):
    reply = await handle_join(self, *arguments)
    block_once()
    return reply
Coordinator._handle_join = handle_slow_join
"""


def test_busy_leader_keeps_its_lease(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SLOW_JOIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    tensors = {"weight": np.zeros(4, np.float32)}
    run = RunSettings(rounds=20, local_steps=1, quorum=1)
    options = {"worker_count": 1000, "use_etcd": True, "algorithm": AlgorithmSettings(rule="mean")}
    with start_array_cluster(tmp_path / "run", tensors, run, **options) as cluster:
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.finish_round(1, 1.0)
        logs = [path.read_text() for path in cluster.log_directory.glob("coordinator-*.log")]
    assert sum(log.count("leading in epoch") for log in logs) == 1


class SlowHandshake(TlsConnection):
    def connection_made(self, transport):
        super().connection_made(transport)
        transport.pause_reading()
        asyncio.get_running_loop().call_later(0.4, transport.resume_reading)


@pytest.mark.parametrize("method", [Transport.request, Transport.subscribe])
def test_worker_connects_although_every_handshake_outlasts_the_first_timeout(tmp_path, monkeypatch, method):
    async def handle_request(request):
        response = web.WebSocketResponse(timeout=0.1) if request.method == "GET" else web.Response()
        await response.prepare(request)
        return response

    async def connect_with_retries(config):
        spec = config.servers["coordinator-0"]
        context = create_tls_context(config, Identity(spec.role, spec.name), is_server=True)
        handler = web.Server(handle_request)
        server = asyncio.get_running_loop().create_server(
            lambda: SlowHandshake(context, handler, HandshakeQueue()), spec.host, spec.port
        )
        async with await server, contextlib.AsyncExitStack() as stack:
            transport = Transport(config, Identity("worker", "0"))
            stack.push_async_callback(transport.close)
            for _ in range(10):
                with contextlib.suppress(UnavailableError):
                    async with method(transport, spec.name, "/"):
                        return True
        return False

    monkeypatch.setattr("pullpush.transport.client.CONNECT_TIMEOUT_SECONDS", 0.1)
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=1) as cluster:
        assert asyncio.run(connect_with_retries(cluster.config))
