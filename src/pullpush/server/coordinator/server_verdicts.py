"""Pure decisions on which servers are slow or cut off, and on which server measures which.

See journal/slow-hosts.md.
"""

import math
import statistics
from collections import Counter, deque
from collections.abc import Collection, Hashable, Mapping, Sequence, Set
from typing import NamedTuple

from pullpush.config import ServerSpec
from pullpush.protocol.server_probes import ProbeResult, SlowServer

SLOW_FACTOR = 3
RECOVERED_FACTOR = 2
"""A substitute carries twice its own load, so a server that is less than twice as slow is worth using."""
MIN_DELAY_SECONDS = 0.5
MIN_DELAY_FRACTION = 0.1
"""A server that delays a round by less than this fraction, or than MIN_DELAY_SECONDS, never counts as slow."""
SUSTAINED_UPLOAD_SECONDS = 2.0
THROUGHPUT_FRACTION = 0.9
SURVEY_PAUSE_FACTOR = 4
"""After a survey without a finding, the next waits for this multiple of its duration. Workers can trigger surveys."""
FIRST_MAX_PAUSE_SECONDS = 5.0
RECOVERY_CHECK_COUNT = 3
MAX_RECOVERY_CHECK_COUNT = 96
COMPARISON_INTERVAL = 12
"""Every this many failed checks, the substitute is probed again, since its rate in a finding may be wrong by now."""


class Load(NamedTuple):
    """The bytes that an aggregator exchanges with its workers in a round, and the workers' training time."""

    byte_count: int
    round_seconds: float

    def is_slower(self, rate: float, reference_rate: float, factor: float = SLOW_FACTOR) -> bool:
        """Returns whether `rate` is below `reference_rate` by `factor`, and that would delay a round."""
        delay_seconds = self.byte_count / rate - self.byte_count / reference_rate
        min_delay_seconds = max(MIN_DELAY_SECONDS, MIN_DELAY_FRACTION * self.round_seconds)
        return factor * rate < reference_rate and delay_seconds * SLOW_FACTOR / factor > min_delay_seconds


class Comparison(NamedTuple):
    """`witness` measures both a suspect and `substitute`. Its path to the suspect is never the longer of the two."""

    witness: ServerSpec
    substitute: ServerSpec


def select_witness(target: ServerSpec, servers: Sequence[ServerSpec]) -> ServerSpec | None:
    """Returns the first of `servers` on another host, in the site of `target` if there is one."""
    others = [server for server in servers if server.host != target.host]
    candidates = [server for server in others if server.site == target.site] or others
    return candidates[0] if candidates else None


def plan_comparison(suspect: ServerSpec, rates: Mapping[ServerSpec, float], suspects: Set[str]) -> Comparison | None:
    """Selects the servers for measuring `suspect`, or None if too few hosts exist to rule out a slow witness."""
    others = [server for server in rates if server.host != suspect.host]
    others.sort(key=lambda server: (server.site != suspect.site, -rates[server]))
    witnesses = sorted(others, key=lambda server: server.name in suspects)
    for substitute in (server for server in others if server.role == suspect.role):
        for witness in witnesses:
            if witness.host != substitute.host and (witness.site != substitute.site or witness.site == suspect.site):
                return Comparison(witness, substitute)
    return None


def is_witness_faster(own: Sequence[ProbeResult], other: Sequence[ProbeResult], factor: float = SLOW_FACTOR) -> bool:
    """Returns whether the witness exchanged `factor` times more with the substitute (`other`) than with the suspect.

    If not, its own link may be the bottleneck, and the substitute's `rate` may be high only from the workers' traffic.
    """
    own_rate = statistics.median_high(result.echo_rate for result in own)
    return factor * own_rate < statistics.median_low(result.echo_rate for result in other)


def is_pair_disturbed(own: ProbeResult, other: ProbeResult, load: Load, factor: float) -> bool:
    """Returns whether workers may have decided a pair of probes, of a suspect (`own`) and of its substitute (`other`).

    They can hide a slow suspect by saturating the witness or the substitute, and feign one by saturating the witness
    during the suspect's probe alone.
    """
    if load.is_slower(own.rate, other.rate, factor) and is_witness_faster([own], [other], factor):
        return own.witness_worker_rate - other.witness_worker_rate > other.echo_rate / 2
    worker_rate = max(other.rate - other.echo_rate, other.witness_worker_rate)
    return worker_rate > other.echo_rate and load.is_slower(own.rate, other.echo_rate + worker_rate, factor)


