"""Measures idle time, sync time and utilization on the real path, with TLS and fsync.

Local steps are a delay. With --resnet, the workers also train a ResNet-50 under `pullpush.Worker`. On one machine, over
loopback or in network namespaces with capped links:

    python -m benchmarks.sync_round local --workers 64 --parameters 25000000 --compute-seconds 13
    unshare --map-root-user --net python -m benchmarks.sync_round capped --resnet --workers 32 --compute-seconds 3

The largest fleet fits on one machine with several workers in each process. This run includes a leader failover:

    python -m benchmarks.sync_round local --together --workers 4096 --parameters 200000 --workers-per-process 16 \\
        --kill-leader-after-round 5

On separate machines, write a cluster file with `plan`, copy its directory to every host, and then run `model` and
`pullpush server` on the server hosts, `workers` on the worker hosts, and `report` anywhere. Give all of them the same
options. An auditor host runs `pullpush auditor` with `python -m benchmarks.sync_resnet`.
Workers are spread evenly over hosts, and a host may be listed several times. After the run, `usage` on a server
host prints its servers' CPU time and peak memory, and the bytes that it sent to other sites.
"""

import argparse
import collections
import contextlib
import itertools
import math
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import pullpush
from benchmarks.run_figures import measure_servers, print_figures, summarize_run
from benchmarks.sync_network import CappedNetwork
from benchmarks.sync_workload import WorkerProcesses, create_tensors
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.launcher.local.local_cluster import SITE_NAMES, LocalCluster
from pullpush.launcher.processes import stop_processes
from pullpush.launcher.topology import create_server_process, get_worker_indices, plan_servers
from pullpush.storage.store import Store
from pullpush.transport.certificate_authority import create_credentials

_KILL_DELAY_SECONDS = 0.3


def get_settings(options):
    algorithm = {"rule": "audited" if options.auditors or options.auditor_hosts else options.rule}
    if options.download_bits:
        algorithm["download_bits"] = options.download_bits
    run = RunSettings(
        rounds=options.rounds + options.warmup_rounds,
        local_steps=options.local_steps,
        deadline_seconds=options.deadline_seconds,
    )
    return run, AlgorithmSettings(**algorithm)


def kill_leader(cluster, round_number, period_seconds):
    """Kills the leader after `round_number`, just after the workers of a `--together` run have next stopped."""
    with pullpush.Client(cluster.config.path, timeout_seconds=600) as client:
        next(record for record in client.follow_commits() if record.round >= round_number)
        leader = client.get_status().leader
    time.sleep(period_seconds - time.time() % period_seconds + _KILL_DELAY_SECONDS)
    cluster.processes[leader].kill()


def run_local(options):
    run, algorithm = get_settings(options)
    with (
        tempfile.TemporaryDirectory() as temporary_directory,
        LocalCluster.create(
            options.directory or Path(temporary_directory),
            run,
            worker_count=options.workers,
            site_count=options.sites,
            algorithm=algorithm,
            use_etcd=bool(shutil.which("etcd")),
            aggregators_per_site=options.aggregators_per_site,
        ) as cluster,
    ):
        pullpush.save_model(cluster.config.initial_model_path, *create_tensors(options))
        cluster.start()
        indices = range(options.workers)
        workers = WorkerProcesses(options, cluster.config, indices, workers_per_process=options.workers_per_process)
        if options.kill_leader_after_round is not None:
            kill_leader(cluster, options.kill_leader_after_round, options.compute_seconds)
        figures = workers.wait_for_figures(options.warmup_rounds)
        logs = [cluster.log_directory / f"{server.name}.log" for server in cluster.config.get_servers("coordinator")]
        figures["term_count"] = sum(path.read_text().count("leading in epoch") for path in logs)
        print_figures(measure_servers(cluster.config) | summarize_run(cluster.config, options.warmup_rounds) | figures)


def measure_site_traffic(options, config, network):
    """Returns the megabytes that leave each site per round, from the end of the warm-up to the last commit."""
    counts = []
    for number in (options.warmup_rounds, config.run.rounds):
        while Store(config.get_data_directory("replica-0")).find_last_round() < number:
            time.sleep(0.05)  # A client would add traffic between the sites.
        counts.append(network.count_site_bytes())
    round_count = options.rounds
    return {site: round((counts[1][site] - counts[0][site]) / round_count / 1e6, 1) for site in network.hosts}


