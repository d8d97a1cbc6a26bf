"""Real etcd members that lose, roll back or damage their disks while a run goes on."""

import platform
import shutil
import signal
import socket
import time
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client, ConfigError
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.launcher.etcd.command import build_environment, get_version_flags, read_etcd_version
from pullpush.launcher.etcd.directory import EtcdDirectory
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.etcd.member import request_reset
from pullpush.launcher.etcd.rendezvous import (
    WaitingState,
    choose_resuming_members,
    read_waiting_states,
    send_start,
    serve_waiting_state,
)
from pullpush.launcher.etcd.start_condition import check_replicas_agree
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.replica_view import ReplicaView
from pullpush.transport.sockets import is_listening
from tests.cli.commands import run_pullpush, wait_until

TENSORS = {"weight": np.zeros(300, np.float32)}
MEMBER_NAMES = ("etcd-0", "etcd-1", "etcd-2")


@pytest.fixture
def cluster(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=100), use_etcd=True) as cluster:
        commit_round(cluster)
        wait_until(lambda: not any(get_directory(cluster, name).is_provisional for name in MEMBER_NAMES))
        yield cluster


def commit_round(cluster):
    with ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
        number = worker.begin_round().number
        worker.parameters += 1
        worker.finish_round(500, 1.0)
    return number


def call_member(cluster, name, path, request=None):
    return EtcdGateway(cluster.config).call(cluster.config.servers[name], path, request or {})


def get_status(cluster, name):
    return call_member(cluster, name, "maintenance/status")


def read_log(cluster, name):
    return cluster.processes[name].log_path.read_text()


def get_directory(cluster, name):
    return EtcdDirectory(cluster.config.get_data_directory(name))


def get_member_ids(cluster):
    return {name: get_status(cluster, name)["header"]["member_id"] for name in MEMBER_NAMES}


def remove_disk(cluster, name):
    cluster.processes[name].kill()
    shutil.rmtree(cluster.config.get_data_directory(name))


def start_all_except(cluster, *names):
    for process in cluster.processes.values():
        if process.name not in names and not process.is_running:
            process.start()


def wait_for_message(cluster, name, message):
    wait_until(lambda: message in cluster.processes[name].read_log_tail(100))


def check_waiting(cluster, names, message):
    for name in names:
        wait_for_message(cluster, name, message)
    time.sleep(2)
    assert not any(is_listening(cluster.config.servers[name]) for name in names)


def check_run_continues(cluster, head):
    assert commit_round(cluster) == head.round + 1
    with Client(cluster.config.path) as client:
        assert list(client.verify())[head.round] == head


def read_head(cluster):
    with Client(cluster.config.path) as client:
        return client.get_head()


def get_old_directory(cluster, name):
    return cluster.config.resolve_path("data", f"{name}.old")


def check_rejoined_as_learner(cluster, name, old_id):
    wait_for_message(cluster, name, "promoted to a voting member")
    cluster.wait_until_ready()
    members = call_member(cluster, name, "cluster/member/list")["members"]
    assert sorted(member["name"] for member in members) == ["etcd-0", "etcd-1", "etcd-2"]
    assert not any(member.get("isLearner") or member["ID"] == old_id for member in members)


def find_follower(cluster):
    statuses = {name: get_status(cluster, name) for name in MEMBER_NAMES}
    return next(
        (name, status["header"]["member_id"])
        for name, status in statuses.items()
        if status["leader"] != status["header"]["member_id"]
    )


@pytest.mark.parametrize("absent_name", ["replica-2", "etcd-2"])
def test_members_resume_from_their_disks_only_once_every_server_answers(cluster, absent_name):
    old_ids = get_member_ids(cluster)
    call_member(cluster, "etcd-0", "kv/put", {"key": "AQ==", "value": "Ag=="})
    cluster.stop()
    start_all_except(cluster, absent_name)
    check_waiting(cluster, set(MEMBER_NAMES) - {absent_name}, f"no answer from {absent_name}")
    cluster.start()
    assert [name for name, new_id in get_member_ids(cluster).items() if new_id == old_ids[name]] == ["etcd-0", "etcd-1"]
    assert call_member(cluster, "etcd-2", "kv/range", {"key": "AQ=="})["kvs"][0]["value"] == "Ag=="
    assert commit_round(cluster) == 2


