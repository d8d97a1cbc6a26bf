"""Slow and cut hosts, lost hosts and worker churn: `python -m benchmarks.slow_hosts [FAULT ...]`.

Each host has a network namespace, so it needs Linux with user namespaces, iproute2 and etcd. Each fault is compared
with the fault-free rounds before it in the same run, and the history checker reads the whole run.
"""

import contextlib
import functools
import itertools
import random
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

import typer

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster, set_benchmark_environment
from harness.faults.cluster_processes import SITES
from harness.faults.history import Observed
from harness.faults.latency import start_latency
from harness.faults.network import NAMESPACE_COMMAND, Network
from harness.faults.slow_hosts import remove_stragglers, separate_aggregators, wait_for_status
from pullpush import Client

SETTLING_ROUND_COUNT = 5
RESTART_SECONDS = 5
"""From the loss of a worker to the start of its replacement."""


class HostCluster(FaultCluster):
    """Site a has the hosts a (a coordinator, a replica, etcd, an aggregator), a2 (an aggregator) and aw (workers)."""

    def __init__(self, directory, **options):
        network = Network([site + suffix for suffix in ("", "2", "w") for site in SITES])
        edit_document = functools.partial(separate_aggregators, get_address=lambda site: network.hosts[f"{site}2"])
        super().__init__(directory, network=network, edit_document=edit_document, **options)
        for name in self.get_names("aggregator", "worker", "reader"):
            self.processes[name].launch.namespace_path = network.get_namespace_path(self.get_host(name))

    def get_host(self, name):
        if name not in self.config.servers:
            return f"{self.sites[name]}w"
        return next(host for host, address in self.network.hosts.items() if address == self.config.servers[name].host)

    def get_other_site(self):
        """Returns a site that has a replica, and not the leader."""
        return next(site for site in SITES if site != self.sites[self.get_leader()])

    @contextlib.contextmanager
    def limit_host(self, host, rate, *, is_outward_only=False):
        devices = [(self.network.get_command_prefix(host), "uplink")]
        devices += [] if is_outward_only else [([], f"site-{host}")]
        for prefix, device in devices:
            command = f"tc qdisc add dev {device} root tbf rate {rate} burst 64k latency 50ms"
            subprocess.run([*prefix, *command.split()], check=True)
        yield
        for prefix, device in devices:
            subprocess.run([*prefix, *f"tc qdisc delete dev {device} root".split()], check=True)


@contextlib.contextmanager
def _repeat_action(action, interval_seconds):
    def repeat():
        due_at = time.monotonic()
        while not is_stopped.wait(due_at - time.monotonic()):
            action()
            due_at += interval_seconds

    is_stopped = threading.Event()
    thread = threading.Thread(target=repeat)
    thread.start()
    yield
    is_stopped.set()
    thread.join()


def _stall_process(cluster, name):
    def stop_briefly():
        cluster.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        cluster.processes[name].send_signal(signal.SIGCONT)
        time.sleep(0.02)

    return _repeat_action(stop_briefly, 0)


def _replace_workers(interval_seconds, cluster):
    """A worker is stopped before it is killed, since a preempted host closes no connection."""
    generator = random.Random(70)

    def replace_worker():
        name = generator.choice(cluster.get_names("worker"))
        cluster.pause(name)
        time.sleep(RESTART_SECONDS)
        cluster.kill(name)
        shutil.rmtree(cluster.directories[name].path / "data", ignore_errors=True)
        cluster.start(name)

    return _repeat_action(replace_worker, interval_seconds)


@contextlib.contextmanager
def _lose_hosts(cluster, list_hosts):
    """The hosts drop all packets from when a leader has sealed a round, and the exchange begins."""
    hosts = list_hosts(cluster.sites[cluster.get_leader()])
    leader = cluster.stop_at_point("coordinator", "sealed")
    with cluster.network.drop_packets(hosts, cluster.network.hosts.keys() - set(hosts)):
        cluster.start(leader)
        yield


@contextlib.contextmanager
def _freeze_leader_host(cluster):
    """Stops every process of the host at a round's first upload. Its kernel still accepts connections."""
    host = cluster.get_host(cluster.get_leader())
    names = [name for name in cluster.config.servers if cluster.get_host(name) == host]
    cluster.wait_for_rounds(1)
    cluster.stop_at_point(next(name for name in names if name.startswith("aggregator")), "received")
    cluster.pause(*names)
    yield
    cluster.start(*names)


def _cut_second_host(cluster):
    site = cluster.get_other_site()
    return cluster.network.drop_packets([f"{site}2"], [f"{other}2" for other in SITES if other != site])


