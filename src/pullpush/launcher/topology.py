"""The default placement of servers on hosts, and the processes that a cluster file describes."""

import itertools
import math
import os
import shutil
import sys
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from pullpush.concurrency import get_core_count
from pullpush.config import Config, Role, ServerSpec, get_worker_name
from pullpush.errors import ConfigError
from pullpush.launcher.processes import ManagedProcess
from pullpush.server.replica.volatile_state import DESCRIPTOR_VARIABLE
from pullpush.transport.credentials import HOST_VARIABLE

REPLICA_COUNT = 3
MIN_WORKER_NICENESS = 10
_MAX_NICENESS = 19
_CPU_SHARE_RATIO_PER_NICENESS = 1.25


def plan_servers(
    site_hosts: Mapping[str, Sequence[str]], use_etcd: bool, allocate_port: Callable[[str], int]
) -> tuple[ServerSpec, ...]:
    """Returns an aggregator per listed host and three replicas, spread over sites and then over hosts.

    With etcd there are also three members and three coordinators; without it, one coordinator.
    Two hosts get two replicas, since a host with two of three could confirm a round alone.
    """
    columns = [[(site, host) for host in hosts] for site, hosts in site_hosts.items()]
    locations = [location for row in itertools.zip_longest(*columns) for location in row if location]
    host_sites = {host: site for site, host in reversed(locations)}
    distinct_locations = [(host_sites[host], host) for host in dict.fromkeys(host for _, host in locations)]
    is_single_host = len(distinct_locations) == 1
    counts: dict[Role, int] = {
        "coordinator": REPLICA_COUNT if use_etcd else 1,
        "aggregator": len(locations),
        "replica": REPLICA_COUNT if is_single_host else min(REPLICA_COUNT, len(distinct_locations)),
        "etcd": REPLICA_COUNT if use_etcd else 0,
    }
    return tuple(
        ServerSpec(
            name=f"{role}-{index}",
            role=role,
            site=site,
            host=host,
            port=allocate_port(host),
            peer_port=allocate_port(host) if role == "etcd" else None,
        )
        for role, count in counts.items()
        for index, (site, host) in zip(
            range(count), itertools.cycle(locations if role == "aggregator" or is_single_host else distinct_locations)
        )
    )


def find_etcd() -> str:
    """Returns the path of the etcd program. Raises ConfigError if it is not on PATH."""
    if path := shutil.which("etcd"):
        return path
    raise ConfigError("etcd is not on PATH; install version 3.4 or later (Debian: etcd-server; conda-forge: etcd)")


def create_server_process(config: Config, name: str, log_path: Path | None) -> ManagedProcess:
    """Returns the process of one `[[servers]]` entry, not yet started."""
    module = "pullpush.server"
    if config.servers[name].role == "etcd":
        find_etcd()
        module = "pullpush.launcher.etcd.member"
    command = [sys.executable, "-P", "-m", module, str(config.path), name]
    # With an arena per thread, glibc keeps about 20 MB more in an aggregator and 40 MB more in a replica.
    process = ManagedProcess(name, command, log_path, {"MALLOC_ARENA_MAX": "1"})
    if config.servers[name].role == "replica":
        process.attach_anonymous_file(DESCRIPTOR_VARIABLE)
    return process


def get_worker_indices(config: Config) -> dict[str, list[int]]:
    """Returns the worker indices of each host."""
    indices = itertools.count()
    host_indices = defaultdict[str, list[int]](list)
    for group in config.document.workers:
        host_indices[group.host] += itertools.islice(indices, group.count)
    return dict(host_indices)


def get_worker_environment(config: Config, index: int, local_indices: Sequence[int]) -> dict[str, str]:
    """Returns the variables that give a worker its identity. `local_indices` are the workers of its host."""
    values = {
        "PULLPUSH_CLUSTER_FILE": config.path,
        "PULLPUSH_WORKER_INDEX": index,
        "PULLPUSH_WORKER_COUNT": config.worker_count,
        "RANK": index,
        "WORLD_SIZE": config.worker_count,
        "LOCAL_RANK": local_indices.index(index),
        "LOCAL_WORLD_SIZE": len(local_indices),
        "OMP_NUM_THREADS": os.environ.get("OMP_NUM_THREADS", max(1, get_core_count() // len(local_indices))),
        "PYTHONUNBUFFERED": 1,
        # Audits need one fixed workspace size. torch reads it at its first matrix product, which can precede round 1.
        "CUBLAS_WORKSPACE_CONFIG": os.environ.get("CUBLAS_WORKSPACE_CONFIG", ":4096:8"),
    }
    return {name: str(value) for name, value in values.items()}


def create_worker_process(
    config: Config,
    index: int,
    local_indices: Sequence[int],
    command: Sequence[str],
    log_directory: Path | None,
    host: str,
) -> ManagedProcess:
    """Returns a copy of `command` as worker `index` of `host`, not yet started, at a lower priority than servers."""
    return ManagedProcess(
        get_worker_name(index),
        command,
        log_directory / f"{get_worker_name(index)}.log" if log_directory else None,
        get_worker_environment(config, index, local_indices) | {HOST_VARIABLE: host},
        niceness=get_worker_niceness(len(local_indices)),
    )


def get_worker_niceness(worker_count: int) -> int:
    """Returns a niceness at which all workers of a core together get no more CPU time than one server."""
    niceness = math.ceil(math.log(worker_count / get_core_count(), _CPU_SHARE_RATIO_PER_NICENESS))
    return min(max(niceness, MIN_WORKER_NICENESS), _MAX_NICENESS)
