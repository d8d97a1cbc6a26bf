"""`init`, `server`, `check`, `workers` and `wait` on several hosts, which are loopback addresses here."""

import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from pullpush import save_model
from pullpush.client import Client
from pullpush.config import Config
from pullpush.errors import OverdueError
from pullpush.launcher.deploy.bundles import load_certificate
from pullpush.launcher.deploy.host import run_workers
from tests.cli.commands import (
    PULLPUSH,
    SCRIPT,
    find_child,
    read_rounds,
    reserve_port_range,
    run_pullpush,
    start_pullpush,
    wait_until,
)

SERVER_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
WORKER_HOSTS = ["gpu-a", "gpu-b", "gpu-c"]
ADDED_WORKER = '\n[[workers]]\nhost = "gpu-d"\nsite = "a"\n'


@pytest.fixture
def init_arguments(tmp_path):
    with reserve_port_range() as first_port:
        arguments = ["init", tmp_path / "nuit d'été" / "cluster.toml", "--rounds", 4, "--first-port", first_port]
        for site, server_host, worker_host in zip("abc", SERVER_HOSTS, WORKER_HOSTS, strict=True):
            arguments += ["--servers", f"{site}={server_host}", "--workers", f"{site}={worker_host}"]
        yield [*arguments, "--", *SCRIPT]


def list_files(directory):
    return {path.name for path in directory.rglob("*") if path.is_file()}


def read_findings(cluster_file):
    result = subprocess.run([*PULLPUSH, "check", cluster_file, "--json"], capture_output=True, text=True)
    document = json.loads(result.stdout)
    assert result.returncode == (0 if document["passed"] else 1)
    return document


def read_errors(cluster_file):
    return [finding for finding in read_findings(cluster_file)["findings"] if finding["level"] == "error"]


def test_bundles_hold_only_what_their_host_needs_and_follow_edits(init_arguments):
    run_pullpush(*init_arguments)
    cluster_file = init_arguments[1]
    bundles = cluster_file.with_name("bundles")
    credentials = cluster_file.with_name("credentials")
    assert list_files(bundles / "gpu-b") == {"cluster.toml", "host.name", "ca.pem", "host-gpu-b.pem"}
    assert list_files(bundles / "127.0.0.3") == {
        *("cluster.toml", "initial.safetensors", "ca.pem", "etcd-ca.pem", "log-client.pem", "sketch.seed"),
        "run.id",
        "versions",
        "host.name",
        *(f"{role}-{role}-1.pem" for role in ("coordinator", "aggregator", "replica", "etcd")),
    }
    assert all(path.stat().st_mode & 0o077 == 0 for path in bundles.glob("*/credentials/*"))
    issued = {path.name: path.read_bytes() for path in credentials.iterdir()}
    run_pullpush(*init_arguments)

    text = cluster_file.read_text()
    cluster_file.write_text((text + ADDED_WORKER).replace("127.0.0.4", "127.0.0.5"), "utf-8-sig", newline="\r\n")
    assert "differs from these options" in run_pullpush(*init_arguments, expected_code=2).stderr
    run_pullpush("init", cluster_file)
    assert list_files(bundles / "gpu-d") == {"cluster.toml", "host.name", "ca.pem", "host-gpu-d.pem"}
    document = Config.load(cluster_file).document
    servers = [
        replace(spec, revision=1, move_count=1) if spec.host == "127.0.0.5" else spec for spec in document.servers
    ]
    expected_document = replace(document, run=replace(document.run, revision=2), servers=tuple(servers))
    assert Config.load(bundles / "gpu-a" / "cluster.toml").document == expected_document
    changed_names = {name for name in issued if (credentials / name).read_bytes() != issued[name]}
    assert changed_names == {"etcd-etcd-2.pem", "revision.json", "versions"}
    assert "127.0.0.5" in str(load_certificate(bundles / "127.0.0.5" / "credentials" / "etcd-etcd-2.pem").extensions)
    assert "has no ca.key" in run_pullpush("init", bundles / "127.0.0.2" / "cluster.toml", expected_code=2).stderr


