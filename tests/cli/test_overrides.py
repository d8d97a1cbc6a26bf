"""`--set`, and `init --template` with other workers."""

import msgspec
import numpy as np
import pytest

from pullpush import save_model
from pullpush.client import Client
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.launcher.overrides import apply_overrides, parse_overrides
from pullpush.launcher.topology import plan_servers
from tests.cli.commands import SCRIPT, reserve_port_range, run_pullpush
from tests.inspection.commands import run_command

DOCUMENT = ClusterFile(
    run=RunSettings(rounds=5, quorum=2),
    servers=plan_servers({"a": ["127.0.0.1"]}, False, lambda _: 7400),
    workers=(WorkerGroup(host="gpu-1", site="a", count=2), WorkerGroup(host="gpu-2", site="a")),
)


@pytest.fixture
def first_port():
    """`init --template` asks the template's servers for revocations, so their ports must be this test's own."""
    with reserve_port_range() as port:
        yield port


def apply_texts(*texts):
    return apply_overrides(DOCUMENT, parse_overrides(texts))


def test_values_of_every_type_and_table():
    document = apply_texts(
        "run.quorum=",
        "run.finish_by = 2030-01-31T06:00:00+01:00",
        "algorithm.push=1e-1",
        "algorithm.rule=mean",
        "algorithm.batch_norm='local'",
        "gate.mode=required",
        "servers.*.listen_host=0.0.0.0",
        "workers[0].shard_sizes=[900, 300]",
        "workers.1.site=7",
    )
    assert (document.run.quorum, document.run.finish_by.hour, document.gate.mode) == (None, 6, "required")
    assert (document.algorithm.push, document.algorithm.rule, document.algorithm.batch_norm) == (0.1, "mean", "local")
    assert {server.listen_host for server in document.servers} == {"0.0.0.0"}
    assert (document.workers[0].shard_sizes, document.workers[1].site) == ((900, 300), "7")


def test_every_key_can_be_set_to_its_own_value():
    content = msgspec.to_builtins(DOCUMENT)
    tables = {"run": content["run"], "algorithm": content["algorithm"], "servers.0": content["servers"][0]}
    texts = [f"{name}.{key}={'' if value is None else value}" for name in tables for key, value in tables[name].items()]
    assert apply_texts(*texts) == DOCUMENT


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ("push=0.1", "expected TABLE.KEY=VALUE"),
        ("algorithm.push", "expected TABLE.KEY=VALUE"),
        ("algorithm.psuh=0.1", "did you mean `push`"),
        ("algorithm.psuh=", "has no key `psuh`"),
        ("algorithm.push=0,1", "write 0.5, 1000"),
        ("algorithm.push=nan", "algorithm.push"),
        ("run.rounds=ten", "expected a number"),
        ("run.rounds=", "missing required field `rounds`"),
        ("run.rounds=1\nquorum=1", "run.rounds"),
        ("workers.2.count=1", "are 0 to 1"),
        ("gate.mode=on", "use one of auto, required, off"),
    ],
)
def test_bad_value_names_its_cause(text, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        apply_texts(text)


def test_two_values_for_one_key_are_refused():
    with pytest.raises(ConfigError, match="two values"):
        apply_texts("run.quorum=1", "run.quorum=2")


def test_run_trains_with_the_keys_and_resumes_only_with_the_same_fixed_ones(tmp_path):
    def run_with(*texts, expected_code=0):
        options = ["--rounds=2", "--no-etcd", "--output-directory", tmp_path / "run"]
        settings = [f"--set={text}" for text in ("workers.0.count=1", *texts)]
        return run_pullpush("run", *options, *settings, "--", *SCRIPT, expected_code=expected_code).stderr

    (tmp_path / "mine").write_text("precious")
    assert "a new run would write to it" in run_with("run.initial_model=../mine", expected_code=2)
    run_with("algorithm.push=0.125")
    with Client(tmp_path / "run" / "cluster.toml") as client:
        assert client.get_manifest().settings["algorithm.push"] == 0.125
    assert "--set algorithm.push = '0.125', not '0.2'" in run_with("algorithm.push=0.2", expected_code=2)
    required = ["gate.mode=required", "gate.timeout_seconds=0"]
    assert "no round has been evaluated" in run_with("algorithm.push=0.125", *required, expected_code=9)


def test_template_with_other_workers_keeps_revocations_and_shards_with_their_machines(tmp_path, first_port):
    def create_run(name, *options):
        run_command("init", tmp_path / name, *options, "--initial-model", tmp_path / "start.safetensors")
        return Config.load(tmp_path / name / "cluster.toml")

    save_model(tmp_path / "start.safetensors", {"weight": np.ones(3, np.float32)})
    hosts = [
        "--servers=a=127.0.0.1",
        "--workers=a=gpu-1,gpu-2,gpu-3",
        "--workers-per-host=2",
        f"--first-port={first_port}",
    ]
    settings = ["run.revoked_workers=[3]", "workers.*.shard_sizes=[1, 2]", "workers.2.shard_sizes=[5, 6]"]
    first = create_run("first", *hosts, "--rounds=2", "--quorum=5", *(f"--set={text}" for text in settings))
    fewer = create_run("fewer", "--template", first.path, "--workers=a=gpu-2,gpu-3")
    assert (fewer.revoked_workers, fewer.shard_sizes, fewer.run.quorum) == ({1}, [1, 2, 5, 6], None)
    more = create_run("more", "--template", first.path, "--workers-per-host=3")
    assert (more.revoked_workers, more.shard_sizes, more.servers) == ({4}, [1] * 9, first.servers)
    assert not list((tmp_path / "more").rglob("worker-4.pem"))
    with pytest.raises(ConfigError, match="would name other machines"):
        create_run("shifted", "--template", first.path, "--set=workers.0.count=1")