def test_two_empty_hosts_found_no_cluster_before_the_third_returns(cluster):
    head = read_head(cluster)
    old_ids = get_member_ids(cluster)
    cluster.stop()
    for name in ("etcd-0", "etcd-1", "replica-0", "replica-1"):
        remove_disk(cluster, name)
    start_all_except(cluster, "etcd-2", "replica-2")
    check_waiting(cluster, ["etcd-0", "etcd-1"], "no answer from replica-2")
    cluster.start()
    assert set(get_member_ids(cluster).values()).isdisjoint(old_ids.values())
    check_run_continues(cluster, head)


@pytest.mark.parametrize("lost_count", [2, 3])
def test_majority_of_empty_disks_is_replaced_by_a_cluster_with_new_ids(cluster, lost_count):
    head = read_head(cluster)
    old_ids = get_member_ids(cluster)
    for name in MEMBER_NAMES[:lost_count]:
        remove_disk(cluster, name)
    cluster.start()
    assert set(get_member_ids(cluster).values()).isdisjoint(old_ids.values())
    check_run_continues(cluster, head)


def test_empty_member_founds_no_cluster_beside_a_paused_quorum(cluster):
    cluster_id = get_status(cluster, "etcd-1")["header"]["cluster_id"]
    remove_disk(cluster, "etcd-0")
    for name in MEMBER_NAMES[1:]:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    cluster.processes["etcd-0"].start()
    check_waiting(cluster, ["etcd-0"], "no answer from etcd-1, etcd-2")
    for name in MEMBER_NAMES[1:]:
        cluster.processes[name].send_signal(signal.SIGCONT)
    cluster.wait_until_ready()
    assert get_status(cluster, "etcd-0")["header"]["cluster_id"] == cluster_id


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_second_failure_after_a_member_was_removed_is_repaired(cluster, is_disk_lost):
    """etcd-0 fails between its removal and its promotion, so that etcd-1 and etcd-2 are the only voters."""
    head = read_head(cluster)
    old_id = get_member_ids(cluster)["etcd-0"]
    cluster.processes["etcd-0"].kill()
    wait_until(lambda: EtcdGateway(cluster.config).is_voting(cluster.config.servers["etcd-1"]))
    call_member(cluster, "etcd-1", "cluster/member/remove", {"ID": old_id})
    cluster.processes["etcd-1"].kill()
    if is_disk_lost:
        remove_disk(cluster, "etcd-1")
    cluster.start()
    assert get_member_ids(cluster)["etcd-0"] != old_id
    check_run_continues(cluster, head)


def test_member_with_an_empty_disk_rejoins_as_a_learner(cluster):
    name, old_id = find_follower(cluster)
    remove_disk(cluster, name)
    cluster.start()
    check_rejoined_as_learner(cluster, name, old_id)
    cluster.processes["etcd-0" if name != "etcd-0" else "etcd-1"].kill()
    assert commit_round(cluster) == 2


@pytest.mark.parametrize("is_leader", [False, True])
def test_member_with_an_old_disk_never_votes_under_its_old_id(cluster, tmp_path, is_leader):
    """The leader that replaces it does not know what the member had acknowledged, so etcd itself accepts the disk."""
    name, old_id = find_follower(cluster)
    directory = cluster.config.get_data_directory(name)
    process = cluster.processes[name]
    process.send_signal(signal.SIGSTOP)
    shutil.copytree(directory, tmp_path / "backup")
    process.send_signal(signal.SIGCONT)
    commit_round(cluster)
    cluster.wait_until_ready()
    statuses = {member_name: get_status(cluster, member_name) for member_name in MEMBER_NAMES}
    leader = next(
        member_name for member_name, status in statuses.items() if status["leader"] == status["header"]["member_id"]
    )
    if is_leader and leader != name:
        call_member(cluster, leader, "maintenance/transfer-leadership", {"targetID": old_id})
    process.kill()
    shutil.rmtree(directory)
    shutil.move(tmp_path / "backup", directory)
    cluster.start()
    assert get_status(cluster, name)["header"]["member_id"] != old_id
    check_rejoined_as_learner(cluster, name, old_id)
    assert any(get_old_directory(cluster, name).glob("member/wal/*.wal"))


