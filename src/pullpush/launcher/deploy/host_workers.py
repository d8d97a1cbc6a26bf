"""The worker processes of one deployed host."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from pullpush.config import Config
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.topology import create_worker_process, get_worker_indices

_FREE_RANK = -1


class HostWorkers:
    """The processes of `host`. It starts with the indices that the cluster file lists; a spare has none."""

    def __init__(self, config: Config, host: str, command: Sequence[str], state_directory: Path) -> None:
        self._config = config
        self._command = command
        self._state_directory = state_directory
        self.processes: dict[int, ManagedProcess] = {}
        self.hosts: dict[int, str] = {}
        """The host name under which each index runs. It differs from `host` on 127.0.0.1."""
        self._unconfirmed_indices: set[int] = set()
        """The indices of an audited run whose WORLD_SIZE is the cluster file's, and not yet compared with the run's."""
        listed_indices = get_worker_indices(config).get(host, [])
        spare_count = sum(spare.count for spare in config.document.spares if spare.host == host)
        # The worker index of each LOCAL_RANK. A running worker never moves to another rank, and so to another device.
        self._local_indices = listed_indices + [_FREE_RANK] * spare_count
        for index in listed_indices:
            if (name := config.worker_hosts[index]) not in config.revoked_hosts and index not in config.revoked_workers:
                self.replace_process(index, name, config.worker_count)
        if config.algorithm.rule == "audited":
            self._unconfirmed_indices = set(self.processes)

    def take_outdated_workers(self, assigned_hosts: Mapping[int, str], worker_count: int) -> dict[int, str]:
        """Returns, once, the `assigned_hosts` that started with another count than the committed `worker_count`.

        An auditor replays only with a count that the run has had, which that of an older or newer bundle need not be.
        """
        hosts = {index: host for index, host in assigned_hosts.items() if index in self._unconfirmed_indices}
        self._unconfirmed_indices -= hosts.keys()
        return {} if worker_count == self._config.worker_count else hosts

    def get_index(self, name: str) -> int:
        """Returns the worker index of the process with that name."""
        return next(index for index, process in self.processes.items() if process.name == name)

    def release_rank(self, index: int) -> None:
        """Frees the LOCAL_RANK, and so the device, of the stopped worker `index`."""
        self._local_indices = [_FREE_RANK if other == index else other for other in self._local_indices]

    def replace_process(self, index: int, host: str, worker_count: int) -> ManagedProcess:
        """Stops any process of worker `index`, and returns a new process that is not yet started."""
        if previous := self.processes.get(index):
            stop_processes([previous])
        if index not in self._local_indices:
            rank = [*self._local_indices, _FREE_RANK].index(_FREE_RANK)
            self._local_indices[rank : rank + 1] = [index]
        process = create_worker_process(self._config, index, self._local_indices, self._command, None, host)
        process.environment |= dict.fromkeys(("PULLPUSH_WORKER_COUNT", "WORLD_SIZE"), str(worker_count))
        process.attach_status_file(self._state_directory)
        self.processes[index], self.hosts[index] = process, host
        return process