def test_hosts_run_from_their_bundles_and_the_cluster_changes_during_the_run(init_arguments, tmp_path):
    run_pullpush(*init_arguments)
    cluster_file = init_arguments[1]
    gate = tmp_path / "gate"

    def copy_bundle(host):
        shutil.copytree(cluster_file.with_name("bundles") / host, tmp_path / host, dirs_exist_ok=True)
        return tmp_path / host / "cluster.toml"

    def start_workers(host):
        return stack.enter_context(start_pullpush("workers", copy_bundle(host), "--", *SCRIPT, "--gate", gate))

    assert [finding["message"].split()[0] for finding in read_errors(cluster_file)] == SERVER_HOSTS
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(start_pullpush("server", copy_bundle(host))) for host in SERVER_HOSTS]
        findings = json.loads(run_pullpush("check", cluster_file, "--wait-seconds", 180, "--json").stdout)["findings"]
        topics = [finding["topic"] for finding in findings if finding["level"] == "ok"]
        assert topics == ["placement", "certificates", *["reachability"] * 3, *["link"] * 3, *["disk"] * 3]
        assert findings[7]["message"].startswith("127.0.0.3 (site b) to 127.0.0.4 (site c): ")
        duplicate = run_pullpush("server", tmp_path / SERVER_HOSTS[0] / "cluster.toml", expected_code=2)
        assert "already running" in duplicate.stderr

        workers = [start_workers(host) for host in WORKER_HOSTS]
        client = stack.enter_context(Client(cluster_file, timeout_seconds=180))
        wait_until(lambda: client.get_head().round == 2)
        for server, name in zip(servers, ("replica-0", "etcd-1"), strict=False):
            child = find_child(server, name)
            child.kill()
            wait_until(lambda: find_child(server, name) not in (None, child))  # noqa: B023 - called at once

        servers[2].kill()
        cluster_file.write_text(text := cluster_file.read_text().replace("127.0.0.4", "127.0.0.5") + ADDED_WORKER)
        assert "127.0.0.4 is for a host that left" in run_pullpush("init", cluster_file).stderr
        for host in (*SERVER_HOSTS[:2], *WORKER_HOSTS):
            copy_bundle(host)
        stack.enter_context(start_pullpush("server", copy_bundle("127.0.0.5")))
        wait_until(lambda: not any(finding["topic"] == "reachability" for finding in read_errors(cluster_file)))
        workers.append(start_workers("gpu-d"))
        # A quorum of 4 would pause the run, and so is refused, until the added worker has connected.
        cluster_file.write_text(text.replace("[run]", "[run]\nquorum = 4"))
        wait_until(lambda: subprocess.run([*PULLPUSH, "init", cluster_file], capture_output=True).returncode == 0)
        wait_until(lambda: '"quorum": 4' in run_pullpush("status", cluster_file, "--json").stdout)
        gate.touch()
        assert json.loads(run_pullpush("wait", cluster_file, "--json").stdout)["rounds"] == 4
        assert read_rounds(cluster_file.parent)[-1]["contributors"] == [0, 1, 2, 3]
        assert [worker.wait() for worker in workers] == [0] * 4
        wait_until(lambda: all(status and status.head.round == 4 for status in client.get_replica_statuses().values()))
        for expected_text in ("Stopped: server", "Nothing runs here"):
            assert expected_text in run_pullpush("stop", tmp_path / SERVER_HOSTS[0] / "cluster.toml").stdout
        assert servers[0].wait() == 143


def test_template_gives_a_new_run_that_shares_no_file(init_arguments, tmp_path):
    first = init_arguments[1]
    second = tmp_path / "next" / "cluster.toml"
    run_pullpush("init", "--finish-by", "1h", *init_arguments[1:])
    arguments = ["init", second, "--template", first, "--rounds", 9, "--", *SCRIPT]
    for _ in range(2):
        run_pullpush(*arguments)
    expected = Config.load(first).document
    assert Config.load(second).document == replace(expected, run=replace(expected.run, rounds=9, finish_by=None))
    first.write_text(first.read_text().replace('"data"', '"/srv/night"'))
    assert "share run.data_directory" in run_pullpush(*arguments, expected_code=2).stderr


