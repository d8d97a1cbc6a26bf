"""An edit of `[[workers]]` does not move a run's revocations to other machines."""

import json
import os
import re
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings, WorkerGroup
from pullpush.errors import ConfigError, RunFailedError
from pullpush.inspection.summary import write_run_outputs
from pullpush.launcher.deploy.revocations import find_first_revision, find_run_worker_count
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


def test_shift_after_an_incomplete_init_is_refused(tmp_path, template):
    """SECURITY-35"""
    record_revocations(Config.load(template), [1])
    path = tmp_path / "next" / "cluster.toml"
    with pytest.raises(ConfigError, match="is missing"):
        run_command("init", path, "--template", template)
    set_worker_hosts(path, HOSTS[1:])
    with pytest.raises(ConfigError, match=r"set it to \[0\]"):
        run_command("init", path, "--initial-model", tmp_path / "start.safetensors")
    document = Config.load(path).document
    replace(document, run=replace(document.run, revoked_workers=(0,))).save(path)
    run_command("init", path, "--initial-model", tmp_path / "start.safetensors")
    assert {bundle.name for bundle in path.parent.glob("bundles/*")} == {"127.0.0.1", "third", "fourth"}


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
    assert Config.load(tmp_path / "next" / "cluster.toml").revoked_workers == {1}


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


def test_template_without_bundles_is_compared_with_its_summary(tmp_path, template):
    template.with_name("summary.json").write_text(json.dumps({"workers": 4, "revoked": [1]}))
    shutil.rmtree(template.with_name("bundles"))
    set_worker_hosts(template, HOSTS[1:])
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, template)


@pytest.mark.parametrize("is_earlier_release", [False, True])
@pytest.mark.parametrize("hosts", [HOSTS[1:], [*HOSTS[1:], "new"]])
def test_edited_cluster_file_of_an_archive_is_refused(tmp_path, hosts, is_earlier_release):
    with start_array_cluster(tmp_path / "night", TENSORS, RunSettings(rounds=3, quorum=1), worker_count=4) as cluster:
        set_worker_hosts(cluster.config.path, HOSTS)
        with pullpush.Client(cluster.config.path) as client:
            client.get_head()
            record_revocations(cluster.config, [1])
            client.archive(tmp_path / "first-archive")
    run_command("archive", tmp_path / "first-archive", tmp_path / "archive")
    if is_earlier_release:
        (tmp_path / "archive" / "cluster-file-version-0.toml").unlink()
    path = tmp_path / "archive" / "cluster.toml"
    assert create_next_run(tmp_path, path, "control") == {"first", "third", "fourth"}
    set_worker_hosts(path, hosts)
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, path)
    set_worker_hosts(path, HOSTS)
    if is_earlier_release:
        shutil.copy(path, path.with_name("cluster-file-version-0.toml"))
    assert create_next_run(tmp_path, path) == {"first", "third", "fourth"}


@pytest.mark.parametrize("revoked_index", [0, 1])
@pytest.mark.parametrize("missing", [None, "bundle", "summary"])
def test_bundles_that_the_run_ignored_do_not_define_its_indices(tmp_path, template, revoked_index, missing):
    set_worker_hosts(template, HOSTS[1:])
    run_command("init", template)
    record_revocations(Config.load(template), [revoked_index])
    if missing != "summary":
        template.with_name("summary.json").write_text(json.dumps({"workers": 4, "revoked": [revoked_index]}))
    if missing == "bundle":
        shutil.rmtree(template.with_name("bundles") / HOSTS[0])
    suspect_indices = [revoked_index, revoked_index + 1]  # The hosts may have restarted with the second bundles.
    expected = set(HOSTS) - {HOSTS[index] for index in suspect_indices}
    if (missing, revoked_index) == ("summary", 0):  # The other suspect has left the file.
        assert create_next_run(tmp_path, template) == expected
        return
    if missing == "summary":
        suspect_indices = [index - 1 for index in suspect_indices]
        expected.remove(HOSTS[0])
    else:
        with pytest.raises(ConfigError, match="undo the edit"):
            create_next_run(tmp_path, template)
        set_worker_hosts(template, HOSTS)
        run_command("init", template)
    setting = f"revoked_workers = {suspect_indices}"
    with pytest.raises(ConfigError, match=re.escape(setting)):
        create_next_run(tmp_path, template)
    template.write_text(template.read_text().replace("[run]", f"[run]\n{setting}"))
    assert create_next_run(tmp_path, template) == expected


def test_started_run_keeps_the_indices_of_its_hosts(template):
    template.with_name("summary.json").write_text(json.dumps({"workers": 4, "revoked": []}))
    set_worker_hosts(template, [*HOSTS[1:], "new"])
    with pytest.raises(ConfigError, match="host hostile cannot change from worker 1 to worker 0"):
        run_command("init", template)
    set_worker_hosts(template, ["new", "hostile", "third", "third", "hostile"])
    run_command("init", template)


def test_shift_is_ambiguous_only_after_the_revision_of_round_0(tmp_path, template):
    def write_summary(first_revision):
        summary = {"workers": 4, "revoked": [1], "first_revision": first_revision}
        template.with_name("summary.json").write_text(json.dumps(summary))

    set_worker_hosts(template, [*HOSTS[1:], "new"])
    run_command("init", template)
    shutil.rmtree(template.with_name("bundles"))
    write_summary(1)
    with pytest.raises(ConfigError, match="may also mean host hostile"):
        create_next_run(tmp_path, template)
    write_summary(2)
    assert create_next_run(tmp_path, template) == {"hostile", "fourth", "new"}


