"""Keeps a host with a majority of the replicas from exposing a round that no other host has."""

from pullpush.errors import UnavailableError
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.write_quorum import WriteQuorum
from pullpush.server.replica.state import ReplicaState
from pullpush.transport.service import Service


async def wait_for_remote_copy(service: Service, state: ReplicaState, record: Record) -> None:
    """Raises UnavailableError if `record` is new, and storing it could expose a round that only this host holds.

    A copy on a peer on this host suffices too, since it has passed the same check.
    """

    def has_copy(view: ReplicaView) -> bool:
        heads = filter(None, (status.head for status in view.valid.values()))
        return any(head == record or head.position > record.position for head in heads)

    replica_sets = ReplicaSets.from_record(record, service.config)
    # A record can name a second host before this replica's next exchange of server lists.
    server_list = service.transport.known_servers.server_list
    quorum = WriteQuorum.from_membership(replica_sets, service.config, server_list, record.membership)
    remote_names = quorum.list_required_peers([name for name, host in quorum.hosts if host == service.spec.host])
    is_new = record.round > state.chain.head_round
    if remote_names and is_new and not has_copy(await state.peers.read_view(record.round, has_copy)):
        raise UnavailableError(
            f"waiting for {' or '.join(remote_names)} to store round {record.round}, which would otherwise be on host "
            f"{service.spec.host} alone; start that replica, or an empty replacement"
        )
