"""Two etcd clusters of one run, as `pullpush reset-etcd` leaves them when the absent members return."""

import asyncio
import os
import signal

import msgspec
import pytest

from pullpush import Client
from pullpush.errors import RefusedError, UnavailableError
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.etcd.member import request_reset
from pullpush.protocol import routes
from pullpush.protocol.messages import CommitRequest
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
    remove_disk,
)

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
