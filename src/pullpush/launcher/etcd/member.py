"""Runs one etcd member, which never starts from its disk by its own decision.

A stale data directory is indistinguishable from a current directory. So the member rejoins as a learner whenever the
others have a quorum. Otherwise it waits until every member waits and every replica has the same head. See
journal/etcd-membership.md. Usage: python -m pullpush.launcher.etcd.member CLUSTER_FILE MEMBER_NAME
"""

import contextlib
import errno
import os
import secrets
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import msgspec

from pullpush import files
from pullpush.config import Config, ServerSpec
from pullpush.errors import ConfigError, PullPushError, UnavailableError
from pullpush.launcher.etcd.command import (
    build_command,
    build_environment,
    get_bootstrap_flags,
    get_listen_addresses,
    get_peer_url,
    get_version_flags,
    read_etcd_version,
)
from pullpush.launcher.etcd.directory import EtcdDirectory
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.etcd.monitor import (
    HEALTHY_POLL_SECONDS,
    POLL_SECONDS,
    QUORUM_TIMEOUT_SECONDS,
    START_SKEW_SECONDS,
    EtcdMonitor,
    find_quorum_peer,
    list_peers,
)
from pullpush.launcher.etcd.rendezvous import (
    WaitingState,
    choose_resuming_members,
    compute_cluster_token,
    read_waiting_states,
    send_start,
    serve_waiting_state,
)
from pullpush.launcher.etcd.start_condition import (
    check_members_agree,
    check_replicas_agree,
    check_replicas_reach,
    read_replica_view,
)
from pullpush.launcher.etcd.succession import remove_member
from pullpush.logs import log_event
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.server_list import check_address
from pullpush.storage.data_origin import check_run_id
from pullpush.transport.credentials import Identity
from pullpush.transport.known_servers import KnownServers, load_known_config
from pullpush.transport.sockets import create_listener

MIN_FREE_BYTES = 256 * 2**20
_PORT_TIMEOUT_SECONDS = 10.0
_LEARNER_TIMEOUT_SECONDS = 30.0


def request_reset(config: Config, name: str) -> None:
    """Makes a member of this host start a new cluster, which the others then join. Refuses if etcd has a quorum."""
    config = KnownServers(config, "etcd").config
    if member := EtcdGateway(config, Identity("etcd", name)).find_quorum_member(config.get_servers("etcd")):
        raise ConfigError(
            f"etcd has a quorum ({member.name} answers), so members that lost a disk rejoin by themselves"
        )
    path = EtcdDirectory(config.get_data_directory(name)).reset_path
    files.create_directory(path.parent)
    files.write_durably(path, [])


def _wait_for_free_port(host: str, port: int) -> None:
    """Raises OSError if the address cannot be bound. A killed etcd keeps its ports until its last fsync returns."""
    deadline = time.monotonic() + _PORT_TIMEOUT_SECONDS
    while True:
        try:
            return create_listener(host, port).close()
        except OSError as error:
            if error.errno != errno.EADDRINUSE or time.monotonic() > deadline:
                raise
        time.sleep(POLL_SECONDS)


@dataclass(frozen=True)
class _StartOptions:
    flags: list[str]
    is_learner: bool = False


