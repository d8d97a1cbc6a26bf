"""How etcd members without a quorum agree on one way to start. journal/etcd-membership.md.

While its etcd is stopped, a member answers on its peer port with a `WaitingState`. A member that finds all of them
waiting sends them the set of states, from which each derives the same plan.
"""

import contextlib
import secrets
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus

import msgspec

from pullpush.config import Config, ServerSpec
from pullpush.errors import UnavailableError
from pullpush.files import compute_hash
from pullpush.launcher.etcd.command import get_listen_addresses
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.etcd.tls_server import JsonHandler, TlsServer

_STATE_PATH = "/pullpush/state"
_START_PATH = "/pullpush/start"


class WaitingState(msgspec.Struct, frozen=True):
    """What a member reports while its etcd is stopped."""

    is_resumable: bool
    nonce: str = msgspec.field(default_factory=lambda: secrets.token_hex(16))
    """Changes whenever the member may have run etcd."""


def choose_resuming_members(states: Mapping[str, WaitingState]) -> list[str]:
    """Returns the members that start from their disks, or no member if a new cluster must be bootstrapped.

    They are a minimal majority, so each has to vote for the leader, whose log thus has every entry that one committed.
    """
    majority = len(states) // 2 + 1
    names = sorted(name for name, state in states.items() if state.is_resumable)
    return names[:majority] if len(names) >= majority else []


def compute_cluster_token(states: Mapping[str, WaitingState]) -> str:
    """Returns the token of a new cluster. etcd derives the member ids from it, so the nonces make them unique."""
    return compute_hash(msgspec.json.encode(states, order="sorted"))


def read_waiting_states(gateway: EtcdGateway, members: Sequence[ServerSpec]) -> dict[str, WaitingState | None]:
    """Returns the state of each member that answers on its peer port, which is None if it runs etcd."""
    states: dict[str, WaitingState | None] = {}

    def read_state(member: ServerSpec) -> None:
        with contextlib.suppress(UnavailableError):
            status, body = gateway.post(member, member.peer_port, _STATE_PATH, b"")
            states[member.name] = msgspec.json.decode(body, type=WaitingState) if status == HTTPStatus.OK else None

    _call_concurrently(read_state, members)
    return states


def send_start(gateway: EtcdGateway, members: Sequence[ServerSpec], states: Mapping[str, WaitingState | None]) -> None:
    """Tells `members` to start. One that misses it keeps waiting, and joins as a learner or takes part in a retry."""

    def send_states(member: ServerSpec) -> None:
        with contextlib.suppress(UnavailableError):
            gateway.post(member, member.peer_port, _START_PATH, msgspec.json.encode(states))

    _call_concurrently(send_states, members)


def _call_concurrently(function: Callable[[ServerSpec], None], members: Sequence[ServerSpec]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(function, members))


class _RequestHandler(JsonHandler):
    server: "RendezvousServer"

    def do_POST(self) -> None:
        if self.path not in (_STATE_PATH, _START_PATH):  # Raft traffic from a member that runs etcd.
            self.send_error(HTTPStatus.SERVICE_UNAVAILABLE)
            return
        if self.path == _START_PATH:
            self.server.accept_start(msgspec.json.decode(self.read_body(), type=dict[str, WaitingState]))
        self.send_json(HTTPStatus.OK, self.server.state)


class RendezvousServer(TlsServer):
    """Serves one member's `state` on its peer port."""

    def __init__(self, config: Config, member: ServerSpec, state: WaitingState) -> None:
        super().__init__(config, member, get_listen_addresses(member)[1], _RequestHandler)
        self.state = state
        self._name = member.name
        self._start_states: dict[str, WaitingState] = {}
        self._is_started = threading.Event()

    def accept_start(self, states: dict[str, WaitingState]) -> None:
        """Ignores `states` unless they were read during this wait, and their plan starts this member."""
        resuming_names = choose_resuming_members(states)
        if states.get(self._name) == self.state and (not resuming_names or self._name in resuming_names):
            self._start_states = states
            self._is_started.set()

    def wait_for_start(self, timeout_seconds: float) -> dict[str, WaitingState]:
        """Returns the states that `accept_start` accepted, or an empty dict after the timeout."""
        self._is_started.wait(timeout_seconds)
        return self._start_states
