"""Finds rounds that an edit left with no replica to serve them. See journal/loss-30-unlisted-rounds.md."""

import asyncio
import contextlib

import msgspec

from pullpush.concurrency import TRANSIENT_ERRORS, gather_all, start_task
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.files import write_durably
from pullpush.protocol import routes
from pullpush.protocol.log_id import NO_LOG_ID
from pullpush.protocol.membership import FileVersion
from pullpush.protocol.messages import HostState
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaView
from pullpush.storage.data_origin import get_head_marker_path, read_marked_position
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.storage.store import Store
from pullpush.transport.service import Call, Service

FORMER_HOSTS_FILE_NAME = "former-hosts.json"
"""In the credentials: the replica hosts of each earlier cluster file that shares none with the current one."""
FORMER_REVISIONS_FILE_NAME = "former-revisions.json"
"""In the credentials: a `FormerRevisions`."""
_CONFIRMED_MOVE_FILE_NAME = "confirmed-move"
FORMER_HOSTS_PROBLEM = "the run may have rounds on"


class FormerRevisions(msgspec.Struct, frozen=True):
    """The earlier revisions of the cluster file whose last rounds may be on hosts that the current one lacks."""

    last_left: int = -1
    """The newest one that could commit a round on such hosts alone."""
    last_returned: int = -1
    """The newest one with a host that the run left, with a majority of its replicas, and now uses again."""


def read_former_revisions(config: Config) -> FormerRevisions:
    """Returns the content of FORMER_REVISIONS_FILE_NAME. A damaged file stands for every earlier revision."""
    try:
        content = (config.credentials_directory / FORMER_REVISIONS_FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=FormerRevisions)
    except FileNotFoundError:
        return FormerRevisions()
    except (OSError, ValueError):
        revision = config.run.revision or 0
        return FormerRevisions(revision - 1, revision - 1)


def read_former_hosts(config: Config) -> list[tuple[str, ...]]:
    """Returns the content of FORMER_HOSTS_FILE_NAME. An empty entry stands for unknown hosts."""
    try:
        content = (config.credentials_directory / FORMER_HOSTS_FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=list[tuple[str, ...]])
    except FileNotFoundError:
        return []
    except (OSError, ValueError):
        return [()]


def describe_former_hosts(hosts: tuple[str, ...]) -> str:
    """Returns why empty replicas wait because of one entry of `read_former_hosts`."""
    return (
        f"{FORMER_HOSTS_PROBLEM} {', '.join(hosts) or 'the hosts of an earlier cluster file'}, so empty replicas "
        "wait; stop their servers and copy the data directories from there, or list the replicas there again. If the "
        "run never started, delete the operator's credentials and bundles directories and run `pullpush init` again, "
        "or, if its servers are already up, use `pullpush resume --round 0`"
    )


def _get_revision(head: Record) -> int:
    return ((head.membership and head.membership.file_version) or FileVersion()).revision


def _is_resumed_here(view: ReplicaView) -> bool:
    """A stored resumption can predate the move, and the former hosts may have committed rounds after it."""
    return any(status.is_resumed for status in view.statuses.values())


def has_edit_since_head(config: Config, view: ReplicaView) -> bool:
    """Returns whether `config` is newer than the newest head, and the operator has not resumed from that head."""
    head = view.newest_head
    return head is not None and _get_revision(head) < (config.run.revision or 0) and not _is_resumed_here(view)


def _has_unconfirmed_return(config: Config) -> bool:
    """Returns whether `config` has no revision, and no replica has been ready since the run returned to a host."""
    if config.run.revision is not None or (former := read_former_revisions(config)).last_returned < 0:
        return False
    with contextlib.suppress(OSError):
        path = config.resolve_path(config.run.data_directory, _CONFIRMED_MOVE_FILE_NAME)
        return path.read_bytes() != msgspec.json.encode(former)
    return True


def confirm_return(config: Config) -> None:
    """Records that a replica is ready, since a round that commits under the operator's file has no new revision."""
    if _has_unconfirmed_return(config):
        path = config.resolve_path(config.run.data_directory, _CONFIRMED_MOVE_FILE_NAME)
        with contextlib.suppress(OSError):  # The next start then waits again.
            write_durably(path, [msgspec.json.encode(read_former_revisions(config))])


def check_copied_directories(config: Config, view: ReplicaView) -> None:
    """Raises UnavailableError if the run has left its hosts since its head, and most replicas have no copy from there.

    Call it before copying any round, after which an empty directory would look like one from a former host.
    """
    head = view.newest_head
    if head is None or not (has_edit_since_head(config, view) or _has_unconfirmed_return(config)):
        return
    heads = {name: status.head for name, status in view.statuses.items() if status.head}
    former = read_former_revisions(config)
    # Any other head may have stayed on its host while the run committed later rounds on others.
    holders = {name for name, own in heads.items() if own.commit.is_final or _get_revision(own) > former.last_returned}
    holders |= view.ready.keys()
    uncopied_names = sorted(name for name, status in view.statuses.items() if status.is_loaded and name not in holders)
    if not uncopied_names or view.replica_sets.intersects_every_majority(holders):
        return
    has_left = not head.commit.is_final and _get_revision(head) <= former.last_left
    if not _is_resumed_here(view) and (has_left or heads.keys() - holders or read_former_hosts(config)):
        raise UnavailableError(
            f"{FORMER_HOSTS_PROBLEM} its former hosts after round {head.round}; stop the servers and copy the "
            f"directories of {', '.join(uncopied_names)} from there too, or, {view.describe_remedy()}"
            + ("; use that command also if the run committed no round there" if not holders else "")
        )


