"""The operator changes the replicas or the servers' hosts. Only new processes get a bundle."""

import time

from harness.faults.cluster_files import add_servers, move_servers, remove_servers
from harness.faults.cluster_processes import READER_SITES, SERVER_ROLES, SITES
from harness.faults.history import StatusRead
from harness.faults.host_directories import copy_disk
from pullpush import Client, UnavailableError


def start_new_processes(cluster, *names):
    for name in names:
        cluster.create_process(name)
    cluster.start(*names)


def add_replicas(cluster, *sites):
    """Returns the names of the new replicas once they count."""
    specs = [cluster.create_replica(site) for site in sites]
    cluster.confirm_edit(lambda document: add_servers(document, *specs))
    start_new_processes(cluster, *(spec.name for spec in specs))
    wait_for_replica_set(cluster)
    return [spec.name for spec in specs]


def wait_for_replica_set(cluster):
    """Returns once the head has the replicas of the operator's file, and so had its parent."""
    expected = tuple(sorted(spec.name for spec in cluster.config.get_servers("replica")))
    with Client(cluster.config.path, timeout_seconds=0) as client:

        def has_replicas():
            try:
                head = client.get_head()
            except UnavailableError:
                return False
            return head.membership.replicas == expected and not head.previous_replicas

        cluster.wait_until(has_replicas, f"the head has the replicas {expected}")


def change_replicas(change, cluster, generator):
    """Replicas are "added" or "removed" until the fault heals, or one is "replaced"."""
    target = generator.choice(cluster.config.get_servers("replica"))
    sites = {"added": ("d", target.site), "removed": (), "replaced": (target.site,)}[change]
    added = [cluster.create_replica(site) for site in sites]
    removed = [] if change == "added" else [target]

    def swap_servers(document, old, new):
        return add_servers(remove_servers(document, *(spec.name for spec in old)), *new)

    if cluster.submit_edit(lambda document: swap_servers(document, removed, added)) == "refused":
        yield "refused"
        return
    start_new_processes(cluster, *(spec.name for spec in added))
    if not cluster.has_other_faults and generator.random() < 0.7:  # Otherwise the change races with the next steps.
        wait_for_replica_set(cluster)
    yield f"{change} near {target.name}"
    if change != "replaced":
        cluster.submit_edit(lambda document: swap_servers(document, added, removed), may_fail=True)
        cluster.defer(cluster.confirm_edit, lambda document: swap_servers(document, added, removed))
    cluster.defer(_complete_replica_change, cluster)


def _complete_replica_change(cluster):
    """Waits for the change, and then discards the removed replicas with their disks."""
    cluster.confirm_edit()
    wait_for_replica_set(cluster)
    cluster.wait_for_rounds(2)  # A round that was sealed before the last edit may have changed the replicas again.
    wait_for_replica_set(cluster)
    for name in set(cluster.get_names("replica")) - cluster.config.servers.keys():
        cluster.discard_replica(name)
    cluster.committed_config = cluster.config


def plan_moves(cluster, sites):
    addresses = {site: cluster.create_address(site) for site in sites}
    return {name: addresses[spec.site] for name, spec in cluster.config.servers.items() if spec.site in sites}


def discard_former_hosts(cluster, former_names):
    cluster.confirm_edit()
    cluster.wait_for_rounds(2)
    cluster.wait_until_healthy()
    for name in former_names:
        cluster.discard_process(name)


def replace_host(cluster, site, state="killed"):
    """Gives a site's servers a new address and empty disks. Returns the former processes, which are in `state`."""
    hosts = plan_moves(cluster, [site])
    if state != "running":
        (cluster.kill if state == "killed" else cluster.pause)(*hosts)
    if cluster.submit_edit(lambda document: move_servers(document, hosts)) == "refused":
        cluster.start(*hosts)
        return []
    former_names = list(map(cluster.retire_process, hosts))
    start_new_processes(cluster, *hosts)
    return former_names


def replace_one_host(state, cluster, generator):
    """The former host, which was "killed", "paused" or "running", then comes back with its bundle and its disks."""
    site = generator.choice(SITES[:3])
    former_names = replace_host(cluster, site, state)
    if generator.random() < 0.5:
        cluster.start(*former_names)
    yield site if former_names else "refused"
    cluster.start(*former_names)
    cluster.defer(discard_former_hosts, cluster, former_names)


