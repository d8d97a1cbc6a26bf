"""Predicts a round's duration from its data path. It has no fitted constant: journal/round-model.md validates it."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from pullpush.algorithm.rules import create_rule
from pullpush.config import Config
from pullpush.protocol.messages import LinkMeasurement
from pullpush.server.coordinator.round_state import DEADLINE_FACTOR, compute_deadline_slack
from pullpush.storage.model_state import Slicing


@dataclass(frozen=True)
class Network:
    """The measured links."""

    host_bytes_per_second: float
    """Out of the slowest aggregator host, for which every round waits. It stands for the workers' hosts too."""
    site_links: Sequence[LinkMeasurement]
    """One for each pair of sites with aggregators."""


@dataclass(frozen=True)
class CpuSeconds:
    """The durations of a round's passes over the whole model, each on one core."""

    encode: float
    """A worker encodes its update."""
    apply: float
    """It applies the aggregate to the model and to its drift correction."""
    hash: float
    restart: float
    """It makes the pull-push step."""


@dataclass(frozen=True)
class RoundPrediction:
    """A round of the median worker, in seconds."""

    compute_seconds: float
    slack_seconds: float
    sync_seconds: float

    @property
    def round_seconds(self) -> float:
        """Stragglers train until the deadline, so the round is never sealed before it."""
        return DEADLINE_FACTOR * self.compute_seconds + self.slack_seconds + self.sync_seconds

    @property
    def utilization(self) -> float:
        return self.compute_seconds / self.round_seconds


@dataclass(frozen=True)
class RoundModel:
    """The rounds of the run that `config` and `slicing` describe."""

    config: Config
    slicing: Slicing
    network: Network
    cpu_seconds: CpuSeconds

    def predict_sync_seconds(self, aggregators_per_site: int | None = None) -> float:
        """Returns the time from the last local step to the next round's first. None takes the cluster file's hosts."""
        slicing = self.slicing
        settings = slicing.manifest.get_algorithm(self.config)
        upload_bytes = sum(slicing.get_payload_size(index, settings.upload_bits) for index in slicing.indices)
        aggregate_bytes = sum(map(slicing.get_aggregate_size, slicing.indices))
        is_gathered = create_rule(settings).is_coordinate_wise
        download_cost = self._compute_seconds_per_byte(aggregators_per_site, is_gathered=False)
        upload_cost = self._compute_seconds_per_byte(aggregators_per_site, is_gathered)
        round_trips = [link.round_trip_seconds for link in self.network.site_links] or [0.0]
        round_trip = statistics.median(round_trips)
        cpu = self.cpu_seconds

        # Encoding is one slice ahead of sending.
        upload = max(cpu.encode, upload_bytes * upload_cost) + cpu.encode / slicing.manifest.slice_count
        # The last receipt reaches the leader, and its order reaches the aggregators.
        seal = round_trip
        # Each site owns an equal share of the slices. A link carries one share of the sum and one of the aggregate.
        share_bytes = (1 if is_gathered else 2) * aggregate_bytes / self._get_aggregator_site_count()
        exchange = max(round_trips) + share_bytes / self._get_slowest_link_rate()
        # Replicas and workers apply each slice as it arrives, and then hash the model.
        finish = cpu.apply / slicing.manifest.slice_count + cpu.hash
        # One way to the leader, a round trip to etcd and one to the replicas, and one way to the workers.
        commit = max(exchange, cpu.apply) + finish + 3 * round_trip
        download = max(round_trips) + max(aggregate_bytes * download_cost, cpu.apply) + finish
        return upload + seal + max(commit, download) + cpu.restart

    def predict_round(self, compute_seconds: float, aggregators_per_site: int | None = None) -> RoundPrediction:
        """Returns a round whose local steps take the median worker `compute_seconds`."""
        slack_seconds = compute_deadline_slack(self.config.worker_count)
        return RoundPrediction(compute_seconds, slack_seconds, self.predict_sync_seconds(aggregators_per_site))

    def _compute_seconds_per_byte(self, aggregators_per_site: int | None, is_gathered: bool) -> float:
        """Returns the time in which every worker transfers one byte, which the busiest host or site link sets."""
        config = self.config
        host_sites = {server.host: server.site for server in config.get_servers("aggregator")}
        aggregator_counts = Counter(host_sites.values())
        host_worker_counts = Counter[str]()
        for group in config.document.workers:
            host_worker_counts[group.host] += group.count
        host_loads: list[float] = [*host_worker_counts.values()]
        link_load = 0.0
        for site, worker_count in Counter(config.worker_sites).items():
            aggregator_count = aggregators_per_site or aggregator_counts[site]
            if aggregator_count:
                host_loads.append(worker_count / aggregator_count)
            if is_gathered or not aggregator_count:
                link_load = max(link_load, worker_count / self._get_aggregator_site_count())
        return max(max(host_loads) / self.network.host_bytes_per_second, link_load / self._get_slowest_link_rate())

    def _get_aggregator_site_count(self) -> int:
        return len({server.site for server in self.config.get_servers("aggregator")})

    def _get_slowest_link_rate(self) -> float:
        return min((link.bytes_per_second for link in self.network.site_links), default=math.inf)
