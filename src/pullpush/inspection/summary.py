"""The files that a run leaves in its output directory.

rounds.jsonl has one `describe_record` line per commit. `committed_at` is Unix time. `down_weighted` and
`down_weighted_in_a_tensor` give the fraction of its weight that a worker kept, overall and in its lowest tensor.

summary.json has the fields in docs/commands.md, and these:

- `skipped_rounds`: the rounds skipped for `finish_by`. `absent_rounds`: by site, the rounds without its contributions.
- `revoked`: the indices whose last host is revoked or convicted.
- `workers`, `quorum`: the fleet's size, and the lowest quorum in force.
- `contributors_mean`, `steps_mean`: the means over commits and over contributions.
- `machine_seconds`: the workers that are neither revoked nor drained, times the seconds from round 0 to the last
  commit. It is split into `compute` that reached a commit, `discarded` training, and `waiting`, which includes lost
  rounds. `utilization` is the share of `compute`; a worker's reported time counts for at most the round's duration.
- `paused_seconds`: the sum of the median worker's pauses between steps.
- `sync_seconds_p99`: like the median, from the last contributor's last step until 95% of the live workers have verified
  the commit.
- `sites`: by site, the acceptance, the mean weight and the bytes sent.
- `left_out_workers`: the workers with little or no weight at the end of the run.
- `audit_verdicts`: the count of each verdict. `verified_rounds`: by index, the last round that passed an audit, or 0.
- `attackers`: the demo's hostile workers.

`wall_seconds` ends at the last commit. It starts at the first launch of `demo` or `run`, and at round 0 for `wait`.
"""

import contextlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from pullpush.client import Client
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.files import write_durably
from pullpush.inspection.promotion import Gate
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.run_statistics import RunStatistics
from pullpush.inspection.shortfalls import find_shortfalls
from pullpush.protocol.audit import AuditStatus
from pullpush.protocol.records import Record
from pullpush.protocol.roster import find_convicted_hosts
from pullpush.storage.export import check_export_path

MODEL_FILE_NAME = "model.safetensors"
REJECTED_FILE_NAME = "rejected.safetensors"
BEST_FILE_NAME = "best.safetensors"
ROUNDS_FILE_NAME = "rounds.jsonl"
SUMMARY_FILE_NAME = "summary.json"
_MODEL_FILE_NAMES = (MODEL_FILE_NAME, REJECTED_FILE_NAME, BEST_FILE_NAME)
OUTPUT_FILE_NAMES = (*_MODEL_FILE_NAMES, ROUNDS_FILE_NAME, SUMMARY_FILE_NAME)


class _OutputCommit(msgspec.Struct):
    """The fields that summary.json shares with each line of rounds.jsonl."""

    model_hash: str
    is_final: bool = True


def is_summary_final(output_directory: Path) -> bool | None:
    """Returns whether summary.json describes the run's final round, or None if it cannot be read."""
    with contextlib.suppress(OSError, ValueError):
        return msgspec.json.decode((output_directory / SUMMARY_FILE_NAME).read_bytes(), type=_OutputCommit).is_final
    return None


def describe_record(record: Record) -> dict[str, Any]:
    """Returns a round's line in rounds.jsonl and in `pullpush log --json`."""
    return {
        "round": record.round,
        "parent_hash": record.commit.parent_hash,
        "model_hash": record.commit.model_hash,
        "committed_at": record.committed_at,
        "is_final": record.commit.is_final,
        "quorum": record.quorum,
        "spread": record.commit.spread,
        "contributors": record.contributors,
        "filtered": record.filtered,
        "down_weighted": {
            contribution.worker: float(f"{contribution.trust:.3g}")
            for contribution in record.sealed
            if 0 < contribution.trust < 0.9995
        },
        "down_weighted_in_a_tensor": {
            contribution.worker: contribution.lowest_trust
            for contribution in record.sealed
            if contribution.lowest_trust is not None and contribution.lowest_trust < contribution.trust
        },
        "refused": record.refusals,
        "metrics": msgspec.to_builtins(record.metrics),
        "audits": msgspec.to_builtins(record.audit_events),
    }