def plan_auditors(options, hosts):
    """Returns the cluster file's table for pairs of a site and a host. Each auditor reads only its site's shards."""
    if not hosts:
        return {}
    from pullpush.config import AuditorSpec  # Earlier releases, which this benchmark also measures, have none.

    return {
        "auditors": tuple(
            AuditorSpec(name=f"auditor-{i}", host=host, site=site, port=options.first_port + i)
            for i, (site, host) in enumerate(hosts)
        )
    }


def create_auditors(options, config):
    from pullpush.launcher.auditors import create_auditor_process

    command = [sys.executable, "-m", "benchmarks.sync_resnet"]
    return [create_auditor_process(config, name, command, options.directory) for name in config.auditors]


def run_capped(options):
    sites, server_host_count = SITE_NAMES[: options.sites], options.aggregators_per_site
    worker_host_count = math.ceil(options.workers / options.sites / options.workers_per_host)
    host_count = server_host_count + worker_host_count + 1  # The last is for auditors.
    network = CappedNetwork(sites, host_count, options.host_gigabits, options.site_gigabits)
    with contextlib.ExitStack() as stack:
        options.directory = options.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        server_hosts = {site: hosts[:server_host_count] for site, hosts in network.hosts.items()}
        worker_hosts = {site: hosts[server_host_count:-1] for site, hosts in network.hosts.items()}
        auditor_hosts = itertools.cycle((site, hosts[-1]) for site, hosts in network.hosts.items())
        write_plan(options, server_hosts, worker_hosts, list(itertools.islice(auditor_hosts, options.auditors)))
        save_initial_model(options)
        config = load_config(options)
        servers = [create_server_process(config, name, options.directory / f"{name}.log") for name in config.servers]
        server_specs = list(config.servers.values())
        if options.auditors:
            servers += create_auditors(options, config)
            server_specs += config.auditors.values()
        stack.callback(stop_processes, servers)
        for server, spec in zip(servers, server_specs, strict=True):
            with network.enter(spec.host):
                server.start()
        hosts = {index: host for host, indices in get_worker_indices(config).items() for index in indices}
        workers = WorkerProcesses(options, config, hosts, lambda index: network.enter(hosts[index]))
        with network.enter(config.servers["replica-0"].host):
            traffic = {"megabytes_out_of_sites": measure_site_traffic(options, config, network)}
            figures = workers.wait_for_figures(options.warmup_rounds)
            print_figures(measure_servers(config) | summarize_run(config, options.warmup_rounds) | traffic | figures)


def parse_hosts(entries):
    hosts_by_site = {}
    for entry in entries:
        site, hosts = entry.split("=")
        hosts_by_site[site] = hosts.split(",")
    return hosts_by_site


def run_plan(options):
    auditor_hosts = [(site, host) for site, hosts in parse_hosts(options.auditor_hosts).items() for host in hosts]
    write_plan(options, parse_hosts(options.server_hosts), parse_hosts(options.worker_hosts), auditor_hosts)


def write_plan(options, server_hosts, worker_hosts, auditor_hosts):
    ports = collections.defaultdict(lambda: itertools.count(options.first_port))
    servers = plan_servers(server_hosts, True, lambda host: next(ports[host]))
    hosts = [(site, host) for site, names in worker_hosts.items() for host in names]
    counts = [len(indices) for indices in np.array_split(range(options.workers), len(hosts))]
    workers = tuple(
        WorkerGroup(host=host, site=site, count=count) for (site, host), count in zip(hosts, counts, strict=True)
    )
    run, algorithm = get_settings(options)
    tables = plan_auditors(options, auditor_hosts)
    document = ClusterFile(run=run, algorithm=algorithm, servers=servers, workers=workers, **tables)
    options.directory.mkdir(parents=True, exist_ok=True)
    document.save(options.directory / "cluster.toml")
    create_credentials(load_config(options))


def load_config(options):
    return Config.load(options.directory / "cluster.toml")


def save_initial_model(options):
    pullpush.save_model(options.directory / "initial.safetensors", *create_tensors(options))


