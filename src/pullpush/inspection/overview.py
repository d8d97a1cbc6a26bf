"""The current state of a run, as `status` prints it and the metrics export it."""

import asyncio
import contextlib
from collections import Counter
from datetime import UTC, datetime

from msgspec import Struct

from pullpush.client import Client
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.inspection.evaluation import ACCURACY, Evaluation, list_newest_evaluations
from pullpush.inspection.gate import Verdict
from pullpush.inspection.promotion import judge_run
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.run_statistics import DOWN_WEIGHTED_WINDOW, LEFT_OUT_WINDOW, LeftOutWorker, RunStatistics
from pullpush.inspection.server_health import DEFAULT_TIMEOUT_SECONDS, ServerHealth, probe_servers
from pullpush.inspection.worker_names import list_worker_hosts
from pullpush.protocol.messages import RunStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.storage.failure_file import read_failure_file

STATES = ("starting", "collecting", "paused", "committing", "finished", "failed", "no-leader", "archived")


class ReplicaOverview(Struct, frozen=True):
    """One replica. `free_bytes` is None if it did not answer."""

    round: int | None
    free_bytes: int | None
    problem: str | None
    missing_round_count: int | None = None
    """The earlier rounds that it has yet to copy."""


class Overview(Struct, kw_only=True):
    """What the servers answered. A field is None or empty if its source is down."""

    state: str
    """The leader's state; without a leader `finished`, `failed`, `archived`, `no-leader`, or `paused` by full disks."""
    reason: str
    round: int | None = None
    planned_rounds: int | None = None
    """`run.rounds`, less the rounds skipped so far for `finish_by`."""
    model_hash: str | None = None
    committed_at: float | None = None
    remaining_seconds: float | None = None
    """Estimated time to the final commit; None while no round can commit."""
    finish_by: datetime | None = None
    accuracy: float | None = None
    """Of the newest evaluated model."""
    evaluations: list[Evaluation] = []
    """The newest one of each metric."""
    gate: Verdict | None = None
    worker_hosts: list[str] = []
    """By worker index."""
    leader: RunStatus | None = None
    site_sizes: dict[str, int] = {}
    servers: dict[str, bool] = {}
    """Whether each server answers both this machine and the leader."""
    replicas: dict[str, ReplicaOverview] = {}
    full_disks: list[str] = []
    """The replicas and the etcd members that wait for space."""
    left_out_workers: list[LeftOutWorker] = []