FAULTS = {
    "none": lambda cluster: contextlib.nullcontext(),
    "slow-aggregator": lambda cluster: cluster.limit_host(f"{cluster.get_other_site()}2", "10mbit"),
    "slow-leader": lambda cluster: cluster.limit_host(cluster.get_host(cluster.get_leader()), "10mbit"),
    "slow-replica": lambda cluster: cluster.limit_host(cluster.get_other_site(), "10mbit"),
    "slow-etcd-leader": lambda cluster: cluster.limit_host(cluster.get_host(cluster.get_etcd_leader()), "10mbit"),
    "slow-outward": lambda cluster: cluster.limit_host("d", "10mbit", is_outward_only=True),
    "cut-aggregator": _cut_second_host,
    "stalling-aggregator": lambda cluster: _stall_process(cluster, "aggregator-7"),
    "stalling-leader": lambda cluster: _stall_process(cluster, cluster.get_leader()),
    "lost-aggregator": lambda cluster: _lose_hosts(cluster, lambda site: ["d2"]),
    "lost-leader": lambda cluster: _lose_hosts(cluster, lambda site: [site]),
    "lost-site": lambda cluster: _lose_hosts(cluster, lambda site: [site, f"{site}2", f"{site}w"]),
    "frozen-leader": _freeze_leader_host,
    "churn-60": functools.partial(_replace_workers, 60),
    "churn-15": functools.partial(_replace_workers, 15),
}


def _summarize_rounds(records):
    """Returns the durations, the steps per second and the lowest site's acceptance of all but the first record."""
    durations = [later.committed_at - former.committed_at for former, later in itertools.pairwise(records)]
    members = [member for record in records[1:] for member in record.sealed]
    sites = records[0].membership.site_runs
    worker_sites = [site for site, count in sites for _ in range(count)]
    acceptance = min(sum(worker_sites[member.worker] == site for member in members) / count for site, count in sites)
    return durations, sum(member.steps for member in members) / sum(durations), acceptance / len(durations)


def measure_fault(cluster, name, round_count):
    """Prints one row of the table."""
    first_round = cluster.head_round
    for _ in range(round_count):
        cluster.wait_for_rounds(1)
    leader = cluster.get_leader()
    settling_count = 0 if name.startswith("churn") else SETTLING_ROUND_COUNT
    with FAULTS[name](cluster):
        cluster.poll()
        fault_round = cluster.head_round
        for _ in range(settling_count + round_count):
            cluster.wait_for_rounds(1)
        last_round = cluster.head_round
        status = wait_for_status(cluster, lambda _: True, "a coordinator leads")
    wait_for_status(cluster, lambda status: not status.slow_servers, "every server is used again")
    cluster.wait_until_healthy()
    with Client(cluster.config.path) as client:
        records = client.get_records(0)
    control_durations, control_throughput, _ = _summarize_rounds(records[first_round : fault_round + 1])
    durations, throughput, acceptance = _summarize_rounds(records[fault_round + settling_count : last_round + 1])
    first_durations = _summarize_rounds(records[fault_round : fault_round + SETTLING_ROUND_COUNT + 1])[0]
    median = statistics.median(control_durations)
    cells = [name, f"{median:.2f}", " ".join(f"{seconds - median:.1f}" for seconds in first_durations)]
    cells += [f"{statistics.mean(durations) / statistics.mean(control_durations):.2f}"]
    cells += [f"{throughput / control_throughput:.1%}", f"{acceptance:.0%}", str(status.leader != leader)]
    print("|", " | ".join([*cells, " ".join(status.slow_servers)]), "|", flush=True)


def main(
    faults: list[str] = typer.Argument(None, help=f"By default all but the churn: {', '.join(FAULTS)}."),  # noqa: B008
    workers_per_site: int = 4,
    aggregators_per_site: int = typer.Option(2, min=1, max=2),
    parameter_count: int = 2_000_000,
    train_seconds: float = 2.0,
    round_count: int = typer.Option(8, help=f"Before the fault, and from {SETTLING_ROUND_COUNT} rounds after it."),
    round_trip_ms: float = typer.Option(0, help="Between sites. It needs /dev/net/tun."),
    stragglers: bool = typer.Option(False, help="Uneven speeds, and some late or non-finite updates."),
    output_directory: Path = Path("runs/slow-hosts"),
    has_namespace: bool = typer.Option(False, hidden=True),
):
    if not has_namespace:
        set_benchmark_environment()
        command = [*NAMESPACE_COMMAND, sys.executable, "-m", "benchmarks.slow_hosts", *sys.argv[1:], "--has-namespace"]
        raise typer.Exit(subprocess.call(command))
    shutil.rmtree(output_directory, ignore_errors=True)
    options = {"workers_per_site": workers_per_site, "aggregator_count": len(SITES) * aggregators_per_site}
    options |= {"parameter_count": parameter_count, "train_seconds": train_seconds, "local_steps": 100}
    columns = ["Fault", "Control round, s", "Added to the first rounds, s", "Round time afterwards", "Throughput"]
    columns += ["Lowest site's acceptance", "Lead moved", "Named in the status"]
    print("|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    defects = () if stragglers else (remove_stragglers,)
    with HostCluster(output_directory.absolute(), defects=defects, **options) as cluster:
        latency = round_trip_ms and start_latency(cluster.network, lambda host: host[0], round_trip_ms / 1000)
        try:
            cluster.start_all()
            for name in faults or [name for name in FAULTS if not name.startswith("churn")]:
                measure_fault(cluster, name, round_count)
            evidence = cluster.collect_evidence()
        finally:
            cluster.network.close()
            if latency:
                latency.kill()
    violations = find_violations(evidence)
    shutil.rmtree(output_directory / "data")
    print(f"{len(evidence.events[Observed])} reads of {evidence.head_round} rounds; violations: {violations}")
    raise typer.Exit(bool(violations))


if __name__ == "__main__":
    typer.run(main)
