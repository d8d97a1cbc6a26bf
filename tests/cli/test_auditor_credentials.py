"""The `[[auditors]]` entries, and which bundle gets which secret."""

import pytest
from msgspec.structs import replace

from pullpush.config import AuditorSpec, ClusterFile, Config, RunSettings, ServerSpec, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.launcher.deploy.bundles import list_bundles
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.transport.credentials import AUDIT_SECRET_FILE, Identity, create_tls_context, read_audit_secret
from tests.cli.commands import SCRIPT, run_pullpush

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


HOSTS = "--servers", "a=server-a", "--workers", "a=gpu-a", "--workers", "b=gpu-b", "--rounds", 3


def test_init_gives_auditors_the_rule_a_free_port_and_a_bundle(tmp_path):
    output = run_pullpush("init", tmp_path, *HOSTS, "--auditors", "a=server-a", "--auditors", "b=audit", "--", *SCRIPT)
    assert "pullpush auditor cluster.toml" in output.stdout
    config = Config.load(tmp_path / "bundles" / "audit" / "cluster.toml")
    assert config.algorithm.rule == "audited"
    assert [(spec.host, spec.port, spec.site) for spec in config.auditors.values()] == [
        ("server-a", 7405, "a"),
        ("audit", 7400, "b"),
    ]
    assert (config.credentials_directory / "auditor-auditor-1.pem").exists()
    template = tmp_path / "cluster.toml"  # Nothing shows that this run never started, and so convicted no host.
    arguments = "init", tmp_path / "next", "--template", template, "--", *SCRIPT
    assert "set run.revoked_workers = []" in run_pullpush(*arguments, expected_code=2).stderr
    template.write_text(template.read_text().replace("[run]\n", "[run]\nrevoked_workers = []\n"))
    run_pullpush(*arguments)
    assert Config.load(tmp_path / "next" / "cluster.toml").auditors == config.auditors


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--auditors", "a=audit"], 'no auditor can read the shards of site "b"'),
        (["--auditors", "all=gpu-b"], "cannot be trusted"),
        (["--auditors", "all=audit", "--auditors", "c=other"], "has no workers to audit"),
        (["--auditors", "all=audit", "--rule", "mean"], "uses no auditors"),
        (["--auditors", "all=server-a", "--set", "auditors.0.port=7400"], "already in use"),
        (["--rule", "audited"], "needs auditors"),
    ],
)
def test_init_refuses_auditors_that_cannot_work_and_writes_nothing(tmp_path, options, message):
    assert message in run_pullpush("init", tmp_path, *HOSTS, *options, "--", *SCRIPT, expected_code=2).stderr
    assert not list(tmp_path.iterdir())
