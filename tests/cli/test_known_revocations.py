"""HANG-1301: the operator keeps the revocations that it hears of, and still reads `finish_by` from its file."""

from datetime import UTC, datetime

from msgspec.structs import replace

from pullpush.config import Config, RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.server_list import TaggedRevocation
from pullpush.transport.known_servers import KnownServers


def test_operator_stores_revocations_without_the_deadline(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=3) as cluster:
        config = cluster.config
    for host in ("worker-0", "worker-1"):
        known = KnownServers(config, "operator")
        fields = {"position": (0, 1), "servers": config.document.servers, "revocations": (TaggedRevocation(host, ""),)}
        known.learn_list(replace(known.server_list, **fields))
    run = replace(config.run, finish_by=datetime(2020, 1, 1, tzinfo=UTC))
    known = KnownServers(Config(replace(config.document, run=run), config.path), "operator")
    assert known.server_list.revoked_hosts == {"worker-0", "worker-1"}
    assert known.config.run.finish_by == run.finish_by
