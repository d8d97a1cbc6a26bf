"""Prometheus metrics of a whole run.

The exporter reads the servers every 5 s, and a scrape gets the last reading. "Recent" means the last 20 rounds. While
the run's directory or credentials are missing, or its rounds are damaged, the exporter serves only the state
`no-leader`.
"""

import contextlib
import sys
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import get_args, get_type_hints

import msgspec
from msgspec.structs import replace
from prometheus_client import CollectorRegistry, generate_latest, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from pullpush.client import Client
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.inspection.overview import STATES, Overview, read_overview
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.run_statistics import LEFT_OUT_WINDOW, RunStatistics
from pullpush.protocol.audit import AuditEvent, AuditStatus
from pullpush.transport.credentials import AUTHORITY

_REFRESH_SECONDS = 5.0
_TIMEOUT_SECONDS = 3.0


class RunCollector(Collector):
    """Collects a run's metrics. A metric whose source is down is omitted; `pullpush_state` is always present.

    A scrape gets cached values, because during an outage `refresh` takes longer than Prometheus's scrape timeout.
    """

    def __init__(self, client: Client, files: RunFiles) -> None:
        self._client = client
        self._files = files
        self._authority = self._read_authority()
        self._problem: str | None = None
        self._read_run()
        self.registry = CollectorRegistry()
        self.registry.register(self)

    def refresh(self) -> None:
        """Reads the run once. If the path now names another run, switches to that run."""
        try:
            self._read_run()
            self._problem = None
        except (ConfigError, OSError, IntegrityError) as error:
            # Files are absent between two runs, during a renewal, and while an archive is extended.
            if str(error) != self._problem:
                print(f"Reporting no-leader until the run can be read: {error}", file=sys.stderr)
            self._problem = str(error)
            families = _describe_overview(Overview(state="no-leader", reason=self._problem))
            self._families = [family for family in families if family.samples]

    def _read_run(self) -> None:
        if self._read_authority() != self._authority:
            with contextlib.suppress(ConfigError):  # `init` may still be writing the credentials.
                self._reopen_client()
        try:
            self._read_metrics()
        # `resume` abandoned rounds that this client has seen. With any other cause, the retry raises again.
        except IntegrityError:
            self._reopen_client()
            self._read_metrics()

    def _read_metrics(self) -> None:
        overview, recent = read_overview(self._client, self._files)
        if overview.may_have_later_rounds:
            overview, recent = replace(overview, round=None, committed_at=None, accuracy=None), None
            overview.held_out_metrics, overview.training_metrics, overview.audits = {}, {}, None
        families = list(_describe_overview(overview))
        if recent:
            families.append(_describe_left_out_workers(overview))
        if recent and recent.rounds:
            with contextlib.suppress(UnavailableError):
                families += _describe_statistics(recent, self._client)
        self._families = [family for family in families if family.samples]

    def _reopen_client(self) -> None:
        authority = self._read_authority()
        client = Client(self._files.source, timeout_seconds=_TIMEOUT_SECONDS)
        self._client.close()
        self._client, self._authority = client, authority

    def _read_authority(self) -> bytes | None:
        if config := self._client.config:
            with contextlib.suppress(OSError):
                return (config.credentials_directory / f"{AUTHORITY}.pem").read_bytes()
        return None

    def collect(self) -> list[Metric]:
        """Returns the metrics of the last `refresh`."""
        return self._families


def render_metrics(client: Client, files: RunFiles) -> str:
    """Returns the metrics in the text exposition format."""
    return generate_latest(RunCollector(client, files).registry).decode()


def serve_metrics(client: Client, files: RunFiles, host: str, port: int) -> None:
    """Serves /metrics until the process is interrupted."""
    collector = RunCollector(client, files)
    try:
        start_http_server(port, host, collector.registry)
    except OSError as error:
        raise ConfigError(f"cannot listen on {host}:{port}: {error.strerror}") from None
    print(f"Serving http://{host}:{port}/metrics", flush=True)
    while True:
        time.sleep(_REFRESH_SECONDS)
        collector.refresh()


def _create_gauge(name: str, description: str, value: float | None) -> Metric:
    return GaugeMetricFamily(f"pullpush_{name}", description, value)


def _create_gauges(name: str, description: str, label: str, values: Mapping[str, float | None]) -> Metric:
    family = GaugeMetricFamily(f"pullpush_{name}", description, labels=[label])
    for key, value in values.items():
        if value is not None:
            family.add_metric([key], value)
    return family


