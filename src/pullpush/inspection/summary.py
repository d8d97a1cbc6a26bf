"""The files that a run leaves in its output directory."""

import contextlib
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from pullpush.client import Client
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import write_durably
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.run_statistics import RunStatistics
from pullpush.inspection.shortfalls import find_shortfalls
from pullpush.protocol.records import Record
from pullpush.storage.export import check_export_path

MODEL_FILE_NAME = "model.safetensors"
ROUNDS_FILE_NAME = "rounds.jsonl"
SUMMARY_FILE_NAME = "summary.json"
OUTPUT_FILE_NAMES = (MODEL_FILE_NAME, ROUNDS_FILE_NAME, SUMMARY_FILE_NAME)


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
    }


def get_file_revision(record: Record) -> int:
    """Returns the `run.revision` that the run had adopted at this round, or 0 if it recorded none."""
    return record.membership.file_version[0] if record.membership and record.membership.file_version else 0


def summarize_statistics(statistics: RunStatistics) -> dict[str, Any]:
    """Returns the content of summary.json. Times run from the commit of round 0 to the last commit."""
    head = statistics.records[-1]
    accepted_count = sum(totals.accepted_count for totals in statistics.worker_totals)
    shortfalls = find_shortfalls(statistics)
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
        "utilization": statistics.utilization,
        "sync_seconds_median": statistics.get_sync_seconds(0.5),
        "sync_seconds_p99": statistics.get_sync_seconds(0.99),
        "contributors_mean": accepted_count / max(len(statistics.rounds), 1),
        "steps_mean": statistics.mean_step_count,
        "machine_seconds": statistics.machine_seconds,
        "sites": statistics.site_totals,
        "absent_rounds": statistics.absent_round_counts,
        "revoked": list(head.revoked),
        "first_revision": get_file_revision(statistics.records[0]),
        "left_out_workers": msgspec.to_builtins(statistics.find_left_out_workers()),
    }


def write_rounds_file(output_directory: Path, records: Iterable[Record]) -> None:
    """Writes rounds.jsonl."""
    lines = [msgspec.json.encode(describe_record(record)) + b"\n" for record in records]
    write_durably(output_directory / ROUNDS_FILE_NAME, lines)


def check_output_files(output_directory: Path, records: Sequence[Record]) -> None:
    """Raises ConfigError if an output file exists and was not written for the run with `records`, from round 0."""
    check_export_path(output_directory / MODEL_FILE_NAME, records[-1].round, records.__getitem__)
    model_hashes = {record.commit.model_hash for record in records}
    for path in (output_directory / ROUNDS_FILE_NAME, output_directory / SUMMARY_FILE_NAME):
        content = path.read_bytes() if path.exists() else b""
        documents = content.splitlines() if path.suffix == ".jsonl" else [content]
        with contextlib.suppress(ValueError):
            commits = [msgspec.json.decode(document, type=_OutputCommit) for document in documents if document]
            if all(commit.model_hash in model_hashes for commit in commits):
                continue
        raise ConfigError(f"{path} exists and does not describe this run, so it is not replaced; move it")


def write_run_outputs(client: Client, output_directory: Path, extra_fields: Mapping[str, Any]) -> dict[str, Any]:
    """Writes model.safetensors, rounds.jsonl and summary.json for the newest commit, and returns the summary.

    The client's cluster file gives the sites, and its evaluations the accuracy. `extra_fields` joins the summary.
    """
    files = RunFiles.locate(client.config.path if client.config else output_directory)
    statistics = RunStatistics.read_all_rounds(
        client, client.config.worker_sites if client.config else files.load_worker_sites()
    )
    check_output_files(output_directory, statistics.records)
    head = client.export(output_directory / MODEL_FILE_NAME, statistics.records[-1].round)
    write_rounds_file(output_directory, statistics.rounds)
    summary = summarize_statistics(statistics)
    with contextlib.suppress(OSError, IntegrityError):  # Some revocations may follow the last round.
        summary["revoked"] = sorted(client.get_revoked_workers().union(head.revoked))
    for evaluation in files.read_evaluations({head.round: head.commit.model_hash}):
        summary |= {"accuracy": evaluation.accuracy, "class_accuracies": evaluation.class_accuracies}
    summary |= extra_fields
    write_durably(output_directory / SUMMARY_FILE_NAME, [msgspec.json.format(msgspec.json.encode(summary)), b"\n"])
    return summary
