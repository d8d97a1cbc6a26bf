"""The leader's measurements of the other servers. Probes that the workers' traffic may have decided are repeated."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable, Sequence, Set
from functools import partial
from operator import attrgetter

from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.config import ServerSpec
from pullpush.protocol import routes
from pullpush.protocol.server_probes import ProbeOrder, ProbeResult, SlowServer
from pullpush.server.coordinator.server_verdicts import (
    RECOVERED_FACTOR,
    SLOW_FACTOR,
    Comparison,
    Load,
    is_host_bottleneck,
    is_pair_disturbed,
    is_witness_faster,
    plan_comparison,
    select_witness,
)
from pullpush.server.link_meter import ECHO_TIMEOUT_SECONDS, MAX_PROBE_SECONDS, find_unreachable_servers
from pullpush.transport.client import Transport

CONFIRMATION_COUNT = 2
"""A finding needs this many consecutive measurements that all show it."""
CLEAR_FACTOR = 20
UNCLEAR_CONFIRMATION_COUNT = 6
"""The measurements needed if a server is less than CLEAR_FACTOR times slower, as a busy server can briefly be."""
REPEAT_COUNT = 6
"""A disturbed pair of probes is repeated this often, over one and a half times the workers' training time."""
MAX_REPEAT_PAUSE_SECONDS = 4.0
"""Other suspects wait for the repetitions."""
MAX_FAILURE_COUNT = 2
"""A comparison continues after this many failed probes, since a saturated link often exceeds a request's timeout."""
_FAILED_PROBE_RATE = 1.0


async def _probe_server(
    transport: Transport, witness: ServerSpec | None, target: ServerSpec, load: Load
) -> ProbeResult | None:
    """Makes `witness` measure `target`. Returns None unless both answer."""
    with contextlib.suppress(*TRANSIENT_ERRORS):
        if witness:
            order = ProbeOrder(target.name, load.byte_count)
            return await transport.call(witness.name, routes.PROBE_SERVER, order, idle_seconds=MAX_PROBE_SECONDS)
    return None


class _PairProber:
    """Probes a suspect and its substitute in turn. All its pairs share REPEAT_COUNT repetitions."""

    def __init__(self, transport: Transport, suspect: ServerSpec, comparison: Comparison, load: Load) -> None:
        self.probe_suspect = partial(_probe_server, transport, comparison.witness, suspect, load)
        self._send_probe = partial(_probe_server, transport, *comparison, load)
        self._load = load
        self._repeat_count = 0
        self._is_connected = False

    async def _probe_substitute(self) -> ProbeResult | None:
        """Discards the first probe, which between sites mostly measures the handshakes and TCP's slow start."""
        if not self._is_connected:
            self._is_connected = True
            if not await self._send_probe():
                return None
        return await self._send_probe()

    async def complete_pair(
        self, own: ProbeResult | None, factor: float = SLOW_FACTOR
    ) -> tuple[ProbeResult, ProbeResult] | None:
        """Returns `own` and a probe of the substitute, or a later pair. Returns None if a probe fails.

        A pair that stays disturbed counts only in favor of the suspect.
        """
        while own and (other := await self._probe_substitute()):
            if not is_pair_disturbed(own, other, self._load, factor):
                return own, other
            if self._repeat_count == REPEAT_COUNT:
                return None if is_witness_faster([own], [other], factor) else (own, other)
            self._repeat_count += 1
            await asyncio.sleep(min(1.5 * self._load.round_seconds / REPEAT_COUNT, MAX_REPEAT_PAUSE_SECONDS))
            own = await self.probe_suspect()
        return None


async def _measure_rates(transport: Transport, servers: Sequence[ServerSpec], load: Load) -> dict[ServerSpec, float]:
    """Probes all `servers` at once, inside their sites if possible. A rate is low if either end is slow or fails."""
    results = await gather_all(
        _probe_server(transport, select_witness(target, [*servers[index:], *servers[:index]]), target, load)
        for index, target in enumerate(servers)
    )
    pairs = zip(servers, results, strict=True)
    return {server: result.rate if result else _FAILED_PROBE_RATE for server, result in pairs}


async def _compare_server(
    transport: Transport, suspect: ServerSpec, rates: dict[ServerSpec, float], suspects: Set[str], load: Load
) -> SlowServer | None:
    """Returns a finding if the best of several probes of `suspect` is slower than the worst probe of a substitute."""
    if not (comparison := plan_comparison(suspect, rates, suspects)):
        return None
    prober, substitute = _PairProber(transport, suspect, comparison, load), comparison.substitute
    is_borrowing = suspect.role == "aggregator" and substitute.site != suspect.site
    own_results: list[ProbeResult] = []
    other_results = []
    failure_count = 0
    while len(own_results) < UNCLEAR_CONFIRMATION_COUNT and failure_count <= MAX_FAILURE_COUNT:
        if not (first := await prober.probe_suspect()):
            failure_count += 1
            continue
        if not (pair := await prober.complete_pair(first)):
            return None
        own, other = pair
        own_results.append(own)
        other_results.append(other)
        best_rate = max(result.rate for result in own_results)
        worst_rate = min(result.rate for result in other_results)
        finding = SlowServer(best_rate, substitute.name, worst_rate)
        if not load.is_slower(best_rate, worst_rate):
            return None
        if is_borrowing and not is_host_bottleneck(finding, own.peak_upload_rate, load):
            return None
        count = len(own_results)
        is_clear = count >= CONFIRMATION_COUNT and CLEAR_FACTOR * best_rate < worst_rate
        if (is_clear or count == UNCLEAR_CONFIRMATION_COUNT) and is_witness_faster(own_results, other_results):
            return finding
    return None