def summarize_statistics(statistics: RunStatistics) -> dict[str, Any]:
    """Returns the content of summary.json. Times run from the commit of round 0 to the last commit."""
    head = statistics.records[-1]
    accepted_count = sum(totals.accepted_count for totals in statistics.worker_totals)
    shortfalls = find_shortfalls(statistics)
    audits = statistics.audits or AuditStatus()
    return {
        "rounds": head.round,
        "skipped_rounds": statistics.skipped_round_count,
        "is_final": head.commit.is_final,
        "degradations": [shortfall.message for shortfall in shortfalls if shortfall.is_severe],
        "warnings": [shortfall.message for shortfall in shortfalls if not shortfall.is_severe],
        "model_hash": head.commit.model_hash,
        "workers": len(statistics.worker_sites),
        "quorum": min((record.quorum for record in statistics.rounds), default=head.quorum),
        "wall_seconds": sum(statistics.round_seconds),
        "paused_seconds": head.pauses.seconds,
        "utilization": statistics.utilization,
        "sync_seconds_median": statistics.get_sync_seconds(0.5),
        "sync_seconds_p99": statistics.get_sync_seconds(0.99),
        "contributors_mean": accepted_count / max(len(statistics.rounds), 1),
        "steps_mean": statistics.mean_step_count,
        "machine_seconds": statistics.machine_seconds,
        "sites": statistics.site_totals,
        "absent_rounds": statistics.absent_round_counts,
        "revoked": list(head.revoked),
        "convicted_workers": audits.convicted_workers,
        "audit_verdicts": audits.verdict_counts,
        "verified_rounds": audits.verified_rounds,
        "left_out_workers": msgspec.to_builtins(statistics.find_left_out_workers()),
    }


def write_rounds_file(output_directory: Path, records: Iterable[Record]) -> None:
    """Writes rounds.jsonl."""
    lines = [msgspec.json.encode(describe_record(record)) + b"\n" for record in records]
    write_durably(output_directory / ROUNDS_FILE_NAME, lines)


def check_output_files(output_directory: Path, records: Sequence[Record]) -> None:
    """Raises ConfigError if an output file exists and was not written for the run with `records`, from round 0."""
    for name in _MODEL_FILE_NAMES:
        check_export_path(output_directory / name, records[-1].round, records.__getitem__)
    model_hashes = {record.commit.model_hash for record in records}
    for path in (output_directory / ROUNDS_FILE_NAME, output_directory / SUMMARY_FILE_NAME):
        content = path.read_bytes() if path.exists() else b""
        documents = content.splitlines() if path.suffix == ".jsonl" else [content]
        with contextlib.suppress(ValueError):
            commits = [msgspec.json.decode(document, type=_OutputCommit) for document in documents if document]
            if all(commit.model_hash in model_hashes for commit in commits):
                continue
        raise ConfigError(f"{path} exists and does not describe this run, so it is not replaced; move it")


def write_run_outputs(
    client: Client,
    output_directory: Path,
    extra_fields: Mapping[str, Any],
    poll_evaluator: Callable[[], bool | None] = lambda: None,
) -> dict[str, Any]:
    """Waits for the promotion gate, writes the model, rounds.jsonl and summary.json, and returns the summary.

    `extra_fields` is merged into the summary. `poll_evaluator` is as in `Gate.wait_for_verdict`.
    """
    files = RunFiles.locate(client.config.path if client.config else output_directory)
    gate = Gate(client, files)
    last_round, verdict = gate.wait_for_verdict(client.get_head(), poll_evaluator)
    records = client.spool_records(client.get_head().round)
    sites = client.config.worker_sites if client.config else files.load_worker_sites()
    statistics = RunStatistics.select_rounds(records[: last_round + 1], client.get_timings(), sites)
    head = records[last_round]
    check_output_files(output_directory, records)
    model_name = MODEL_FILE_NAME if verdict.is_accepted else REJECTED_FILE_NAME
    exported_rounds = {model_name: last_round}
    if verdict.best_round is not None:
        exported_rounds[BEST_FILE_NAME] = verdict.best_round
    for name, round_number in exported_rounds.items():
        client.export(output_directory / name, round_number, overwrite=True)
    for name in set(_MODEL_FILE_NAMES) - exported_rounds.keys():  # Exports of this run under an earlier verdict.
        (output_directory / name).unlink(missing_ok=True)
    write_rounds_file(output_directory, statistics.rounds)
    summary = summarize_statistics(statistics) | {"model_file": model_name, "gate": msgspec.to_builtins(verdict)}
    with contextlib.suppress(OSError, IntegrityError):  # Some revocations may follow the last round.
        summary["revoked"] = sorted(client.get_revoked_workers().union(head.revoked))
        if (membership := records[-1].membership) and membership.roster:
            summary["revoked_hosts"] = sorted(membership.roster.find_revoked_hosts(client.get_revocations()))
            summary["convicted_hosts"] = sorted(find_convicted_hosts(client.get_convictions()))
    if statistics.audits and not head.commit.is_final:  # The convictions that pause a run are in no record yet.
        with contextlib.suppress(UnavailableError):
            summary["convicted_workers"] = (client.get_status().audits or statistics.audits).convicted_workers
    for evaluation in gate.read_evaluations([head]):
        summary |= {"accuracy": evaluation.accuracy, "class_accuracies": evaluation.class_accuracies}
        summary["held_out_metrics"] = evaluation.metrics
    summary |= extra_fields
    write_durably(output_directory / SUMMARY_FILE_NAME, [msgspec.json.format(msgspec.json.encode(summary)), b"\n"])
    if head.commit.is_final:  # The operator may release the servers as soon as the command exits.
        client.wait_for_copies(poll_evaluator)
    return summary
