"""Finds the servers that answer but are slow or cut, and treats them as lost. See journal/slow-hosts.md.

A survey starts when a round is overdue, lacks a tenth of the connected workers or has a tenth less throughput than
usual, and after SURVEY_INTERVAL_SECONDS. A server on a third host then probes each suspect and a substitute with the
same role; `server_verdicts` has the thresholds. Workers can cause a survey, but cannot cause a finding, since their
bytes count toward the probed host's rate. A uniformly slow site or fleet gives no finding.

After a failed attempt, the aggregators ping those of the other sites. One that cannot reach some that its site's other
aggregators do reach is avoided. If two whole sites are cut from each other, the leader's site owns all slices.

Findings are rechecked every RECHECK_SECONDS, and the next leader inherits them. A slow server is still used if no other
can do its job, or if a round is open STALL_SECONDS after its deadline.
"""

import asyncio
import contextlib
import logging
import math
import statistics
import time
from collections.abc import Callable

from msgspec.structs import replace

from pullpush.concurrency import TRANSIENT_ERRORS, gather_all, maintain_tasks
from pullpush.config import ServerSpec
from pullpush.protocol import routes
from pullpush.protocol.server_probes import ServerFindings, SlowServer
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.eligibility import Eligibility
from pullpush.server.coordinator.exchange import EXCHANGE_SLACK_SECONDS
from pullpush.server.coordinator.server_probes import (
    check_pairs,
    find_cuts,
    find_slow_servers,
    has_recovered,
    list_site_pairs,
)
from pullpush.server.coordinator.server_verdicts import (
    Load,
    RecoveryChecks,
    SurveySchedule,
    select_cut_aggregators,
)
from pullpush.server.coordinator.term import Term

SURVEY_INTERVAL_SECONDS = 300.0
"""The longest time between two surveys (probes of all servers), so that a gradual slowdown is found."""
OVERDUE_FACTOR = 1.25
RECHECK_SECONDS = 5.0
STALL_SECONDS = 30.0
"""A round that lacks its quorum this long after its deadline uses every server again."""
_PIN_KEY = "pinned owners"

_logger = logging.getLogger(__name__)


def _describe_slow_server(finding: SlowServer) -> str:
    rates = [f"{8e-6 * rate:,.1f} Mbit/s" for rate in (finding.rate, finding.substitute_rate)]
    return f"{rates[0]}, against {rates[1]} for {finding.substitute}"