def read_overview(
    client: Client, files: RunFiles, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> tuple[Overview, RunStatistics | None]:
    """Returns the overview and the recent rounds. A server that is silent for `timeout_seconds` counts as down.

    Servers that are down make the result shorter, not an error.
    """
    config = client.config
    sites = config.worker_sites if config else files.load_worker_sites()
    overview = Overview(state="archived", reason="the run had not finished", site_sizes=dict(Counter(sites)))
    if config:
        view = _add_server_states(overview, client, config, timeout_seconds)
        answering = [name for name, status in view.statuses.items() if status.head]
        if not view.replica_sets.has_majority(answering) and (answering or not config.is_single_host):
            return overview, None
    with contextlib.suppress(UnavailableError):
        head = client.get_head()
        if head.round >= (overview.round or 0):
            overview.round = head.round
            overview.model_hash = head.commit.model_hash
        overview.committed_at = head.committed_at
        if head.commit.is_final:
            overview.state = "finished"
            overview.reason = ""
            overview.remaining_seconds = None
        records = client.get_records(max(head.round - LEFT_OUT_WINDOW, 0), head.round)
        recent = RunStatistics(records, [], sites)
        if recent.find_left_out_workers():  # Only the timings say when a worker was added.
            window_records = client.get_records(max(head.round - DOWN_WEIGHTED_WINDOW, 0), head.round)
            timed_statistics = RunStatistics.select_rounds(window_records, client.get_timings(), sites)
            revoked = overview.leader.revoked if overview.leader else []
            overview.left_out_workers = [
                worker for worker in timed_statistics.find_left_out_workers() if worker.worker not in revoked
            ]
        files = files.add_stored_evaluations(client)
        evaluations = files.read_record_evaluations(records)
        overview.evaluations = list_newest_evaluations(evaluations)
        overview.accuracy = next(
            (newest.accuracy for newest in overview.evaluations if newest.metric == ACCURACY), None
        )
        overview.gate = judge_run(files, records, evaluations)
        return overview, recent
    return overview, None


def estimate_remaining_seconds(leader: RunStatus, finish_by: datetime | None, now: datetime) -> float | None:
    """Returns the leader's estimate for the whole schedule, cut to `finish_by`, for which it will skip rounds."""
    if leader.remaining_seconds is None or leader.state in ("paused", "failed"):
        return None
    if finish_by is None:
        return leader.remaining_seconds
    return max(min(leader.remaining_seconds, (finish_by - now).total_seconds()), 0)


def _describe_missing_leader(config: Config, health: ServerHealth) -> str:
    causes = [
        health.standby_reasons.get(server.name) or health.problems[server.name]
        for server in config.get_servers("coordinator")
    ]
    members = [server.name for server in config.get_servers("etcd")]
    if members and health.standby_reasons and health.problems.keys() >= set(members):
        causes.insert(0, "etcd has no quorum")
    return f"no coordinator leads the run ({'; '.join(causes)})"


def _add_server_states(overview: Overview, client: Client, config: Config, timeout_seconds: float) -> ReplicaView:
    health = asyncio.run(probe_servers(config, timeout_seconds))
    client.skip_replicas(health.problems)
    overview.leader = max(health.leaders, key=lambda status: status.head.round if status.head else -1, default=None)
    if overview.leader is None:
        failure = read_failure_file(config.path.parent)
        overview.state = "failed" if failure else "no-leader"
        overview.reason = failure or _describe_missing_leader(config, health)
    overview.finish_by = config.run.finish_by
    overview.worker_hosts = list_worker_hosts(config)
    unreachable = set(health.problems)
    if leader := overview.leader:
        overview.state = leader.state
        overview.reason = leader.reason
        if leader.head:  # A leader that is still recovering has not read the deadline in force.
            overview.finish_by = leader.finish_by
        overview.remaining_seconds = estimate_remaining_seconds(leader, overview.finish_by, datetime.now(UTC))
        unreachable.update(leader.unreachable_servers)
        if head := leader.head:
            overview.round = head.round
            overview.model_hash = head.model_hash
            overview.planned_rounds = leader.rounds - (head.schedule_round - head.round)
    for server in config.get_servers("replica"):
        overview.replicas[server.name] = ReplicaOverview(None, None, "unreachable")
        if replica := health.replicas.get(server.name):
            if problem := replica.problem or (None if replica.is_ready else "catching up"):
                unreachable.discard(server.name)  # The leader lists it for that problem.
            round_number = replica.head.round if replica.head else None
            overview.replicas[server.name] = ReplicaOverview(
                round_number, replica.free_bytes, problem, replica.missing_round_count
            )
    _add_full_disks(overview, health, config)
    overview.servers = {name: name not in unreachable - health.full_disks for name in config.servers}
    view = ReplicaView(config, health.replicas)
    for name in sorted(view.replica_sets.names - config.servers.keys()):
        overview.replicas[name] = ReplicaOverview(None, None, f"a member of the run, but not in {config.path}")
    return view


def _add_full_disks(overview: Overview, health: ServerHealth, config: Config) -> None:
    """Names full disks as the cause if they stop the commit log, without which no coordinator can lead."""
    overview.full_disks = sorted(health.full_disks)
    members = {member.name for member in config.get_servers("etcd")}
    if members:
        is_log_full = not members.isdisjoint(health.full_disks) and members <= health.problems.keys()
    else:  # SQLite is on the replicas' disk.
        is_log_full = bool(health.full_disks) and overview.state == "no-leader"
    if is_log_full and overview.state not in ("finished", "failed"):
        overview.state = "paused"
        overview.reason = f"the disk of {', '.join(overview.full_disks)} is full; the run goes on once there is space"
        overview.remaining_seconds = None
