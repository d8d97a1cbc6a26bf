"""Summarizes a run's audits from its records, and describes them for the operator."""

from collections import Counter
from collections.abc import Sequence
from statistics import median_low

from pullpush.protocol.audit import AuditEvent, AuditStatus
from pullpush.protocol.records import Record

_LISTED_WORKER_COUNT = 20


def summarize_audits(records: Sequence[Record]) -> AuditStatus | None:
    """Returns the audits of `records`, which start at round 0, or None if the run has no auditors."""
    manifest, membership = records[0].manifest, records[-1].membership
    if not (manifest and membership and manifest.settings.get("algorithm.rule") == "audited"):
        return None
    events = [event for record in records for event in record.audit_events]
    convicted: set[int] = set()
    verified_rounds = [0] * membership.worker_count
    for event in events:
        if event.verdict == "convicted":
            convicted.add(event.worker)
        elif event.verdict == "pardoned":
            convicted.discard(event.worker)
        elif event.verdict == "passed":
            verified_rounds[event.worker] = max((verified_rounds[event.worker], *event.rounds))
    last_verdicts = {event.worker: event.verdict for event in events}
    return AuditStatus(
        verdict_counts=dict(Counter(event.verdict for event in events)),
        convicted_workers=sorted(convicted),
        accused_workers=sorted(worker for worker, verdict in last_verdicts.items() if verdict == "repeat"),
        unaudited_workers=sorted({index for record in records for index in record.unaudited_workers}),
        verified_rounds=verified_rounds,
    )


def describe_audit_event(event: AuditEvent) -> str:
    """Returns a phrase such as "worker 3 on gpu-a1 convicted (auditor-0: round 7 differs in: update)"."""
    verdict = "mismatched once" if event.verdict == "repeat" else event.verdict
    rounds = f"round{'s' if len(event.rounds) > 1 else ''} {', '.join(map(str, event.rounds))}" if event.rounds else ""
    # The detail can quote a worker's bytes or a script's output, and is printed to a terminal.
    detail = "".join(character if character.isprintable() else " " for character in event.detail)
    remark = ": ".join(filter(None, (event.auditor, detail or rounds)))
    return f"worker {event.worker} on {event.host} {verdict}" + (f" ({remark})" if remark else "")


def format_indices(indices: Sequence[int], max_count: int | None = None) -> str:
    """Returns a phrase such as "workers 0, 1"."""
    text = f"{'workers' if len(indices) > 1 else 'worker'} {', '.join(map(str, indices[:max_count]))}"
    return text + (f" and {len(indices) - max_count} more" if max_count and len(indices) > max_count else "")


def describe_unaudited_workers(audits: AuditStatus) -> str:
    """Returns a message about the workers that no auditor could replay, or an empty string."""
    workers = format_indices(audits.unaudited_workers, _LISTED_WORKER_COUNT)
    return f"no auditor could replay {workers} for 50 rounds or more" if audits.unaudited_workers else ""


def list_audit_rows(audits: AuditStatus, head_round: int) -> list[tuple[str, str]]:
    """Returns the audit rows of `pullpush status`, as (label, text). A text may be empty."""
    counts = [f"{count} {verdict}" for verdict, count in sorted(audits.verdict_counts.items())]
    counts += [f"{audits.running_audit_count} running"] if audits.running_audit_count else []
    auditors = {"live": audits.live_auditors, "absent": audits.absent_auditors, "faulty": audits.refuted_auditors}
    ages = {index: max(head_round - number, 0) for index, number in enumerate(audits.verified_rounds) if number}
    verified = f"{len(ages)} of {len(audits.verified_rounds)} workers"
    if ages:
        oldest = max(ages, key=ages.__getitem__)
        verified += f"; median {median_low(ages.values())} rounds ago, longest {ages[oldest]} (worker {oldest})"
    workers = {"Convicted": audits.convicted_workers, "Suspended": audits.suspended_workers}
    return [
        ("Auditors", "; ".join(f"{label}: {', '.join(names)}" for label, names in auditors.items() if names)),
        ("Audits", ", ".join(counts) or "none yet"),
        ("Verified", verified),
        *((label, format_indices(indices)) for label, indices in workers.items() if indices),
        ("Warning", describe_unaudited_workers(audits)),
    ]
