"""The commands that give every worker a random share of all samples. Each imports what it needs, to start quickly."""

import contextlib
import math
import sys
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from pullpush.cli.host_commands import Host
from pullpush.cli.options import AsJson, ClusterFilePath, FinishBy, print_result
from pullpush.config import LOOPBACK_HOST, Config
from pullpush.errors import ConfigError, PullPushError
from pullpush.paths import parse_path

if TYPE_CHECKING:
    from rich.progress import Progress

    from pullpush.transport.credentials import Identity

_LOG_INTERVAL_SECONDS = 30


def _create_path_argument(metavar: str, help_text: str) -> Any:
    return typer.Argument(metavar=metavar, parser=parse_path, help=help_text)


@contextlib.contextmanager
def _show_progress(database_name: str) -> Iterator["Progress"]:
    """Yields a progress display. Converts an SQLite error, as for a full disk, into one that names `database_name`."""
    import sqlite3

    from rich.progress import MofNCompleteColumn, Progress

    from pullpush.inspection.console import console

    def log_progress() -> None:
        while not has_ended.wait(_LOG_INTERVAL_SECONDS):
            console.print(progress.get_renderable())

    columns = *Progress.get_default_columns(), MofNCompleteColumn()
    has_ended = threading.Event()
    try:
        with Progress(*columns, console=console, refresh_per_second=2) as progress:
            if not console.is_terminal:
                threading.Thread(target=log_progress, daemon=True).start()
            yield progress
    except sqlite3.Error as error:
        raise PullPushError(f"{database_name}, or a temporary file in TMPDIR: {error}") from None
    finally:
        has_ended.set()


def index(
    cluster_file: ClusterFilePath,
    copy_directory: Annotated[Path, _create_path_argument("COPY", "Your copy of all samples, as HOST/CLASS/FILE.")],
    index_file: Annotated[Path, _create_path_argument("INDEX_FILE", "Created if missing. Keep it for later runs.")],
    max_missing: Annotated[float, typer.Option(min=0, max=0.99, help="The fraction that a shard may lack.")] = 0.2,
    offline: Annotated[bool, typer.Option("--offline", help="Only update INDEX_FILE, with no server.")] = False,
    as_json: AsJson = False,
) -> None:
    """Hash all samples, assign each to a random worker, and give the servers that index for `shuffle`.

    It follows symbolic links. It skips hidden names, `Thumbs.db`, `desktop.ini`, `__MACOSX` and files outside a class
    directory, and refuses a file over 64 MiB.
    """
    from pullpush.shuffle.publication import index_samples

    if math.isnan(max_missing):
        raise ConfigError("--max-missing must be a fraction from 0 to 0.99")
    config = Config.load(cluster_file)
    exclusions = [] if offline else _read_exclusions(config)
    with _show_progress(str(index_file)) as progress:
        summary = index_samples(
            config, copy_directory, index_file, max_missing, progress, offline=offline, exclusions=exclusions
        )
    text = (
        f"{summary.sample_count} samples in {summary.class_count} classes for {config.worker_count} workers; "
        f"hashed {summary.hashed_count} and assigned {summary.assigned_count}"
    )
    print_result(as_json, summary, text)


def _read_exclusions(config: Config) -> list[int | str]:
    """Returns the indices and hosts that the run has drained or revoked, or none if only its aggregators run."""
    from pullpush.client import Client
    from pullpush.transport.sockets import is_listening

    if not any(map(is_listening, config.get_servers("coordinator"))):
        return []
    with Client(config) as client:
        roster = client.get_membership().roster
        return [*(roster.drained_indices if roster else ()), *client.get_revocations()]


def _select_shards(config: Config, host: str | None) -> tuple["Identity", list[int]]:
    """Returns this machine's certificate, and the workers whose shards it needs."""
    from pullpush.launcher.deploy.host import select_host
    from pullpush.transport.credentials import OPERATOR, Identity, find_worker_identity, get_host_identity
    from pullpush.transport.known_servers import is_operator_directory

    if host is None and is_operator_directory(config):
        return OPERATOR, list(range(config.worker_count))
    host = host if host in config.worker_hosts else select_host(config, host)
    auditors = [auditor for auditor in config.auditors.values() if auditor.host == host]
    if auditors and (config.credentials_directory / Identity("auditor", auditors[0].name).file_name).exists():
        identity, sites = Identity("auditor", auditors[0].name), {auditor.site for auditor in auditors}
    elif workers := [worker for worker, name in enumerate(config.worker_hosts) if name == host]:
        return find_worker_identity(config, workers[0], host), workers
    elif sites := {spare.site for spare in config.document.spares if spare.host == host}:
        identity = get_host_identity(host)
    else:
        advice = "; each worker there is a host of its own, so give --host worker-INDEX" * (host == LOOPBACK_HOST)
        raise ConfigError(f"{config.path} has no worker, spare or auditor on {host}{advice}")
    return identity, [worker for worker, site in enumerate(config.worker_sites) if {site, None} & sites]


