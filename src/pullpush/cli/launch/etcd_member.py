"""Runs one etcd member, which rejoins as a learner at every start at which the others have a quorum.

An old disk cannot be told from a current one, and a member that forgot its votes and acknowledgements must not vote
under its old id. journal/etcd-membership.md.
Usage: python -m pullpush.cli.launch.etcd_member CLUSTER_FILE MEMBER_NAME
"""

import asyncio
import contextlib
import errno
import secrets
import shutil
import subprocess
import sys
import time
from pathlib import Path

from pullpush.cli.launch.etcd_command import (
    build_command,
    build_environment,
    get_bootstrap_flags,
    get_listen_addresses,
    get_peer_url,
)
from pullpush.cli.launch.etcd_gateway import EtcdGateway
from pullpush.cli.launch.processes import log_event
from pullpush.cli.launch.topology import get_replica_client_identity
from pullpush.config import Config, ServerSpec
from pullpush.errors import ConfigError, PullPushError, UnavailableError
from pullpush.protocol import files
from pullpush.protocol.credentials import Identity
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.transport import Transport, create_listener, is_listening

MIN_FREE_BYTES = 256 * 2**20
_POLL_SECONDS = 0.1
_HEALTHY_POLL_SECONDS = 2.0
_ELECTION_SECONDS = 5.0
_PORT_TIMEOUT_SECONDS = 10.0


def request_reset(config: Config, name: str) -> None:
    """Makes a member of this host start a new cluster, which the others then join. Refuses if etcd has a quorum."""
    if member := EtcdGateway(config, Identity("etcd", name)).find_quorum_member(config.get_servers("etcd")):
        raise ConfigError(
            f"etcd has a quorum ({member.name} answers), so members that lost a disk rejoin by themselves"
        )
    path = _get_reset_path(config, name)
    files.create_directory(path.parent)
    files.write_durably(path, [])


def _get_reset_path(config: Config, name: str) -> Path:
    return config.get_data_directory(name).with_name(f"{name}.reset")


def _wait_for_free_port(host: str, port: int) -> None:
    """Raises OSError if the address cannot be bound. A killed etcd keeps its ports until its last fsync returns."""
    deadline = time.monotonic() + _PORT_TIMEOUT_SECONDS
    while True:
        try:
            return create_listener(host, port).close()
        except OSError as error:
            if error.errno != errno.EADDRINUSE or time.monotonic() > deadline:
                raise
        time.sleep(_POLL_SECONDS)


