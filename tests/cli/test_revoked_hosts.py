"""Revocations name hosts, and follow the run into its archive, its templates and the copies of its file."""

import json
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings, WorkerGroup
from pullpush.errors import ConfigError, RunFailedError
from pullpush.inspection.summary import write_run_outputs
from pullpush.revocation_files import append_revoked_hosts, record_revocations
from tests.cli.commands import reserve_port_range, run_pullpush, start_pullpush
from tests.inspection.commands import run_command

TENSORS = {"weight": np.zeros(4, np.float32)}
HOSTS = ["first", "hostile", "third", "fourth"]


def set_worker_hosts(path, hosts):
    document = Config.load(path).document
    workers = tuple(WorkerGroup(host=host, site=document.workers[0].site) for host in hosts)
    replace(document, workers=workers).save(path)


def create_next_run(tmp_path, template, name="next"):
    tmp_path.mkdir(exist_ok=True)
    pullpush.save_model(tmp_path / "start.safetensors", TENSORS)
    run_command("init", tmp_path / name, "--template", template, "--initial-model", tmp_path / "start.safetensors")
    return {path.parents[1].name for path in (tmp_path / name).glob("bundles/*/credentials/host-*.pem")}


@pytest.fixture
def template(tmp_path):
    path = tmp_path / "night" / "cluster.toml"
    pullpush.save_model(tmp_path / "start.safetensors", TENSORS)
    options = ["--servers", "a=127.0.0.1", "--workers", f"a={','.join(HOSTS)}", "--rounds", 3, "--quorum", 1]
    with reserve_port_range() as port:
        run_command("init", path, *options, "--first-port", port, "--initial-model", tmp_path / "start.safetensors")
        yield path


@pytest.mark.parametrize("source", ["file", "credentials", "summary"])
@pytest.mark.parametrize("hosts", [HOSTS[1:], [*HOSTS[1:], "new"], ["new", *HOSTS], HOSTS[::-1]])
def test_edit_of_a_template_moves_no_revocation(tmp_path, template, source, hosts):
    """SECURITY-11, SECURITY-12"""
    original = template.read_text()
    if source == "summary":
        template.with_name("summary.json").write_text('{"revoked": [1], "revoked_hosts": ["hostile"]}')
    else:
        record_revocations(Config.load(template), ["hostile"])
    if source == "file":
        template = shutil.copy(template, tmp_path / "copy.toml")
    else:
        template.write_text(original)
    set_worker_hosts(template, hosts)
    assert create_next_run(tmp_path / "runs", template) == set(hosts) - {"hostile"}


def test_revoked_host_stays_out_of_later_runs_that_drop_and_list_it_again(tmp_path, template):
    record_revocations(Config.load(template), ["hostile"])
    create_next_run(tmp_path, template)
    set_worker_hosts(tmp_path / "next" / "cluster.toml", ["first"])
    create_next_run(tmp_path, tmp_path / "next" / "cluster.toml", "third")
    set_worker_hosts(tmp_path / "third" / "cluster.toml", HOSTS)
    assert create_next_run(tmp_path, tmp_path / "third" / "cluster.toml", "last") == {"first", "third", "fourth"}


def test_shift_after_an_incomplete_init_moves_no_revocation(tmp_path, template):
    """SECURITY-35"""
    record_revocations(Config.load(template), ["hostile"])
    path = tmp_path / "next" / "cluster.toml"
    with pytest.raises(ConfigError, match="is missing"):
        run_command("init", path, "--template", template)
    set_worker_hosts(path, HOSTS[1:])
    run_command("init", path, "--initial-model", tmp_path / "start.safetensors")
    assert {bundle.name for bundle in path.parent.glob("bundles/*")} == {"127.0.0.1", "third", "fourth"}


@pytest.mark.parametrize("ending", ["", "\n", "\r\n", "  # the last line"])
def test_revocation_is_appended_to_the_file_as_the_operator_saved_it(template, ending):
    content = b"\xef\xbb\xbf# tonight\r\n" + template.read_bytes().rstrip() + ending.encode()
    template.write_bytes(content)
    for hosts in (["hostile"], ["hostile", "::1"]):
        append_revoked_hosts(template, hosts)
    assert template.read_bytes().startswith(content)
    assert [entry.host for entry in Config.load(template).document.revoked] == ["hostile", "::1"]


def test_new_run_without_enough_admitted_workers_is_refused(tmp_path, template):
    record_revocations(Config.load(template), HOSTS)
    with pytest.raises(ConfigError, match="leave 0 workers for a quorum of 1"):
        create_next_run(tmp_path, template)
    assert not (tmp_path / "next").exists()


