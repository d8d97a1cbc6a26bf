"""Watches one running etcd process: promotes a learner, and decides when the process must be stopped."""

import contextlib
import subprocess
import time
from collections.abc import Mapping

from pullpush.config import Config, ServerSpec
from pullpush.errors import ConfigError, UnavailableError
from pullpush.launcher.etcd.command import get_peer_url
from pullpush.launcher.etcd.damage import find_damage
from pullpush.launcher.etcd.directory import EtcdDirectory
from pullpush.launcher.etcd.eviction import find_unlisted_member
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.etcd.rendezvous import WaitingState, read_waiting_states
from pullpush.launcher.etcd.start_condition import check_replicas_agree, read_replica_view
from pullpush.launcher.etcd.succession import choose_founder, read_member_views, remove_member
from pullpush.logs import log_event
from pullpush.protocol.log_id import LogId
from pullpush.server.commit_log.etcd_keys import PREDECESSOR_KEY, encode_base64
from pullpush.transport.known_servers import load_known_config

POLL_SECONDS = 0.1
HEALTHY_POLL_SECONDS = 2.0
QUORUM_TIMEOUT_SECONDS = 10.0
START_SKEW_SECONDS = 2.0
"""How much later than this member the others may leave a rendezvous."""


def list_peers(config: Config, member: ServerSpec) -> list[ServerSpec]:
    """Returns the etcd members other than `member`."""
    return [peer for peer in config.get_servers("etcd") if peer.name != member.name]


def find_quorum_peer(config: Config, member: ServerSpec, gateway: EtcdGateway) -> ServerSpec | None:
    """Returns another member with a quorum, unless the replicas know that its cluster was replaced."""
    peers = list_peers(config, member)
    if not (peer := gateway.find_quorum_member(peers)):
        return None
    newest_id = read_replica_view(config, member, is_outage=False).log_id
    identity = gateway.read_cluster_identity(peer)
    if identity and identity.cluster_id == newest_id.cluster_id:
        return peer
    return gateway.find_quorum_member(peers, newest_id)


