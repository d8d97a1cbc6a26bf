"""Coordinators and etcd members that are edited, removed, replaced or damaged do not hold up the others."""

import contextlib
import re
from base64 import b64decode

import msgspec
import pytest

from pullpush import Client
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.topology import create_server_process
from pullpush.server.commit_log.etcd_keys import HEAD_ID_KEY, encode_base64
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import (
    call_member,
    check_rejoined_as_learner,
    check_run_continues,
    cluster,  # noqa: F401
    commit_round,
    find_follower,
    read_head,
    read_log,
    wait_for_message,
)

# ruff: noqa: F811

SPARE_HOST = "127.0.0.2"


def read_status(cluster):
    with contextlib.suppress(UnavailableError), Client(cluster.config.path, timeout_seconds=0) as client:
        return client.get_status()


def wait_for_leader(cluster, is_expected):
    def has_expected_status():
        status = read_status(cluster)
        assert not status or status.state != "failed", status.reason  # That would end `pullpush wait`.
        return status and is_expected(status)

    wait_until(has_expected_status)


def save_variant(cluster, file_name, **changes):
    path = cluster.config.path.with_name(file_name)
    msgspec.structs.replace(cluster.config.document, **changes).save(path)
    return Config.load(path)


def remove_server(cluster, name):
    servers = tuple(server for server in cluster.config.document.servers if server.name != name)
    save_variant(cluster, "cluster.toml", servers=servers)


def start_variant(cluster, config, name):
    process = cluster.processes["variant"] = create_server_process(config, name, config.resolve_path("variant.log"))
    process.start()


def list_members(cluster):
    with contextlib.suppress(UnavailableError):
        return sorted(
            entry.get("name", "") for entry in call_member(cluster, "etcd-0", "cluster/member/list")["members"]
        )


def test_coordinator_with_edited_rounds_neither_fails_the_run_nor_keeps_the_lead(cluster):
    for server in cluster.config.get_servers("coordinator"):
        cluster.processes[server.name].kill()
    run = msgspec.structs.replace(cluster.config.run, rounds=200)
    start_variant(cluster, save_variant(cluster, "edited.toml", run=run), "coordinator-0")
    wait_for_leader(cluster, lambda status: "run.rounds = 200" in status.reason and status.state == "paused")
    cluster.processes["coordinator-1"].start()
    wait_for_leader(cluster, lambda status: status.leader == "coordinator-1")
    assert commit_round(cluster) == 2


def test_standby_with_edited_rounds_does_not_stop_the_run_at_a_failover(cluster):
    names = [server.name for server in cluster.config.get_servers("coordinator")]
    with Client(cluster.config.path) as client:
        leader = client.get_status().leader
    edited, successor = (name for name in names if name != leader)
    cluster.processes[edited].kill()
    run = msgspec.structs.replace(cluster.config.run, rounds=200)
    start_variant(cluster, save_variant(cluster, "edited.toml", run=run), edited)
    wait_for_message(cluster, "variant", "listening")
    for round_number in (2, 3):
        cluster.processes[leader].kill()
        wait_for_leader(cluster, lambda status: status.leader == successor and status.head)  # noqa: B023
        assert commit_round(cluster) == round_number
        cluster.processes[leader].start()
        leader, successor = successor, leader


def test_coordinator_that_left_the_cluster_file_gives_up_the_lead(cluster):
    with Client(cluster.config.path) as client:
        name = client.get_status().leader
    remove_server(cluster, name)
    wait_for_leader(cluster, lambda status: status.leader != name)
    assert commit_round(cluster) == 2


def test_voter_that_left_the_cluster_file_is_removed_and_does_not_rejoin(cluster):
    remove_server(cluster, "etcd-2")
    wait_for_message(cluster, "etcd-2", "does not list etcd-2")
    wait_until(lambda: list_members(cluster) == ["etcd-0", "etcd-1"])


def test_learner_that_never_started_does_not_block_a_rejoining_member(cluster):
    url = f"https://{SPARE_HOST}:{cluster.config.servers['etcd-0'].peer_port}"
    name, old_id = find_follower(cluster)
    call_member(cluster, "etcd-0", "cluster/member/add", {"peerURLs": [url], "isLearner": True})
    cluster.processes[name].start()
    check_rejoined_as_learner(cluster, name, old_id)


@pytest.mark.parametrize("role", ["coordinator", "etcd"])
def test_server_whose_address_leads_to_its_replacement_takes_no_part(cluster, role):
    with Client(cluster.config.path) as client:
        name = client.get_status().leader if role == "coordinator" else "etcd-0"
    servers = tuple(
        msgspec.structs.replace(server, listen_host=SPARE_HOST) for server in cluster.config.document.servers
    )
    run = msgspec.structs.replace(cluster.config.run, data_directory="old-data")
    start_variant(cluster, save_variant(cluster, "old.toml", servers=servers, run=run), name)
    wait_for_message(cluster, "variant", f"another {name} answers")
    assert commit_round(cluster) == 2
    assert not re.search("leading in epoch|as a learner", read_log(cluster, "variant"))


def test_member_with_a_damaged_head_id_replaces_its_database(cluster):
    head = read_head(cluster)
    name, old_id = find_follower(cluster)
    path = cluster.config.get_data_directory(name) / "member/snap/db"
    attempt = head.commit.attempt.encode()
    peer = next(server.name for server in cluster.config.get_servers("etcd") if server.name != name)

    def inject_damage():
        """Returns whether the member serves the damage. It can keep the intact value in memory until a later write."""
        file.seek(0)
        for match in re.finditer(re.escape(attempt), file.read()):
            file.seek(match.start())
            file.write(b"x")
        with contextlib.suppress(UnavailableError):
            entries = call_member(cluster, name, "kv/range", {"key": HEAD_ID_KEY}).get("kvs", [])
            if any(attempt not in b64decode(entry["value"]) for entry in entries):
                return True
            call_member(cluster, peer, "kv/put", {"key": encode_base64("later-write")})
        return "its database is damaged" in read_log(cluster, name)

    with path.open("r+b", buffering=0) as file:  # The member has this file mapped. Its next database is another file.
        wait_until(inject_damage)
    wait_for_message(cluster, name, "its database is damaged")
    check_rejoined_as_learner(cluster, name, old_id)
    check_run_continues(cluster, head)


def test_two_members_regain_a_quorum_after_a_failure_during_a_rejoin(cluster):
    name, old_id = find_follower(cluster)
    survivor, lost_name = (server.name for server in cluster.config.get_servers("etcd") if server.name != name)
    cluster.processes[name].kill()
    call_member(cluster, survivor, "cluster/member/remove", {"ID": old_id})
    cluster.processes[lost_name].kill()
    cluster.processes[name].start()
    wait_until(lambda: EtcdGateway(cluster.config).is_voting(cluster.config.servers[survivor]))
    wait_for_message(cluster, name, "promoted to a voting member")
    assert commit_round(cluster) == 2