def _read_host_state(config: Config) -> HostState:
    """Returns this host's state. A head marker stands in for a directory that is not mounted, or has another path."""
    names = (path.stem for path in config.path.parent.glob(get_head_marker_path(config, "*").name))
    positions = {name: position for name in names if (position := read_marked_position(config, name))}
    for directory in config.resolve_path(config.run.data_directory).glob("*"):
        store = Store(directory)
        with contextlib.suppress(OSError):  # Such as for lost+found.
            head = next(filter(None, map(store.find_record, range(store.find_last_round(), 0, -1))), None)
            # A directory with another name was moved aside.
            if head and (head.membership is None or directory.name in head.membership.replicas):
                positions[directory.name] = max(head.position, positions.get(directory.name, head.position))
    return HostState(positions, config.run.revision or 0, tuple(config.get_servers("replica")))


def serve_stored_replicas(service: Service) -> None:
    """Adds the route that `StoredReplicas` calls."""

    async def handle_request(call: Call, _: None) -> HostState:
        return await asyncio.to_thread(_read_host_state, service.config)

    service.add_message_route(routes.STORED_REPLICAS, handle_request)


class StoredReplicas:
    """The state of each server host, as of its last answer."""

    def __init__(self, service: Service) -> None:
        self._service = service
        self._host_states: dict[str, HostState] = {}

    async def check_hosts(self, view: ReplicaView) -> None:
        """Raises UnavailableError if a host may have later rounds than `view`, of a replica not listed there."""
        config = self._service.config
        hosts = sorted({spec.host for spec in config.servers.values()})
        await gather_all(map(self._read_host, hosts))
        position = view.newest_head.position if view.newest_head else (0, 0)
        revision = max(status.file_version.revision for status in view.statuses.values())
        addresses = {
            (spec.name, spec.host, spec.port) for status in view.statuses.values() for spec in status.listed_servers
        }
        for host, state in sorted(self._host_states.items()):
            listed_names = {spec.name for spec in config.get_servers("replica") if spec.host == host}
            last_rounds = {
                name: stored[1]
                for name, stored in state.positions.items()
                if name not in listed_names and stored > position and not view.resumption.gives_up_position(*stored)
            }
            if last_rounds:
                raise UnavailableError(
                    f"host {host} has rounds up to {max(last_rounds.values())} in the directories of "
                    f"{', '.join(sorted(last_rounds))}, which {config.path} does not list there; list and start them "
                    f"there until the run commits again, or, {view.describe_remedy()}"
                )
            unknown_names = [spec.name for spec in state.replicas if (spec.name, spec.host, spec.port) not in addresses]
            if unknown_names and state.revision > revision:
                raise UnavailableError(
                    f"the newer cluster file of host {host} lists {', '.join(unknown_names)}, which may hold later "
                    f"rounds; copy the newest bundles to every host, or, {view.describe_remedy()}"
                )
        if view.newest_head is None and not _is_resumed_here(view):
            for former_hosts in read_former_hosts(config):
                # A host that has lost its disk also answers that it has no rounds, so every host must answer.
                unanswered_hosts = tuple(host for host in former_hosts if host not in self._host_states)
                if unanswered_hosts or not former_hosts:
                    raise UnavailableError(describe_former_hosts(unanswered_hosts))
        # Before a run has used etcd, only the host of its coordinator has its commit log. An edit may have moved it.
        roles = ("coordinator", "aggregator") if (config.run.revision or 0) > 1 else ("coordinator",)
        silent_hosts = {spec.host for spec in config.servers.values() if spec.role in roles} - self._host_states.keys()
        if silent_hosts and view.log_id == NO_LOG_ID:
            raise UnavailableError(
                f"waiting for a server on {', '.join(sorted(silent_hosts))}, where the run may have started; "
                f"{view.describe_remedy()}"
            )

    async def _read_host(self, host: str) -> None:
        """Keeps the first answer of any server on `host`."""
        service = self._service
        if host == service.spec.host:
            self._host_states[host] = await asyncio.to_thread(_read_host_state, service.config)
            return
        calls = [
            start_task(service.transport.call(name, routes.STORED_REPLICAS, None, idle_seconds=STATUS_TIMEOUT_SECONDS))
            for name, spec in service.config.servers.items()
            if spec.host == host and spec.role != "etcd"
        ]
        for finished in asyncio.as_completed(calls, timeout=STATUS_TIMEOUT_SECONDS):
            with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
                self._host_states[host] = await finished
                return
