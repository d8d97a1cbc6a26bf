"""A recorded cluster that a test can break, and the conditions that it can wait for."""

import contextlib
import functools
import itertools
import os
import re
import time
from pathlib import Path

from harness.faults.checker import Evidence
from harness.faults.cluster_processes import SERVER_ROLES, SITES, ClusterProcesses
from harness.faults.disk import list_stored_rounds, read_retention, summarize_disk
from harness.faults.history import (
    Answered,
    CopiesReported,
    Crashed,
    HistoryReader,
    MembershipRead,
    Observed,
    StatusRead,
)
from pullpush import Client, ConfigError, UnavailableError
from pullpush.launcher.etcd.gateway import EtcdGateway

UNEQUAL_SHARD_SIZES = (2, 1, 12, 1, 12, 2, 12, 1, 40, 12, 1, 2)
"""Four shards are capped, and one is exempt. The smallest get more than twice their share of the data."""
TIMEOUT_SECONDS = 90.0
_MASKED_ERROR = re.compile(r"(Traceback \(most recent call last\)|downloads the whole state again).{0,2000}", re.DOTALL)
"""An unhandled exception, or a wrong download, from which a process recovered."""


class StallError(AssertionError):
    """An expected condition was not met within TIMEOUT_SECONDS."""


def set_benchmark_environment():
    """Gives child processes one thread each, and the etcd that `make etcd` installs."""
    os.environ["OMP_NUM_THREADS"] = "1"
    os.environ["PATH"] += os.pathsep + str(Path(__file__).parents[2] / ".tools/etcd/usr/bin")