class EtcdMember:
    """One `role = "etcd"` entry of the cluster file."""

    def __init__(self, config: Config, name: str) -> None:
        self.config, self.spec = config, config.servers[name]
        self.directory, self._reset_path = config.get_data_directory(name), _get_reset_path(config, name)
        self._gateway = EtcdGateway(config, Identity("etcd", name))
        self._last_message = ""

    def run(self) -> int:
        """Runs etcd until a signal ends it, or it fails before it has any data. Returns its exit code."""
        while True:
            self._check_resources()
            flags = self._wait_for_start_flags()
            with subprocess.Popen([*build_command(self.config, self.spec), *flags], env=build_environment()) as process:
                try:
                    is_superseded = self._monitor(process)
                finally:
                    process.kill()
            if not is_superseded:
                if process.returncode < 0 or not (self._has_data() or self._find_quorum_peer()):
                    return abs(process.returncode)
                self._log(f"etcd exited with code {process.returncode}; it rejoins once the others have a quorum")
                time.sleep(_HEALTHY_POLL_SECONDS)

    def _has_data(self) -> bool:
        return any(self.directory.glob("member/wal/*.wal"))

    def _log(self, message: str) -> None:
        if message != self._last_message:
            self._last_message = message
            log_event(message, server=self.spec.name)

    def _check_resources(self) -> None:
        """Rules out the causes of a failed start that a new data directory would not fix."""
        try:
            files.create_directory(self.directory.parent)
            for address in get_listen_addresses(self.spec):
                _wait_for_free_port(*address)
        except OSError as error:
            raise ConfigError(f"{self.spec.name} cannot start on {self.spec.host}: {error}") from None
        if shutil.disk_usage(self.directory.parent).free < MIN_FREE_BYTES:
            raise UnavailableError(f"{self.directory.parent} has under {MIN_FREE_BYTES >> 20} MiB free for etcd")

    def _wait_for_start_flags(self) -> list[str]:
        delay_seconds = _POLL_SECONDS
        while True:
            if self._reset_path.exists():
                self._move_directory_aside()
                self._reset_path.unlink()
                self._log("starting a new etcd cluster, as `pullpush reset-etcd` requested")
                return get_bootstrap_flags({self.spec.name: get_peer_url(self.spec)}, "new", secrets.token_hex(8))
            try:
                with contextlib.suppress(ConfigError):  # As in every server, an invalid edit is ignored.
                    self.config = Config.load(self.config.path)
                if peer := self._wait_for_election() if self._has_data() else self._find_quorum_peer():
                    return get_bootstrap_flags(self._add_as_learner(peer), "existing")
                if self._has_data():
                    return []  # While the others have no quorum, this disk may be the only way to get one.
                asyncio.run(self._check_run_is_new())
                self._move_directory_aside()
                members = self.config.get_servers("etcd")
                return get_bootstrap_flags({member.name: get_peer_url(member) for member in members}, "new")
            except PullPushError as error:
                self._log(f"waiting to start etcd: {error}")
            time.sleep(delay_seconds)
            delay_seconds = min(1.05 * delay_seconds, _HEALTHY_POLL_SECONDS)

    async def _check_run_is_new(self) -> None:
        """Raises UnavailableError unless a majority of replicas answer and none of those has a commit."""
        transport = Transport(self.config, get_replica_client_identity(self.config, self.spec))
        replicas = self.config.get_servers("replica")
        calls = [transport.call(replica.name, "/status", None, ReplicaStatus, idle_seconds=3) for replica in replicas]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        await transport.close()
        statuses = [reply for reply in replies if isinstance(reply, ReplicaStatus) and reply.is_loaded]
        if any(status.head for status in statuses):
            raise UnavailableError(
                "the run has started and the other members have no quorum; "
                "if a majority of them lost their disks, use `pullpush reset-etcd`"
            )
        if len(statuses) < self.config.replica_majority:
            raise UnavailableError(f"{len(statuses)} of {len(replicas)} replicas answer, and no etcd cluster does")

    def _list_peers(self) -> list[ServerSpec]:
        return [member for member in self.config.get_servers("etcd") if member.name != self.spec.name]

    def _find_quorum_peer(self) -> ServerSpec | None:
        return self._gateway.find_quorum_member(self._list_peers())

    def _wait_for_election(self) -> ServerSpec | None:
        """Returns a peer with a quorum, if enough peers are up to elect a leader and soon do."""
        peers, deadline = self._list_peers(), time.monotonic() + _ELECTION_SECONDS
        while 2 * sum(map(is_listening, peers)) > len(peers) + 1 and time.monotonic() < deadline:
            if peer := self._find_quorum_peer():
                return peer
            time.sleep(_POLL_SECONDS)
        return None

    def _add_as_learner(self, peer: ServerSpec) -> dict[str, str]:
        """Replaces this member's old id and data with a learner's. Returns the peer URL of every member by name."""
        url, members = get_peer_url(self.spec), self._gateway.call(peer, "cluster/member/list", {})["members"]
        own = [member for member in members if member.get("name") == self.spec.name or url in member["peerURLs"]]
        if any(member.get("isLearner") for member in members if member not in own):
            raise UnavailableError("another member is still a learner, and etcd allows only one")
        for member in own:
            self._gateway.call(peer, "cluster/member/remove", {"ID": member["ID"]})
        self._move_directory_aside()
        reply = self._gateway.call(peer, "cluster/member/add", {"peerURLs": [url], "isLearner": True})
        self._log("joining the etcd cluster as a learner")
        others = [member for member in reply["members"] if url not in member["peerURLs"]]
        return {member.get("name", member["ID"]): member["peerURLs"][0] for member in others} | {self.spec.name: url}

    def _monitor(self, process: subprocess.Popen[bytes]) -> bool:
        """Promotes a learner. Returns False when etcd exits, and True once its data belongs to a replaced cluster."""
        while process.poll() is None:
            if self._reset_path.exists():
                return True
            is_voting = self._gateway.is_voting(self.spec)
            if not is_voting and (peer := self._find_quorum_peer()):
                with contextlib.suppress(UnavailableError):  # etcd refuses to promote a learner that is behind
                    members = self._gateway.call(peer, "cluster/member/list", {})["members"]
                    # Tested first, because etcd answers no client until it has had a quorum.
                    if not any(get_peer_url(self.spec) in member["peerURLs"] for member in members):
                        return True
                    own_id = self._gateway.call(self.spec, "maintenance/status", {})["header"]["member_id"]
                    if not (own := [member for member in members if member["ID"] == own_id]):
                        return True
                    if own[0].get("isLearner"):
                        self._gateway.call(peer, "cluster/member/promote", {"ID": own_id})
                        self._log("caught up and promoted to a voting member")
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(_HEALTHY_POLL_SECONDS if is_voting else _POLL_SECONDS)
        return False

    def _move_directory_aside(self) -> None:
        """Renames the data directory, and deletes the one that an earlier call renamed."""
        if self.directory.is_dir() and any(self.directory.iterdir()):
            target = self.directory.with_name(f"{self.spec.name}.old")
            shutil.rmtree(target, ignore_errors=True)
            self.directory.rename(target)
            files.sync_directory(target.parent)
            self._log(f"moved {self.directory} to {target}")


if __name__ == "__main__":
    try:
        sys.exit(EtcdMember(Config.load(sys.argv[1]), sys.argv[2]).run())
    except PullPushError as error:
        print(error, file=sys.stderr)
        sys.exit(2 if isinstance(error, ConfigError) else 1)