@pytest.fixture
def single_host_file(tmp_path):
    """A cluster file with the servers on one host, and one worker on each of three others."""
    with reserve_port_range() as first_port:
        options = ["--rounds", 4, "--quorum", 2, "--first-port", first_port, "--servers", f"a={SERVER_HOSTS[0]}"]
        path = tmp_path / "night" / "cluster.toml"
        run_pullpush("init", path, *options, "--workers", f"a={','.join(WORKER_HOSTS)}", "--", *SCRIPT)
        with start_pullpush("server", path, "--host", SERVER_HOSTS[0]):
            run_pullpush("check", path, "--wait-seconds", 180)
            yield path


def start_host_workers(stack, path, *script_options):
    commands = [["workers", path, "--host", host, "--", *SCRIPT, *script_options] for host in WORKER_HOSTS]
    return [stack.enter_context(start_pullpush(*command, stderr=subprocess.PIPE, text=True)) for command in commands]


def test_failed_run_ends_its_workers_and_its_followers(single_host_file):
    with contextlib.ExitStack() as stack:
        workers = start_host_workers(stack, single_host_file, "--fault", "diverge")
        assert "diverged" in run_pullpush("log", single_host_file, "--follow", expected_code=4).stderr
        for worker in workers:
            assert "pullpush: the run failed: round 1: training diverged" in worker.communicate()[1]
            assert worker.returncode == 4


def test_config_error_stops_one_worker_for_good_and_its_host_reports_it(tmp_path):
    path = tmp_path / "night" / "cluster.toml"
    with reserve_port_range() as first_port:
        options = ["--rounds", 4, "--quorum", 1, "--first-port", first_port, "--servers", f"a={SERVER_HOSTS[0]}"]
        run_pullpush("init", path, *options, "--workers", "a=gpu-a", "--workers-per-host", 2, "--", *SCRIPT)
        gate = tmp_path / "gate"
        arguments = ["workers", path, "--host", "gpu-a", "--", *SCRIPT, "--fault", "config-error", "--gate", gate]
        expected_text = "worker-1 exited with ConfigError: the loop assigns the learning rate"
        with (
            start_pullpush("server", path, "--host", SERVER_HOSTS[0]),
            start_pullpush(*arguments, stderr=subprocess.PIPE, text=True) as launcher,
        ):
            assert expected_text in next(line for line in launcher.stderr if "worker-1 exited" in line)
            gate.touch()
            assert launcher.stderr.read().endswith(f"pullpush: {expected_text}\n")
            assert launcher.wait() == 2
            with Client(path) as client:
                assert client.get_head().commit.is_final
                assert client.get_head().contributors == (0,)


def test_revoked_worker_is_not_restarted_and_wait_follows_a_new_deadline(single_host_file, tmp_path):
    with contextlib.ExitStack() as stack:
        run_pullpush("revoke", single_host_file, 2)
        workers = start_host_workers(stack, single_host_file, "--gate", tmp_path / "gate")
        assert "lists host gpu-c under [[revoked]]" in workers[2].communicate()[1]
        output = run_pullpush("workers", single_host_file.with_name("bundles") / "gpu-c", "--", *SCRIPT).stderr
        assert "revoked worker 2 with its host gpu-c, so it is not restarted" in output
        waiter = stack.enter_context(start_pullpush("wait", single_host_file, stderr=subprocess.PIPE, text=True))
        next(line for line in waiter.stderr if line.startswith("round 2/4"))
        single_host_file.write_text(
            single_host_file.read_text().replace("[run]", "[run]\nfinish_by = 2020-01-01T00:00:00Z")
        )
        assert waiter.wait() == 7


def test_workers_stop_when_the_run_is_stalled_after_its_deadline(single_host_file, monkeypatch):
    monkeypatch.setattr("pullpush.launcher.deploy.leader_probe.OVERDUE_INTERVAL_SECONDS", 0.5)
    single_host_file.write_text(
        single_host_file.read_text().replace("[run]", "[run]\nfinish_by = 2020-01-01T00:00:00Z")
    )
    run_pullpush("init", single_host_file)
    with pytest.raises(OverdueError, match="no round was committed"):
        run_workers(Config.load(single_host_file), WORKER_HOSTS[0], SCRIPT)


