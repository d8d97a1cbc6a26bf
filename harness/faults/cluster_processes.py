"""The processes, cluster files and disks of a cluster on real etcd, in four sites."""

import itertools
import math
import os
import shutil
import signal
import sys
import time

import psutil
from msgspec.structs import replace

from harness.clusters import CLUSTER_SETTINGS
from harness.faults import marks
from harness.faults.disk import read_last_position
from harness.faults.forked import ForkedProcess, Launch
from harness.faults.history import Configured, Recorder
from harness.faults.host_directories import HostDirectory, copy_disk
from harness.faults.instruments import drop_unsynced_writes
from harness.faults.operator_commands import Operator
from pullpush import save_model
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import ClusterFile, Config, RunSettings, ServerSpec, WorkerGroup
from pullpush.launcher.etcd.member import request_reset
from pullpush.launcher.local.ports import LOOPBACK, PortReservations
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.topology import create_server_process, plan_servers
from pullpush.transport.certificate_authority import create_credentials

SITES = ("a", "b", "c", "d")
SERVER_ROLES = ("etcd", "replica", "aggregator", "coordinator")
READER_SITES = ("a", "c", "d")


def _plan_servers(hosts, ports, use_etcd, aggregator_count, replica_count):
    """Returns the default plan with `aggregator_count` aggregators, and `replica_count` replicas and etcd members."""
    site_hosts = {site: [hosts[site]] * math.ceil(aggregator_count / len(SITES)) for site in SITES}
    planned = {server.name: server for server in plan_servers(site_hosts, use_etcd, lambda _: ports.allocate_port())}
    servers = [server for server in planned.values() if server.role == "coordinator"]
    servers += [planned[f"aggregator-{index}"] for index in range(aggregator_count)]
    roles = ["replica", "etcd"] if use_etcd else ["replica"]
    for role, index in itertools.product(roles, range(replica_count)):
        name = f"{role}-{index}"
        site = SITES[index % len(SITES)]
        first = planned[f"{role}-0"]
        address = {"host": hosts[site], "port": ports.allocate_port()}
        address["peer_port"] = first.peer_port and ports.allocate_port()
        servers.append(planned.get(name) or replace(first, name=name, site=site, **address))
    return tuple(servers)


