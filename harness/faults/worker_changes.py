"""The operator or a spare changes the workers' hosts or the quorum. Only new processes get a bundle."""

import math

from msgspec.structs import replace

from harness.faults.cluster_files import rename_worker_hosts, replace_quorum, replace_run
from harness.faults.cluster_processes import SITES
from harness.faults.server_changes import start_new_processes
from pullpush.config import SpareSpec, WorkerGroup, compute_default_quorum

TAKEOVER_SECONDS = 4.0


def get_index(name):
    return int(name.removeprefix("worker-"))


def list_hosts(cluster):
    """Returns the workers of each host that has no drained or revoked one."""
    hosts = {}
    for index, host in enumerate(cluster.config.worker_hosts):
        hosts.setdefault(host, []).append(f"worker-{index}")
    return {host: names for host, names in hosts.items() if cluster.inactive_workers.isdisjoint(names)}


def wait_for_quorum(cluster):
    """Returns once every index counts, and Q is that of a new run with the operator's file.

    After a drain, a default Q rises only to that of the contributing workers, which exclude those that
    were revoked by then.
    """
    config = cluster.config
    sites = [config.worker_sites[get_index(name)] for name in cluster.get_names("worker")]
    contributing_quorum = config.run.quorum or compute_default_quorum(sites, config.algorithm)
    expected = range(min(contributing_quorum, config.quorum), config.quorum + 1)

    def has_quorum(membership):
        return membership.quorum in expected and not membership.pending_indices

    cluster.wait_for_membership(has_quorum, f"Q is {cluster.config.quorum}, and no index is pending")


def change_quorum(cluster, generator):
    original = cluster.config.run.quorum
    quorum = cluster.config.quorum + generator.choice([-2, -1, 1])
    outcome = cluster.submit_edit(lambda document: replace_quorum(document, quorum))
    yield f"Q = {quorum}: {outcome}"
    cluster.submit_edit(lambda document: replace_quorum(document, original))
    cluster.defer(cluster.confirm_edit, lambda document: replace_quorum(document, original))


def append_workers(cluster, shard_sizes):
    """Lists one more worker in each site, and returns their names. `shard_sizes` apply if the file has any."""
    has_sizes = cluster.config.document.workers[0].shard_sizes is not None
    groups = [
        WorkerGroup(host=cluster.create_name("gpu"), site=site, shard_sizes=(size,) if has_sizes else None)
        for site, size in zip(SITES, shard_sizes, strict=True)
    ]
    first_index = cluster.config.worker_count
    assert first_index + len(groups) <= cluster.max_worker_count, "added_worker_count is too low"
    cluster.submit_edit(lambda document: replace(document, workers=(*document.workers, *groups)))
    return [f"worker-{index}" for index in range(first_index, cluster.config.worker_count)]


def add_workers(cluster, generator):
    """Each site gets one more worker for the rest of the run. Half of the time, they start only as the fault heals."""
    names = append_workers(cluster, [generator.choice([1, 12, 40]) for _ in SITES])
    is_late = generator.random() < 0.5
    start_new_processes(cluster, *([] if is_late else names))
    yield " ".join(names)
    start_new_processes(cluster, *(names if is_late else []))
    cluster.defer(cluster.confirm_edit)


def _start_successors(cluster, names):
    """Starts the workers `names` on the hosts of the operator's file, and returns the former processes."""
    former_names = list(map(cluster.retire_process, names))
    start_new_processes(cluster, *names)
    return former_names


def _discard_former_workers(cluster, former_names):
    """The workers of a former host must end by themselves."""
    cluster.confirm_edit()
    cluster.start(*former_names)
    for name in former_names:
        cluster.wait_for_exit(name)
        cluster.discard_process(name)


def replace_hosts(cluster, names_by_host):
    """Gives the workers of some hosts to new ones, and returns the former processes, or None after a refusal."""
    successors = {host: cluster.create_name("gpu") for host in names_by_host}
    if cluster.submit_edit(lambda document: rename_worker_hosts(document, successors)) == "refused":
        return None
    former_names = _start_successors(cluster, [name for names in names_by_host.values() for name in names])
    cluster.defer(_discard_former_workers, cluster, former_names)
    return former_names


def replace_one_host(state, cluster, generator):
    """The former host is "running", or is "paused" in the middle of a round and continues beside its successor."""
    host, names = generator.choice(sorted(list_hosts(cluster).items()))
    if state == "paused":
        cluster.pause(*names)
    cluster.start(*(replace_hosts(cluster, {host: names}) or names))
    yield host


def replace_many_hosts(has_new_names, cluster, generator):
    """40% of the workers fail at once, or as many as Q allows. With the same names, no operator is involved."""
    active_count = len(cluster.get_names("worker"))
    remaining_count = min(math.ceil(0.4 * cluster.config.worker_count), active_count - cluster.get_quorum())
    lost = {}
    hosts = sorted(list_hosts(cluster).items())
    for host, names in generator.sample(hosts, len(hosts)):
        if len(names) <= remaining_count:
            lost[host] = names
            remaining_count -= len(names)
    names = [name for host_names in lost.values() for name in host_names]
    cluster.kill(*names)
    if not has_new_names:
        for former_name in _start_successors(cluster, names):
            cluster.discard_process(former_name)
    elif replace_hosts(cluster, lost) is None:
        cluster.start(*names)
    yield " ".join(names)


