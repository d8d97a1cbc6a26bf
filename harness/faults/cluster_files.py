"""Faults of the cluster file: one process has a wrong copy, or the operator changes the membership."""

import time

from msgspec.structs import replace

from harness.faults.cluster_processes import SITES
from harness.faults.history import Membership
from pullpush import Client, UnavailableError

ROLES = ("coordinator", "aggregator", "replica", "reader")
RELOAD_SECONDS = 2.5
"""A running process has reread its cluster file by then."""


def remove_servers(document, *names):
    return replace(document, servers=tuple(server for server in document.servers if server.name not in names))


def replace_quorum(document, quorum):
    return replace(document, run=replace(document.run, quorum=quorum))


def _create_wrong_document(defect, cluster, generator, name):
    document = cluster.config.document
    peers = [server.name for server in cluster.config.get_servers("replica") if server.name != name]
    if defect == "truncated":
        group_count = generator.randrange(1, len(document.workers))
        return replace(replace_quorum(document, None), workers=document.workers[:group_count])
    if defect == "lower quorum":
        return replace_quorum(document, generator.randint(1, 3))
    if defect == "stale":
        return remove_servers(document, generator.choice(peers))
    if not name.startswith("replica"):
        peers.remove(generator.choice(peers))
    return remove_servers(document, *peers)


def give_wrong_file(defect, role, cluster, generator):
    """One process rereads, or restarts with, a file that is "truncated", "stale", or edited to `defect`."""
    listed_names = [name for name in cluster.get_names(role) if role == "reader" or name in cluster.config.servers]
    name = generator.choice(listed_names)
    standbys = [other for other in listed_names if role == "coordinator" and other != name]
    cluster.kill(*standbys)
    if defect == "truncated" and role != "reader":
        # A process cannot start from a file that ends inside a table, so only a running one gets that.
        time.sleep(1)
        content = cluster.config.path.read_bytes()
        path = cluster.get_cluster_file(name)
        path.unlink()
        path.write_bytes(content[: generator.randrange(len(content))])
        time.sleep(RELOAD_SECONDS)
    cluster.give_cluster_file(_create_wrong_document(defect, cluster, generator, name), name)
    if defect == "truncated" or generator.random() < 0.5:
        cluster.kill(name)
        cluster.start(name)
    time.sleep(RELOAD_SECONDS)
    yield name
    cluster.restore_cluster_file(name)
    cluster.start(*standbys)


def change_quorum(cluster, generator):
    original = cluster.config.document.run.quorum
    quorum = cluster.config.quorum + generator.choice([-3, -1, 1])
    cluster.save_cluster_file(replace_quorum(cluster.config.document, quorum))
    time.sleep(RELOAD_SECONDS)
    yield f"Q = {quorum}"
    cluster.save_cluster_file(replace_quorum(cluster.config.document, original))
    cluster.defer(wait_for_membership, cluster)


def _await_change_at_random(cluster, generator):
    """Lets the commit of a change race with the next steps in three cases of ten. Other faults may prevent it."""
    if generator.random() < 0.7:
        if cluster.held_fault_count:
            time.sleep(RELOAD_SECONDS)
        else:
            wait_for_membership(cluster)


def add_workers(cluster, generator):
    """Each site gets one more worker for the rest of the run."""
    names = cluster.add_workers([generator.choice([1, 12, 40]) for _ in SITES])
    cluster.defer(wait_for_membership, cluster)
    _await_change_at_random(cluster, generator)
    cluster.start(*names)
    yield " ".join(names)


def change_replicas(change, cluster, generator):
    """Replicas are "added" or "removed" until the fault heals, or one is "replaced". One process misses the change."""
    original = cluster.config.document
    target = generator.choice(cluster.config.get_servers("replica"))
    stale_name = generator.choice(cluster.get_names(generator.choice(ROLES)))
    if change == "added":
        servers = (*original.servers, *(cluster.create_replica(site) for site in ("d", target.site)))
    elif change == "removed":
        servers = remove_servers(original, target.name).servers
    else:
        servers = tuple(cluster.create_replica(spec.site) if spec == target else spec for spec in original.servers)
    cluster.defer(_complete_replica_change, cluster)
    _save_servers(cluster, servers)
    cluster.start(*(server.name for server in servers if server not in original.servers))
    _await_change_at_random(cluster, generator)
    cluster.give_cluster_file(original, stale_name)
    yield f"{change} near {target.name}, unknown to {stale_name}"
    cluster.restore_cluster_file(stale_name)
    if change != "replaced":
        _save_servers(cluster, original.servers)


def _save_servers(cluster, servers):
    cluster.save_cluster_file(replace(cluster.config.document, servers=tuple(servers)))


def _has_membership(client, config):
    try:
        head = client.get_head()
    except UnavailableError:
        return False
    committed = Membership(head.membership.worker_count, head.membership.quorum, head.membership.replicas)
    return committed == Membership.from_config(config) and not head.previous_replicas


def wait_for_membership(cluster):
    """Returns once the head has the membership of the operator's file, and so had its parent."""
    with Client(cluster.config.path, timeout_seconds=0) as client:
        cluster.wait_until(lambda: _has_membership(client, cluster.config), "the head has the file's membership")


def _complete_replica_change(cluster):
    """Waits for the change, and then discards the removed replicas with their disks."""
    removed_names = [name for name in cluster.get_names("replica") if name not in cluster.config.servers]
    wait_for_membership(cluster)
    time.sleep(RELOAD_SECONDS)
    wait_for_membership(cluster)
    for name in removed_names:
        cluster.discard_replica(name)
    cluster.committed_config = cluster.config
