"""The processes, cluster files and disks of a cluster on real etcd, in four sites."""

import itertools
import math
import os
import shutil
import signal

import msgspec
import psutil

from harness.clusters import CLUSTER_SETTINGS
from harness.faults import marks
from harness.faults.disk import read_last_position
from harness.faults.forked import ForkedProcess, Launch
from harness.faults.history import (
    Configured,
    Membership,
    Recorder,
)
from harness.faults.instruments import drop_unsynced_writes
from pullpush import save_model
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import ClusterFile, Config, RunSettings, ServerSpec, WorkerGroup
from pullpush.launcher.etcd.member import request_reset
from pullpush.launcher.local.ports import LOOPBACK, PortReservations
from pullpush.launcher.topology import create_server_process, plan_servers
from pullpush.transport.certificate_authority import create_credentials

SITES = ("a", "b", "c", "d")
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
        servers.append(planned.get(name) or msgspec.structs.replace(first, name=name, site=site, **address))
    return tuple(servers)


def copy_disk(source, target):
    """Links the aggregates, which are most of a replica's bytes and are never modified in place."""

    def copy_file(source_path, target_path):
        if source_path.endswith(".aggregate"):
            os.link(source_path, target_path)
        else:
            shutil.copy2(source_path, target_path)

    shutil.copytree(source, target, copy_function=copy_file)