def test_damaged_disk_is_moved_aside_once_the_others_have_resumed(cluster):
    name = "etcd-0"
    old_id = get_member_ids(cluster)[name]
    cluster_id = get_status(cluster, name)["header"]["cluster_id"]
    cluster.stop()
    (wal_path,) = cluster.config.get_data_directory(name).glob("member/wal/*.wal")
    with wal_path.open("r+b") as file:
        file.seek(40)
        file.write(b"\xff" * 64)
    inode = wal_path.stat().st_ino
    cluster.start()
    assert "etcd exited with code" in read_log(cluster, name)
    assert get_status(cluster, name)["header"]["cluster_id"] == cluster_id
    assert commit_round(cluster) == 2
    check_rejoined_as_learner(cluster, name, old_id)
    assert (get_old_directory(cluster, name) / "member/wal" / wal_path.name).stat().st_ino == inode


def test_reset_starts_a_cluster_without_an_absent_member_and_loses_no_round(cluster):
    with pytest.raises(ConfigError, match="etcd has a quorum"):
        request_reset(cluster.config, "etcd-0")
    head = read_head(cluster)
    old_id = get_member_ids(cluster)["etcd-2"]
    remove_disk(cluster, "etcd-0")
    remove_disk(cluster, "etcd-1")
    cluster.processes["etcd-0"].start()
    check_waiting(cluster, ["etcd-0"], "reset-etcd")
    assert not cluster.config.get_data_directory("etcd-0").exists()

    run_pullpush("reset-etcd", cluster.config.path)
    wait_for_message(cluster, "etcd-2", "promoted to a voting member")
    assert get_old_directory(cluster, "etcd-2").exists()
    check_run_continues(cluster, head)
    cluster.start()
    check_rejoined_as_learner(cluster, "etcd-2", old_id)


def test_reset_is_ignored_if_the_others_regained_a_quorum_meanwhile(cluster):
    old_id = get_member_ids(cluster)["etcd-0"]
    cluster_id = get_status(cluster, "etcd-0")["header"]["cluster_id"]
    get_directory(cluster, "etcd-0").reset_path.touch()
    wait_until(get_old_directory(cluster, "etcd-0").exists)
    cluster.wait_until_ready()
    assert get_status(cluster, "etcd-0")["header"]["cluster_id"] == cluster_id
    check_rejoined_as_learner(cluster, "etcd-0", old_id)


def test_disk_of_a_cluster_of_one_is_not_resumed(cluster):
    """It would have a quorum by itself, beside any cluster that the other disks form."""
    cluster.stop()
    request_reset(cluster.config, "etcd-0")
    cluster.processes["etcd-0"].start()
    wait_until(lambda: EtcdGateway(cluster.config).is_voting(cluster.config.servers["etcd-0"]))
    reset_cluster_id = get_status(cluster, "etcd-0")["header"]["cluster_id"]
    time.sleep(1)
    cluster.stop()
    cluster.start()
    cluster_ids = {get_status(cluster, name)["header"]["cluster_id"] for name in MEMBER_NAMES}
    assert len(cluster_ids) == 1
    assert reset_cluster_id not in cluster_ids
    assert commit_round(cluster) == 2


def test_member_waits_for_a_port_that_its_killed_predecessor_still_holds(cluster):
    name, old_id = find_follower(cluster)
    server = cluster.config.servers[name]
    process = cluster.processes[name]
    process.kill()
    wait_until(lambda: not is_listening(server))
    with socket.create_server((server.host, server.port)):
        process.start()
        assert process.wait(5) is None
    check_rejoined_as_learner(cluster, name, old_id)


