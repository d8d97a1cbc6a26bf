"""Faults in which servers return with less than they had. None loses every copy of a confirmed round or change."""

import itertools
import math
import time

from harness.faults.disk import list_stored_rounds, read_last_position, read_membership_position, read_revoked

LAG_SECONDS = 2.0
"""How long the run goes on without the replicas that are to fall behind."""


def get_hosts(cluster):
    """Returns the replica and the etcd member of each host, by replica, unless that is being added or removed."""
    replicas = [server.name for server in cluster.committed_config.get_servers("replica")]
    hosts = itertools.zip_longest(replicas, cluster.get_names("etcd"))
    return {host[0]: list(filter(None, host)) for host in hosts if host[0] in cluster.config.servers}


def _find_confirmable_position(cluster, intact_positions):
    """Returns the newest position that a majority may have stored. Any other disk counts as holding the newest."""
    positions = [
        max(intact_positions[name], cluster.lost_positions.get(name, (0, -1)))
        if name in intact_positions
        else (math.inf, math.inf)
        for name in cluster.get_names("replica")
    ]
    return sorted(positions)[-min(cluster.committed_config.replica_majority, cluster.config.replica_majority)]


def _list_redundant_replicas(cluster, generator):
    """Returns, in random order, replicas that can all lose their disks. Every replica must be killed or paused.

    The disk that remains is the oldest one with every round that may have been confirmed.
    """
    directories = {name: cluster.config.get_data_directory(name) for name in get_hosts(cluster)}
    names = generator.sample(list(directories), len(directories))
    positions = {name: read_last_position(directories[name]) for name in names}
    damaged_directories = {path.parents[1] for path in cluster.damaged_files}
    intact_positions = {name: positions[name] for name in names if directories[name] not in damaged_directories}
    required_position = min(_find_confirmable_position(cluster, intact_positions), max(positions.values()))
    sufficient_names = [name for name in intact_positions if positions[name] >= required_position]
    kept_names = {min(sufficient_names, key=positions.get, default=max(intact_positions, key=positions.get))}
    if not sufficient_names:
        kept_names.add(max(names, key=positions.get))
    for read_progress in (lambda directory: len(read_revoked(directory)), read_membership_position):
        progress = {name: read_progress(directories[name]) for name in names}
        if max(progress.values()) > max(map(progress.get, kept_names)):
            kept_names.add(max(names, key=progress.get))
    stored = {name: list_stored_rounds(directories[name]) for name in names}
    for name in names:  # A kept replica may have skipped rounds.
        unique_rounds = stored[name].difference(*(stored[kept_name] for kept_name in kept_names))
        if any(number <= required_position[1] for number in unique_rounds):
            kept_names.add(name)
    return [name for name in names if name not in kept_names]


def lose_disks(cluster, disk, *names):
    for name in names:
        if disk == "old":
            cluster.restore_disk(name)
        else:
            cluster.remove_disk(name)
        if name.startswith("replica") and name.replace("replica", "etcd") in names:  # Its whole host is lost.
            cluster.processes[name].clear_volatile_state()


