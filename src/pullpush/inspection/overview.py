"""The current state of a run, as `status` prints it and the metrics export it."""

import asyncio
import contextlib
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import UTC, datetime

from msgspec import Struct

from pullpush.client import Client
from pullpush.config import Config
from pullpush.errors import ConfigError, UnavailableError
from pullpush.inspection.audits import summarize_audits
from pullpush.inspection.gate import Verdict
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.run_statistics import DOWN_WEIGHTED_WINDOW, LEFT_OUT_WINDOW, LeftOutWorker, RunStatistics
from pullpush.inspection.server_health import ServerHealth, probe_servers
from pullpush.protocol.audit import AuditStatus
from pullpush.protocol.messages import RunStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.retention import Retention
from pullpush.protocol.round_copies import RoundCopies
from pullpush.protocol.training_metrics import MetricSummary
from pullpush.storage.failure_file import read_failure_file
from pullpush.storage.retention import merge_retentions

STATES = ("starting", "collecting", "paused", "committing", "finished", "failed", "no-leader", "archived")
_MIN_FREE_BYTES = 2**20


class ReplicaOverview(Struct, frozen=True):
    """The state of one replica. `free_bytes` is None if the replica did not answer."""

    round: int | None
    free_bytes: int | None
    problem: str | None
    is_loaded: bool = True
    """False while the replica reads its disk at startup; `round` is then unknown."""


class Overview(Struct, kw_only=True):
    """A run's state, from the servers' answers. A field is None or empty if its source is down."""

    state: str
    """The leader's state. Without a leader: `finished`, `failed`, `archived`, `no-leader` or `paused` (full disks)."""
    reason: str
    round: int | None = None
    may_have_later_rounds: bool = False
    """Whether `round` comes only from this machine's directories, or from one of the replicas' hosts."""
    planned_rounds: int | None = None
    """`run.rounds`, less the rounds skipped so far for `finish_by`, plus the calibration rounds."""
    model_hash: str | None = None
    committed_at: float | None = None
    remaining_seconds: float | None = None
    """Estimated time to the final commit; None while no round can commit."""
    finish_by: datetime | None = None
    accuracy: float | None = None
    """The accuracy of the newest evaluated model among the recent rounds."""
    held_out_metrics: dict[str, float | None] = {}
    """The user's metrics from the same evaluation as `accuracy`, if the evaluator has any."""
    training_metrics: dict[str, MetricSummary] = {}
    """The training metrics of the newest recent round that has any."""
    gate: Verdict | None = None
    """The verdict on the final round. Only `pullpush status` sets this field, since it needs every record."""
    leader: RunStatus | None = None
    audits: AuditStatus | None = None
    """The leader's audit status; without a leader, a summary of the records. None if the run has no auditors."""
    site_sizes: dict[str, int] = {}
    servers: dict[str, bool] = {}
    """Whether each server answers both this machine and the leader."""
    server_hosts: dict[str, str] = {}
    replicas: dict[str, ReplicaOverview] = {}
    removed_replicas: list[str] = []
    """The names in `replicas` that the cluster file lacks, but that the newest round still counts."""
    copy_problem: str | None = None
    retention: Retention | None = None
    """Which earlier rounds are not on a majority of the replicas that answer."""
    left_out_workers: list[LeftOutWorker] = []
    low_tensor_trusts: dict[int, float] = {}
    """By worker: the mean `lowest_trust` of the recent rounds, if it is under half of the worker's mean trust."""
    clipped_step_counts: dict[int, int] = {}
    """By worker: the number of recent steps whose gradient the worker clipped as an outlier, if not zero."""


def read_overview(client: Client, files: RunFiles) -> tuple[Overview, RunStatistics | None]:
    """Returns the overview and the recent rounds. A server that is down causes missing fields, not an error."""
    config = client.config
    sites = config.worker_sites if config else files.load_worker_sites()
    overview = Overview(state="archived", reason="the run had not finished", site_sizes=dict(Counter(sites)))
    if config:
        view = _add_server_states(overview, client, config)
        holders = [name for name, status in view.statuses.items() if status.head]
        if not view.replica_sets.has_majority(holders) and (holders or not config.is_single_host):
            return overview, None
    with contextlib.suppress(UnavailableError):
        head, is_head = client.find_last_committed()
        if config and not overview.leader and overview.state == "failed" and not read_failure_file(config):
            overview.state, overview.reason = (
                "no-leader",
                "no coordinator leads the run",
            )  # The head is after the failure.
        if head.round >= (overview.round or 0):
            overview.round = head.round
            overview.model_hash = head.commit.model_hash
            overview.may_have_later_rounds = not is_head
        overview.committed_at = head.committed_at
        if head.commit.is_final:
            overview.state = "finished"
            overview.reason = ""
            overview.remaining_seconds = None
        records = client.get_records(max(head.round - LEFT_OUT_WINDOW, 0), head.round)
        recent = RunStatistics(records, [], sites)
        if head.membership:
            overview.site_sizes = dict(Counter(recent.worker_sites))
        if not overview.audits and head.membership and head.membership.roster and head.membership.roster.auditors:
            overview.audits = summarize_audits(client.spool_records(head.round))
        overview.low_tensor_trusts = recent.find_low_tensor_trusts()
        overview.clipped_step_counts = recent.count_clipped_steps()
        if recent.find_left_out_workers():  # Only the timings say when a worker was added.
            window_records = client.get_records(max(head.round - DOWN_WEIGHTED_WINDOW, 0), head.round)
            timed_statistics = RunStatistics.select_rounds(window_records, client.get_timings(), sites)
            revoked = overview.leader.revoked if overview.leader else []
            overview.left_out_workers = [
                worker for worker in timed_statistics.find_left_out_workers() if worker.worker not in revoked
            ]
        evaluations = files.read_evaluations({record.round: record.commit.model_hash for record in records})
        overview.accuracy = evaluations[-1].accuracy if evaluations else None
        overview.held_out_metrics = evaluations[-1].metrics if evaluations else {}
        overview.training_metrics = next((record.metrics for record in reversed(records) if record.metrics), {})
        return overview, recent
    if not config:
        raise ConfigError(f"the rounds of the archive {files.source} are missing")
    return overview, None