def _describe_overview(overview: Overview) -> Iterator[Metric]:
    states = {state: 1 if state == overview.state else 0 for state in STATES}
    yield _create_gauges("state", "1 for the run's current state.", "state", states)
    yield _create_gauge("round", "The newest committed round.", overview.round)
    yield _create_gauge("last_commit_timestamp_seconds", "Unix time of the newest commit.", overview.committed_at)
    yield _create_gauge("accuracy", "Held-out accuracy of the newest evaluated model.", overview.accuracy)
    yield from _describe_user_metrics(overview)
    yield _create_gauges("workers", "Workers in the cluster file.", "site", overview.site_sizes)
    health = {name: 1 if replica.problem is None else 0 for name, replica in overview.replicas.items()}
    yield _create_gauges("replica_healthy", "1 if the replica answers and has no problem.", "server", health)
    free_bytes = {name: replica.free_bytes for name, replica in overview.replicas.items()}
    yield _create_gauges("replica_free_bytes", "Free space on the replica's disk.", "server", free_bytes)
    up_values = {name: 1 if is_up else 0 for name, is_up in overview.servers.items()}
    yield _create_gauges("server_up", "1 if the server answers the exporter and the leader.", "server", up_values)
    yield _create_gauge("planned_rounds", "The schedule, less rounds skipped for finish_by.", overview.planned_rounds)
    yield _create_gauge("remaining_seconds", "Estimated time to the final commit.", overview.remaining_seconds)
    if overview.audits:
        yield from _describe_audits(overview.audits, overview.round or 0)
    if leader := overview.leader:
        slow_values = {name: int(name in leader.slow_servers) for name in overview.servers}
        yield _create_gauges("server_slow", "1 if the leader avoids the server as slow or cut.", "server", slow_values)
        yield _create_gauge("quorum", "Contributions that a commit needs.", leader.quorum)
        yield _create_gauge("contributions", "Complete contributions to the open round.", leader.contribution_count)
        yield _create_gauge("revoked_workers", "Workers that the operator has revoked.", len(leader.revoked))
        yield _create_gauge(
            "drained_workers", "Workers that the operator has drained.", sum(map(len, leader.hosts.drained.values()))
        )
        host_states = GaugeMetricFamily("pullpush_host_state", "1 for a host in this state.", labels=["host", "state"])
        for state, hosts in msgspec.structs.asdict(leader.hosts).items():
            for host in hosts:
                host_states.add_metric([host, state], 1)
        yield host_states
        connected = dict.fromkeys(overview.site_sizes, 0) | leader.connected_workers
        yield _create_gauges("connected_workers", "Workers connected to the leader.", "site", connected)


def _describe_user_metrics(overview: Overview) -> Iterator[Metric]:
    yield _create_gauges("held_out_metric", "The evaluator's own metrics.", "name", overview.held_out_metrics)
    medians = {name: summary.median for name, summary in overview.training_metrics.items()}
    yield _create_gauges("training_metric", "The median of a value that the workers log.", "name", medians)
    family = GaugeMetricFamily("pullpush_site_training_metric", "The same in one site.", labels=["name", "site"])
    for name, summary in overview.training_metrics.items():
        for site, value in summary.site_medians.items():
            family.add_metric([name, site], value)
    yield family


def _describe_audits(audits: AuditStatus, head_round: int) -> Iterator[Metric]:
    up_values = dict.fromkeys(audits.absent_auditors + audits.refuted_auditors, 0)
    up_values |= dict.fromkeys(audits.live_auditors, 1)
    yield _create_gauges("auditor_up", "1 if the auditor takes audits.", "auditor", up_values)
    yield _create_gauge("running_audits", "Audits in progress.", audits.running_audit_count)
    verdicts = CounterMetricFamily("pullpush_audit_verdicts", "Verdicts in the whole run.", labels=["verdict"])
    for verdict in get_args(get_type_hints(AuditEvent)["verdict"]):
        verdicts.add_metric([verdict], audits.verdict_counts.get(verdict, 0))
    yield verdicts
    yield _create_gauge("convicted_workers", "Indices with a conviction.", len(audits.convicted_workers))
    yield _create_gauge("suspended_workers", "Workers that wait for an audit.", len(audits.suspended_workers))
    yield _create_gauge("unaudited_workers", "Workers with no auditor for 50 rounds.", len(audits.unaudited_workers))
    ages = {str(index): max(head_round - number, 0) for index, number in enumerate(audits.verified_rounds)}
    yield _create_gauges("unverified_rounds", "Rounds since the worker's last verified round.", "worker", ages)


def _describe_left_out_workers(overview: Overview) -> Metric:
    left_out_counts = Counter(worker.site for worker in overview.left_out_workers)
    left_out = {site: left_out_counts[site] for site in [*overview.site_sizes, *left_out_counts]}
    return _create_gauges("left_out_workers", "Workers with little or no weight in recent rounds.", "site", left_out)


def _describe_statistics(recent: RunStatistics, client: Client) -> Iterator[Metric]:
    timings = client.get_timings()
    window = f"the last {LEFT_OUT_WINDOW} rounds"
    recent = RunStatistics.select_rounds(recent.records, timings, recent.worker_sites)
    yield _create_gauge(
        "contributors", "Workers with weight in the newest commit.", len(recent.rounds[-1].contributors)
    )
    yield _create_gauge("spread", "Median distance of an update from the average.", recent.rounds[-1].commit.spread)
    yield _create_gauge(
        "round_seconds", f"Mean round time in {window}.", sum(recent.round_seconds) / len(recent.rounds)
    )
    yield _create_gauge("sync_seconds", f"Median sync time in {window}.", recent.get_sync_seconds(0.5))
    yield _create_gauge(
        "utilization", f"Part of the fleet's time that reached a commit in {window}.", recent.utilization
    )
    acceptance = {site: totals["acceptance"] for site, totals in recent.site_totals.items()}
    yield _create_gauges("acceptance", f"Part of the site's workers with weight in {window}.", "site", acceptance)
    sent_bytes = CounterMetricFamily("pullpush_site_sent_bytes", "Payload bytes that left the site.", labels=["site"])
    for site in recent.site_totals:
        sent_bytes.add_metric([site], sum(timing.site_bytes.get(site, 0) for timing in timings))
    yield sent_bytes
