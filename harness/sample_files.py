"""Directories of sample files, and clusters that run only the aggregators, for tests and benchmarks of the shuffle."""

import contextlib
import os
from pathlib import Path

from pullpush.config import ClusterFile, Config, RunSettings
from pullpush.launcher.processes import stop_processes
from pullpush.launcher.topology import create_server_process, plan_servers
from pullpush.transport.certificate_authority import create_credentials


def write_files(directory, contents):
    """Creates a file for each relative path of `contents`."""
    for name, content in contents.items():
        path = directory / os.fsdecode(name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def read_files(directory):
    """Reverses `write_files`."""
    paths = (Path(parent, name) for parent, _, names in os.walk(directory) for name in names)
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def create_config(directory, site_hosts, allocate_port, workers, **entries):
    """Writes a cluster file and the operator's credentials."""
    servers = plan_servers(site_hosts, len(set().union(*site_hosts.values())) > 1, allocate_port)
    document = ClusterFile(run=RunSettings(rounds=1), servers=servers, workers=tuple(workers), **entries)
    directory.mkdir(parents=True, exist_ok=True)
    document.save(path := directory / "cluster.toml")
    create_credentials(config := Config.load(path))
    return config


@contextlib.contextmanager
def start_aggregators(config, enter_host=lambda host: contextlib.nullcontext()):
    """Yields the processes by name."""
    processes = {}
    try:
        for server in config.get_servers("aggregator"):
            log_path = config.resolve_path("logs", f"{server.name}.log")
            log_path.parent.mkdir(exist_ok=True)
            processes[server.name] = create_server_process(config, server.name, log_path)
            with enter_host(server.host):
                processes[server.name].start()
        yield processes
    finally:
        stop_processes(list(processes.values()))
