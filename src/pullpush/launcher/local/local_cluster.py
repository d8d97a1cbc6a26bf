"""All servers of a run as processes on this machine, bound to loopback."""

import asyncio
import contextlib
import math
import string
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import (
    CLUSTER_FILE_NAME,
    AuditorSpec,
    ClusterFile,
    Config,
    GateSettings,
    RunSettings,
    ServerSpec,
    SpareSpec,
    WorkerGroup,
)
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.file_versions import append_version, write_file_versions
from pullpush.inspection.server_health import probe_servers
from pullpush.launcher.deploy.file_submission import record_cluster_file
from pullpush.launcher.etcd.directory import EtcdDirectory
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.local.ports import LOOPBACK, PortReservations
from pullpush.launcher.locks import is_lock_held
from pullpush.launcher.overrides import Overrides, apply_overrides
from pullpush.launcher.processes import stop_processes
from pullpush.launcher.topology import create_server_process, plan_servers
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.storage.store import Store
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.sockets import is_listening

SITE_NAMES = string.ascii_lowercase


def plan_worker_groups(
    worker_count: int, site_count: int, shard_sizes: Sequence[float] | None = None
) -> tuple[WorkerGroup, ...]:
    """Returns one loopback group per site. Worker i is in site `i * site_count // worker_count`."""
    if not 1 <= site_count <= (max_site_count := min(worker_count, len(SITE_NAMES))):
        raise ConfigError(f"--sites {site_count}: with {worker_count} workers, use 1 to {max_site_count}")
    bounds = [math.ceil(index * worker_count / site_count) for index in range(site_count + 1)]
    return tuple(
        WorkerGroup(
            host=LOOPBACK,
            site=site,
            count=end - first,
            shard_sizes=None if shard_sizes is None else tuple(map(float, shard_sizes[first:end])),
        )
        for site, first, end in zip(SITE_NAMES, bounds, bounds[1:], strict=False)
    )


def plan_spares(spare_count: int) -> tuple[SpareSpec, ...]:
    """Returns spares for one worker each. They are on this machine, so they can read the shards of every site."""
    return tuple(SpareSpec(host=f"spare-{number}") for number in range(spare_count))


def plan_auditors(auditor_count: int, ports: PortReservations) -> tuple[AuditorSpec, ...]:
    """Returns auditors on this machine, where they can read the shards of every site."""
    return tuple(
        AuditorSpec(name=f"auditor-{number}", host=LOOPBACK, port=ports.allocate_port())
        for number in range(auditor_count)
    )


def list_replica_stores(config: Config) -> list[Store]:
    """Returns the directories of a local run's replicas."""
    return [Store(config.get_data_directory(server.name)) for server in config.get_servers("replica")]


def find_last_stored_round(config: Config) -> int:
    """Returns the last round that any replica of a local run holds, or -1."""
    return max(store.find_last_round() for store in list_replica_stores(config))


def has_stored_final_round(config: Config) -> bool:
    """Returns whether a majority of a local run's replicas hold the final record."""
    last_round = find_last_stored_round(config)
    final_records = {}
    for store in list_replica_stores(config):
        with contextlib.suppress(IntegrityError):
            if (record := store.read_record(last_round)).commit.is_final:
                final_records[store.directory.name] = record
    return any(ReplicaSets.from_record(record, config).has_majority(final_records) for record in final_records.values())


def _are_servers_running(config: Config) -> bool:
    """Returns whether `pullpush server` uses the data directory, or a server answers with this run's certificate."""
    if any(map(is_lock_held, config.resolve_path(config.run.data_directory).glob("server-*.lock"))):
        return True
    return len(asyncio.run(probe_servers(config)).problems) < len(config.servers)