@pytest.mark.parametrize("command", ["archive", "wait"])
def test_revocation_from_another_machine_outlasts_the_servers(tmp_path, command):
    """SECURITY-36"""
    run = RunSettings(rounds=50, quorum=1, deadline_seconds=0.1)
    with start_array_cluster(tmp_path / "night", TENSORS, run, worker_count=2) as cluster:
        path = cluster.config.path
        second = shutil.copytree(path.parent, tmp_path / "second", ignore=shutil.ignore_patterns("data"))
        with pullpush.Client(second / "cluster.toml", timeout_seconds=180) as client:
            client.revoke(1)
        if command == "archive":
            run_command("archive", path, tmp_path / "archive")
        else:
            with pytest.raises(RunFailedError), pullpush.ArrayWorker(TENSORS, path, index=0) as worker:
                while worker.begin_round():
                    worker.parameters[:] = np.nan
                    worker.finish_round(500, 1.0)
            with pytest.raises(RunFailedError):
                run_command("wait", path)
    shutil.rmtree(path.with_name("data"))  # As if the servers ran on other hosts.
    create_next_run(tmp_path, path)
    assert Config.load(tmp_path / "next" / "cluster.toml").revoked_hosts == {"worker-1"}


def test_summary_lists_a_revocation_after_the_last_round(tmp_path):
    """WRONG-225"""
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=3, quorum=1), worker_count=2) as cluster,
        pullpush.Client(cluster.config.path, timeout_seconds=180) as client,
    ):
        client.revoke(1)
        assert write_run_outputs(client, tmp_path, {})["revoked"] == [1]


def test_unreadable_replica_directory_is_skipped_while_a_majority_has_the_revocations(tmp_path):
    """WRONG-225"""
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=3, quorum=1), worker_count=2) as cluster,
        pullpush.Client(cluster.config.path, timeout_seconds=180) as client,
    ):
        client.revoke(1)
        paths = [cluster.config.get_data_directory(f"replica-{index}") / "archive.json" for index in range(2)]
        for path in paths:
            path.mkdir()  # Reading it fails for root too.
        assert write_run_outputs(client, tmp_path, {})["revoked"] == [1]
        client.archive(tmp_path / "archive")
        cluster.stop()
        with pytest.raises((OSError, pullpush.IntegrityError)):
            client.get_revoked_workers()
        paths[0].rmdir()
        assert client.get_revoked_workers() == {1}


def test_edited_cluster_file_of_an_archive_keeps_its_revocations(tmp_path, template):
    """SECURITY-12"""
    with (
        start_pullpush("server", template, "--host", "127.0.0.1"),
        pullpush.Client(template, timeout_seconds=180) as client,
    ):
        assert client.revoke(1) == {"hostile": [1]}
        client.archive(tmp_path / "first-archive")
        run_pullpush("stop", template, "--host", "127.0.0.1")
    run_command("archive", tmp_path / "first-archive", tmp_path / "archive")
    path = tmp_path / "archive" / "cluster.toml"
    assert Config.load(path).revoked_hosts == {"hostile"}
    replace(Config.load(path).document, revoked=()).save(path)
    set_worker_hosts(path, HOSTS[::-1])
    for archived_path in path.parent.iterdir():
        os.utime(archived_path, (0, 0))
    assert create_next_run(tmp_path, path) == {"first", "third", "fourth"}


def test_bundle_is_no_template(tmp_path, template):
    """SECURITY-15. A bundle has no source of the run's revocations."""
    record_revocations(Config.load(template), ["hostile"])
    with pytest.raises(ConfigError, match="is a bundle's"):
        create_next_run(tmp_path, template.with_name("bundles") / "127.0.0.1" / "cluster.toml")


def test_bundle_without_a_host_file_is_no_template(tmp_path, template):
    """SECURITY-15. Release 0.1.0 wrote no `host.name`. A host with only etcd has the operator's certificate."""
    document = Config.load(template).document
    port = document.servers[0].port
    member = replace(document.servers[0], name="etcd-0", role="etcd", host="127.0.0.2", peer_port=port + 1)
    replace(document, servers=(*document.servers, member)).save(template)
    run_command("init", template)
    record_revocations(Config.load(template), ["hostile"])
    for host in ("127.0.0.1", "127.0.0.2", "first"):
        bundle = template.with_name("bundles") / host
        (bundle / "credentials" / "host.name").unlink()
        with pytest.raises(ConfigError, match="is a bundle's"):
            create_next_run(tmp_path, bundle / "cluster.toml")
    for path in template.parent.glob("credentials/*.key"):  # An operator may keep the signing keys elsewhere.
        path.unlink()
    assert create_next_run(tmp_path, template) == {"first", "third", "fourth"}