def replace_host_under_its_name(cluster, generator):
    """The former machine keeps running. Later, a site that lags behind reaches only that machine."""
    lagging_site = generator.choice([site for site in SITES[:3] if site in READER_SITES])
    site = generator.choice([other for other in SITES[:3] if other != lagging_site])
    network = cluster.network
    server_names = cluster.get_names(*SERVER_ROLES, site=site)
    client_names = cluster.get_names("worker", "reader", site=site)
    with network.replace_machine(site):
        former_names = list(map(cluster.retire_process, server_names))
        cluster.kill(*client_names)
        for name in (name for name, own_site in cluster.sites.items() if own_site == site):
            cluster.processes[name].launch.namespace_path = network.get_namespace_path(site)
        start_new_processes(cluster, *server_names)
        cluster.start(*client_names)
        cluster.wait_until_healthy()
        with network.drop_packets([lagging_site], [other for other in SITES if other != lagging_site]):
            cluster.wait_for_rounds(3)
            with network.connect_former_machine(site, lagging_site):
                time.sleep(generator.uniform(10, 15))  # The reader's earlier requests time out meanwhile.
                yield f"{site}, former machine with {lagging_site}"
        for name in former_names:
            cluster.discard_process(name)


def replace_every_host(cluster, generator):
    """Then a worker and a reader restart from their first bundles, and every former host comes back."""
    former_names = []
    for site in generator.sample(SITES, len(SITES)):
        former_names += replace_host(cluster, site)
        cluster.wait_until_healthy()
    cluster.wait_for_readers()
    restarted = [generator.choice(cluster.get_names(role)) for role in ("worker", "reader")]
    cluster.kill(*restarted)
    cluster.start(*restarted)
    cluster.wait_for_contribution(restarted[0])
    cluster.wait_for_readers()
    cluster.start(*former_names)
    yield "all"
    cluster.defer(discard_former_hosts, cluster, former_names)


def replace_every_host_during_pause(cluster, generator):
    """No record has any of the new addresses when all servers lose power. The absent workers need a new bundle."""
    workers = cluster.get_names("worker")
    absent = generator.sample(workers, len(workers) - cluster.get_quorum() + 1)
    cluster.kill(*absent)
    cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
    former_names = []
    for site in generator.sample(SITES, len(SITES)):
        former_names += replace_host(cluster, site)
        cluster.wait_for_replicas()
        cluster.wait_for_etcd()
        cluster.wait_for_membership()
    servers = cluster.get_names(*SERVER_ROLES)
    cluster.cut_power(*servers)
    cluster.copy_bundles(*absent)
    cluster.start(*servers, *absent)
    cluster.wait_until_healthy()
    yield "all"
    cluster.defer(discard_former_hosts, cluster, former_names)


def move_majority(disk, cluster, generator):
    """Most replicas' hosts fail, and get new addresses without a majority. Their disks are "copied" or "empty"."""
    replica_sites = sorted({spec.site for spec in cluster.config.get_servers("replica")})
    hosts = plan_moves(cluster, generator.sample(replica_sites, len(replica_sites) // 2 + 1))
    paused = cluster.get_names("worker") if disk == "empty" else []
    if paused:  # So that `resume` gives up no round.
        cluster.pause(*paused)
        cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
        cluster.wait_for_replicas()
    cluster.kill(*hosts)
    event = cluster.operator.submit_file(move_servers(cluster.config.document, hosts))
    assert event.outcome == "unknown", event
    former_names = list(map(cluster.retire_process, hosts))
    for name, former_name in zip(hosts, former_names, strict=True):
        if disk == "copied" and name.startswith("replica"):
            copy_disk(cluster.directories[former_name].path / "data" / name, cluster.config.get_data_directory(name))
    start_new_processes(cluster, *hosts)
    if disk == "empty":
        time.sleep(generator.uniform(1, 4))
        cluster.resume_run()
    cluster.start(*paused)
    cluster.wait_for_rounds(2)
    cluster.start(*former_names)
    yield " ".join(name for name in cluster.get_names(*SERVER_ROLES) if name in hosts)
    cluster.defer(discard_former_hosts, cluster, former_names)
