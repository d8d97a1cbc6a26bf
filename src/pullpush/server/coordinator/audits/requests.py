"""The requests of auditors, the states that workers relay, and the operator's pardon."""

from collections.abc import Awaitable, Callable

from pullpush.errors import PullPushError, RefusedError
from pullpush.protocol import routes
from pullpush.protocol.audit import AuditorPoll, AuditReport
from pullpush.protocol.audit_task import AuditTask
from pullpush.server.coordinator.audits.auditors import AssignedAudit
from pullpush.server.coordinator.audits.keeper import AuditKeeper
from pullpush.server.coordinator.audits.state_relay import StateRelay
from pullpush.server.coordinator.leader import Leader
from pullpush.transport.service import Call, Service


def serve_audits(
    service: Service, get_leader: Callable[[], Leader], confirm_leadership: Callable[[], Awaitable[None]]
) -> None:
    """Adds the routes. `get_leader` and `confirm_leadership` raise UnavailableError unless `service` leads."""
    relay = StateRelay()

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

    def find_audit(call: Call) -> AssignedAudit:
        for audit in get_keeper().list_assigned_audits():
            if call.arguments[:1] == [str(audit.task.audit_id)]:
                is_worker = call.peer.role == "worker"
                if service.get_host(call) == audit.task.host if is_worker else call.peer.name == audit.auditor.name:
                    return audit
        raise RefusedError("unknown-audit", "the leader has no such audit for this host")

    async def handle_relay(call: Call) -> bool:
        try:
            return await relay.serve_worker(find_audit(call).task.audit_id, call)
        except PullPushError:
            call.connection.abort()  # The rest of the body would use up the budget that the worker's rounds need.
            raise

    async def handle_fetch(call: Call) -> object:
        return await relay.serve_auditor(find_audit(call).task.audit_id, call)

    async def handle_pardon(call: Call, workers: set[int]) -> bool:
        await confirm_leadership()  # A refusal makes no write that would confirm leadership.
        await get_keeper().pardon_workers(workers)
        return True

    service.add_message_route(routes.POLL_AUDIT, handle_poll)
    service.add_message_route(routes.REPORT_AUDIT, handle_report)
    service.add_route(routes.RELAY_STATE, handle_relay)
    service.add_route(routes.FETCH_STATE, handle_fetch)
    service.add_message_route(routes.PARDON, handle_pardon)
