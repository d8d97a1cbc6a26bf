"""Edits of a cluster file, and the fault that one process has a wrong copy, which must change nothing."""

import time

from msgspec.structs import replace

ROLES = ("coordinator", "aggregator", "replica", "reader")
RELOAD_SECONDS = 2.5
"""A running process has reread its cluster file by then."""


def add_servers(document, *servers):
    return replace(document, servers=(*remove_servers(document, *(spec.name for spec in servers)).servers, *servers))


def remove_servers(document, *names):
    return replace(document, servers=tuple(server for server in document.servers if server.name not in names))


def move_servers(document, hosts):
    """`hosts` has the new host of each server that moves."""
    return replace(
        document, servers=tuple(replace(spec, host=hosts.get(spec.name, spec.host)) for spec in document.servers)
    )


def rename_worker_hosts(document, hosts):
    """`hosts` has the successor of each host that is replaced."""
    return replace(
        document, workers=tuple(replace(group, host=hosts.get(group.host, group.host)) for group in document.workers)
    )


def replace_run(document, **settings):
    return replace(document, run=replace(document.run, **settings))


def replace_quorum(document, quorum):
    return replace_run(document, quorum=quorum)


def _create_wrong_document(defect, document, generator, name):
    peers = [server.name for server in document.servers if server.role == "replica" and server.name != name]
    if defect == "truncated":
        group_count = generator.randrange(1, len(document.workers))
        return replace(replace_quorum(document, None), workers=document.workers[:group_count], spares=(), revoked=())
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
        path = cluster.get_cluster_file(name)
        content = path.read_bytes()
        path.write_bytes(content[: generator.randrange(len(content))])
        time.sleep(RELOAD_SECONDS)
    cluster.give_cluster_file(_create_wrong_document(defect, cluster.directories[name].document, generator, name), name)
    if defect == "truncated" or generator.random() < 0.5:
        cluster.kill(name)
        cluster.start(name)
    time.sleep(RELOAD_SECONDS)
    yield name
    cluster.restore_cluster_file(name)
    cluster.start(*standbys)
