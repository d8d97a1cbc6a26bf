"""The default placement of servers on hosts, and the processes that a cluster file describes."""

import itertools
import shutil
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from pullpush.cli.processes import ManagedProcess
from pullpush.config import Config, Role, ServerSpec
from pullpush.errors import ConfigError

REPLICA_COUNT = 3
WORKER_NICENESS = 10


def plan_servers(
    site_hosts: Mapping[str, Sequence[str]], use_etcd: bool, allocate_port: Callable[[str], int]
) -> tuple[ServerSpec, ...]:
    """Returns an aggregator per listed host and three replicas, spread over sites and then over hosts.

    With etcd there are also three members and three coordinators; without it, one coordinator.
    """
    columns = [[(site, host) for host in hosts] for site, hosts in site_hosts.items()]
    locations = [location for row in itertools.zip_longest(*columns) for location in row if location]
    counts: dict[Role, int] = {
        "coordinator": REPLICA_COUNT if use_etcd else 1,
        "aggregator": len(locations),
        "replica": REPLICA_COUNT,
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
        for index, (site, host) in zip(range(count), itertools.cycle(locations))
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
        module = "pullpush.cli.etcd_member"
    return ManagedProcess(name, [sys.executable, "-P", "-m", module, str(config.path), name], log_path)


def get_worker_environment(config: Config, index: int, local_indices: Sequence[int]) -> dict[str, str]:
    """Returns the variables that tell a worker who it is. `local_indices` are the workers of its host."""
    values = {
        "PULLPUSH_CLUSTER_FILE": config.path,
        "PULLPUSH_WORKER_INDEX": index,
        "PULLPUSH_WORKER_COUNT": config.worker_count,
        "RANK": index,
        "WORLD_SIZE": config.worker_count,
        "LOCAL_RANK": local_indices.index(index),
        "LOCAL_WORLD_SIZE": len(local_indices),
    }
    return {name: str(value) for name, value in values.items()}
