"""Real etcd members that lose, roll back or damage their disks while a run goes on."""

import platform
import shutil
import signal
import socket

import numpy as np
import pytest

from pullpush import ArrayWorker, Client, ConfigError
from pullpush.cli.launch.etcd_command import build_environment
from pullpush.cli.launch.etcd_gateway import EtcdGateway
from pullpush.cli.launch.etcd_member import request_reset
from pullpush.config import RunSettings
from pullpush.protocol.transport import is_listening
from tests.cli.commands import run_pullpush, wait_until
from tests.clusters import start_array_cluster

TENSORS = {"weight": np.zeros(300, np.float32)}


@pytest.fixture
def cluster(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=100), use_etcd=True) as cluster:
        commit_round(cluster)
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


def get_old_directory(cluster, name):
    return cluster.config.resolve_path("data", f"{name}.old")


def check_rejoined_as_learner(cluster, name, old_id):
    wait_until(lambda: "promoted to a voting member" in cluster.processes[name].read_log_tail(100))
    cluster.wait_until_ready()
    members = call_member(cluster, name, "cluster/member/list")["members"]
    assert sorted(member["name"] for member in members) == ["etcd-0", "etcd-1", "etcd-2"]
    assert not any(member.get("isLearner") or member["ID"] == old_id for member in members)


def find_follower(cluster):
    statuses = {name: get_status(cluster, name) for name in ("etcd-0", "etcd-1", "etcd-2")}
    return next(
        (name, status["header"]["member_id"])
        for name, status in statuses.items()
        if status["leader"] != status["header"]["member_id"]
    )


def test_member_keeps_its_id_and_data_if_the_others_have_no_quorum(cluster):
    name, old_id = find_follower(cluster)
    cluster.stop()
    cluster.processes[name].start()
    wait_until(lambda: is_listening(cluster.config.servers[name]))
    cluster.start()
    assert get_status(cluster, name)["header"]["member_id"] == old_id
    assert commit_round(cluster) == 2


def test_member_with_an_empty_disk_rejoins_as_a_learner(cluster):
    name, old_id = find_follower(cluster)
    cluster.processes[name].kill()
    shutil.rmtree(cluster.config.get_data_directory(name))
    cluster.start()
    check_rejoined_as_learner(cluster, name, old_id)
    cluster.processes["etcd-0" if name != "etcd-0" else "etcd-1"].kill()
    assert commit_round(cluster) == 2


@pytest.mark.parametrize("is_leader", [False, True])
def test_member_with_an_old_disk_never_votes_under_its_old_id(cluster, tmp_path, is_leader):
    """The leader that replaces it does not know what the member had acknowledged, so etcd itself accepts the disk."""
    name, old_id = find_follower(cluster)
    directory, process = cluster.config.get_data_directory(name), cluster.processes[name]
    process.send_signal(signal.SIGSTOP)
    shutil.copytree(directory, tmp_path / "backup")
    process.send_signal(signal.SIGCONT)
    commit_round(cluster)
    cluster.wait_until_ready()
    statuses = {each: get_status(cluster, each) for each in ("etcd-0", "etcd-1", "etcd-2")}
    leader = next(each for each, status in statuses.items() if status["leader"] == status["header"]["member_id"])
    if is_leader and leader != name:
        call_member(cluster, leader, "maintenance/transfer-leadership", {"targetID": old_id})
    process.kill()
    shutil.rmtree(directory)
    shutil.move(tmp_path / "backup", directory)
    cluster.start()
    assert get_status(cluster, name)["header"]["member_id"] != old_id
    check_rejoined_as_learner(cluster, name, old_id)
    assert any(get_old_directory(cluster, name).glob("member/wal/*.wal"))


def test_damaged_disk_is_moved_aside_only_once_the_others_have_a_quorum(cluster):
    name, old_id = find_follower(cluster)
    cluster.stop()
    (wal_path,) = cluster.config.get_data_directory(name).glob("member/wal/*.wal")
    with wal_path.open("r+b") as file:
        file.seek(40)
        file.write(b"\xff" * 64)
    inode = wal_path.stat().st_ino
    cluster.processes[name].start()
    wait_until(lambda: "rejoins once the others have a quorum" in read_log(cluster, name))
    log_length = len(read_log(cluster, name))
    wait_until(lambda: len(read_log(cluster, name)) > log_length)  # The retry decides whether to move the directory.
    assert wal_path.stat().st_ino == inode

    for process in cluster.processes.values():
        if process.name != name:
            process.start()
    assert commit_round(cluster) == 2
    check_rejoined_as_learner(cluster, name, old_id)
    assert (get_old_directory(cluster, name) / "member/wal" / wal_path.name).stat().st_ino == inode


def test_majority_of_empty_disks_waits_for_the_operator_and_loses_no_round(cluster):
    with pytest.raises(ConfigError, match="etcd has a quorum"):
        request_reset(cluster.config, "etcd-0")
    with Client(cluster.config.path) as client:
        head = client.get_head()
    old_id = get_status(cluster, "etcd-2")["header"]["member_id"]
    cluster.processes["etcd-2"].kill()  # the survivor restarts with no quorum, so it answers no client
    for name in ("etcd-0", "etcd-1"):
        cluster.processes[name].kill()
        shutil.rmtree(cluster.config.get_data_directory(name))
    cluster.start(wait=False)
    wait_until(lambda: all("reset-etcd" in read_log(cluster, name) for name in ("etcd-0", "etcd-1")))
    assert not cluster.config.get_data_directory("etcd-0").exists()

    run_pullpush("reset-etcd", cluster.config.path)
    check_rejoined_as_learner(cluster, "etcd-2", old_id)
    assert get_old_directory(cluster, "etcd-2").exists()
    assert commit_round(cluster) == 2
    with Client(cluster.config.path) as client:
        assert list(client.verify())[1] == head


def test_member_waits_for_a_port_that_its_killed_predecessor_still_holds(cluster):
    name, old_id = find_follower(cluster)
    server, process = cluster.config.servers[name], cluster.processes[name]
    process.kill()
    wait_until(lambda: not is_listening(server))
    with socket.create_server((server.host, server.port)):
        process.start()
        assert process.wait(5) is None
    check_rejoined_as_learner(cluster, name, old_id)


def test_etcd_is_allowed_to_run_on_arm(monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "aarch64")
    assert build_environment()["ETCD_UNSUPPORTED_ARCH"] == "arm64"