def shuffle(
    cluster_file: ClusterFilePath,
    source_directory: Annotated[Path, _create_path_argument("SOURCE", "This host's samples, as CLASS/FILE.")],
    output_directory: Annotated[Path, _create_path_argument("OUTPUT", "Gets a directory for each worker index.")],
    host: Host = None,
    link_megabits: Annotated[float, typer.Option(min=0.001, help="The rate of a link between two sites.")] = 1000,
    timeout_seconds: Annotated[int, typer.Option(min=1, max=10**9, help="Longest wait for progress.")] = 600,
    finish_by: FinishBy = None,
    from_copy: Annotated[
        bool, typer.Option("--from-copy", help="SOURCE is the operator's copy, as for an auditor or a spare.")
    ] = False,
    record_absent: Annotated[
        bool, typer.Option("--record-absent", help="With --from-copy: a worker with no record gets its whole share.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Exchange samples with the other hosts, so that each worker's directory has a random, equal share of all.

    It exits once all hosts have finished. Each shard has every class directory, with files named `HASH-NAME`, and is
    named `INDEX.partial` until it is final. A shard that lacks samples keeps its full weight.

    `--link-megabits` limits what one site's hosts together fetch from each site, their own included. Lower it on slower
    links, since a batch times out after 60 s.
    """
    import asyncio

    from pullpush.concurrency import create_event_loop
    from pullpush.launcher.finish_by import parse_finish_by
    from pullpush.launcher.locks import hold_lock
    from pullpush.shuffle.host import copy_shards, exchange_samples
    from pullpush.shuffle.receiver import ShuffleOptions
    from pullpush.shuffle.shard_directory import claim_output_directory
    from pullpush.shuffle.slots import list_slots, renumber_shards

    config = Config.load(cluster_file)
    identity, workers = _select_shards(config, host)
    own_host = config.worker_hosts[workers[0]]
    is_worker_host = identity.role == "worker" and (identity.name == own_host or not identity.is_host)
    if not from_copy and not is_worker_host:
        raise ConfigError("an auditor, a spare or the operator needs --from-copy; for a worker host, give --host")
    if record_absent and identity.role == "worker":
        raise ConfigError("--record-absent needs an auditor's bundle or the operator's cluster file")
    if math.isnan(link_megabits):
        raise ConfigError("--link-megabits must be a number")
    if from_copy and not (source_directory / own_host).is_dir():
        raise ConfigError(f"{source_directory} has no directory {own_host!r}; --from-copy needs HOST/CLASS/FILE")

    def find_local_directory(name: str) -> Path | None:
        return source_directory / name if from_copy else source_directory if name == own_host else None

    now = datetime.now().astimezone()
    remaining_seconds = (parse_finish_by(finish_by, now) - now).total_seconds() if finish_by else math.inf
    options = ShuffleOptions(
        output_directory=output_directory,
        slots=list_slots(config),
        find_local_directory=find_local_directory,
        link_bytes_per_second=link_megabits * 1e6 / 8,
        timeout_seconds=timeout_seconds,
        deadline=time.monotonic() + remaining_seconds,
    )
    state_directory = claim_output_directory(output_directory, source_directory)
    with (
        hold_lock(state_directory / f"{identity.role}-{identity.name}.lock", "`pullpush shuffle`"),
        _show_progress(str(state_directory)) as progress,
        asyncio.Runner(loop_factory=create_event_loop) as runner,
    ):
        renumber_shards(config, workers, output_directory)
        results = runner.run(
            copy_shards(config, identity, workers, options, progress, may_record=record_absent or is_worker_host)
            if from_copy
            else exchange_samples(config, identity, workers, source_directory, options, progress)
        )
    summaries = [result for result in results if not isinstance(result, Exception)]
    lines = [
        f"{summary.directory}: {summary.sample_count} samples, of which {summary.written_count} are new"
        + f"; {summary.directory}.missing.jsonl names {summary.missing_count} missing" * bool(summary.missing_count)
        for summary in summaries
    ]
    print_result(as_json, {"shards": summaries}, "\n".join(lines) or "No shard is ready")
    if errors := [result for result in results if isinstance(result, Exception)]:
        for error in errors[:-1]:
            print(f"pullpush: {error}", file=sys.stderr)
        raise errors[-1]