def test_servers_resume_their_data_with_new_certificates(single_host_file):
    directory = single_host_file.parent
    host_option = ["--host", SERVER_HOSTS[0]]
    assert json.loads(run_pullpush("stop", directory, *host_option, "--json").stdout) == {"stopped": ["server"]}
    for path in directory.glob("credentials/*.pem"):
        path.unlink()
    run_pullpush("init", directory)
    with start_pullpush("server", directory, *host_option):
        run_pullpush("check", directory, "--wait-seconds", 60)


def test_servers_and_data_of_the_previous_night_are_not_taken_for_the_new_run(single_host_file, tmp_path):
    path = tmp_path / "next" / "cluster.toml"
    host_option = ["--host", SERVER_HOSTS[0]]
    save_model(tmp_path / "start.safetensors", {"weight": np.ones(300, np.float32)})
    run_pullpush("init", path, "--template", single_host_file, "--initial-model", tmp_path / "start.safetensors")
    assert "pullpush stop" in run_pullpush("server", path, *host_option, expected_code=1).stderr
    assert "or another run's" in read_errors(path)[0]["message"]
    with Client(single_host_file, timeout_seconds=180) as client:
        client.get_head()
    run_pullpush("stop", single_host_file, *host_option)
    shutil.copytree(single_host_file.with_name("data"), path.with_name("data"), dirs_exist_ok=True)
    assert "holds an earlier run" in run_pullpush("server", path, *host_option, expected_code=2).stderr
    (path.with_name("data") / "run.id").unlink()
    with start_pullpush("server", path, *host_option):
        assert "those of an earlier run" in run_pullpush("wait", path, expected_code=2).stderr
        wait_until(lambda: [finding["topic"] for finding in read_errors(path)] == ["model"])


def test_host_commands_name_their_problem(init_arguments):
    run_pullpush(*init_arguments)
    cluster_file = init_arguments[1]
    worker_file = cluster_file.with_name("bundles") / "gpu-a" / "cluster.toml"
    for arguments, expected_code, expected_text in [
        (["server", cluster_file], 2, "give --host with one of 127.0.0.2"),
        (["server", cluster_file, "--host", "gpu-z"], 2, "has no host 'gpu-z'"),
        (["server", worker_file], 2, "has no server on gpu-a"),
        (["workers", worker_file, "--host", "gpu-b", "true"], 2, "host-gpu-b.pem is missing"),
        (["workers", worker_file, "false"], 6, "failed 5 times in a row; worker-0 exited with code 1"),
        (["init", cluster_file.with_name("other.toml")], 2, "give --servers, --workers and --rounds"),
        (["init", cluster_file.with_name("other.toml"), "--template", cluster_file], 2, "a directory of its own"),
        (["status", worker_file], 2, "not a bundle's"),
    ]:
        assert expected_text in run_pullpush(*arguments, expected_code=expected_code).stderr


def test_init_takes_a_new_directory_for_its_cluster_file(tmp_path):
    hosts = ["--servers", "a=127.0.0.1", "--workers", "a=127.0.0.1"]
    result = run_pullpush("init", "night/", *hosts, "--rounds", 1, "--json", "--", *SCRIPT, cwd=tmp_path)
    assert json.loads(result.stdout)["cluster_file"] == str(tmp_path / "night" / "cluster.toml")
    assert [path.name for path in tmp_path.iterdir()] == ["night"]


def test_init_refuses_a_directory_in_which_wait_would_replace_a_foreign_model(init_arguments, tmp_path):
    run_pullpush(*init_arguments)
    init_arguments[1].with_name("model.safetensors").write_text("exported by this run")
    run_pullpush(*init_arguments)
    path = tmp_path / "cluster.toml"
    path.with_name("model.safetensors").write_text("pretrained")
    assert "would replace" in run_pullpush("init", path, *init_arguments[2:], expected_code=2).stderr
    assert not path.exists()
    shutil.copy(init_arguments[1], path)
    assert "would replace" in run_pullpush("init", path, "--", *SCRIPT, expected_code=2).stderr


