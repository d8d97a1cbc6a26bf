"""Times `pullpush index` and `pullpush shuffle` over capped site links, and reports each role's peak memory.

    unshare --map-root-user --net python -m benchmarks.shuffle_rate DIRECTORY --files 400000 --gigabits 1

The rate counts only the samples' bytes on the average link, from the start of the commands until the last has exited.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
from blake3 import blake3

from benchmarks.sync_network import CappedNetwork
from harness.sample_files import create_config, start_aggregators
from pullpush.concurrency import get_core_count
from pullpush.config import WorkerGroup
from pullpush.transport.sockets import is_listening

PULLPUSH = [sys.executable, "-m", "pullpush.cli"]


def compute_checksum(class_name, content):
    return int.from_bytes(blake3(class_name.encode() + content).digest(16))


def write_samples(copy_directory, hosts, numbers, size):
    """Returns the sum of the samples' checksums. Each host has ten classes of its own."""
    checksum = 0
    for number in numbers:
        host_index = number % len(hosts)
        directory = copy_directory / hosts[host_index] / f"class-{host_index}-{number // len(hosts) % 10}"
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"image-{number:09}.jpg").write_bytes(content := blake3(b"%d" % number).digest(size))
        checksum += compute_checksum(directory.name, content)
    return checksum


def write_all_samples(copy_directory, hosts, numbers, size):
    with multiprocessing.Pool(get_core_count()) as pool:
        parts = [(copy_directory, hosts, numbers[first :: len(hosts)], size) for first in range(len(hosts))]
        return sum(pool.starmap(write_samples, parts))


def sum_directory_checksums(directory):
    return sum(compute_checksum(directory.name, path.read_bytes()) for path in directory.iterdir())


def sum_checksums(output_directory):
    with multiprocessing.Pool(get_core_count()) as pool:
        return sum(pool.map(sum_directory_checksums, output_directory.glob("*/[0-9]*/class-*")))


def run_commands(network, commands):
    """Runs each host's `pullpush` arguments at once. Returns the wall time, the CPU time and the largest memory."""
    started_at = time.monotonic()
    processes = []
    for host, arguments in commands.items():
        with network.enter(host):
            processes.append(subprocess.Popen([*PULLPUSH, *map(str, arguments)], stdout=subprocess.DEVNULL))
    results = [os.wait4(process.pid, 0) for process in processes]
    assert not any(status for _, status, _ in results)
    return {
        "seconds": round(time.monotonic() - started_at, 1),
        "cpu_seconds": round(sum(usage.ru_utime + usage.ru_stime for *_, usage in results), 1),
        "peak_mib": max(usage.ru_maxrss for *_, usage in results) // 1024,
    }


def count_crossing_bytes(index_path, config):
    host_sites = dict(zip(config.worker_hosts, config.worker_sites, strict=True))
    with contextlib.closing(sqlite3.connect(index_path)) as database:
        rows = database.execute("SELECT host, worker, sum(size) FROM samples GROUP BY host, worker")
        return sum(size for host, worker, size in rows if host_sites[host] != config.worker_sites[worker])


def read_peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024


def measure_shuffle(directory, arguments):
    sites = "abcdefgh"[: arguments.sites]
    network = CappedNetwork(sites, arguments.servers_per_site + arguments.hosts_per_site, 25, arguments.gigabits)
    servers = {site: hosts[: arguments.servers_per_site] for site, hosts in network.hosts.items()}
    workers = [
        WorkerGroup(host=host, site=site) for site in sites for host in network.hosts[site] if host not in servers[site]
    ]
    ports = itertools.count(7400)
    config = create_config(directory, servers, lambda _: next(ports), workers)
    hosts, copy, output = config.worker_hosts, directory / "copy", directory / "output"
    index_commands = {hosts[0]: ["index", config.path, copy, directory / "index"]}
    options = "--link-megabits", arguments.link_megabits or 1000 * arguments.gigabits
    commands = {host: ["shuffle", config.path, copy / host, output / host, "--host", host, *options] for host in hosts}
    checksum = write_all_samples(copy, hosts, range(arguments.files), arguments.size)
    os.sync()
    with start_aggregators(config, network.enter) as aggregators:
        with network.enter(hosts[0]):
            while not all(map(is_listening, config.get_servers("aggregator"))):
                time.sleep(0.2)
        result = {"index": run_commands(network, index_commands), "shuffle": run_commands(network, commands)}
        assert sum_checksums(output) == checksum
        link_bytes = count_crossing_bytes(directory / "index", config) / (len(sites) * (len(sites) - 1))
        link_share = 8 * link_bytes / result["shuffle"]["seconds"] / (arguments.gigabits * 1e9)
        result["aggregators"] = {
            "cpu_seconds": round(sum(sum(psutil.Process(p.pid).cpu_times()[:2]) for p in aggregators.values()), 1),
            "peak_mib": max(read_peak_mib(process.pid) for process in aggregators.values()),
        }
        if arguments.new_files:
            numbers = range(arguments.files, arguments.files + arguments.new_files)
            checksum += write_all_samples(copy, hosts, numbers, arguments.size)
            result["next_index"] = run_commands(network, index_commands)
            earlier_bytes = sum(network.count_site_bytes().values())
            result["next_shuffle"] = run_commands(network, commands)
            result["link_bytes"] = [earlier_bytes, sum(network.count_site_bytes().values()) - earlier_bytes]
            assert sum_checksums(output) == checksum
    return result | {"link_percent": round(100 * link_share, 1)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="needs room for two copies of the files")
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--new-files", type=int, default=0, help="for a second shuffle")
    parser.add_argument("--size", type=int, default=25_000, help="bytes per file")
    parser.add_argument("--sites", type=int, default=2)
    parser.add_argument("--hosts-per-site", type=int, default=4)
    parser.add_argument("--servers-per-site", type=int, default=1)
    parser.add_argument("--gigabits", type=float, default=1.0, help="of each site link, in each direction")
    parser.add_argument("--link-megabits", type=float, help="the commands' own limit; by default the links' rate")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        print(json.dumps(measure_shuffle(Path(directory), arguments)))


if __name__ == "__main__":
    main()
