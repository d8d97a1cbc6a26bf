"""How etcd members without a quorum agree on one way to start. journal/etcd-membership.md.

While its etcd is stopped, a member answers on its peer port with a `WaitingState`. A member that finds all members
waiting sends them the set of states, from which each derives the same plan.
"""

import contextlib
import http.server
import secrets
import socketserver
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus

import msgspec

from pullpush.config import Config, ServerSpec
from pullpush.errors import UnavailableError
from pullpush.files import compute_hash
from pullpush.launcher.etcd.command import get_listen_addresses
from pullpush.launcher.etcd.gateway import TIMEOUT_SECONDS, EtcdGateway
from pullpush.server.instance_lookup import MEMBER_STATE_PATH
from pullpush.transport.credentials import Identity, create_tls_context
from pullpush.transport.sockets import create_listener

_START_PATH = "/pullpush/start"
_SHUTDOWN_POLL_SECONDS = 0.02


class WaitingState(msgspec.Struct, frozen=True):
    """What a member reports while its etcd is stopped."""

    is_resumable: bool
    nonce: str = msgspec.field(default_factory=lambda: secrets.token_hex(16))
    """Changes whenever the member may have run etcd."""


def choose_resuming_members(states: Mapping[str, WaitingState]) -> list[str]:
    """Returns the members that start from their disks, or [] if a new cluster must be bootstrapped.

    They are a minimal majority, so each has to vote for the leader, whose log thus has every entry that any of them
    committed.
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
            status, body = gateway.post(member, member.peer_port, MEMBER_STATE_PATH, b"")
            states[member.name] = msgspec.json.decode(body, type=WaitingState) if status == HTTPStatus.OK else None

    _call_concurrently(read_state, members)
    return states


def send_start(gateway: EtcdGateway, members: Sequence[ServerSpec], states: Mapping[str, WaitingState | None]) -> None:
    """Tells `members` to start. A member that misses the call keeps waiting, and joins as a learner or in a retry."""

    def send_states(member: ServerSpec) -> None:
        with contextlib.suppress(UnavailableError):
            gateway.post(member, member.peer_port, _START_PATH, msgspec.json.encode(states))

    _call_concurrently(send_states, members)


def _call_concurrently(function: Callable[[ServerSpec], None], members: Sequence[ServerSpec]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(function, members))


class _RequestHandler(http.server.BaseHTTPRequestHandler):
    server: "RendezvousServer"
    timeout = TIMEOUT_SECONDS

    def handle(self) -> None:
        with contextlib.suppress(OSError):  # A failed TLS handshake, or a closed connection.
            super().handle()

    def do_POST(self) -> None:
        if self.path not in (MEMBER_STATE_PATH, _START_PATH):  # Raft traffic from a member that runs etcd.
            self.send_error(HTTPStatus.SERVICE_UNAVAILABLE)
            return
        if self.path == _START_PATH:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.server.accept_start(msgspec.json.decode(body, type=dict[str, WaitingState]))
        reply = msgspec.json.encode(self.server.state)
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, format: str, *args: object) -> None:
        """Logs nothing, since the other members poll."""


class RendezvousServer(socketserver.ThreadingTCPServer):
    """Serves one member's `state` on its peer port, to holders of a certificate of etcd's authority."""

    daemon_threads = True

    def __init__(self, config: Config, member: ServerSpec, state: WaitingState) -> None:
        address = get_listen_addresses(member)[1]
        super().__init__(address, _RequestHandler, bind_and_activate=False)
        self.socket.close()
        context = create_tls_context(config, Identity("etcd", member.name), is_server=True)
        self.socket = context.wrap_socket(create_listener(*address), server_side=True, do_handshake_on_connect=False)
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


@contextlib.contextmanager
def serve_waiting_state(config: Config, member: ServerSpec, state: WaitingState) -> Iterator[RendezvousServer]:
    """Runs a server in a thread. The peer port is free again after the `with` block."""
    with RendezvousServer(config, member, state) as server:
        threading.Thread(target=server.serve_forever, args=(_SHUTDOWN_POLL_SECONDS,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