@pytest.mark.parametrize(
    ("servers", "workers", "expected_text"),
    [
        ("a\n=server", "a=gpu", "a site's name"),
        ("a=server", "a\n=gpu", "a site's name"),
        ("a=server,", "a=gpu", "has an empty host"),
        ("a=server", "a=gpu-1,,gpu-3", "has an empty host"),
        ("a=server", "a=..", "is not a host name"),
    ],
)
def test_init_writes_nothing_for_an_invalid_host_or_site(tmp_path, servers, workers, expected_text):
    arguments = ["init", tmp_path / "night", "--rounds", 1, "--servers", servers, "--workers", workers, "--", *SCRIPT]
    assert expected_text in run_pullpush(*arguments, expected_code=2).stderr
    assert not list(tmp_path.iterdir())


def test_workers_of_a_host_with_both_roles_get_no_server_key(tmp_path):
    host = SERVER_HOSTS[0]
    with reserve_port_range() as first_port:
        options = ["--rounds", 2, "--first-port", first_port, "--servers", f"a={host}", "--workers", f"a={host}"]
        result = json.loads(run_pullpush("init", tmp_path, *options, "--json", "--", *SCRIPT).stdout)
        server_bundle = Path(result["bundles"][host])
        worker_bundle = Path(result["worker_bundles"][host])
        assert list_files(worker_bundle) == {"cluster.toml", "host.name", "ca.pem", f"host-{host}.pem"}
        assert f"host-{host}.pem" not in list_files(server_bundle)
        shutil.copy(worker_bundle / "credentials" / f"host-{host}.pem", server_bundle / "credentials")
        assert "has a server's keys" in run_pullpush("workers", server_bundle, "--", *SCRIPT, expected_code=2).stderr
        with start_pullpush("server", server_bundle):
            run_pullpush("workers", worker_bundle, "--", *SCRIPT)
            findings = read_findings(tmp_path)["findings"]
    assert [finding["level"] for finding in findings if "both roles" in finding["message"]] == ["warning"]


@pytest.mark.parametrize("evidence", ["revocation file", "summary", "servers", "archive"])
def test_template_gives_a_revoked_worker_no_certificate(single_host_file, tmp_path, evidence):
    directory = single_host_file.parent
    original = single_host_file.read_text()
    run_pullpush("revoke", single_host_file, 1)
    if evidence in ("summary", "archive"):
        with contextlib.ExitStack() as stack:
            start_host_workers(stack, single_host_file)
            run_pullpush("wait", single_host_file)
            run_pullpush("archive", single_host_file, tmp_path / "archive")
    single_host_file.write_text(original)
    if evidence != "revocation file":
        (directory / "credentials" / "host-gpu-b.revoked").unlink()
    if evidence != "servers":
        run_pullpush("stop", single_host_file, "--host", SERVER_HOSTS[0])
        shutil.rmtree(directory / "data")
    template = tmp_path / "archive" / "cluster.toml" if evidence == "archive" else single_host_file
    for name in ("second", "third"):
        result = run_pullpush("init", tmp_path / name, "--template", template, "--", *SCRIPT)
        assert "revoked hosts get no certificate: gpu-b" in result.stderr
        assert {path.name for path in (tmp_path / name).rglob("host-*.pem")} == {"host-gpu-a.pem", "host-gpu-c.pem"}
        template = tmp_path / name / "cluster.toml"


def test_host_runs_only_its_admitted_workers(tmp_path):
    host = SERVER_HOSTS[0]
    with reserve_port_range() as first_port:
        options = ["--rounds", 2, "--quorum", 1, "--first-port", first_port, "--workers-per-host", 2]
        run_pullpush("init", tmp_path, *options, "--servers", f"a={host}", "--workers", "a=gpu", "--", *SCRIPT)
        path = tmp_path / "cluster.toml"
        path.write_text(path.read_text().replace("[run]", "[run]\nrevoked_workers = [0]"))
        run_pullpush("init", tmp_path)
        assert list_files(tmp_path / "bundles" / "gpu") == {"cluster.toml", "host.name", "ca.pem", "host-gpu.pem"}
        with start_pullpush("server", tmp_path / "bundles" / host):
            output = run_pullpush("workers", tmp_path / "bundles" / "gpu", "--", *SCRIPT).stdout
    assert [line.split(" of ")[0] for line in output.splitlines()] == ["rank 1", "finished"]