def drain_workers(cluster, generator):
    """Up to a third of the workers are drained, and readmitted at the end."""
    names = generator.sample(cluster.get_names("worker"), generator.randint(1, cluster.config.worker_count // 3))
    indices = list(map(get_index, names))

    def readmit_workers():
        cluster.confirm_request(lambda live: cluster.operator.drain_workers(indices, live))
        cluster.start(*names)
        for name in names:
            cluster.wait_for_exit(name)
        cluster.confirm_request(lambda live: cluster.operator.drain_workers(indices, live, undo=True))
        cluster.inactive_workers -= set(names)
        cluster.start(*names)

    outcome = cluster.send_request(lambda live: cluster.operator.drain_workers(indices, live))
    if outcome != "refused":
        cluster.inactive_workers |= set(names)
        cluster.defer(readmit_workers)
    yield f"{' '.join(names)}: {outcome}"


def revoke_host(cluster, generator):
    """A host's workers keep trying after its revocation, and a new host then gets their indices."""
    host, names = generator.choice(sorted(list_hosts(cluster).items()))

    def replace_revoked_host():
        cluster.confirm_request(lambda _: cluster.operator.revoke_hosts([host]))
        successors = {host: cluster.create_name("gpu")}
        cluster.confirm_edit(lambda document: rename_worker_hosts(document, successors))
        cluster.inactive_workers -= set(names)
        _discard_former_workers(cluster, _start_successors(cluster, names))

    outcome = cluster.send_request(lambda _: cluster.operator.revoke_hosts([host], timeout_seconds=10))
    if outcome != "refused":
        cluster.inactive_workers |= set(names)
        cluster.defer(replace_revoked_host)
    yield f"{host}: {outcome}"


def _add_spare(cluster, names):
    """Starts `pullpush workers` on a spare for as many workers as `names`, and returns its process and its host."""
    spare = SpareSpec(host=cluster.create_name("spare"), site=cluster.sites[names[0]], count=len(names))

    def add_entry(document):
        return replace(replace_run(document, takeover_seconds=TAKEOVER_SECONDS), spares=(spare,))

    if cluster.submit_edit(add_entry) == "refused":
        return None, None
    return cluster.start_launcher(spare.host, spare.site), spare.host


def _wait_for_host(cluster, names, host):
    def has_host(membership):
        return all(membership.hosts[get_index(name)] == host for name in names)

    cluster.wait_for_membership(has_host, f"{host} has {names}")
    for name in names:
        cluster.wait_for_contribution(name, host)


def _remove_spare(cluster, launcher):
    """Each host that has lost an index, also by another fault, is replaced by a new one."""
    cluster.confirm_edit(lambda document: replace(replace_run(document, takeover_seconds=None), spares=()))
    hosts = cluster.wait_for_membership().hosts
    for host in sorted(
        {listed for listed, own in zip(cluster.config.worker_hosts, hosts, strict=True) if listed != own}
    ):
        names = [f"worker-{index}" for index, listed in enumerate(cluster.config.worker_hosts) if listed == host]
        successors = {host: cluster.create_name("gpu")}
        cluster.confirm_edit(lambda document, successors=successors: rename_worker_hosts(document, successors))
        _discard_former_workers(cluster, _start_successors(cluster, names))
        cluster.inactive_workers -= set(names)
    cluster.discard_process(launcher)


def take_over_host(cluster, generator):
    """A spare takes the indices of a killed host, whose workers then come back."""
    host, names = generator.choice(sorted(list_hosts(cluster).items()))
    launcher, spare_host = _add_spare(cluster, names)
    if launcher is None:
        yield "refused"
        return
    cluster.defer(_remove_spare, cluster, launcher)
    cluster.kill(*names)
    if not cluster.has_other_faults:
        _wait_for_host(cluster, names, spare_host)
        cluster.start(*names)
    yield f"{host} by {spare_host}"
    cluster.start(*names)


def take_over_and_return(cluster, generator):
    """The former host's launcher comes back after a takeover, and gets its indices again when the spare fails."""
    host, names = generator.choice(sorted(list_hosts(cluster).items()))
    launcher, spare_host = _add_spare(cluster, names)
    cluster.kill(*names)
    _wait_for_host(cluster, names, spare_host)
    former_launcher = cluster.start_launcher(host, cluster.sites[names[0]])
    cluster.wait_for_rounds(generator.randint(1, 10))
    cluster.kill(launcher)
    _wait_for_host(cluster, names, host)
    _remove_spare(cluster, launcher)
    cluster.discard_process(former_launcher)
    cluster.start(*names)
    yield f"{host} by {spare_host}"
