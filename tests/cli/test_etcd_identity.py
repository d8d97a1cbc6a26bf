"""Two etcd clusters of one run, as `pullpush reset-etcd` leaves them when the absent members return."""

import asyncio
import os
import re
import secrets
import signal
import time

import msgspec
import pytest

from pullpush import Client
from pullpush.errors import RefusedError, UnavailableError
from pullpush.file_versions import read_file_versions, write_file_versions
from pullpush.launcher.deploy.file_submission import record_cluster_file
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.etcd.member import request_reset
from pullpush.launcher.etcd.monitor import QUORUM_TIMEOUT_SECONDS
from pullpush.launcher.topology import create_server_process
from pullpush.protocol import routes
from pullpush.protocol.messages import CommitRequest
from pullpush.server.commit_log.etcd_keys import HEAD_ID_KEY, encode_base64
from pullpush.server.commit_log.interface import get_head_id
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import (
    MEMBER_NAMES,
    call_member,
    check_run_continues,
    cluster,  # noqa: F401
    commit_round,
    read_head,
    read_log,
    remove_disk,
    wait_for_message,
)
from tests.cli.test_stale_servers import save_variant, start_variant

# ruff: noqa: F811


def call_server(cluster, name, route, message=None):
    async def send_request():
        transport = Transport(cluster.config, Identity("coordinator", "coordinator-0"))
        try:
            return await transport.call(name, route, message, idle_seconds=10)
        except UnavailableError:
            return None
        finally:
            await transport.close()

    return asyncio.run(send_request())


def read_cluster_id(cluster, name):
    try:
        return call_member(cluster, name, "kv/range", {"key": "AA=="})["header"]["cluster_id"]
    except UnavailableError:
        return None


def read_reason(cluster):
    try:
        with Client(cluster.config.path, timeout_seconds=0) as client:
            return client.get_status().reason
    except UnavailableError as error:
        return str(error)


def reset_beside_paused_quorum(cluster):
    for name in MEMBER_NAMES[1:]:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    request_reset(cluster.config, "etcd-0")
    commit_round(cluster)


def continue_etcd_without_wrappers(cluster):
    """As behind a partition, the members have their quorum before their wrappers see the new cluster."""
    for name in MEMBER_NAMES[1:]:
        pid = cluster.processes[name].pid
        with open(f"/proc/{pid}/task/{pid}/children") as file:
            for child_pid in file.read().split():
                os.kill(int(child_pid), signal.SIGCONT)
    wait_until(lambda: all(read_cluster_id(cluster, name) for name in MEMBER_NAMES[1:]))


def test_replaced_cluster_is_no_witness_and_its_members_join_the_new_one(cluster):
    reset_beside_paused_quorum(cluster)
    new_cluster_id = read_cluster_id(cluster, "etcd-0")
    head = read_head(cluster)
    continue_etcd_without_wrappers(cluster)

    cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
    cluster.processes["replica-0"].kill()
    remove_disk(cluster, "replica-1")
    cluster.processes["replica-1"].start()

    def has_decided():
        status = call_server(cluster, "replica-1", routes.REPLICA_STATUS)
        return status and (status.is_ready or "waiting for replica-0" in (status.problem or ""))

    wait_until(has_decided)
    assert not call_server(cluster, "replica-1", routes.REPLICA_STATUS).is_ready

    cluster.processes["replica-0"].start()
    for name in MEMBER_NAMES:
        cluster.processes[name].send_signal(signal.SIGCONT)
    wait_until(lambda: all(read_cluster_id(cluster, name) == new_cluster_id for name in MEMBER_NAMES))
    check_run_continues(cluster, head)


def test_new_cluster_needs_every_replica_and_fences_the_earlier_one(cluster):
    head = read_head(cluster)
    old_log_id = call_server(cluster, "replica-0", routes.REPLICA_STATUS).log_id
    cluster.processes["replica-2"].kill()
    for name in MEMBER_NAMES[1:]:
        cluster.processes[name].kill()
    wait_until(lambda: not EtcdGateway(cluster.config).is_voting(cluster.config.servers["etcd-0"]))
    request_reset(cluster.config, "etcd-0")
    wait_until(lambda: "waiting for replica-2, since a new etcd cluster" in read_reason(cluster))
    cluster.processes["replica-2"].start()
    check_run_continues(cluster, head)

    head = read_head(cluster)
    record = msgspec.structs.replace(head, commit=msgspec.structs.replace(head.commit, round=head.round + 1))
    with pytest.raises(RefusedError, match=f"the record is from .*{old_log_id.cluster_id}"):
        call_server(cluster, "replica-0", routes.COMMIT, CommitRequest(record, old_log_id))


def is_empty_replica_ready(cluster):
    """Empties replica-1 while replica-0 is down, and returns whether it takes replica-2 and the log for a proof."""
    cluster.processes["replica-0"].kill()
    remove_disk(cluster, "replica-1")
    cluster.processes["replica-2"].send_signal(signal.SIGCONT)
    wait_until(lambda: call_server(cluster, "replica-2", routes.REPLICA_STATUS))
    cluster.processes["replica-1"].start()

    def get_decided_status():
        status = call_server(cluster, "replica-1", routes.REPLICA_STATUS)
        return status and (status.is_ready or "waiting for replica-0" in (status.problem or "")) and status

    return wait_until(get_decided_status).is_ready


def kill_roles(cluster, *roles):
    for server in cluster.config.servers.values():
        if server.role in roles:
            cluster.processes[server.name].kill()