class ClusterProcesses:
    """Sites a, b and c each have a coordinator, a replica and an etcd member; all four have an aggregator and workers.

    Further replicas, etcd members and aggregators continue round-robin over the sites. Without `network`, everything
    is on loopback. The timeouts have their defaults. The algorithm has the settings of a large run, unless
    `use_default_settings`. The marked model has room for `spare_worker_count` more workers.
    """

    def __init__(
        self,
        directory,
        *,
        network=None,
        workers_per_site=3,
        spare_worker_count=0,
        shard_sizes=(),
        aggregator_count=4,
        replica_count=3,
        parameter_count=0,
        defects=(),
        train_seconds=0.2,
        is_uniform=False,
        use_etcd=True,
        rule="spectral",
        use_default_settings=False,
        **run_settings,
    ):
        self._ports = PortReservations()
        self.network = network
        hosts = network.hosts if network else dict.fromkeys(SITES, LOOPBACK)
        sizes = {site: shard_sizes[index * workers_per_site :][:workers_per_site] for index, site in enumerate(SITES)}
        algorithm = AlgorithmSettings() if use_default_settings else CLUSTER_SETTINGS
        document = ClusterFile(
            run=RunSettings(**{"rounds": 100_000, "local_steps": 10} | run_settings),
            algorithm=msgspec.structs.replace(algorithm, rule=rule),
            servers=_plan_servers(hosts, self._ports, use_etcd, aggregator_count, replica_count),
            workers=tuple(
                WorkerGroup(host=hosts[site], site=site, count=workers_per_site, shard_sizes=sizes[site] or None)
                for site in SITES
            ),
        )
        config = Config(document, directory / "cluster.toml")
        self.config = config
        config.resolve_path("logs").mkdir(parents=True)
        create_credentials(config, 0)
        document.save(config.path)
        self.max_worker_count = config.worker_count + spare_worker_count
        model = marks.create_model(self.max_worker_count, parameter_count, rule=rule)
        save_model(config.resolve_path(config.run.initial_model), model)
        self.sites = {name: server.site for name, server in config.servers.items()}
        self.sites |= {f"worker-{index}": site for index, site in enumerate(config.worker_sites)}
        self.sites |= {f"reader-{index}": site for index, site in enumerate(READER_SITES)}
        self.replica_specs = {server.name: server for server in config.get_servers("replica")}
        self.committed_config = config
        """The operator's cluster file before any change of the replicas that is under way."""
        self._hosts = hosts
        self._launch_options = defects, train_seconds, is_uniform, self.max_worker_count
        self._own_documents = {}
        self.processes = {}
        for name, site in self.sites.items():
            if name.startswith("etcd"):
                self.processes[name] = create_server_process(config, name, config.resolve_path("logs", f"{name}.log"))
                self.processes[name].command[:0] = network.get_command_prefix(site) if network else []
            else:
                self._create_process(name, site)
        self.recorder = Recorder(config.resolve_path("history"), "injector-0")
        self.revoked = set()
        self.damaged_files = {}
        """The original content of each file that a replica has yet to repair."""
        self.lost_positions = {}
        """By replica, the newest `read_last_position` of the disks that it has lost."""
        self._started = set()
        self._update_cluster_files()

    def _create_process(self, name, site):
        namespace_path = self.network and self.network.get_namespace_path(site)
        self.get_cluster_file(name).symlink_to(self.config.path)
        launch = Launch(name, self.get_cluster_file(name), namespace_path, *self._launch_options)
        self.processes[name] = ForkedProcess(launch)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill(*self.processes)
        self.recorder.close()
        self._ports.close()

    def get_names(self, *roles, site=None):
        """Returns the processes with one of `roles`, by default all servers and workers, but no revoked worker."""
        roles = roles or ("etcd", "replica", "aggregator", "coordinator", "worker")
        names = [name for name, own_site in self.sites.items() if name.startswith(roles) and site in (None, own_site)]
        return [name for name in names if name not in self.revoked]

    def get_cluster_file(self, name):
        """Returns the path that one process reads: a link to the operator's file, unless it has a copy of its own."""
        return self.config.resolve_path(f"{name}.toml")

    def save_cluster_file(self, document):
        """Changes the operator's file. A replica that it no longer lists keeps the previous one."""
        previous = self.config
        self.config = Config(document, previous.path)
        create_credentials(self.config)
        for name in self.get_names("replica"):
            if name in previous.servers and name not in self.config.servers:
                self.recorder.record(Configured(replica=name, membership=Membership.from_config(previous)))
                self._write_cluster_file(name, previous.document)
        self._update_cluster_files(should_save=True)

    def give_cluster_file(self, document, *names):
        """Gives processes a file of their own, whether or not they are running."""
        self._own_documents |= dict.fromkeys(names, document)
        self._update_cluster_files()

    def restore_cluster_file(self, name):
        self._own_documents.pop(name, None)
        self._update_cluster_files()

    def _write_cluster_file(self, name, document):
        """Without `document`, links the file of `name` to the operator's."""
        path = self.get_cluster_file(name)
        if document:
            document.save(path)
        elif not path.is_symlink():
            link = path.with_suffix(".link")
            link.symlink_to(self.config.path)
            link.replace(path)

    def _update_cluster_files(self, should_save=False):
        names = self.get_names("coordinator", "aggregator", "replica", "worker", "reader")
        names = [name for name in names if name not in self.replica_specs or name in self.config.servers]
        for name in self.replica_specs.keys() & names:  # First, so that no commit of a change precedes its event.
            config = Config(self._own_documents.get(name, self.config.document), self.config.path)
            self.recorder.record(Configured(replica=name, membership=Membership.from_config(config)))
        if should_save:
            self.config.document.save(self.config.path)
        for name in names:
            self._write_cluster_file(name, self._own_documents.get(name))

    def create_replica(self, site):
        """Returns the entry of a replica with a new name. It can start once a cluster file lists it."""
        name = f"replica-{len(self.replica_specs)}"
        address = {"host": self._hosts[site], "port": self._ports.allocate_port()}
        self.replica_specs[name] = ServerSpec(name=name, role="replica", site=site, **address)
        self.sites[name] = site
        self._create_process(name, site)
        return self.replica_specs[name]

    def add_workers(self, shard_sizes):
        """Lists one more worker in each site, and returns their names. `shard_sizes` apply if the file has any."""
        document = self.config.document
        has_sizes = document.workers[0].shard_sizes is not None
        groups = [
            WorkerGroup(host=self._hosts[site], site=site, count=1, shard_sizes=(size,) if has_sizes else None)
            for site, size in zip(SITES, shard_sizes, strict=True)
        ]
        sites = {f"worker-{index}": site for index, site in enumerate(SITES, self.config.worker_count)}
        assert self.config.worker_count + len(sites) <= self.max_worker_count, "spare_worker_count is too low"
        self.save_cluster_file(msgspec.structs.replace(document, workers=(*document.workers, *groups)))
        self.sites |= sites
        for name, site in sites.items():
            self._create_process(name, site)
        return list(sites)

    def discard_replica(self, name):
        self.remove_disk(name)
        del self.processes[name], self.sites[name]
        directory = self.config.get_data_directory(name)
        self.damaged_files = {path: data for path, data in self.damaged_files.items() if directory not in path.parents}

    def start_archiver(self, name):
        if name not in self.processes:
            self._create_process(name, SITES[-1])
        self.start(name)

    def start(self, *names):
        """Starts the processes that are not running, and resumes those that are paused."""
        for name in names:
            if self.processes[name].is_running:
                self.processes[name].send_signal(signal.SIGCONT)
            else:
                self.processes[name].start()
            self._started.add(name)

    def pause(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def is_paused(self, name):
        process = psutil.Process(self.processes[name].pid)
        return all(member.status() == psutil.STATUS_STOPPED for member in (process, *process.children()))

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

    def remove_disk(self, name):
        self.kill(name)
        if (directory := self.config.get_data_directory(name)).exists():
            self.lost_positions[name] = max(read_last_position(directory), self.lost_positions.get(name, (0, -1)))
            shutil.rmtree(directory)

    def restore_disk(self, name):
        self.remove_disk(name)
        copy_disk(self.config.resolve_path("backups", name), self.config.get_data_directory(name))

    def reset_etcd(self):
        """Loses every member's disk, and does what `pullpush reset-etcd` does."""
        names = self.get_names("etcd")
        self.kill(*names)
        for name in names:
            self.remove_disk(name)
        request_reset(self.config, names[0])
        self.start(*names)