class FaultCluster(ClusterProcesses):
    """Follows the history that the workers and readers record."""

    def __init__(self, directory, *, has_retention=False, **options):
        super().__init__(directory, **({"snapshot_interval": 2} if has_retention else {}) | options)
        if has_retention:
            self.create_process("retainer-0", SITES[-1])
        self.events = []
        self.head_round = -1
        self.status = None
        self.membership = None
        """The newest that a reader has seen."""
        self.has_other_faults = False
        """Whether several faults overlap now."""
        self._healthy_workers = {}
        self._history = HistoryReader(self.config.resolve_path("history"))
        self._deferred_steps = []

    def defer(self, step, *arguments):
        """Schedules a step of a fault for the time when every fault that overlaps it has healed."""
        self._deferred_steps.append(functools.partial(step, *arguments))

    def run_deferred_steps(self):
        while self._deferred_steps:
            self._deferred_steps.pop(0)()

    def start_all(self):
        self.start(*self.processes)
        self.wait_for_rounds(3)
        self.wait_until_healthy()

    def resume_run(self):
        """Does what `pullpush resume` does, with the round that the replicas ask the operator to name. Returns that."""
        with Client(self.config.path) as client:

            def list_loaded_statuses():
                statuses = [status for status in client.get_replica_statuses().values() if status and status.is_loaded]
                return len(statuses) >= self.config.replica_majority and statuses

            named_round = None
            while True:
                statuses = self.wait_until(list_loaded_statuses, "a majority of replicas have read their disks")
                previous_round, named_round = named_round, max(0, *(status.head_round for status in statuses))
                try:
                    client.resume(named_round)
                    return named_round
                except ConfigError:  # A replica that was still reading its disk may have a later round.
                    if named_round == previous_round:
                        raise

    def wait_for_replica_status(self, name, predicate, description):
        """Returns a status for which `predicate` holds. The operator's file need not list the replica."""
        is_listed = name in self.config.servers
        with Client(self.config.path if is_listed else self.get_cluster_file(name)) as client:

            def find_status():
                status = client.get_replica_statuses()[name]
                return status and predicate(status) and status

            return self.wait_until(find_status, f"{name} {description}")

    def wait_for_divergence(self, name):
        self.wait_for_replica_status(name, lambda status: status.is_diverged, "has diverged")

    def empty_diverged_replica(self, name):
        """Does what a replica with given-up rounds tells the operator to do."""
        self.wait_for_divergence(name)
        self.remove_disk(name)
        self.start(name)

    def defer_emptying(self, name):
        """Defers `empty_diverged_replica`, which is needless if another fault takes that replica's disk meanwhile."""
        marker = self.config.get_data_directory(name) / "test-marker"
        marker.touch()
        self.defer(lambda: marker.exists() and self.empty_diverged_replica(name))

    def stop_at_point(self, prefix, point):
        """Returns the first process named `prefix`* to pause itself at a point of instruments.POINTS.

        If `prefix` is a whole name, that process is first started or resumed.
        """
        names = [prefix] if prefix in self.processes else self.get_names(prefix)
        controls = {name: self.processes[name].control for name in names}
        # Decided before arming: a SIGCONT sent to a running process would resume it if it reached the point first.
        is_inactive = prefix in self.processes and (not self.processes[prefix].is_running or self.is_paused(prefix))
        for control in controls.values():
            control.point = point.encode()
        if is_inactive:
            self.start(prefix)
        stopped = self.wait_until(
            lambda: next((name for name in names if not controls[name].point), None), f"{prefix} reaches {point!r}"
        )
        for control in controls.values():
            control.point = b""
        self.wait_until(lambda: self.is_paused(stopped), f"{stopped} is paused")
        return stopped

    def stop_replicas_while_recording(self, coordinator, holder):
        """Returns once the replicas are paused, with the next record on `holder` alone. No standby may be running."""
        self.stop_at_point(coordinator, "stored")
        self.wait_for_replicas()
        controls = {name: self.processes[name].control for name in self.get_names("replica")}
        for name, control in controls.items():
            control.point = b"recorded" if name == holder else b"recording"
        self.start(coordinator)
        self.wait_until(lambda: all(map(self.is_paused, controls)), "every replica is recording")

    def poll(self):
        """Reads the new events, and records each process that ended by itself."""
        for event in self._history.read_new_events():
            self.events.append(event)
            if isinstance(event, Observed):
                self.head_round = max(self.head_round, event.round)
            elif isinstance(event, StatusRead):
                self.status = event
            elif isinstance(event, MembershipRead):
                memberships = filter(None, (event.membership, self.membership))
                self.membership = max(memberships, key=lambda membership: membership.position)
        for name in sorted(self._started):
            code = self.processes[name].get_exit_code()
            is_server = self.directories[name].name.startswith(SERVER_ROLES)
            if code or (code == 0 and is_server):
                self._started.remove(name)
                self.recorder.record(Crashed(error=f"{name} exited with code {code}"))

    def wait_until(self, predicate, description):
        """Returns the predicate's first true value."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            self.poll()
            if value := predicate():
                return value
            if time.monotonic() > deadline:
                raise StallError(f"timed out until {description}; head round {self.head_round}, {self.status}")
            time.sleep(0.05)

    def wait_for_rounds(self, round_count):
        self.poll()
        expected_round = self.head_round + round_count
        self.wait_until(lambda: self.head_round >= expected_round, f"round {expected_round} is committed")

    def wait_for_event(self, event_type, predicate, description):
        """Returns an event, recorded after this call began, for which `predicate` holds."""
        self.poll()
        first_index = len(self.events)

        def find_event():
            return next(
                (event for event in self.events[first_index:] if type(event) is event_type and predicate(event)), None
            )

        return self.wait_until(find_event, description)

    def wait_for_contribution(self, name, host=None):
        def is_match(event):
            return event.actor == name and event.is_included and host in (None, event.host)

        self.wait_for_event(Answered, is_match, f"{name} contributes")

    def wait_for_readers(self):
        """Returns once every reader has had the head by each kind of read, and has reread a model."""
        self.poll()
        first_index = len(self.events)
        head_round = self.head_round

        def has_every_read():
            events = [event for event in self.events[first_index:] if type(event) is Observed]
            reads = {
                (event.actor, event.source) for event in events if event.round >= head_round or event.source == "model"
            }
            return reads >= set(itertools.product(self.get_names("reader"), ("head", "new client", "stream", "model")))

        self.wait_until(has_every_read, "every reader completes each kind of read")

    def wait_for_exit(self, name):
        self.wait_until(lambda: not self.processes[name].is_running, f"{name} exits")

    def wait_for_run_end(self):
        processes = [self.processes[name] for name in self.get_names("worker", "reader")]
        self.wait_until(lambda: not any(process.is_running for process in processes), "every worker and reader exits")

    def wait_for_membership(self, predicate=lambda membership: True, description="a reader gets the membership"):
        """Returns a membership, from a read that began after this call, for which `predicate` holds."""
        called_at = time.time()

        def is_match(event):
            return event.requested_at > called_at and predicate(event.membership)

        return self.wait_for_event(MembershipRead, is_match, description).membership

    def get_quorum(self):
        """Returns the committed Q. During overlapping faults, it is the last that a reader has seen."""
        return (self.membership if self.has_other_faults else self.wait_for_membership()).quorum

    def send_request(self, send_request, *, may_fail=False):
        """Returns the outcome of `send_request(live_indices)`, a method of `operator`. Alone, it must succeed."""
        event = send_request(self._list_live_indices())
        assert event.outcome == "confirmed" or self.has_other_faults or may_fail, event
        return event.outcome

    def submit_edit(self, edit, *, may_fail=False):
        """Runs `init` once on `edit(document)`, and returns its outcome."""
        return self.send_request(
            lambda live: self.operator.submit_file(edit(self.config.document), live), may_fail=may_fail
        )

    def confirm_edit(self, edit=lambda document: document):
        """Repeats `init` on `edit(document)` until the run confirms it."""
        self.confirm_request(lambda live: self.operator.submit_file(edit(self.config.document), live))

    def confirm_request(self, send_request):
        """Repeats `send_request(live_indices)`, a method of `operator`, until the run confirms it."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (event := send_request(self._list_live_indices())).outcome != "confirmed":
            if time.monotonic() > deadline:
                raise StallError(f"timed out until the run confirms {event}; {self.status}")
            time.sleep(1)
            self.poll()

    def _list_live_indices(self):
        names = [] if self.has_other_faults else self.get_names("worker")
        running = [name for name in names if self.processes[name].is_running and not self.is_paused(name)]
        return tuple(int(name.removeprefix("worker-")) for name in running if self._has_contributed(name))

    def _has_contributed(self, name):
        return self._healthy_workers.get(name) == self.processes[name].pid

    def get_leader(self):
        return self.wait_for_event(StatusRead, lambda status: status.has_head, "a coordinator leads").leader

    def get_etcd_leader(self):
        gateway = EtcdGateway(self.config)
        members = self.config.get_servers("etcd")

        def find_leader():
            statuses = {member.name: gateway.call(member, "maintenance/status", {}) for member in members}
            return next(
                (name for name, status in statuses.items() if status.get("leader") == status["header"]["member_id"]),
                None,
            )

        return self.wait_until(find_leader, "etcd has a leader")

    def wait_for_replicas(self, *, is_head_enough=False):
        """Returns once every replica is ready and has the rounds that were committed before this call.

        With `is_head_enough`, a replica may still be copying those before its snapshot.
        """
        self.poll()
        expected_round = self.head_round
        recorded_claims = set()
        with Client(self.config.path) as client:

            def is_caught_up():
                directories = [self.config.get_data_directory(spec.name) for spec in self.config.get_servers("replica")]
                abandoned_paths = {path for parent in directories for path in parent.glob("rounds/*.abandoned")}
                statuses = client.get_replica_statuses()
                for name, status in statuses.items():
                    if status and status.is_ready and (name, status.missing_rounds) not in recorded_claims:
                        recorded_claims.add((name, status.missing_rounds))
                        self._record_claimed_rounds(name, status, abandoned_paths)
                return all(
                    status and status.is_ready and status.head and status.head.round >= expected_round
                    for status in statuses.values()
                ) and (is_head_enough or not any(status.missing_rounds for status in statuses.values()))

            self.wait_until(is_caught_up, f"every replica has round {expected_round}")

    def _record_claimed_rounds(self, name, status, abandoned_paths):
        """Leaves out a replica that may not have noticed its damage yet, or that has left or moved meanwhile."""
        directory = self.config.get_data_directory(name)
        if not (self.has_other_faults or any(directory in path.parents for path in self.damaged_files)):
            missing = {number for first, last in status.missing_rounds for number in range(first, last + 1)}
            claimed = set(range(status.head_round + 1)) - missing

            def is_abandoned(number):
                """The replica may have renamed the reported head's record since it gave `status`."""
                path = directory / "rounds" / f"{number:08}.{status.head.commit.attempt}.abandoned"
                is_new = number == status.head_round and path not in abandoned_paths
                return is_new and path.exists() and path.with_suffix(".aggregate").exists()

            self.record_copies(f"{name} reported a copy", claimed, [name], 1, is_abandoned)

    def record_copies(self, claim, rounds, names, required_count, is_abandoned=lambda number: False):
        """Records on how many disks of the replicas `names` the `rounds` are, if that is under `required_count`."""
        stored = [list_stored_rounds(self.config.get_data_directory(name)) for name in names]
        counts = {number: sum(number in other for other in stored) for number in sorted(rounds)}
        copy_counts = {
            number: count for number, count in counts.items() if count < required_count and not is_abandoned(number)
        }
        self.recorder.record(CopiesReported(claim=claim, required_count=required_count, copy_counts=copy_counts))

    def has_etcd_quorum(self):
        members = self.config.get_servers("etcd")
        return not members or any(map(EtcdGateway(self.config).is_voting, members))

    def wait_for_etcd(self):
        gateway = EtcdGateway(self.config)
        members = self.config.get_servers("etcd")

        def is_one_cluster():
            with contextlib.suppress(UnavailableError):
                if all(map(gateway.is_voting, members)):
                    headers = [gateway.call(member, "maintenance/status", {})["header"] for member in members]
                    return len({header["cluster_id"] for header in headers}) <= 1
            return False

        self.wait_until(is_one_cluster, "every etcd member votes in the same cluster")

    def wait_for_repairs(self):
        def is_repaired(path, content):
            with contextlib.suppress(FileNotFoundError):
                return path.read_bytes() == content
            return path.suffix != ".record" and int(path.name[:8]) in read_retention(path.parents[1])[0]

        for path, content in self.damaged_files.items():
            self.wait_until(functools.partial(is_repaired, path, content), f"{path} is repaired")
        self.damaged_files = {}

    def wait_until_healthy(self):
        """Returns once every replica is up to date, every etcd member votes, and every worker has contributed."""
        self.poll()
        first_index = len(self.events)
        self.wait_for_replicas()
        self.wait_for_etcd()

        def get_absent_workers():
            events = [event for event in self.events[first_index:] if getattr(event, "is_included", False)]
            present = {(event.actor, event.host) for event in events}
            return {(name, self.processes[name].launch.host) for name in self.get_names("worker")} - present

        self.wait_until(lambda: not get_absent_workers(), "every worker contributes")
        self._healthy_workers = {name: self.processes[name].pid for name in self.get_names("worker")}

    def collect_evidence(self):
        """Kills every process, and returns the history, with the errors in the logs, and what the disks hold."""
        self.poll()
        self.kill(*self.processes)
        for path in self.config.resolve_path("logs").iterdir():
            if match := _MASKED_ERROR.search(path.read_text(errors="replace")):
                self.recorder.record(Crashed(error=f"{path.name}: {match[0]}"))
        self.poll()
        directories = [*map(self.config.get_data_directory, self.get_names("replica"))]
        directories += self.config.resolve_path("diverged").glob("*")
        disks = [summarize_disk(directory, self.max_worker_count) for directory in directories]
        return Evidence(self.config, self.events, disks)