def test_operator_directory_that_received_a_bundle_is_a_template(tmp_path, template):
    """HANG-131"""
    record_revocations(Config.load(template), ["hostile"])
    shutil.copytree(template.with_name("bundles") / "127.0.0.1", template.parent, dirs_exist_ok=True)
    assert create_next_run(tmp_path, template) == {"first", "third", "fourth"}


@pytest.mark.parametrize("is_run_file_a_link", [False, True])
def test_symbolic_link_as_a_template_keeps_the_revocations(tmp_path, template, is_run_file_a_link):
    """SECURITY-16"""
    record_revocations(Config.load(template), ["hostile"])
    if is_run_file_a_link:
        template.symlink_to(template.rename(tmp_path / "shared.toml"))
    (tmp_path / "latest.toml").symlink_to("night/cluster.toml")
    assert create_next_run(tmp_path, tmp_path / "latest.toml") == {"first", "third", "fourth"}


def store_earlier_revocation(template, fact):
    """Leaves what a release up to 0.2.3 did after `revoke 1`, with one of the facts that show the host."""
    credentials = template.with_name("credentials")
    (credentials / "worker-1.revoked").touch()
    if fact == "version":
        shutil.copy(template, credentials / "cluster-file-version-1.toml")
    if fact == "bundle":
        (template.with_name("bundles") / "hostile" / "credentials" / "worker-1.pem").touch()


@pytest.mark.parametrize("fact", ["version", "bundle"])
def test_index_that_an_earlier_release_revoked_becomes_its_host(tmp_path, template, fact):
    store_earlier_revocation(template, fact)
    assert create_next_run(tmp_path, template) == {"first", "third", "fourth"}
    run_command("init", template)
    shutil.rmtree(template.with_name("bundles"))
    assert create_next_run(tmp_path, template, "after-init") == {"first", "third", "fourth"}


@pytest.mark.parametrize("fact", ["version", "bundle"])
def test_earlier_revocation_in_an_edited_file_needs_its_host_named(tmp_path, template, fact):
    store_earlier_revocation(template, fact)
    set_worker_hosts(template, HOSTS[1:])
    with pytest.raises(ConfigError, match="was on hostile or on third"):
        create_next_run(tmp_path, template)
    with pytest.raises(ConfigError, match="undo that edit"):
        run_command("init", template)
    append_revoked_hosts(template, ["hostile"])
    assert create_next_run(tmp_path, template) == {"third", "fourth"}


def test_shift_of_the_revoked_workers_key_is_refused(tmp_path, template):
    """SECURITY-11"""
    template.write_text(template.read_text().replace("[run]", "[run]\nrevoked_workers = [1]"))
    assert create_next_run(tmp_path, template) == {"first", "third", "fourth"}
    run_command("init", template)
    set_worker_hosts(template, HOSTS[1:])
    with pytest.raises(ConfigError, match="was on host hostile, and is on host third now"):
        run_command("init", template)
    set_worker_hosts(template, HOSTS)
    template.write_text(template.read_text().replace("    1,\n", ""))
    run_command("init", template)
    assert create_next_run(tmp_path, template, "readmitted") == set(HOSTS)


def test_version_in_the_credentials_directory_is_no_template(tmp_path, template):
    """SECURITY-16"""
    store_earlier_revocation(template, "version")
    with pytest.raises(ConfigError, match="is in a credentials directory"):
        create_next_run(tmp_path, template.with_name("credentials") / "cluster-file-version-1.toml")


def test_earlier_archive_that_names_no_host_needs_it_named(tmp_path):
    """SECURITY-12. Nothing shows whether its cluster file was edited, so the operator must state the host."""
    archive = shutil.copytree(Path(__file__).parents[1] / "inspection" / "stored_run", tmp_path / "archive")
    with pullpush.Client(archive) as client:
        head = client.get_head()
    index = {"round": head.round, "model_hash": head.commit.model_hash, "revoked": [1]}
    (archive / "archive.json").write_text(json.dumps(index))
    path = archive / "cluster.toml"
    document = Config.load(path).document
    replace(document, run=replace(document.run, quorum=1)).save(path)
    set_worker_hosts(path, HOSTS)
    with pytest.raises(ConfigError, match=r'did not store its host.*host = "hostile"'):
        create_next_run(tmp_path, path)
    append_revoked_hosts(path, ["hostile"])
    assert create_next_run(tmp_path, path) == {"first", "third", "fourth"}