async def _compare_neighbor(
    transport: Transport,
    neighbor: ServerSpec,
    host_finding: SlowServer,
    rates: dict[ServerSpec, float],
    suspects: Set[str],
    load: Load,
) -> SlowServer | None:
    """Returns a finding if the best probe of the aggregator `neighbor` is slower than the best probe of a substitute.

    `host_finding`, about the coordinator on the same host, has ruled out a brief slowdown of that host. A failed probe
    or a low rate of the substitute therefore does not end this comparison.
    """
    if not (comparison := plan_comparison(neighbor, rates, suspects)):
        return None
    prober, substitute = _PairProber(transport, neighbor, comparison, load), comparison.substitute
    own_results, other_results = [], []
    for _ in range(UNCLEAR_CONFIRMATION_COUNT):
        own = await prober.probe_suspect()
        if own and own.rate >= host_finding.substitute_rate:  # Only the coordinator's process is slow.
            return None
        if not (pair := await prober.complete_pair(own)):
            continue
        own, other = pair
        own_results.append(own)
        other_results.append(other)
        best_own, best_other = (max(results, key=attrgetter("echo_rate")) for results in (own_results, other_results))
        finding = SlowServer(max(result.rate for result in own_results), substitute.name, best_other.rate)
        if (
            len(own_results) >= CONFIRMATION_COUNT
            and load.is_slower(finding.rate, finding.substitute_rate)
            and is_witness_faster([best_own], [best_other])
            and (substitute.site == neighbor.site or is_host_bottleneck(finding, own.peak_upload_rate, load))
        ):
            return finding
    return None


async def find_slow_servers(
    transport: Transport, servers: Sequence[ServerSpec], load: Load
) -> AsyncIterator[tuple[str, SlowServer]]:
    """Yields each slow server's name and finding.

    A slow leader's term ends with its finding, so coordinators come last, each after the aggregators of its host.
    """
    rates = await _measure_rates(transport, servers, load)
    suspects = [server for server, rate in rates.items() if load.is_slower(rate, max(rates.values()))]
    names = {server.name for server in suspects}
    aggregators = {server for server in servers if server.role == "aggregator"}
    # The suspects are probed sequentially, since they may share a link.
    for suspect in sorted(suspects, key=lambda server: (server.role != "aggregator", rates[server])):
        if not (finding := await _compare_server(transport, suspect, rates, names, load)):
            continue
        del rates[suspect]
        aggregators.discard(suspect)
        neighbors = [server for server in aggregators if server.host == suspect.host]
        for neighbor in neighbors if suspect.role == "coordinator" else []:
            if neighbor_finding := await _compare_neighbor(transport, neighbor, finding, rates, names, load):
                aggregators.remove(neighbor)
                rates.pop(neighbor, None)
                yield neighbor.name, neighbor_finding
        yield suspect.name, finding


async def has_recovered(
    transport: Transport,
    target: ServerSpec,
    finding: SlowServer,
    servers: Sequence[ServerSpec],
    load: Load,
    *,
    is_comparison_due: bool = False,
) -> bool:
    """Returns whether `target` is fast enough in one probe, or has no substitute left among `servers`."""
    if not (comparison := plan_comparison(target, dict.fromkeys(servers, 0.0), set())):
        return True
    prober = _PairProber(transport, target, comparison, load)
    if not (own := await prober.probe_suspect()):
        return False
    if not load.is_slower(own.rate, finding.substitute_rate, RECOVERED_FACTOR):
        return True
    # The substitute may have slowed since the finding. Probing it is expensive, so most checks omit that.
    should_compare = is_comparison_due or own.rate > RECOVERED_FACTOR * finding.rate
    if not (should_compare and (pair := await prober.complete_pair(own, RECOVERED_FACTOR))):
        return False
    own, other = pair
    is_slower = load.is_slower(own.rate, other.rate, RECOVERED_FACTOR)
    return not (is_slower and is_witness_faster([own], [other], RECOVERED_FACTOR))


async def check_pairs(transport: Transport, pairs: Iterable[tuple[str, str]]) -> dict[tuple[str, str], bool]:
    """Returns whether the first server of each pair reaches the second.

    A failed pair is omitted unless both servers answer the leader promptly, which an overloaded server does not.
    """
    targets: dict[str, list[str]] = {}
    for source, target in pairs:
        targets.setdefault(source, []).append(target)
    results = {}

    async def check_source(source: str) -> None:
        with contextlib.suppress(*TRANSIENT_ERRORS):
            names = targets[source]
            failed = await transport.call(source, routes.PING_SERVERS, names, idle_seconds=2 * ECHO_TIMEOUT_SECONDS)
            results.update({(source, target): target not in failed for target in names})

    names = list(set(targets).union(*targets.values()))
    silent, _ = await asyncio.gather(
        find_unreachable_servers(transport, names, ECHO_TIMEOUT_SECONDS / 4), gather_all(map(check_source, targets))
    )
    return {pair: is_reachable for pair, is_reachable in results.items() if is_reachable or silent.isdisjoint(pair)}


def list_site_pairs(aggregators: Sequence[ServerSpec]) -> list[tuple[str, str]]:
    """Returns the ordered pairs of `aggregators` that are in different sites and on different hosts."""
    return [
        (source.name, target.name)
        for source in aggregators
        for target in aggregators
        if source.site != target.site and source.host != target.host
    ]


async def find_cuts(transport: Transport, aggregators: Sequence[ServerSpec]) -> frozenset[tuple[str, str]]:
    """Returns the pairs of `aggregators` in different sites of which the first repeatedly cannot reach the second."""
    pairs = list_site_pairs(aggregators)
    for _ in range(CONFIRMATION_COUNT):
        pairs = [pair for pair, is_reachable in (await check_pairs(transport, pairs)).items() if not is_reachable]
    return frozenset(pairs)
