"""The current state of a run, as `status` prints it and the metrics export it."""

import contextlib
from collections import Counter
from datetime import datetime, timedelta

from msgspec import Struct

from pullpush.cli.history import LEFT_OUT_WINDOW, History, LeftOutWorker, describe_left_out_workers
from pullpush.cli.run_files import RunFiles
from pullpush.client import Client
from pullpush.errors import UnavailableError
from pullpush.protocol.messages import RunStatus

STATES = ("starting", "collecting", "paused", "committing", "finished", "failed", "no-leader", "archived")


class ReplicaOverview(Struct, frozen=True):
    """One replica. `free_bytes` is None if it did not answer."""

    round: int | None
    free_bytes: int | None
    problem: str | None


class Overview(Struct, kw_only=True):
    """What the servers answered. A field is None or empty if its source is down."""

    state: str
    """The leader's state; without a leader `finished`, `archived` or `no-leader`."""
    reason: str
    round: int | None = None
    model_hash: str | None = None
    committed_at: float | None = None
    accuracy: float | None = None
    """Of the newest evaluated model among the recent rounds."""
    leader: RunStatus | None = None
    site_sizes: dict[str, int] = {}
    replicas: dict[str, ReplicaOverview] = {}
    left_out_workers: list[LeftOutWorker] = []


def read_overview(client: Client, files: RunFiles) -> tuple[Overview, History | None]:
    """Returns the overview and the recent rounds. Servers that are down make the result shorter, not an error."""
    sites = files.load_worker_sites()
    overview = Overview(state="archived", reason="the run had not finished", site_sizes=dict(Counter(sites)))
    if not files.is_archive:
        try:
            overview.leader = client.get_status()
            overview.state, overview.reason = overview.leader.state, overview.leader.reason
        except UnavailableError as error:
            overview.state, overview.reason = "no-leader", str(error)
        for name, replica in client.get_replica_statuses().items():
            overview.replicas[name] = ReplicaOverview(None, None, "unreachable")
            if replica:
                problem = replica.problem or (None if replica.is_ready else "catching up")
                overview.replicas[name] = ReplicaOverview(
                    replica.head.round if replica.head else None, replica.free_bytes, problem
                )
    if overview.leader and overview.leader.head:
        overview.round, overview.model_hash = overview.leader.head.round, overview.leader.head.model_hash
    if overview.leader and not overview.leader.head:
        return overview, None
    with contextlib.suppress(UnavailableError):
        head = client.get_head()
        overview.round, overview.model_hash, overview.committed_at = (
            head.round,
            head.commit.model_hash,
            head.committed_at,
        )
        if head.commit.is_final:
            overview.state, overview.reason = "finished", ""
        records = client.get_records(max(head.round - LEFT_OUT_WINDOW, 0), head.round)
        revoked = overview.leader.revoked if overview.leader else []
        recent = History(records, [], sites)
        overview.left_out_workers = [each for each in recent.find_left_out_workers() if each.worker not in revoked]
        evaluations = files.read_evaluations({record.round: record.commit.model_hash for record in records})
        overview.accuracy = evaluations[-1].accuracy if evaluations else None
        return overview, recent
    return overview, None


def format_overview(overview: Overview) -> str:
    """Returns the text of `pullpush status`."""
    leader = overview.leader
    rows = [("State", f"{overview.state}: {overview.reason}" if overview.reason else overview.state)]
    if overview.round is not None:
        rows.append(("Round", f"{overview.round} of {leader.rounds}" if leader else str(overview.round)))
        rows.append(("Model hash", str(overview.model_hash)))
    if overview.accuracy is not None:
        rows.append(("Accuracy", f"{overview.accuracy:.2%}"))
    if leader:
        if leader.remaining_seconds is not None and overview.state != "finished":
            remaining = timedelta(seconds=round(leader.remaining_seconds))
            rows.append(("Finish", f"about {datetime.now().astimezone() + remaining:%a %H:%M:%S %Z}, in {remaining}"))
        sites = [f"{site} {leader.connected_workers.get(site, 0)}/{size}" for site, size in overview.site_sizes.items()]
        rows.append(("Workers", f"connected: {', '.join(sites)}; quorum {leader.quorum}"))
        rows.append(("Leader", leader.leader))
        rows.append(("Unreachable", ", ".join(leader.unreachable_servers)))
        rows.append(("Revoked", ", ".join(map(str, leader.revoked))))
    for name, replica in overview.replicas.items():
        if replica.free_bytes is not None:
            facts = ["empty" if replica.round is None else f"round {replica.round}"]
            facts += [f"{replica.free_bytes / 1e9:,.1f} GB free", *filter(None, [replica.problem])]
            rows.append(("Replica", f"{name}: {', '.join(facts)}"))
        elif overview.state != "finished":
            rows.append(("Replica", f"{name}: unreachable"))
    rows += [("Warning", text) for text in describe_left_out_workers(overview.left_out_workers)]
    return "\n".join(f"{label:<12}{text}" for label, text in rows if text)
