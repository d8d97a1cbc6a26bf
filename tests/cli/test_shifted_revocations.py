"""An edit of `[[workers]]` does not move a run's revocations to other machines."""

import json
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.launcher.deploy.revocations import find_run_worker_count
from pullpush.transport.credentials import record_revocations
from tests.cli.commands import reserve_port_range
from tests.inspection.commands import run_command

TENSORS = {"weight": np.zeros(4, np.float32)}
HOSTS = ["first", "hostile", "third", "fourth"]


def set_worker_hosts(path, hosts):
    document = Config.load(path).document
    workers = tuple(WorkerGroup(host=host, site=document.workers[0].site) for host in hosts)
    replace(document, workers=workers).save(path)


def create_next_run(tmp_path, template, name="next"):
    pullpush.save_model(tmp_path / "start.safetensors", TENSORS)
    run_command("init", tmp_path / name, "--template", template, "--initial-model", tmp_path / "start.safetensors")
    return {path.parents[1].name for path in (tmp_path / name).glob("bundles/*/credentials/worker-*")}


@pytest.fixture
def template(tmp_path):
    path = tmp_path / "night" / "cluster.toml"
    pullpush.save_model(tmp_path / "start.safetensors", TENSORS)
    options = ["--servers", "a=127.0.0.1", "--workers", f"a={','.join(HOSTS)}", "--rounds", 3, "--quorum", 1]
    with reserve_port_range() as port:
        run_command("init", path, *options, "--first-port", port, "--initial-model", tmp_path / "start.safetensors")
        yield path


@pytest.mark.parametrize("source", ["credentials", "summary"])
@pytest.mark.parametrize("hosts", [HOSTS[1:], [*HOSTS[1:], "new"], ["new", *HOSTS]])
def test_edit_that_shifts_a_stored_revocation_is_refused(tmp_path, template, source, hosts):
    if source == "credentials":
        record_revocations(Config.load(template), [1])
    else:
        template.with_name("summary.json").write_text('{"revoked": [1]}')
    set_worker_hosts(template, hosts)
    with pytest.raises(ConfigError, match="undo the edit"):
        run_command("init", template)
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, template)
    set_worker_hosts(template, ["renamed", "hostile", "third"])
    run_command("init", template)
    assert create_next_run(tmp_path, template) == {"renamed", "third"}


def test_template_whose_revoked_workers_key_was_shifted_is_refused(tmp_path, template):
    record_revocations(Config.load(template), [1])
    create_next_run(tmp_path, template)
    set_worker_hosts(tmp_path / "next" / "cluster.toml", HOSTS[1:])
    with pytest.raises(ConfigError, match=r"set it to \[0\]"):
        create_next_run(tmp_path, tmp_path / "next" / "cluster.toml", "last")


def test_template_without_bundles_is_compared_with_its_summary(tmp_path, template):
    template.with_name("summary.json").write_text(json.dumps({"workers": 4, "revoked": [1]}))
    shutil.rmtree(template.with_name("bundles"))
    set_worker_hosts(template, HOSTS[1:])
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, template)


UNRECORDED_HOSTS = pytest.mark.xfail(strict=True, reason="SECURITY-12: an archive's records do not name the hosts")


@pytest.mark.parametrize("hosts", [HOSTS[1:], pytest.param([*HOSTS[1:], "new"], marks=UNRECORDED_HOSTS)])
def test_edited_cluster_file_of_an_archive_is_refused(tmp_path, hosts):
    run = RunSettings(rounds=3, quorum=1)
    with (
        start_array_cluster(tmp_path / "night", TENSORS, run, worker_count=4) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        client.get_head()
        record_revocations(cluster.config, [1])
        client.archive(tmp_path / "archive")
    path = tmp_path / "archive" / "cluster.toml"
    set_worker_hosts(path, HOSTS)
    assert create_next_run(tmp_path, path, "control") == {"first", "third", "fourth"}
    set_worker_hosts(path, hosts)
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, path)


UNKNOWN_WORKER_COUNT = pytest.mark.xfail(strict=True, reason="SECURITY-13: no summary, archive or server has the count")


@pytest.mark.parametrize("revoked_index", [0, 1])
@pytest.mark.parametrize("missing", [None, "bundle", pytest.param("summary", marks=UNKNOWN_WORKER_COUNT)])
def test_bundles_that_the_run_ignored_do_not_define_its_indices(tmp_path, template, revoked_index, missing):
    set_worker_hosts(template, HOSTS[1:])
    run_command("init", template)
    record_revocations(Config.load(template), [revoked_index])
    if missing != "summary":
        template.with_name("summary.json").write_text(json.dumps({"workers": 4, "revoked": [revoked_index]}))
    if missing == "bundle":
        shutil.rmtree(template.with_name("bundles") / HOSTS[0])
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, template)
    set_worker_hosts(template, HOSTS)
    assert create_next_run(tmp_path, template) == set(HOSTS) - {HOSTS[revoked_index]}
    run_command("init", template)


def test_worker_count_is_read_from_the_servers_without_a_summary(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=3, quorum=1), worker_count=4) as cluster:
        with pullpush.Client(cluster.config.path) as client:
            client.get_head()
        assert find_run_worker_count(cluster.config) == 4


@pytest.mark.parametrize("remaining_index", [1, 2])
def test_readmission_together_with_a_shift_is_refused(template, remaining_index):
    def init_with_revocations(*indices):
        document = Config.load(template).document
        replace(document, run=replace(document.run, revoked_workers=indices)).save(template)
        run_command("init", template)

    init_with_revocations(1, 2)
    set_worker_hosts(template, HOSTS[1:])
    with pytest.raises(ConfigError, match=r"set it to \[0, 1\]"):
        init_with_revocations(remaining_index)
    init_with_revocations(0, 1)
    init_with_revocations(remaining_index - 1)