def test_etcd_is_allowed_to_run_on_arm(monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "aarch64")
    assert build_environment()["ETCD_UNSUPPORTED_ARCH"] == "arm64"


def test_start_that_was_proposed_during_an_earlier_wait_is_ignored(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=1, use_etcd=True) as cluster:
        gateway = EtcdGateway(cluster.config)
        member = cluster.config.servers["etcd-0"]
        with serve_waiting_state(cluster.config, member, WaitingState(is_resumable=True)):
            earlier_states = read_waiting_states(gateway, [member])
        with serve_waiting_state(cluster.config, member, WaitingState(is_resumable=True)) as server:
            send_start(gateway, [member], earlier_states)
            assert server.wait_for_start(0) == {}
            send_start(gateway, [member], read_waiting_states(gateway, [member]))
            assert server.wait_for_start(0) == {member.name: server.state}


@pytest.mark.parametrize(
    ("names", "resumable_names", "expected_names"),
    [("abc", "abc", "ab"), ("cba", "bc", "bc"), ("abc", "b", ""), ("abcde", "abde", "abd"), ("abcd", "ab", "")],
)
def test_a_bare_majority_resumes_or_no_member_does(names, resumable_names, expected_names):
    states = {name: WaitingState(name in resumable_names) for name in names}
    assert choose_resuming_members(states) == list(expected_names)


def create_status(round_number, attempt="1-a", is_ready=True):
    if round_number is None:
        return ReplicaStatus(None, is_ready, None, 0)
    commit = Commit(round=round_number, attempt=attempt, parent_hash="", model_hash="")
    return ReplicaStatus(Record(commit=commit, config_hash="", committed_at=0), is_ready, None, 0)


@pytest.mark.parametrize(
    ("status", "expected_message"),
    [
        (None, "no answer from replica-2"),
        (create_status(5, is_ready=False), "replica-2 is not ready"),
        (create_status(None), "replica-2 does not have the head of replica-0, round 5"),
        (create_status(4), "replica-2 does not have the head of replica-0, round 5"),
        (create_status(5, attempt="2-b"), "replica-2 does not have the head of replica-0, round 5"),
        (create_status(6), "replica-0 does not have the head of replica-2, round 6"),
        (msgspec.structs.replace(create_status(5), revoked={3}), "replica-0 has not stored every revocation"),
    ],
)
def test_start_condition_names_the_replica_that_it_waits_for(status, expected_message):
    statuses = {"replica-0": create_status(5), "replica-1": create_status(5), "replica-2": status}
    config = SimpleNamespace(
        servers=statuses,
        get_servers=lambda role: [SimpleNamespace(name=name) for name in statuses],
        document=SimpleNamespace(servers=()),
    )
    with pytest.raises(UnavailableError, match=expected_message):
        check_replicas_agree(ReplicaView(config, {name: status for name, status in statuses.items() if status}))


def install_fake_etcd(directory, monkeypatch, version):
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    monkeypatch.setenv("PATH", str(directory))


@pytest.mark.parametrize(
    ("version", "prefix"), [("3.4.23", "experimental-"), ("3.5.16", "experimental-"), ("3.6.0", ""), ("3.10.1", "")]
)
def test_flag_that_etcd_renamed_follows_the_installed_version(tmp_path, monkeypatch, version, prefix):
    install_fake_etcd(tmp_path, monkeypatch, version)
    assert get_version_flags(read_etcd_version()) == [f"--{prefix}peer-skip-client-san-verification"]
    assert not any("EXPERIMENTAL" in name for name in build_environment() if name.startswith("ETCD_"))


@pytest.mark.parametrize("version", ["3.3.25", "unknown"])
def test_unsupported_etcd_is_refused(tmp_path, monkeypatch, version):
    install_fake_etcd(tmp_path, monkeypatch, version)
    with pytest.raises(ConfigError, match=f"3.4 or later is required.*{version}"):
        read_etcd_version()
