"""The `[[auditors]]` entries, and which bundle gets which secret."""

import pytest
from msgspec.structs import replace

from pullpush.config import AuditorSpec, ClusterFile, Config, RunSettings, ServerSpec, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.launcher.deploy.bundles import list_bundles
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.transport.credentials import AUDIT_SECRET_FILE, Identity, create_tls_context, read_audit_secret

AUDITOR = AuditorSpec(name="auditor-0", host="audit", port=7400)


def create_config(directory, *auditors):
    roles = "coordinator", "aggregator", "replica"
    servers = [ServerSpec(name=role, role=role, site="a", host=role, port=7400) for role in roles]
    servers.append(ServerSpec(name="etcd", role="etcd", site="a", host="replica", port=7401, peer_port=7402))
    workers = (WorkerGroup(host="gpu", site="a", count=2),)
    document = ClusterFile(run=RunSettings(rounds=1), servers=tuple(servers), workers=workers, auditors=auditors)
    return Config(document, directory / "cluster.toml")


def test_only_coordinators_get_the_audit_secret_and_no_worker_the_sketch_seed(tmp_path):
    bundles = list_bundles(create_config(tmp_path, AUDITOR))

    def list_hosts(file_name):
        return {bundle.host for bundle in bundles if file_name in bundle.credential_names}

    assert list_hosts(AUDIT_SECRET_FILE) == {"coordinator"}
    assert list_hosts("sketch.seed") == {"aggregator", "audit"}
    assert list_hosts("auditor-auditor-0.pem") == {"audit"}


@pytest.mark.parametrize(
    ("changes", "message"),
    [({"name": "b", "host": "0.0.0.0"}, r"auditors\[1\].host"), ({"port": 7401}, "that of another auditor")],
)
def test_invalid_auditor_is_refused(tmp_path, changes, message):
    with pytest.raises(ConfigError, match=message):
        create_config(tmp_path, AUDITOR, replace(AUDITOR, **changes))


def test_local_cluster_certifies_its_auditors_and_detects_a_truncated_secret(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=2, auditor_count=2) as cluster:
        config = Config.load(cluster.config.path)
    assert list(config.auditors) == ["auditor-0", "auditor-1"]
    create_tls_context(config, Identity("auditor", "auditor-1"), is_server=True)
    assert len(read_audit_secret(config)) == 32
    path = config.credentials_directory / AUDIT_SECRET_FILE
    path.write_bytes(path.read_bytes()[:40])
    with pytest.raises(ConfigError, match="is damaged"):
        read_audit_secret(config)
