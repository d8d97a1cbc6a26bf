"""The route by which servers exchange their lists of the run's servers."""

from pullpush.protocol import routes
from pullpush.protocol.server_list import ServerList
from pullpush.transport.service import Call, Service


def serve_server_list(service: Service) -> None:
    """Adds the route to `service`. A worker's list is ignored, since only the operator and the servers are trusted."""

    async def exchange_lists(call: Call, server_list: ServerList | None) -> ServerList:
        if server_list and call.peer.role != "worker":
            service.transport.known_servers.learn_list(server_list)
        return service.transport.known_servers.server_list

    service.add_message_route(routes.SERVERS, exchange_lists)