def is_host_bottleneck(finding: SlowServer, peak_upload_rate: float, load: Load) -> bool:
    """Returns whether an aggregator's workers upload slowly too, or no longer upload at all.

    If not, the bottleneck is the link between the sites, and using another site's aggregator would add to its load.
    """
    if peak_upload_rate < RECOVERED_FACTOR * finding.rate:
        return True
    # The host's other servers share its link, so a probe can be much slower than the peak. A short burst of uploads
    # has a low peak on any link.
    is_sustained = load.byte_count > SUSTAINED_UPLOAD_SECONDS * peak_upload_rate
    return is_sustained and load.is_slower(peak_upload_rate, finding.substitute_rate)


def select_cut_aggregators(
    aggregators: Collection[ServerSpec], cuts: Set[tuple[str, str]], leader_site: str
) -> tuple[dict[str, list[str]], bool]:
    """Returns the aggregators to avoid, each with the peers that it cannot reach, and whether other cuts remain.

    The remaining cuts are between sites other than `leader_site`, so owners in `leader_site` bypass them.
    """
    sites = {server.name: server.site for server in aggregators}
    pairs = {frozenset(pair) for pair in cuts if sites.keys() >= set(pair)}
    avoided = {}
    while pairs:
        counts = Counter(name for pair in pairs for name in pair)
        lowest_counts = {site: min(counts[name] for name in sites if sites[name] == site) for site in sites.values()}
        candidates = [name for name in counts if counts[name] > lowest_counts[sites[name]]]
        if not candidates and lowest_counts.get(leader_site) == 0:
            break
        worst = max(candidates or counts, key=lambda name: (counts[name], sites[name] != leader_site, name))
        avoided[worst] = sorted(name for pair in pairs if worst in pair for name in pair - {worst})
        pairs = {pair for pair in pairs if worst not in pair}
        del sites[worst]
    return avoided, bool(pairs)


class ThroughputHistory:
    """The recent rounds' throughput. Hostile workers can lower it, so a drop only triggers probes."""

    def __init__(self) -> None:
        self._values: deque[float] = deque(maxlen=9)

    def add_round(self, throughput: float) -> bool:
        """Records `throughput`, and returns whether it is the first value or clearly below the recent median."""
        has_dropped = not self._values or throughput < THROUGHPUT_FRACTION * statistics.median(self._values)
        self._values.append(throughput)
        return has_dropped


class SurveySchedule:
    """Decides which rounds trigger a survey, and limits the share of the time that surveys without a finding take."""

    def __init__(self) -> None:
        self._history = ThroughputHistory()
        self._incomplete_count = 0
        self._max_pause_seconds = FIRST_MAX_PAUSE_SECONDS
        self._full_pause_ends_at = -math.inf

    def add_round(self, accepted_fraction: float, steps_per_second: float) -> bool:
        """Returns whether the round's throughput dropped, or it is the 1st, 2nd, 4th, ... incomplete round in a row."""
        self._incomplete_count = self._incomplete_count + 1 if accepted_fraction < THROUGHPUT_FRACTION else 0
        has_dropped = self._history.add_round(accepted_fraction * steps_per_second)
        return has_dropped or self._incomplete_count.bit_count() == 1

    def add_survey(self, started_at: float, ended_at: float) -> float:
        """Returns the pause after a survey without a finding.

        A long survey often has a suspect that the next one confirms, so the pause has a limit. That limit doubles with
        each survey that starts at most FIRST_MAX_PAUSE_SECONDS after the end of its predecessor's full pause.
        """
        is_early = started_at <= self._full_pause_ends_at + FIRST_MAX_PAUSE_SECONDS
        full_seconds = SURVEY_PAUSE_FACTOR * (ended_at - started_at)
        limit = 2 * self._max_pause_seconds if is_early else 0
        self._max_pause_seconds = max(min(limit, full_seconds), FIRST_MAX_PAUSE_SECONDS)
        self._full_pause_ends_at = ended_at + full_seconds
        return min(full_seconds, self._max_pause_seconds)


class RecoveryChecks:
    """Counts consecutive passed checks. Each repeated finding about a key doubles the count that recovery needs."""

    def __init__(self) -> None:
        self._passed_counts = Counter[Hashable]()
        self._failed_counts = Counter[Hashable]()
        self._recovery_counts = Counter[Hashable]()

    def is_comparison_due(self, key: Hashable) -> bool:
        """Returns whether the next check of the server `key` may fail only against a new probe of its substitute."""
        return self._passed_counts[key] > 0 or (self._failed_counts[key] + 1) % COMPARISON_INTERVAL == 0

    def add_check(self, key: Hashable, has_passed: bool | None) -> bool:
        """Records a check of the server or the cut `key`, and returns whether `key` has now recovered."""
        self._passed_counts[key] = self._passed_counts[key] + 1 if has_passed else 0
        self._failed_counts[key] += not has_passed
        if self._passed_counts[key] < min(RECOVERY_CHECK_COUNT << self._recovery_counts[key], MAX_RECOVERY_CHECK_COUNT):
            return False
        del self._passed_counts[key]
        self._recovery_counts[key] += 1
        return True