@contextlib.contextmanager
def _start_etcd(command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    """Runs etcd and copies its output to standard error, where a closed reader would kill etcd with SIGPIPE."""

    def copy_output() -> None:
        with open(read_descriptor, "rb") as reader:
            for line in reader:
                with contextlib.suppress(OSError):
                    os.write(2, line)

    read_descriptor, write_descriptor = os.pipe()
    thread = threading.Thread(target=copy_output, daemon=True)
    thread.start()
    with (
        open(write_descriptor, "wb") as writer,
        subprocess.Popen(command, env=build_environment(), stdout=writer, stderr=writer) as process,
    ):
        try:
            yield process
        finally:
            process.kill()
    thread.join(timeout=5)


class EtcdMember:
    """One `role = "etcd"` entry of the cluster file."""

    def __init__(self, config: Config, name: str) -> None:
        self.config = config
        self.spec = config.servers[name]
        self._directory = EtcdDirectory(config.get_data_directory(name))
        self._gateway = EtcdGateway(config, Identity("etcd", name))
        self._last_message = ""
        self._learner_seen_at: dict[str, float] = {}

    def run(self) -> int:
        """Runs etcd until a signal ends it, or it fails before it has any data. Returns its exit code."""
        is_disk_unusable = False
        ended_cluster_id = None
        while True:
            self._check_resources()
            version_flags = get_version_flags(read_etcd_version())
            is_resumable = self._directory.has_data and not self._directory.is_provisional and not is_disk_unusable
            start = (
                self._prepare_reset(f"in place of cluster {ended_cluster_id}")
                if ended_cluster_id
                else self._wait_for_start(is_resumable)
            )
            command = [*build_command(self.config, self.spec), *version_flags, *start.flags]
            monitor = EtcdMonitor(
                self.config,
                self.spec,
                self._gateway,
                self._directory,
                is_learner=start.is_learner,
                predecessor_id=ended_cluster_id,
            )
            with _start_etcd(command) as process:
                stop_reason = monitor.wait_for_stop_reason(process)
            is_disk_unusable, ended_cluster_id = monitor.is_disk_unusable, monitor.ended_cluster_id
            if stop_reason:
                self._log_change(f"stopped etcd: {stop_reason}")
            elif process.returncode < 0 or not (self._directory.has_data or self._find_quorum_peer()):
                return abs(process.returncode)
            else:
                self._log_change(
                    f"etcd exited with code {process.returncode}; it rejoins once the others have a quorum"
                )
                time.sleep(HEALTHY_POLL_SECONDS)

    def _log_change(self, message: str) -> None:
        if message != self._last_message:
            self._last_message = message
            log_event(message, server=self.spec.name)

    def _check_resources(self) -> None:
        """Checks for the causes of a failed start that a new data directory would not fix."""
        parent_directory = self._directory.path.parent
        try:
            files.create_directory(parent_directory)
            for address in get_listen_addresses(self.spec):
                _wait_for_free_port(*address)
        except OSError as error:
            raise ConfigError(f"{self.spec.name} cannot start on {self.spec.host}: {error}") from None
        if shutil.disk_usage(parent_directory).free < MIN_FREE_BYTES:
            raise UnavailableError(f"{parent_directory} has under {MIN_FREE_BYTES >> 20} MiB free for etcd")

    def _wait_for_start(self, is_resumable: bool) -> _StartOptions:
        while True:
            if self._directory.reset_path.exists():
                if not self._wait_for_election():
                    return self._prepare_reset("as `pullpush reset-etcd` or `pullpush resume` requested")
                self._directory.reset_path.unlink()
                self._log_change("ignoring `pullpush reset-etcd`, since the other members have regained a quorum")
            if start := self._wait_for_peers(WaitingState(is_resumable)):
                return start

    def _wait_for_election(self) -> bool:
        """Returns whether the peers get a quorum, as they do if a rendezvous ended just before a reset."""
        peers = list_peers(self.config, self.spec)
        deadline = time.monotonic() + QUORUM_TIMEOUT_SECONDS
        time.sleep(START_SKEW_SECONDS)
        while not self._find_quorum_peer():
            running_count = list(read_waiting_states(self._gateway, peers).values()).count(None)
            if running_count < self.config.get_required_count("etcd") or time.monotonic() > deadline:
                return False
            time.sleep(POLL_SECONDS)
        return True

    def _wait_for_peers(self, state: WaitingState) -> _StartOptions | None:
        """Returns how to join a quorum or to start with all members, or None once a reset is requested."""
        delay_seconds = POLL_SECONDS
        with serve_waiting_state(self.config, self.spec, state) as server:
            while not self._directory.reset_path.exists():
                with contextlib.suppress(ConfigError):  # As in every server, an invalid edit is ignored.
                    self.config = load_known_config(self.config.path, "etcd")
                try:
                    if peer := self._find_quorum_peer():
                        view = read_replica_view(self.config, self.spec)
                        self._check_address()
                        self._check_instance(state, view, is_takeover=True)
                        return self._prepare_learner(peer)
                    self._propose_start(state)
                except PullPushError as error:
                    self._log_change(f"waiting to start etcd: {error}")
                if states := server.wait_for_start(delay_seconds):
                    return self._prepare_joint_start(states)
                delay_seconds = min(1.05 * delay_seconds, HEALTHY_POLL_SECONDS)
        return None

    def _check_address(self) -> None:
        """Raises UnavailableError if this member was moved or removed, as of the replicas' last answers."""
        check_address(load_known_config(self.config.path, "etcd"), self.spec)

    def _check_instance(self, state: WaitingState, view: ReplicaView, *, is_takeover: bool = False) -> None:
        """Raises UnavailableError if this member's address leads to another machine, from here or from a replica."""
        if read_waiting_states(self._gateway, [self.spec]).get(self.spec.name, state) != state:
            raise UnavailableError(
                f"another {self.spec.name} answers at {get_peer_url(self.spec)}; stop this replaced host"
            )
        check_replicas_reach(self.config, self.spec, msgspec.json.encode(state).decode(), view, is_takeover=is_takeover)

    def _find_quorum_peer(self) -> ServerSpec | None:
        return find_quorum_peer(self.config, self.spec, self._gateway)

    def _propose_start(self, own_state: WaitingState) -> None:
        """Tells every member to start. Raises UnavailableError, naming a server, if that is not safe yet."""
        members = self.config.get_servers("etcd")
        states = read_waiting_states(self._gateway, members)
        view = read_replica_view(self.config, self.spec)
        if not view.is_resumed:
            check_replicas_agree(view)
        check_members_agree(view, self.config)
        self._check_address()
        if view.is_resumed:
            return self._reset_if_first(states)
        if unresponsive_names := [member.name for member in members if member.name not in states]:
            raise UnavailableError(
                f"no quorum, and no answer from {', '.join(unresponsive_names)}; "
                "replace a host that is lost, or use `pullpush reset-etcd`"
            )
        if running_names := sorted(name for name, state in states.items() if state is None):
            raise UnavailableError(f"no quorum yet, and etcd is running on {', '.join(running_names)}")
        self._check_instance(own_state, view)
        # Unchanged nonces prove that no etcd ran while the replicas were read.
        if read_waiting_states(self._gateway, members) == states:
            send_start(self._gateway, members, states)

    def _reset_if_first(self, states: Mapping[str, WaitingState | None]) -> None:
        """After `pullpush resume`, makes the first member of a waiting majority start a cluster for the others."""
        if None in states.values() or len(states) < self.config.get_required_count("etcd"):
            raise UnavailableError("the operator resumed the run, but no majority of members is waiting yet")
        if self.spec.name == min(states):
            files.write_durably(self._directory.reset_path, [])

    def _prepare_joint_start(self, states: Mapping[str, WaitingState]) -> _StartOptions:
        if resuming_names := choose_resuming_members(states):
            self._log_change(f"resuming the etcd cluster from the disks of {', '.join(resuming_names)}")
            return _StartOptions([])
        self._move_directory_aside()
        self._log_change("founding a new etcd cluster, since no majority of members has a disk to resume from")
        peer_urls = {member.name: get_peer_url(member) for member in self.config.get_servers("etcd")}
        return _StartOptions(get_bootstrap_flags(peer_urls, "new", compute_cluster_token(states)))

    def _prepare_reset(self, reason: str) -> _StartOptions:
        self._move_directory_aside()
        self._directory.mark_provisional()
        self._directory.reset_path.unlink(missing_ok=True)
        self._log_change(f"starting a new etcd cluster, {reason}")
        return _StartOptions(
            get_bootstrap_flags({self.spec.name: get_peer_url(self.spec)}, "new", secrets.token_hex(8))
        )

    def _prepare_learner(self, peer: ServerSpec) -> _StartOptions:
        """Replaces this member's old id and data with a learner's."""
        url = get_peer_url(self.spec)
        members = self._gateway.list_members(peer)
        own_entries = [
            member for member in members if member.get("name") == self.spec.name or url in member["peerURLs"]
        ]
        learners = [member for member in members if member.get("isLearner") and member not in own_entries]
        for learner in learners:  # Removing a learner affects no quorum, and a live learner rejoins.
            now = time.monotonic()
            if now < self._learner_seen_at.setdefault(learner["ID"], now) + _LEARNER_TIMEOUT_SECONDS:
                raise UnavailableError("another member is still a learner, and etcd allows only one")
        for member in (*learners, *own_entries):
            remove_member(self._gateway, peer, member)
        self._move_directory_aside()
        self._directory.mark_provisional()
        reply = self._gateway.call(peer, "cluster/member/add", {"peerURLs": [url], "isLearner": True})
        self._log_change("joining the etcd cluster as a learner")
        other_entries = [member for member in reply["members"] if url not in member["peerURLs"]]
        peer_urls = {member.get("name", member["ID"]): member["peerURLs"][0] for member in other_entries}
        return _StartOptions(get_bootstrap_flags(peer_urls | {self.spec.name: url}, "existing"), is_learner=True)

    def _move_directory_aside(self) -> None:
        if self._directory.move_aside():
            self._log_change(f"moved {self._directory.path} to {self._directory.old_path}")


if __name__ == "__main__":
    try:
        member_config = Config.load(sys.argv[1])
        check_run_id(member_config)
        sys.exit(EtcdMember(member_config, sys.argv[2]).run())
    except PullPushError as error:
        print(error, file=sys.stderr)
        sys.exit(2 if isinstance(error, ConfigError) else 1)