def lose_most_hosts(disk, cluster, generator):
    """All servers stop. A majority of the hosts return with `disk` ("empty" or "old") before the others."""
    hosts = get_hosts(cluster)
    servers = cluster.get_names("etcd", "replica", "aggregator", "coordinator")
    cluster.kill(*servers)
    lost_replicas = _list_redundant_replicas(cluster, generator)[: len(hosts) // 2 + 1]
    for replica in lost_replicas:
        lose_disks(cluster, disk, *hosts.pop(replica))
    absent = list(itertools.chain.from_iterable(hosts.values()))
    cluster.start(*(name for name in servers if name not in absent))
    yield " ".join(lost_replicas)
    cluster.start(*absent)


def restore_host_without_other_holders(cluster, generator):
    """A host returns from a snapshot while the other holders of the newest round are away, and the rest lag."""
    hosts = get_hosts(cluster)
    lagging_replicas = generator.sample(list(hosts), (len(hosts) - 1) // 2)
    lagging = [name for replica in lagging_replicas for name in hosts.pop(replica)]
    cluster.pause(*lagging)
    time.sleep(LAG_SECONDS)
    cluster.kill(*itertools.chain.from_iterable(hosts.values()))
    candidates = [name for name in _list_redundant_replicas(cluster, generator) if name in hosts]
    restored = hosts.pop(candidates[0]) if candidates else []
    lose_disks(cluster, "old", *restored)
    cluster.start(*restored, *lagging)
    yield " ".join(restored)
    cluster.start(*itertools.chain.from_iterable(hosts.values()))


def roll_back_log_and_disk(cluster, generator):
    """Every etcd member and one replica return from a snapshot. The other replicas are only paused meanwhile."""
    members = cluster.get_names("etcd")
    replicas = cluster.get_names("replica")
    cluster.kill(*members)
    cluster.pause(*replicas)
    restored = _list_redundant_replicas(cluster, generator)[:1]
    lose_disks(cluster, "old", *restored, *members)
    cluster.start(*replicas, *members)
    yield " ".join(restored)


def lose_unconfirmed_record(cluster, generator):
    """The only replica with the newest record loses its disk, as the others and the leader lose their power."""
    holder = generator.choice(cluster.get_names("replica"))
    leader = cluster.get_leader()
    coordinators = cluster.get_names("coordinator")
    cluster.kill(*set(coordinators) - {leader})
    cluster.stop_replicas_while_recording(leader, holder)
    cluster.cut_power(leader, *cluster.get_names("replica"))
    cluster.remove_disk(holder)
    if generator.random() < 0.5:
        lose_disks(cluster, "empty", *cluster.get_names("etcd"))
    cluster.start(*cluster.get_names("etcd", "replica"), *coordinators)
    yield holder


def resume_leader_behind_replicas(cluster, generator):
    """The log goes back to the term of a paused leader, which then is the only coordinator."""
    leader = cluster.get_leader()
    members = cluster.get_names("etcd")
    cluster.back_up_disks(*members)
    cluster.pause(leader)
    cluster.wait_for_rounds(generator.randint(2, 6))
    standbys = [name for name in cluster.get_names("coordinator") if name != leader]
    worker = generator.choice(cluster.get_names("worker"))
    cluster.kill(worker, *standbys, *members)
    lose_disks(cluster, "old", *members)
    cluster.start(*members)
    cluster.wait_for_etcd()
    cluster.start(leader, worker)
    yield leader
    cluster.start(*standbys)


def list_single_workers(cluster):
    """Returns the workers that have a host to themselves."""
    hosts = cluster.config.worker_hosts
    names = [f"worker-{index}" for index, host in enumerate(hosts) if hosts.count(host) == 1]
    return [name for name in names if name not in cluster.inactive_workers]


def revoke_worker(cluster, name):
    """Revokes the host of one of `list_single_workers`."""
    event = cluster.operator.revoke_hosts([cluster.processes[name].launch.host])
    assert event.outcome == "confirmed", event
    cluster.inactive_workers.add(name)


def lose_log_after_revocation(disk, cluster, generator):
    """No record names the revocation yet when the log is lost. A run revokes one worker only, to keep its quorum."""
    workers = cluster.get_names("worker")
    revoked = min(cluster.inactive_workers, default=generator.choice(list_single_workers(cluster)))
    members = cluster.get_names("etcd")
    coordinators = cluster.get_names("coordinator")
    cluster.pause(*workers)
    time.sleep(generator.uniform(0, 1))
    revoke_worker(cluster, revoked)
    cluster.kill(revoked, *coordinators, *members)
    lose_disks(cluster, disk, *members)
    cluster.start(*members, *coordinators, *workers, revoked)
    cluster.defer(cluster.wait_for_exit, revoked)
    yield revoked
