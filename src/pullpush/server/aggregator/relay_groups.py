"""Divides the workers of a site into the groups that share the download of an aggregate."""

import itertools
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from pullpush.config import WorkerGroup
from pullpush.protocol import routes
from pullpush.protocol.relay import MAX_GROUP_SIZE, RelayMember, RelayRequest
from pullpush.server.aggregator.state import AggregatorState, JobKey
from pullpush.transport.service import Call, Service

REGISTRATION_ROUND_COUNT = 4
"""A worker is a member for this many rounds after its last request, so one missed round closes no connection."""


class _Registration(NamedTuple):
    member: RelayMember
    host: str
    round: int


def form_groups(hosts: Iterable[WorkerGroup]) -> list[list[int]]:
    """Returns groups of worker indices. A host's workers stay together, since their exchange crosses no link.

    The groups depend only on the cluster file, so a worker that disconnects cannot make others reconnect.
    """
    site_groups = defaultdict[str, list[list[int]]](list)
    indices = itertools.count()
    for host in hosts:
        groups = site_groups[host.site]
        for first in range(0, host.count, MAX_GROUP_SIZE):
            count = min(host.count - first, MAX_GROUP_SIZE)
            if not groups or len(groups[-1]) + count > MAX_GROUP_SIZE:
                groups.append([])
            groups[-1] += itertools.islice(indices, count)
    return [group for groups in site_groups.values() for group in groups]


class RelayGroups:
    """Fixes the groups at an attempt's first request, from the workers that asked in earlier attempts."""

    def __init__(self, service: Service, state: AggregatorState) -> None:
        self._service = service
        self._state = state
        self._registrations: dict[int, _Registration] = {}
        self._groups: dict[JobKey, dict[int, list[RelayMember]]] = {}
        service.add_message_route(routes.RELAY_GROUP, self._handle_relay_group)

    async def _handle_relay_group(self, call: Call, request: RelayRequest) -> list[RelayMember]:
        worker = self._service.get_worker_index(call, self._state.revoked)
        key = JobKey(request.round, request.attempt, 0)
        await self._state.wait_for_job(key)
        if key not in self._groups:
            self._groups = {other: groups for other, groups in self._groups.items() if other in self._state.jobs}
            members = self._find_members(key.round)
            groups = [
                [members[index] for index in indices if index in members]
                for indices in form_groups(self._service.config.document.workers)
            ]
            self._groups[key] = {member.worker: group for group in groups for member in group}
        member = RelayMember(worker, call.peer.file_name, call.request.remote or "", request.port)
        self._registrations[worker] = _Registration(member, self._service.get_host(call), key.round)
        return self._groups[key].get(worker, [])

    def _find_members(self, round_number: int) -> dict[int, RelayMember]:
        state = self._state
        assert state.uploads is not None
        return {
            worker: replace(member, is_active=(worker, 0) in state.uploads.held)
            for worker, (member, host, registered_round) in self._registrations.items()
            if abs(round_number - registered_round) <= REGISTRATION_ROUND_COUNT
            and not self._service.roster.find_refusal(host, worker, state.revoked)
        }