def estimate_remaining_seconds(leader: RunStatus, finish_by: datetime | None, now: datetime) -> float | None:
    """Returns the leader's estimate of the remaining time, capped at `finish_by`, for which it will skip rounds."""
    if leader.remaining_seconds is None or leader.state in ("paused", "failed"):
        return None
    if finish_by is None:
        return leader.remaining_seconds
    return max(min(leader.remaining_seconds, (finish_by - now).total_seconds()), 0)


def _read_leader_status(client: Client, pending_health: Future[ServerHealth]) -> RunStatus:
    """Retries once after the probes, whose timeout is about as long as a standby needs to replace a silent leader."""
    with contextlib.suppress(UnavailableError):
        return client.get_status()
    pending_health.result()
    return client.get_status()


def _add_server_states(overview: Overview, client: Client, config: Config) -> ReplicaView:
    # The probes and the status request can each take seconds when a site is cut off.
    with ThreadPoolExecutor(1) as pool:
        pending_health = pool.submit(asyncio.run, probe_servers(config))
        try:
            overview.leader = _read_leader_status(client, pending_health)
        except UnavailableError as error:
            failure = read_failure_file(config, are_servers_running=any(pending_health.result().replicas.values()))
            overview.state = "failed" if failure else "no-leader"
            overview.reason = failure or str(error)
    health = pending_health.result()
    addresses = {spec.name: spec.address for spec in ReplicaView(config, health.replicas).server_list.servers}
    if addresses and addresses != {name: spec.address for name, spec in config.servers.items()}:
        client.get_replica_statuses()  # Makes the client fetch another operator's edit of the server list.
        config = client.config or config
        health = asyncio.run(probe_servers(config))
    overview.finish_by = config.run.finish_by
    overview.server_hosts = {name: spec.host for name, spec in config.servers.items()}
    unreachable = set(health.problems)
    full_names = sorted(name for name, status in health.replicas.items() if status.free_bytes < _MIN_FREE_BYTES)
    has_coordinator = any(server.name not in unreachable for server in config.get_servers("coordinator"))
    # The commit log is on the same disks as the replicas.
    if overview.state == "no-leader" and full_names and has_coordinator:
        overview.state = "paused"
        overview.reason = f"the disk of {', '.join(full_names)} is full, and {overview.reason}"
    if leader := overview.leader:
        overview.state = leader.state
        overview.reason = leader.reason
        overview.audits = leader.audits
        overview.remaining_seconds = estimate_remaining_seconds(leader, config.run.finish_by, datetime.now(UTC))
        unreachable.update(leader.unreachable_servers)
        if head := leader.head:
            overview.round = head.round
            overview.model_hash = head.model_hash
            overview.planned_rounds = leader.rounds - (head.schedule_round - head.round)
    view = ReplicaView(config, health.replicas)
    overview.removed_replicas = sorted(view.replica_sets.names - config.servers.keys())
    # The cluster file lacks a removed replica's address. Only the client learns it, from the other replicas.
    statuses = (client.get_replica_statuses() if overview.removed_replicas else {}) | health.replicas
    unreachable.update(name for name in overview.removed_replicas if not statuses.get(name))
    for name in (*(server.name for server in config.get_servers("replica")), *overview.removed_replicas):
        overview.replicas[name] = ReplicaOverview(None, None, "unreachable")
        if replica := statuses.get(name):
            if problem := replica.problem or (None if replica.is_ready else "catching up"):
                # The leader lists the replica as unreachable because of `problem`, but it has answered.
                unreachable.discard(name)
            round_number = replica.head.round if replica.head else None
            overview.replicas[name] = ReplicaOverview(round_number, replica.free_bytes, problem, replica.is_loaded)
    answered = {name: status for name, status in statuses.items() if status}
    answered_view = ReplicaView(config, answered)
    overview.copy_problem = RoundCopies.from_view(answered_view).describe_problem()
    retention = merge_retentions(status.retention for status in answered_view.valid.values())
    overview.retention = retention if retention.deleted_rounds else None
    overview.servers = {name: name not in unreachable for name in (*config.servers, *overview.removed_replicas)}
    return view
