"""The text of `pullpush status`."""

import itertools
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime, timedelta

from pullpush.inspection.audits import format_indices, list_audit_rows
from pullpush.inspection.overview import Overview
from pullpush.inspection.run_statistics import describe_left_out_workers
from pullpush.protocol.round_copies import describe_rounds

_MAX_HOST_COUNT = 20


def format_overview(overview: Overview) -> str:
    """Returns the text of `pullpush status`."""
    leader = overview.leader
    is_open = overview.state not in ("finished", "failed")
    rows = [("State", f"{overview.state}: {overview.reason}" if overview.reason else overview.state)]
    if leader and leader.state == "failed" and (leader.head or leader.failed_after_round is not None):
        rows.append(("Next step", "export an earlier round, or remove the cause and run `pullpush retry`"))
    if overview.round is not None:
        text = str(overview.round)
        if leader and overview.planned_rounds:
            skipped_count = leader.rounds - overview.planned_rounds
            text += f" of {overview.planned_rounds}"
            if skipped_count > 0:  # A calibration round adds a commit.
                text += f"; {skipped_count} skipped for finish_by"
        if overview.may_have_later_rounds:
            if any(replica.free_bytes is not None for replica in overview.replicas.values()):
                text += "; no second replica host answers, so the run may have later rounds"
            else:
                text += " on this machine's disk; no replica answers, so the run may have later rounds"
        rows += [("Round", text), ("Model hash", str(overview.model_hash))]
    if overview.accuracy is not None:
        rows.append(("Accuracy", f"{overview.accuracy:.2%}"))
    for name, value in overview.held_out_metrics.items():
        rows.append(("Held-out", f"{name} {'not finite' if value is None else format(value, '.4g')}"))
    for name, summary in overview.training_metrics.items():
        medians = ", ".join(f"{site} {value:.4g}" for site, value in summary.site_medians.items())
        has_differences = len(set(summary.site_medians.values())) > 1
        rows.append(("Training", f"{name} {summary.median:.4g}" + (f"; by site: {medians}" if has_differences else "")))
    if overview.gate and overview.gate.state != "unchecked":
        rows.append(("Gate", f"{overview.gate.state}: {overview.gate.reason}"))
    if overview.remaining_seconds is not None:
        remaining = timedelta(seconds=round(overview.remaining_seconds))
        rows.append(("Finish", f"about {_format_time(datetime.now(UTC) + remaining)}, in {remaining}"))
    if overview.finish_by and is_open:
        suffix = ", passed" if overview.finish_by < datetime.now(UTC) else ""
        rows.append(("Deadline", _format_time(overview.finish_by) + suffix))
    if leader:
        sites = [f"{site} {leader.connected_workers.get(site, 0)}/{size}" for site, size in overview.site_sizes.items()]
        rows.append(("Workers", f"connected: {', '.join(sites)}; quorum {leader.quorum}"))
        rows.append(("Leader", leader.leader))
        hosts = leader.hosts
        rows += [("Absent", _shorten_hosts(hosts.absent)), ("Hung", _shorten_hosts(hosts.hung))]
        rows += [("Spares", ", ".join(hosts.spare)), ("Taken over", _shorten_hosts(hosts.taken_over))]
        revoked = [", ".join(hosts.revoked), format_indices(leader.revoked) if leader.revoked else ""]
        rows += [("Drained", _shorten_hosts(hosts.drained)), ("Revoked", "; ".join(filter(None, revoked)))]
    if overview.audits:
        rows += list_audit_rows(overview.audits, overview.round or 0)
    if leader or is_open:
        rows.append(("Unreachable", ", ".join(name for name, is_up in overview.servers.items() if not is_up)))
    for name, reason in leader.slow_servers.items() if leader else ():
        rows.append(("Slow", f"{name} on {overview.server_hosts.get(name, 'a new host')} is not used: {reason}"))
    for name, replica in overview.replicas.items():
        if replica.free_bytes is not None:
            details = ["empty" if replica.round is None else f"round {replica.round}"]
            details = details if replica.is_loaded else ["reading its disk"]
            details += [f"{replica.free_bytes / 1e9:,.1f} GB free", *filter(None, [replica.problem])]
            rows.append(("Replica", f"{name}: {', '.join(details)}"))
    if names := ", ".join(overview.removed_replicas):
        rows.append(("Warning", f"the run still counts {names}, since only commits change its replicas; keep it up"))
    if retention := overview.retention:
        rows.append(("Deleted", f"{describe_rounds(retention.list_rounds())}, in the archive {retention.archive}"))
    if overview.copy_problem:
        rows.append(("Warning", overview.copy_problem))
    if leader and leader.membership_problem:
        rows.append(("Warning", leader.membership_problem))
    if trusts := ", ".join(f"#{worker} {trust:.0%}" for worker, trust in overview.low_tensor_trusts.items()):
        rows.append(("Tensors", f"recent weight in a worker's lowest tensor: {trusts}"))
    if counts := ", ".join(f"#{worker} {count}" for worker, count in overview.clipped_step_counts.items()):
        rows.append(("Clipped", f"recent steps with an outlying gradient, by worker: {counts}"))
    rows += [("Warning", text) for text in describe_left_out_workers(overview.left_out_workers)]
    return "\n".join(f"{label:<12}{text}" for label, text in rows if text)


def format_hosts(host_indices: Mapping[str, Sequence[int]]) -> str:
    """Returns each host with its worker indices, as in "gpu-a1 (workers 0, 1), gpu-a2 (worker 2)"."""
    return ", ".join(
        f"{host} ({format_indices(indices)})" if indices else host for host, indices in host_indices.items()
    )


def _shorten_hosts(host_indices: Mapping[str, Sequence[int]]) -> str:
    text = format_hosts(dict(itertools.islice(host_indices.items(), _MAX_HOST_COUNT)))
    return text + (f" and {count} more" if (count := len(host_indices) - _MAX_HOST_COUNT) > 0 else "")


def _format_time(time: datetime) -> str:
    return f"{time.astimezone():%a %H:%M:%S %Z}"