def resume_beside_paused_hosts(cluster):
    """Pauses replica-2, etcd-1 and etcd-2, as if they were cut off, and uses both `resume` and `reset-etcd`."""
    wait_until(lambda: call_server(cluster, "replica-2", routes.REPLICA_STATUS).head_round == 1)
    for name in ("replica-2", *MEMBER_NAMES[1:]):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    request_reset(cluster.config, "etcd-0")
    with Client(cluster.config.path) as client:
        client.resume(1)


def test_resume_does_not_let_a_minority_of_members_replace_the_log(cluster):
    old_log_id = call_server(cluster, "replica-0", routes.REPLICA_STATUS).log_id
    resume_beside_paused_hosts(cluster)

    def is_replaced():
        return call_server(cluster, "replica-0", routes.REPLICA_STATUS).log_id != old_log_id

    wait_until(lambda: is_replaced() or "a majority of the members" in read_reason(cluster))
    assert not is_replaced()
    for name in ("replica-2", *MEMBER_NAMES[1:]):
        cluster.processes[name].send_signal(signal.SIGCONT)
    assert commit_round(cluster) == 2


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_replaced_members_that_still_run_are_no_witness_for_a_host_with_the_old_cluster_file(cluster, is_rebooted):
    old_document = cluster.config.document
    resume_beside_paused_hosts(cluster)
    servers = [
        msgspec.structs.replace(server, port=cluster._ports.allocate_port(), peer_port=cluster._ports.allocate_port())
        if server.name == "etcd-1"
        else server
        for server in old_document.servers
    ]
    run = msgspec.structs.replace(cluster.config.run, data_directory="new-data")
    old_versions = read_file_versions(cluster.config)
    record_cluster_file(save_variant(cluster, "cluster.toml", servers=tuple(servers)))
    start_variant(cluster, save_variant(cluster, "new.toml", servers=tuple(servers), run=run), "etcd-1")
    commit_round(cluster)
    kill_roles(cluster, "coordinator", "aggregator")
    for name in ("etcd-0", "variant", "replica-0", "replica-1"):
        cluster.processes[name].kill()
    old_document.save(cluster.config.path)
    write_file_versions(cluster.config, old_versions)
    for path in cluster.config.path.parent.glob("*/*.servers"):
        path.unlink()
    continue_etcd_without_wrappers(cluster)
    if is_rebooted:
        log_path = cluster.processes["replica-1"].log_path
        cluster.processes["replica-1"] = create_server_process(cluster.config, "replica-1", log_path)
    assert not is_empty_replica_ready(cluster)


AVOID_FIRST_MEMBER = """
from pullpush.server.commit_log.etcd import EtcdLog

EtcdLog._damaged_name = property(lambda self: "etcd-0", lambda self, name: None)
"""


def test_member_that_skipped_a_swap_is_no_witness_by_itself(cluster, tmp_path, monkeypatch):
    """etcd-0, which every replica asks first, evaluates the swap on a damaged id and keeps the previous head."""
    wait_until(lambda: call_server(cluster, "replica-2", routes.REPLICA_STATUS).head_round == 1)
    head_id = get_head_id(read_head(cluster)).encode()
    kill_roles(cluster, "coordinator")
    os.kill(cluster.processes["etcd-0"].pid, signal.SIGSTOP)  # Its monitor would find the damage within 2 s.
    path = cluster.config.get_data_directory("etcd-0") / "member/snap/db"

    def inject_damage():
        marker = secrets.token_hex()
        call_member(cluster, "etcd-0", "kv/put", {"key": encode_base64(marker)})
        wait_until(lambda: marker.encode() in path.read_bytes())
        with path.open("r+b") as file:
            for match in re.finditer(re.escape(head_id), file.read()):
                file.seek(match.start())
                file.write(b"x")
        [entry] = call_member(cluster, "etcd-0", "kv/range", {"key": HEAD_ID_KEY})["kvs"]
        return entry["value"] != encode_base64(head_id)

    wait_until(inject_damage)
    cluster.processes["replica-2"].send_signal(signal.SIGSTOP)
    (tmp_path / "sitecustomize.py").write_text(AVOID_FIRST_MEMBER)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path))
        start_variant(cluster, cluster.config, "coordinator-0")
    assert commit_round(cluster) == 2
    cluster.processes["variant"].kill()
    kill_roles(cluster, "aggregator")
    assert not is_empty_replica_ready(cluster)


def test_replaced_member_and_one_with_the_old_cluster_file_found_no_second_cluster(cluster):
    """The old etcd-0 still has itself in its member list. The paused servers are the other side of a partition."""
    old_document = cluster.config.document
    cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
    ports = {"port": cluster._ports.allocate_port(), "peer_port": cluster._ports.allocate_port()}
    servers = tuple(
        msgspec.structs.replace(server, **ports) if server.name == "etcd-0" else server
        for server in old_document.servers
    )
    run = msgspec.structs.replace(cluster.config.run, data_directory="new-data")
    save_variant(cluster, "cluster.toml", servers=servers)
    start_variant(cluster, save_variant(cluster, "new.toml", servers=servers, run=run), "etcd-0")
    wait_for_message(cluster, "variant", "promoted to a voting member")
    for name in ("variant", "etcd-2", "replica-2"):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    cluster.processes["etcd-1"].kill()
    old_document.save(cluster.config.path)
    cluster.processes["etcd-1"].start()
    cluster.processes["etcd-0"].send_signal(signal.SIGCONT)
    wait_for_message(cluster, "etcd-1", "no answer from replica-2")
    time.sleep(3 * QUORUM_TIMEOUT_SECONDS)
    assert not any("starting a new etcd cluster" in read_log(cluster, name) for name in MEMBER_NAMES)
    assert read_cluster_id(cluster, "etcd-0") is None