class LocalCluster:
    """The servers of a loopback cluster file. Leaving the `with` block stops them; a dead server is not restarted.

    `processes[name]` starts, kills and signals one server. Logs are in `logs/<name>.log` beside the cluster file.
    """

    def __init__(self, config: Config, ports: PortReservations | None = None) -> None:
        self.config = config
        self.log_directory = config.resolve_path("logs")
        self.processes = {
            name: create_server_process(config, name, self.log_directory / f"{name}.log") for name in config.servers
        }
        self._ports = ports or PortReservations()

    @classmethod
    def create(
        cls,
        directory: Path,
        run: RunSettings,
        *,
        worker_count: int,
        site_count: int = 1,
        algorithm: AlgorithmSettings | None = None,
        gate: GateSettings | None = None,
        use_etcd: bool = False,
        aggregators_per_site: int = 1,
        shard_sizes: Sequence[float] | None = None,
        sketch_seed: int | None = None,
        spare_count: int = 0,
        auditor_count: int = 0,
        overrides: Overrides | None = None,
        claim_paths: Callable[[Config], None] = lambda _: None,
    ) -> Self:
        """Writes a cluster file and credentials to `directory`. Save the initial model, then call `start`.

        `claim_paths` is called before the first write.
        """
        ports = PortReservations()
        workers = plan_worker_groups(worker_count, site_count, shard_sizes)
        site_hosts = {group.site: [LOOPBACK] * aggregators_per_site for group in workers}
        servers = plan_servers(site_hosts, use_etcd, lambda _: ports.allocate_port())
        document = ClusterFile(
            run=run,
            algorithm=algorithm or AlgorithmSettings(),
            gate=gate or GateSettings(),
            servers=servers,
            workers=workers,
            spares=plan_spares(spare_count),
            auditors=plan_auditors(auditor_count, ports),
        )
        document = apply_overrides(document, overrides or {})
        cluster = cls(Config(document, directory / CLUSTER_FILE_NAME), ports)
        claim_paths(cluster.config)
        create_credentials(cluster.config, sketch_seed)
        document.save(cluster.config.path)
        write_file_versions(cluster.config, append_version([], document, {}))
        return cluster

    @classmethod
    def resume(cls, config: Config) -> Self:
        """Reserves a stopped run's ports, and moves the servers whose ports other processes have taken since.

        If those processes are this run's own servers, no server is moved and `start` raises ConfigError.
        """
        ports = PortReservations()

        def reserve_or_replace_port(port: int) -> int:
            return port if ports.reserve_port(port) else ports.allocate_port()

        def reserve_ports(server: ServerSpec) -> ServerSpec:
            port = reserve_or_replace_port(server.port)
            peer_port = reserve_or_replace_port(server.peer_port) if server.peer_port else None
            return replace(server, port=port, peer_port=peer_port)

        servers = tuple(map(reserve_ports, config.document.servers))
        auditors = tuple(replace(spec, port=reserve_or_replace_port(spec.port)) for spec in config.document.auditors)
        document = replace(config.document, servers=servers, auditors=auditors)
        if document != config.document and not _are_servers_running(config):
            moved_members = [server for server in servers if server.peer_port != config.servers[server.name].peer_port]
            if len(moved_members) > 1:  # Their disks name the old ports, so no quorum would admit them again.
                for member in config.get_servers("etcd"):
                    EtcdDirectory(config.get_data_directory(member.name)).move_aside()
            config = Config(document, config.path)
            config.document.save(config.path)
        record_cluster_file(config)
        return cls(config, ports)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
        self._ports.close()

    def start(self, *, wait: bool = True) -> None:
        """Starts every server that is not running, and by default waits until all are ready."""
        for name, server in self.config.servers.items():
            if self.processes[name].is_running:
                continue
            for port in filter(None, (server.port, server.peer_port)):
                if not self._ports.reserve_port(port):
                    raise ConfigError(f"{self.config.path}: port {port} of {name} is in use by another process")
            self.processes[name].start()
        if wait:
            self.wait_until_ready()

    def wait_until_ready(self, timeout_seconds: float = 180.0) -> None:
        """Returns once every server listens and every etcd member votes. Raises UnavailableError otherwise."""
        deadline = time.monotonic() + timeout_seconds
        for name in self.config.servers:
            while not self._is_ready(name):
                for process in self.processes.values():
                    if not process.is_running:
                        raise UnavailableError(f"{process.name} exited\n{process.read_log_tail()}")
                if time.monotonic() > deadline:
                    tail = self.processes[name].read_log_tail()
                    raise UnavailableError(f"{name} is not ready after {timeout_seconds:g} s\n{tail}")
                time.sleep(0.05)

    def stop(self) -> None:
        """Stops every server. `start` then resumes the run."""
        # Killed, because an etcd leader that gets SIGTERM waits for a successor; no server needs a clean shutdown.
        for server in self.config.get_servers("etcd"):
            self.processes[server.name].kill()
        stop_processes(self.processes.values())

    def _is_ready(self, name: str) -> bool:
        server = self.config.servers[name]
        return EtcdGateway(self.config).is_voting(server) if server.role == "etcd" else is_listening(server)