class EtcdMonitor:
    """Monitors one etcd process. Stopping etcd is always safe, so the timeouts affect only the time to recover."""

    def __init__(
        self,
        config: Config,
        member: ServerSpec,
        gateway: EtcdGateway,
        directory: EtcdDirectory,
        *,
        is_learner: bool,
        predecessor_id: str | None = None,
    ) -> None:
        """`predecessor_id` is the `ended_cluster_id` of the previous monitor."""
        self._predecessor_id = predecessor_id
        self._config = config
        self._member = member
        self._gateway = gateway
        self._directory = directory
        self._is_learner = is_learner
        self._started_at = time.monotonic()
        self._stalled_at: float | None = None
        """The time since which there has been no quorum although every member answers."""
        self._has_voted = False
        self.is_disk_unusable = False
        """Whether etcd never voted, and it exited with an error or the quorum timeout passed."""
        self.ended_cluster_id: str | None = None
        """The id of this etcd's cluster, if `choose_founder` has told this member to replace that cluster."""

    def wait_for_stop_reason(self, process: subprocess.Popen[bytes]) -> str | None:
        """Returns why etcd must be stopped, or None once it has exited."""
        while process.poll() is None:
            if self._directory.reset_path.exists():
                return "`pullpush reset-etcd` was run"
            with contextlib.suppress(ConfigError):  # As in every server, an invalid edit is ignored.
                self._config = load_known_config(self._config.path, "etcd")
            is_voting = self._gateway.is_voting(self._member)
            with contextlib.suppress(UnavailableError):  # For example, etcd refuses to promote a lagging learner.
                if is_voting:
                    self._record_vote()
                if reason := self._check_voter() if is_voting else self._find_stop_reason():
                    return reason
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(HEALTHY_POLL_SECONDS if is_voting else POLL_SECONDS)
        self.is_disk_unusable = not self._has_voted
        return None

    def _record_vote(self) -> None:
        self._has_voted = True
        self._stalled_at = None
        if self._predecessor_id:
            self._gateway.call(
                self._member, "kv/put", {"key": PREDECESSOR_KEY, "value": encode_base64(self._predecessor_id)}
            )
            self._predecessor_id = None
        if self._directory.is_provisional:
            members = self._gateway.list_members(self._member)
            voter_count = len([member for member in members if not member.get("isLearner")])
            if voter_count // 2 + 1 >= self._config.get_required_count("etcd"):
                self._directory.clear_provisional()

    def _check_voter(self) -> str | None:
        """Returns why etcd must be stopped although it has a quorum."""
        view = read_replica_view(self._config, self._member, is_outage=False)
        if self._is_replaced(view.log_id):
            self._directory.mark_provisional()
            return "the replicas have adopted another etcd cluster"
        if damage := find_damage(self._gateway, self._member):
            self._directory.mark_provisional()
            return f"its database is damaged: {damage}"
        if entry := find_unlisted_member(self._config, view, self._gateway.list_members(self._member)):
            remove_member(self._gateway, self._member, entry)
            log_event(f"removed {entry['peerURLs'][0]}, which has left the run", server=self._member.name)
        return None

    def _is_replaced(self, newest_id: LogId) -> bool:
        """Returns whether this etcd's cluster was replaced by `newest_id`.

        An unregistered cluster awaits its first leader, unless the registered cluster has regained its quorum.
        """
        identity = self._gateway.read_cluster_identity(self._member)
        if identity is None or newest_id.cluster_id in ("", identity.cluster_id):
            return False
        if newest_id.supersedes(identity.registered_id):
            return True
        peer = self._gateway.find_quorum_member(list_peers(self._config, self._member), newest_id)
        return peer is not None and self._gateway.read_cluster_identity(peer) == (newest_id.cluster_id, newest_id)

    def _find_stop_reason(self) -> str | None:
        if peer := find_quorum_peer(self._config, self._member, self._gateway):
            self._stalled_at = None
            if self._follow_quorum(peer) or self._gateway.is_voting(self._member):  # Only the replicas stop a voter.
                return None
            return f"it is not in the cluster in which {peer.name} has a quorum"
        states = read_waiting_states(self._gateway, list_peers(self._config, self._member))
        if self._is_rendezvous_due(states):
            return "the members have no quorum, and restart together"
        self.ended_cluster_id = self._find_cluster_to_replace(states)
        return "a voter failed while another member was rejoining" if self.ended_cluster_id else None

    def _find_cluster_to_replace(self, states: Mapping[str, WaitingState | None]) -> str | None:
        """Returns the run's cluster id if a silent member prevents a rendezvous and this member must replace it."""
        members = self._config.get_servers("etcd")
        if not self._has_voted or not self._config.get_required_count("etcd") <= len(states) + 1 < len(members):
            return None
        view = read_replica_view(self._config, self._member, is_outage=False)
        running = [member for member in members if member == self._member or states.get(member.name, False) is None]
        founder = choose_founder(read_member_views(self._gateway, running), view.log_id.cluster_id)
        return view.log_id.cluster_id if founder == self._member.name and view.has_majority() else None

    def _follow_quorum(self, peer: ServerSpec) -> bool:
        """Promotes a learner. Returns False if this etcd does not belong to the cluster of `peer`."""
        members = self._gateway.list_members(peer)
        # etcd answers no client until it has had a quorum, so this member's own id is requested last.
        if not any(get_peer_url(self._member) in member["peerURLs"] for member in members):
            return False
        is_overdue = time.monotonic() > self._started_at + QUORUM_TIMEOUT_SECONDS
        if is_overdue and not self._has_voted and not self._is_learner:
            return False
        own_id = self._gateway.call(self._member, "maintenance/status", {})["header"]["member_id"]
        own_entry = next((member for member in members if member["ID"] == own_id), None)
        if own_entry and own_entry.get("isLearner"):
            self._gateway.call(peer, "cluster/member/promote", {"ID": own_id})
            log_event("caught up and promoted to a voting member", server=self._member.name)
        return own_entry is not None

    def _is_rendezvous_due(self, states: Mapping[str, WaitingState | None]) -> bool:
        """Returns whether to stop etcd for a rendezvous.

        Raises UnavailableError while the replicas would block a rendezvous, since a running etcd may regain its quorum.
        """
        peers = list_peers(self._config, self._member)
        now = time.monotonic()
        if len(states) < len(peers):
            self._stalled_at = None
            is_starting = not self._has_voted and now < self._started_at + QUORUM_TIMEOUT_SECONDS
            return not is_starting and read_replica_view(self._config, self._member).is_resumed
        self._stalled_at = self._stalled_at or now
        is_timed_out = now > self._stalled_at + QUORUM_TIMEOUT_SECONDS
        waiting_count = len([state for state in states.values() if state is not None])
        is_majority_waiting = waiting_count >= self._config.get_required_count("etcd")
        if not is_timed_out and not (is_majority_waiting and now > self._started_at + START_SKEW_SECONDS):
            return False
        if not (view := read_replica_view(self._config, self._member)).is_resumed:
            check_replicas_agree(view)
        self.is_disk_unusable = not self._has_voted and not is_majority_waiting
        return True