def test_worker_count_is_read_from_the_servers_without_a_summary(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=3, quorum=1, revision=7), worker_count=4) as cluster:
        with pullpush.Client(cluster.config.path) as client:
            client.get_head()
            assert find_run_worker_count(cluster.config) == 4
            assert find_first_revision(cluster.config) == 7
            write_run_outputs(client, tmp_path, {})
        assert find_first_revision(cluster.config) == 7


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


def test_bundle_is_no_template(tmp_path, template):
    """SECURITY-15. A bundle has no source of the run's revocations."""
    record_revocations(Config.load(template), [1])
    with pytest.raises(ConfigError, match="is a bundle's"):
        create_next_run(tmp_path, template.with_name("bundles") / "127.0.0.1" / "cluster.toml")


def test_bundle_without_a_host_file_is_no_template(tmp_path, template):
    """SECURITY-15. Release 0.1.0 wrote no `host.name`. A host with only etcd has the operator's certificate."""
    document = Config.load(template).document
    port = document.servers[0].port
    member = replace(document.servers[0], name="etcd-0", role="etcd", host="127.0.0.2", peer_port=port + 1)
    replace(document, servers=(*document.servers, member)).save(template)
    run_command("init", template)
    record_revocations(Config.load(template), [1])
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
    record_revocations(Config.load(template), [1])
    shutil.copytree(template.with_name("bundles") / "127.0.0.1", template.parent, dirs_exist_ok=True)
    assert create_next_run(tmp_path, template) == {"first", "third", "fourth"}


@pytest.mark.parametrize("is_run_file_a_link", [False, True])
def test_symbolic_link_as_a_template_keeps_the_revocations(tmp_path, template, is_run_file_a_link):
    """SECURITY-16"""
    record_revocations(Config.load(template), [1])
    if is_run_file_a_link:
        template.symlink_to(template.rename(tmp_path / "shared.toml"))
    (tmp_path / "latest.toml").symlink_to("night/cluster.toml")
    assert create_next_run(tmp_path, tmp_path / "latest.toml") == {"first", "third", "fourth"}


def test_version_in_the_credentials_directory_is_no_template(tmp_path, template):
    """SECURITY-16"""
    with pytest.raises(ConfigError, match="is in a credentials directory"):
        create_next_run(tmp_path, template.with_name("credentials") / "cluster-file-version-1.toml")


@pytest.fixture
def unversioned_archive(tmp_path):
    """As an earlier release wrote it, with worker 1 revoked."""
    directory = tmp_path / "archive"
    run = RunSettings(rounds=1, quorum=1, revoked_workers=(1,))
    with (
        start_array_cluster(tmp_path / "run", TENSORS, run, worker_count=4) as cluster,
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
    ):
        worker.begin_round()
        worker.finish_round(500, 1.0)
        run_command("archive", cluster.config.path, directory)
    (directory / "cluster-file-version-0.toml").unlink()
    return directory


def test_archive_whose_cluster_file_was_written_last_is_not_taken_for_modified(tmp_path, unversioned_archive):
    """Revision 0028d99 wrote no index, and copied the cluster file after the timings."""
    (unversioned_archive / "archive.json").unlink()
    written_at = (unversioned_archive / "timings.jsonl").stat().st_mtime + 0.01
    os.utime(unversioned_archive / "cluster.toml", (written_at, written_at))
    create_next_run(tmp_path, unversioned_archive / "cluster.toml")
    assert Config.load(tmp_path / "next" / "cluster.toml").revoked_workers == {1}


def test_copy_of_an_edited_archive_is_no_template(tmp_path, unversioned_archive):
    run_command("archive", unversioned_archive, tmp_path / "copy")
    create_next_run(tmp_path, tmp_path / "copy" / "cluster.toml", "control")
    set_worker_hosts(unversioned_archive / "cluster.toml", HOSTS)
    run_command("archive", unversioned_archive, tmp_path / "copy")
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, tmp_path / "copy" / "cluster.toml")


def test_archive_whose_sites_differ_from_its_records_is_no_template(tmp_path, unversioned_archive):
    path = unversioned_archive / "cluster.toml"
    document = Config.load(path).document
    workers = replace(document.workers[0], count=3), WorkerGroup(host="new", site="b")
    replace(document, workers=workers).save(path)
    for archived_path in unversioned_archive.iterdir():
        os.utime(archived_path, (0, 0))
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, path)
    shutil.copy(path, path.with_name("cluster-file-version-0.toml"))
    create_next_run(tmp_path, path)


@pytest.mark.xfail(strict=True, reason="SECURITY-12: only modification times show an edit of an old release's archive")
def test_edited_archive_without_modification_times_is_no_template(tmp_path, unversioned_archive):
    set_worker_hosts(unversioned_archive / "cluster.toml", HOSTS)
    for path in unversioned_archive.iterdir():
        os.utime(path, (0, 0))
    with pytest.raises(ConfigError, match="undo the edit"):
        create_next_run(tmp_path, unversioned_archive / "cluster.toml")