def run_report(options):
    print_figures(summarize_run(load_config(options), options.warmup_rounds))


def run_host_workers(options):
    config = load_config(options)
    if not (indices := get_worker_indices(config).get(options.host)):
        raise SystemExit(f"{config.path} has no workers on --host {options.host}")
    print_figures(WorkerProcesses(options, config, indices).wait_for_figures(options.warmup_rounds))


def run_usage(options):
    """Reads the kernel's counter of each open connection, which includes TLS, requests and retransmissions."""
    config = load_config(options)
    hosts = (*config.document.servers, *config.document.workers)
    sites = {socket.gethostbyname(entry.host): entry.site for entry in hosts}
    own_site = sites[socket.gethostbyname(options.host)]
    output = subprocess.run(["ss", "-tinH4O"], capture_output=True, text=True, check=True).stdout
    connections = re.findall(r"^(?:\S+ +){4}([\d.]+):.* bytes_sent:(\d+)", output, re.MULTILINE)
    total = sum(int(count) for peer, count in connections if sites.get(peer, own_site) != own_site)
    traffic = {"site": own_site, "megabytes_to_other_sites_per_round": total / 1e6 / config.run.rounds}
    print_figures(measure_servers(config) | traffic)


def main():
    commands = {
        "local": run_local,
        "capped": run_capped,
        "plan": run_plan,
        "model": save_initial_model,
        "workers": run_host_workers,
        "usage": run_usage,
        "report": run_report,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands, nargs="?", default="local")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--parameters", type=int, default=25_000_000)
    parser.add_argument("--tensors", type=int, default=161)
    parser.add_argument("--compute-seconds", type=float, default=13.0, help="the median worker's time for H steps")
    parser.add_argument("--local-steps", type=int, default=500)
    parser.add_argument("--stragglers", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument(
        "--together", action="store_true", help="end all steps on a wall-clock multiple of --compute-seconds"
    )
    parser.add_argument("--resnet", action="store_true", help="in place of --parameters and --tensors")
    parser.add_argument("--slow-site", help="all workers of this site need 3x the median time")
    parser.add_argument("--join-after-seconds", type=float, help="every fourth worker starts this late")
    parser.add_argument("--workers-per-process", type=int, default=1, help="for `local`, like the next one")
    parser.add_argument("--kill-leader-after-round", type=int, help="`term_count` is 2 unless a lease is lost")
    parser.add_argument("--deadline-seconds", type=float)
    parser.add_argument("--rounds", type=int, default=5, help="measured rounds")
    parser.add_argument("--warmup-rounds", type=int, default=3, help="the deadline and the relay settle after 5")
    parser.add_argument("--rule", default="spectral")
    parser.add_argument("--download-bits", type=int)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--aggregators-per-site", type=int, default=1)
    parser.add_argument("--auditors", type=int, default=0, help="for `capped --resnet`: at least one for each site")
    parser.add_argument("--workers-per-host", type=int, default=8, help="for `capped`, like the next two")
    parser.add_argument("--host-gigabits", type=float, default=2.0)
    parser.add_argument("--site-gigabits", type=float, default=1.0, help="for each pair of sites")
    parser.add_argument("--directory", type=Path, help="holds the cluster file and the data")
    parser.add_argument("--server-hosts", nargs="+", metavar="SITE=HOST,HOST")
    parser.add_argument("--worker-hosts", nargs="+", metavar="SITE=HOST,HOST")
    parser.add_argument("--auditor-hosts", nargs="+", default=[], metavar="SITE=HOST,HOST")
    parser.add_argument("--trace", type=Path, metavar="HOST.json", help="the workers' rows, for `benchmarks.timeline`")
    parser.add_argument("--first-port", type=int, default=7400)
    parser.add_argument("--host", help="this host's name in the cluster file")
    options = parser.parse_args()
    if options.auditors and options.command == "local":
        parser.error("--auditors needs `capped --resnet`")
    if options.workers_per_process > 1 and (options.resnet or options.trace):
        parser.error("--workers-per-process excludes --resnet and --trace")
    if options.together:
        options.stragglers = False
    commands[options.command](options)


if __name__ == "__main__":
    main()
