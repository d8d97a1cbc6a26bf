"""The requests of auditors, and the operator's pardon."""

from collections.abc import Awaitable, Callable

from pullpush.errors import RefusedError
from pullpush.protocol import routes
from pullpush.protocol.audit import AuditorPoll, AuditReport
from pullpush.protocol.audit_task import AuditTask
from pullpush.server.coordinator.audits.keeper import AuditKeeper
from pullpush.server.coordinator.leader import Leader
from pullpush.transport.service import Call, Service


def serve_audits(
    service: Service, get_leader: Callable[[], Leader], confirm_leadership: Callable[[], Awaitable[None]]
) -> None:
    """Adds the routes. `get_leader` and `confirm_leadership` raise UnavailableError unless `service` leads."""

    def get_keeper() -> AuditKeeper:
        if (keeper := get_leader().collector.audits) is None:
            raise RefusedError(
                "unaudited", f'the run has algorithm.rule = "{service.config.algorithm.rule}", so no audits'
            )
        return keeper

    async def handle_poll(call: Call, poll: AuditorPoll) -> AuditTask | None:
        return await get_keeper().wait_for_task(call.peer.name, poll)

    async def handle_report(call: Call, report: AuditReport) -> bool:
        return get_keeper().add_report(call.peer.name, report)

    async def handle_pardon(call: Call, workers: set[int]) -> bool:
        await confirm_leadership()  # A refusal makes no write that would confirm leadership.
        await get_keeper().pardon_workers(workers)
        return True

    service.add_message_route(routes.POLL_AUDIT, handle_poll)
    service.add_message_route(routes.REPORT_AUDIT, handle_report)
    service.add_message_route(routes.PARDON, handle_pardon)