def _plan_workers(workers_per_site, shard_sizes):
    """Each site has a host with one worker, and then hosts with two."""
    counts = [1, *[2] * ((workers_per_site - 1) // 2), *[1] * ((workers_per_site - 1) % 2)]
    sizes = iter(shard_sizes)
    return tuple(
        WorkerGroup(
            host=f"gpu-{site}{number}",
            site=site,
            count=count,
            shard_sizes=tuple(itertools.islice(sizes, count)) or None,
        )
        for site in SITES
        for number, count in enumerate(counts)
    )


class ClusterProcesses:
    """Sites a, b and c each have a coordinator, a replica and an etcd member; all four have an aggregator and workers.

    Further replicas, etcd members and aggregators continue round-robin over the sites. Without `network`, everything
    is on loopback. The timeouts have their defaults. The algorithm has the settings of a large run, unless
    `use_default_settings`. The marked model has room for `added_worker_count` more workers. `edit_document` changes
    the cluster file before the run starts.
    """

    def __init__(
        self,
        directory,
        *,
        network=None,
        has_host_per_site=False,
        workers_per_site=3,
        added_worker_count=0,
        shard_sizes=(),
        aggregator_count=4,
        replica_count=3,
        parameter_count=0,
        defects=(),
        train_seconds=0.2,
        is_uniform=False,
        use_etcd=True,
        rule="spectral",
        download_bits=8,
        use_default_settings=False,
        edit_document=lambda document: document,
        **run_settings,
    ):
        self._ports = PortReservations()
        self.network = network
        hosts = {site: f"127.0.0.{number}" if has_host_per_site else LOOPBACK for number, site in enumerate(SITES, 2)}
        hosts = network.hosts if network else hosts
        algorithm = AlgorithmSettings() if use_default_settings else CLUSTER_SETTINGS
        document = ClusterFile(
            run=RunSettings(**{"rounds": 100_000, "local_steps": 10} | run_settings),
            algorithm=replace(algorithm, rule=rule, download_bits=download_bits),
            servers=_plan_servers(hosts, self._ports, use_etcd, aggregator_count, replica_count),
            workers=_plan_workers(workers_per_site, shard_sizes),
        )
        config = Config(edit_document(document), directory / "cluster.toml")
        for name in ("logs", "history"):
            config.resolve_path(name).mkdir(parents=True)
        create_credentials(config, 0)
        self.max_worker_count = config.worker_count + added_worker_count
        model = marks.create_model(self.max_worker_count, parameter_count, rule=rule)
        save_model(config.resolve_path(config.run.initial_model), model)
        self.recorder = Recorder(config.resolve_path("history"), "injector-0")
        self.operator = Operator.start_run(config, self.recorder)
        self.recorder.record(Configured(settings=self.operator.settings, quorum=config.quorum))
        self.committed_config = config
        """The operator's cluster file before any change of the replicas that is under way."""
        self.sites = {}
        """By process, without those of former hosts."""
        self.processes = {}
        self.directories = {}
        self.inactive_workers = set()
        """The revoked and the drained ones."""
        self.damaged_files = {}
        """The original content of each file that a replica has yet to repair."""
        self.lost_positions = {}
        """By replica, the newest `read_last_position` of the disks that it has lost."""
        self._launch_options = defects, train_seconds, is_uniform, self.max_worker_count
        self._numbers = itertools.count(10)
        self._started = set()
        self._state_backups = {}
        for name in (*config.servers, *(f"worker-{index}" for index in range(config.worker_count))):
            self.create_process(name)
        for index, site in enumerate(READER_SITES):
            self.create_process(f"reader-{index}", site)

    @property
    def config(self):
        """The operator's cluster file."""
        return self.operator.config

    def create_process(self, name, site=None, host=None):
        """Gives a process a new directory with the newest bundle. The operator's file has the site and the host."""
        config = self.config
        role, _, number = name.partition("-")
        if role == "worker":
            site, host = config.worker_sites[int(number)], host or config.worker_hosts[int(number)]
        self.sites[name] = site = site or config.servers[name].site
        has_sqlite = name in config.servers and not config.get_servers("etcd")
        directory = HostDirectory(
            config, name, is_data_shared=has_sqlite or role in ("etcd", "reader", "archiver"), host=host
        )
        directory.copy_bundle(config)
        self.directories[name] = directory
        if role == "etcd":
            process = create_server_process(directory.load_config(), name, config.resolve_path("logs", f"{name}.log"))
            process.command[:0] = self.network.get_command_prefix(site) if self.network else []
        else:
            namespace_path = self.network and self.network.get_namespace_path(site)
            process = ForkedProcess(Launch(name, directory.cluster_file, namespace_path, *self._launch_options, host))
        self.processes[name] = process

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill(*self.processes)
        self.recorder.close()
        self._ports.close()

    def get_names(self, *roles, site=None):
        """Returns the processes with one of `roles`, by default all servers and workers, but no inactive worker."""
        roles = roles or (*SERVER_ROLES, "worker")
        names = [name for name, own_site in self.sites.items() if name.startswith(roles) and site in (None, own_site)]
        return [name for name in names if name not in self.inactive_workers]

    def get_cluster_file(self, name):
        return self.directories[name].cluster_file

    def give_cluster_file(self, document, *names):
        """Overwrites the file of processes, whether or not they are running."""
        for name in names:
            document.save(self.get_cluster_file(name))

    def restore_cluster_file(self, name):
        self.give_cluster_file(self.directories[name].document, name)

    def copy_bundles(self, *names):
        """No fault needs this for a process that exists already, unless the run has no leader."""
        for name in names:
            self.directories[name].copy_bundle(self.config)

    def create_name(self, prefix):
        """Returns a name that the run has never used."""
        return f"{prefix}-{next(self._numbers)}"

    def create_replica(self, site):
        """Returns the entry of a replica with a new name, on the host of the site's aggregator."""
        host = next(spec.host for spec in self.config.get_servers("aggregator") if spec.site == site)
        name = self.create_name("replica")
        return ServerSpec(name=name, role="replica", site=site, host=host, port=self._ports.allocate_port())

    def create_address(self, site):
        """Returns an IP address that the run has never used."""
        number = next(self._numbers)
        return self.network.add_address(site, number) if self.network else f"127.0.0.{number}"

    def retire_process(self, name):
        """Makes `name` free for a process on another host, and returns the new name of the present one.

        That keeps its bundle and its disk, and is still running, paused or killed.
        """
        former_name = self.create_name(f"former-{name}")
        is_active = self.processes[name].is_running and not self.is_paused(name)
        if name.startswith(("replica", "etcd")):
            if is_active:
                self.pause_completely(name)
            self._record_lost_position(name)
            self.directories[name].detach_disk()
            if is_active:
                self.start(name)
        self.processes[former_name] = self.processes.pop(name)
        self.directories[former_name] = self.directories.pop(name)
        del self.sites[name]
        if name in self._started:
            self._started ^= {name, former_name}
        return former_name

    def discard_process(self, name):
        self.kill(name)
        del self.processes[name]
        self.sites.pop(name, None)
        shutil.rmtree(self.directories.pop(name).path / "data", ignore_errors=True)

    def discard_replica(self, name):
        self.remove_disk(name)
        self.discard_process(name)
        directory = self.config.get_data_directory(name)
        self.damaged_files = {path: data for path, data in self.damaged_files.items() if directory not in path.parents}

    def start_archiver(self, name):
        if name not in self.processes:
            self.create_process(name, SITES[-1])
        self.copy_bundles(name)
        self.start(name)

    def start_launcher(self, host, site):
        """Starts `pullpush workers` with recorded workers on `host`, and returns the name of its process."""
        name = self.create_name("launcher")
        directory = self.directories[name] = HostDirectory(self.config, name, is_data_shared=False, host=host)
        directory.copy_bundle(self.config)
        _, train_seconds, _, max_worker_count = self._launch_options
        script = [sys.executable, "-m", "harness.faults.workload", str(train_seconds), str(max_worker_count)]
        command = [
            sys.executable,
            "-m",
            "harness.faults.launcher",
            "workers",
            str(directory.cluster_file),
            "--",
            *script,
        ]
        command[:0] = self.network.get_command_prefix(site) if self.network else []
        log_path = self.config.resolve_path("logs", f"{name}.log")
        self.processes[name] = ManagedProcess(name, command, log_path, {"PYTHONPATH": os.pathsep.join(sys.path)})
        self.start(name)
        return name

    def start(self, *names):
        """Starts the processes that are not running, and resumes those that are paused."""
        for name in names:
            if self.processes[name].is_running:
                self.processes[name].send_signal(signal.SIGCONT)
            else:
                self.directories[name].create_data_directory()
                self.processes[name].start()
            self._started.add(name)

    def pause(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def pause_completely(self, *names):
        """Returns once the processes have stopped."""
        self.pause(*names)
        while any(self.processes[name].is_running and not self.is_paused(name) for name in names):
            self.pause(*names)  # An etcd member may have started a child.
            time.sleep(0.01)

    def is_paused(self, name):
        try:
            process = psutil.Process(self.processes[name].pid)
            return all(member.status() == psutil.STATUS_STOPPED for member in (process, *process.children()))
        except psutil.NoSuchProcess:
            return False

    def kill(self, *names):
        """Kills processes at the same instant: all are paused before the first one ends."""
        self._started -= set(names)
        self.pause(*names)
        for name in names:
            self.processes[name].kill()

    def cut_power(self, *names):
        self.kill(*names)
        for name in set(names) & set(self.get_names("replica")):
            drop_unsynced_writes(self.config.get_data_directory(name))
            self.processes[name].clear_volatile_state()

    def _record_lost_position(self, name):
        position = read_last_position(self.config.get_data_directory(name))
        self.lost_positions[name] = max(position, self.lost_positions.get(name, (0, -1)))

    def remove_disk(self, name):
        self.kill(name)
        self._record_lost_position(name)
        shutil.rmtree(self.config.get_data_directory(name), ignore_errors=True)
        for path in self.directories[name].list_state_files():
            path.unlink()

    def back_up_disks(self, *names):
        """Copies the disks of running servers at one instant, for `restore_disk`."""
        self.pause_completely(*names)
        for name in names:
            backup = self.config.resolve_path("backups", name)
            shutil.rmtree(backup, ignore_errors=True)
            copy_disk(self.config.get_data_directory(name), backup)
            self._state_backups[name] = {path: path.read_bytes() for path in self.directories[name].list_state_files()}
        self.start(*names)

    def restore_disk(self, name):
        self.remove_disk(name)
        copy_disk(self.config.resolve_path("backups", name), self.config.get_data_directory(name))
        for path, content in self._state_backups[name].items():
            path.write_bytes(content)

    def reset_etcd(self):
        """Loses every member's disk, and does what `pullpush reset-etcd` does."""
        names = self.get_names("etcd")
        self.kill(*names)
        for name in names:
            self.remove_disk(name)
        request_reset(self.config, names[0])
        self.start(*names)
