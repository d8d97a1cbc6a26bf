"""A leader whose event loop is busy with its workers is not a failed leader."""

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings

# One join occupies the event loop for as long as the handshakes of a large fleet do on starved cores.
SLOW_JOIN = """
import functools, time
from pullpush.server.coordinator.service import Coordinator
block_once = functools.cache(lambda: time.sleep(4))
handle_join = Coordinator._handle_join
async def handle_slow_join(self, *arguments):
    reply = await handle_join(self, *arguments)
    block_once()
    return reply
Coordinator._handle_join = handle_slow_join
"""


@pytest.mark.xfail(raises=AssertionError, reason="HANG-20: the event loop that serves the workers renews the lease")
def test_busy_leader_keeps_its_lease(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SLOW_JOIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    tensors = {"weight": np.zeros(4, np.float32)}
    with start_array_cluster(
        tmp_path / "run", tensors, RunSettings(rounds=20, local_steps=1), use_etcd=True
    ) as cluster:
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.finish_round(1, 1.0)
        logs = [path.read_text() for path in cluster.log_directory.glob("coordinator-*.log")]
    assert sum(log.count("leading in epoch") for log in logs) == 1
