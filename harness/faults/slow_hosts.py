"""Hosts that answer, but are slow or cut from some others."""

import contextlib
import time

from msgspec.structs import replace

from harness.faults import workload
from harness.faults.cluster_processes import SITES
from pullpush import Client, UnavailableError

SLOW_BYTES_PER_SECOND = 400_000


def separate_aggregators(document, get_address=lambda site: f"127.0.1.{SITES.index(site) + 2}"):
    """An `edit_document` for eight aggregators, which gives each site's second one a host of its own."""
    names = {f"aggregator-{len(SITES) + index}" for index in range(len(SITES))}
    servers = (replace(spec, host=get_address(spec.site)) if spec.name in names else spec for spec in document.servers)
    return replace(document, servers=tuple(servers))


def remove_stragglers(_):
    """For `defects`: all workers have one speed, and no update is late or non-finite."""

    def take_steps(worker, _, train_seconds):
        started_at, step_count = time.monotonic(), 0
        while not worker.is_round_over(step_count):
            step_count += 1
            due_at = started_at + train_seconds * step_count / worker.config.run.local_steps
            time.sleep(max(due_at - time.monotonic(), 0))
        return step_count

    workload._take_steps = take_steps
    workload.DIVERGENCE_PROBABILITY = 0


def list_host_servers(cluster, name):
    """Returns the servers on the host of `name`, but for etcd, whose links cannot be changed from within."""
    servers = cluster.config.servers
    return [spec.name for spec in servers.values() if spec.host == servers[name].host and spec.role != "etcd"]


@contextlib.contextmanager
def limit_links(cluster, names, bytes_per_second=SLOW_BYTES_PER_SECOND):
    controls = [cluster.processes[name].link for name in names]
    for control in controls:
        control.bytes_per_second = bytes_per_second
    yield
    for control in controls:
        control.bytes_per_second = 0


@contextlib.contextmanager
def cut_links(cluster, name, peers, *, is_silent=True):
    """A call over a silent cut fails at the timeout of its connection, and any other at once."""
    cuts = [(cluster.processes[name].link, peers), *((cluster.processes[peer].link, [name]) for peer in peers)]
    for control, names in cuts:
        control.is_cut_silent = is_silent
        control.cut_names = " ".join(names).encode()
    yield
    for control, _ in cuts:
        control.cut_names = b""


def wait_for_status(cluster, predicate, description):
    """Returns a status of a leader for which `predicate` holds."""

    def find_status():
        with contextlib.suppress(UnavailableError):
            status = client.get_status()
            return status.head and predicate(status) and status

    with Client(cluster.config.path, timeout_seconds=5) as client:
        return cluster.wait_until(find_status, description)


def slow_down_server(role, cluster, generator):
    name = cluster.get_leader() if role == "leader" else generator.choice(cluster.get_names(role))
    with limit_links(cluster, list_host_servers(cluster, name) if role == "leader" else [name]):
        yield name


def cut_aggregator(cluster, generator):
    """The aggregator still reaches the coordinators, the replicas and its workers."""
    names = cluster.get_names("aggregator")
    name = generator.choice(names)
    with cut_links(cluster, name, [other for other in names if cluster.sites[other] != cluster.sites[name]]):
        yield name