class ServerWatch:
    """Keeps `eligibility.findings` current during one term. A leader that is found slow yields."""

    def __init__(self, term: Term, collector: Collector, eligibility: Eligibility) -> None:
        self._term = term
        self._transport = term.service.transport
        self._collector = collector
        self._eligibility = eligibility
        self._recovery_checks = RecoveryChecks()
        self._schedule = SurveySchedule()
        self._is_survey_due = asyncio.Event()
        self._change_lock = asyncio.Lock()
        self._stalled_round: int | None = None
        collector.links.lost_hosts = set().union(*eligibility.watch.lost_hosts.values())
        collector.links.suspects = set().union(*eligibility.watch.silent_aggregators.values())
        self._apply_findings()

    async def run(self) -> None:
        """Probes the servers and rechecks the findings. Never returns.

        The rounds do not depend on these loops, so one that raises is logged and restarted, and the term continues.
        """
        loops = self._watch_rounds, self._run_surveys, self._watch_attempts, self._recheck_findings
        loops_by_name = {loop.__name__: loop for loop in loops}
        await maintain_tasks(loops_by_name.keys, lambda name: loops_by_name[name]())

    def _list_servers(self) -> list[ServerSpec]:
        """Returns the aggregators and the coordinators that answer and are not avoided."""
        config, suspects = self._term.config, self._eligibility.watch.suspects
        servers = [server for server in config.get_servers("aggregator") if server.name in self._collector.links.live]
        servers += [server for server in config.get_servers("coordinator") if server.name not in suspects]
        return [server for server in servers if server.name not in self._collector.links.avoided]

    def _list_fast_aggregators(self) -> list[ServerSpec]:
        slow_servers = self._eligibility.findings.slow_servers
        return [server for server in self._term.config.get_servers("aggregator") if server.name not in slow_servers]

    def _estimate_load(self) -> Load:
        config, run = self._term.config, self._term.run
        worker_bytes = sum(
            run.slicing.get_payload_size(index, config.algorithm.upload_bits) + run.slicing.get_aggregate_size(index)
            for index in run.slicing.indices
        )
        byte_count = config.worker_count * worker_bytes // len(config.get_servers("aggregator"))
        return Load(byte_count, statistics.median([member.train_seconds for member in run.head.sealed] or [0]))

    async def _watch_rounds(self) -> None:
        """Asks for a survey when a round is overdue, lacks many workers, or has a low throughput."""
        collector, run = self._collector, self._term.run
        timeout_seconds = run.head.next_deadline_seconds and OVERDUE_FACTOR * run.head.next_deadline_seconds + 1
        while True:
            state, opened_at = collector.state, collector.opened_at
            if not await collector.changed.wait_until(lambda: collector.state is not state, timeout_seconds):  # noqa: B023
                self._is_survey_due.set()
                await collector.changed.wait_until(lambda: collector.state is not state)  # noqa: B023 - awaited at once
            seconds = max(collector.opened_at - opened_at, 1e-3)
            timeout_seconds = OVERDUE_FACTOR * seconds + 1
            accepted_fraction = len(run.head.sealed) / max(len(collector.fleet.connected), len(run.head.sealed))
            step_count = statistics.median(member.steps for member in run.head.sealed)
            if self._schedule.add_round(accepted_fraction, step_count / seconds):
                self._is_survey_due.set()

    async def _run_surveys(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SURVEY_INTERVAL_SECONDS):
                    await self._is_survey_due.wait()
            self._is_survey_due.clear()
            started_at = time.monotonic()
            if not self._term.run.head.commit.is_final and not await self._survey_servers():
                await asyncio.sleep(self._schedule.add_survey(started_at, time.monotonic()))

    async def _survey_servers(self) -> bool:
        """Probes all servers, and returns whether any was found slow."""
        has_found = False
        async for name, finding in find_slow_servers(self._transport, self._list_servers(), self._estimate_load()):
            has_found = True
            await self._change_findings(lambda old: replace(old, slow_servers=old.slow_servers | {name: finding}))  # noqa: B023
        return has_found

    async def _watch_attempts(self) -> None:
        """Looks for cut links after each abandoned attempt."""
        collector = self._collector
        checked = 0, 0
        while True:
            await collector.changed.wait_until(
                lambda: collector.abandoned_count and (collector.state.number, collector.abandoned_count) != checked  # noqa: B023
            )
            checked = collector.state.number, collector.abandoned_count
            # An aggregator was probably lost, so the next attempt runs before the probes.
            if not collector.exchange.is_pinned:
                await asyncio.sleep(EXCHANGE_SLACK_SECONDS)
            # Includes aggregators that are not live, since the link to the aggregator that reported the failure may be
            # closed.
            cuts = await find_cuts(self._transport, self._list_fast_aggregators())
            await self._change_findings(lambda old: replace(old, cuts=old.cuts | cuts))  # noqa: B023

    async def _recheck_findings(self) -> None:
        collector = self._collector
        while True:
            await asyncio.sleep(RECHECK_SECONDS)
            is_late = time.monotonic() > (collector.state.deadline_at or math.inf) + STALL_SECONDS
            if not collector.links.live or (is_late and not self._term.attempt_id):
                self._stalled_round = collector.state.number
            findings, checks = self._eligibility.findings, self._recovery_checks
            results = await check_pairs(self._transport, findings.cuts)
            names = self._term.config.servers.keys()
            recovered_cuts = {
                pair for pair in findings.cuts if not names >= set(pair) or checks.add_check(pair, results.get(pair))
            }
            recovered = set(findings.slow_servers.keys() - names)
            for name, finding in findings.slow_servers.items():
                if target := self._term.config.servers.get(name):
                    servers, load = self._list_servers(), self._estimate_load()
                    has_passed = await has_recovered(
                        self._transport,
                        target,
                        finding,
                        servers,
                        load,
                        is_comparison_due=checks.is_comparison_due(name),
                    )
                    if checks.add_check(name, has_passed):
                        recovered.add(name)
            await self._change_findings(
                lambda old: ServerFindings(
                    {name: finding for name, finding in old.slow_servers.items() if name not in recovered},  # noqa: B023
                    old.cuts - recovered_cuts,  # noqa: B023
                )
            )
            if collector.exchange.is_pinned and checks.add_check(_PIN_KEY, await self._is_pin_unneeded()):
                collector.exchange.unpin_owners()

    async def _is_pin_unneeded(self) -> bool:
        """Returns whether the exchange works in its usual time again, and every aggregator reaches the other sites'."""
        collector = self._collector
        if self._eligibility.findings.cuts or collector.abandoned_count or collector.exchange.was_late:
            return False
        pairs = list_site_pairs([server for server in self._list_servers() if server.role == "aggregator"])
        return all(map((await check_pairs(self._transport, pairs)).get, pairs))

    async def _change_findings(self, change: Callable[[ServerFindings], ServerFindings]) -> None:
        """Applies `change`, and informs the standbys first, since a finding about this coordinator ends its term."""

        async def send_findings(name: str) -> None:
            with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
                async with asyncio.timeout(1):
                    await self._transport.call(name, routes.SET_FINDINGS, findings)

        async with self._change_lock:
            findings = change(self._eligibility.findings)
            peers = {server.name for server in self._term.config.get_servers("coordinator")} - {self._term.service.name}
            await gather_all(map(send_findings, peers))
            self._eligibility.findings = findings
            self._apply_findings()

    def _apply_findings(self) -> None:
        findings, collector = self._eligibility.findings, self._collector
        reasons = {name: _describe_slow_server(finding) for name, finding in findings.slow_servers.items()}
        site = self._term.service.spec.site
        cut, has_other_cuts = select_cut_aggregators(self._list_fast_aggregators(), findings.cuts, site)
        reasons |= {name: f"cut from {', '.join(peers)}" for name, peers in cut.items()}
        if collector.state.number == self._stalled_round:
            reasons = {}
        for name in reasons.keys() - collector.links.avoided.keys():
            _logger.warning("avoiding %s: %s", name, reasons[name])
        for name in collector.links.avoided.keys() - reasons.keys():
            _logger.info("using %s again", name)
        if has_other_cuts:
            collector.exchange.pin_owners()
        elif reasons.keys() - collector.links.avoided.keys():
            collector.exchange.unpin_owners()
        collector.links.set_avoided(reasons)
