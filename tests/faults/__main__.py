"""Records and checks a history on any cluster: `python -m tests.faults --help`."""

import contextlib
import statistics
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import typer

from harness.faults import marks, workload
from harness.faults.checker import Evidence, find_violations
from harness.faults.disk import DiskSummary, summarize_disk
from harness.faults.history import Answered, Fault, HistoryReader, Recorder, Requested
from harness.faults.hostile import HostileWorker
from harness.faults.membership import list_changes, list_file_settings
from harness.faults.round_times import format_distributions, get_added_seconds, get_round_intervals
from pullpush import save_model
from pullpush.config import Config
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.topology import get_worker_indices

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("prepare")
def prepare_run(cluster_file: Path, parameter_count: int = 0, rounds: int = 100_000):
    """Sets the cluster file's rounds and steps, and writes the marked model. Run it on every host."""
    config = Config.load(cluster_file)
    run = msgspec.structs.replace(config.run, rounds=rounds, local_steps=10, min_local_steps=None)
    msgspec.structs.replace(config.document, run=run).save(config.path)
    model = marks.create_model(config.worker_count, parameter_count, rule=config.algorithm.rule)
    save_model(config.resolve_path(run.initial_model), model)


@app.command("worker")
def run_worker(
    cluster_file: Path, history_directory: Path, index: int, train_seconds: float = 1.0, update_factor: float = 1.0
):
    """Runs one recorded worker."""
    workload.run_worker(Config.load(cluster_file), history_directory, index, train_seconds, False, update_factor)


@app.command("hostile")
def run_hostile_worker(cluster_file: Path, index: int, behavior: str, duration_seconds: float):
    """Takes a stopped worker's identity, and prints the servers' replies. `behavior` is a key of hostile.BEHAVIORS."""
    with contextlib.closing(HostileWorker(Config.load(cluster_file), index, behavior)) as worker:
        time.sleep(duration_seconds)
    print(f"{behavior}: {sorted(worker.replies)}")


@app.command("workers")
def run_workers(cluster_file: Path, history_directory: Path, host: str, train_seconds: float = 1.0):
    """Runs the recorded workers of one host until the run ends, and restarts any that fails."""
    command = [sys.executable, "-m", "tests.faults", "worker", str(cluster_file), str(history_directory)]
    processes = [
        ManagedProcess(f"worker-{index}", [*command, str(index), f"--train-seconds={train_seconds}"], None)
        for index in get_worker_indices(Config.load(cluster_file))[host]
    ]
    while processes := [process for process in processes if process.get_exit_code() != 0]:
        for process in processes:
            if not process.is_running:
                process.start()
        time.sleep(1)


@app.command("reader")
def run_reader(cluster_file: Path, history_directory: Path, index: int, interval_seconds: float = 0.2):
    """Runs one recorded reader. It reads the head every interval, and a whole model every 15 intervals."""
    workload.run_reader(Config.load(cluster_file), history_directory, f"reader-{index}", interval_seconds)


@app.command("fault")
def record_fault(
    history_directory: Path, kind: str, target: str, started_at: float, ended_at: float, outage: str | None = None
):
    """Records a fault that was injected by other means, in Unix times. --outage is `quorum` or `storage`."""
    fault = Fault(kind=kind, target=target, started_at=started_at, time=ended_at, outage=outage)
    Recorder(history_directory, "injector-0").record(fault)


@app.command("edit")
def record_edit(history_directory: Path, old_file: Path, new_file: Path, started_at: float, ended_at: float):
    """Records that the run confirmed `pullpush init` on an edited cluster file, in Unix times."""
    old, new = (list_file_settings(msgspec.to_builtins(Config.load(path).document)) for path in (old_file, new_file))
    request = Requested(changes=list_changes(old, new), outcome="confirmed", requested_at=started_at, time=ended_at)
    Recorder(history_directory, "injector-0").record(request)


@app.command("dump")
def dump_disk(cluster_file: Path, history_directory: Path, replica: str):
    """Writes the summary of a stopped replica's directory."""
    config = Config.load(cluster_file)
    summary = summarize_disk(config.get_data_directory(replica), config.worker_count)
    history_directory.mkdir(parents=True, exist_ok=True)
    (history_directory / f"{replica}.disk.json").write_bytes(msgspec.json.encode(summary))
    print(f"{replica}: {len(summary.rounds)} intact rounds; damaged: {summary.damaged_files}")


@app.command("check")
def check_history(cluster_file: Path, history_directory: Path, clock_error_seconds: float = 0.1):
    """Checks all histories and disk summaries under a directory, and prints round times. Exits 1 on a violation."""
    paths = {path.name: path for path in history_directory.rglob("*.disk.json")}.values()
    disks = [msgspec.json.decode(path.read_bytes(), type=DiskSummary) for path in paths]
    events = HistoryReader(history_directory).read_new_events()
    evidence = Evidence(Config.load(cluster_file), events, disks, clock_error_seconds)
    outcomes = Counter(event.reason or "included" for event in evidence.events[Answered])
    print(f"{evidence.head_round} rounds, {len(events)} events, {len(disks)} disks; updates: {dict(outcomes)}")
    if intervals := get_round_intervals(evidence):
        median = statistics.median(end - start for _, start, end in intervals)
        print(f"median round: {median:.2f} s; rounds that took over 1 s more:")
        for number, start, end in intervals:
            if end - start > median + 1:
                print(f"  round {number}: {start:.2f} to {end:.2f}, {end - start - median:.2f} s added")
    added = defaultdict(list)
    for fault, seconds in get_added_seconds(evidence):
        added[fault.kind].append(seconds)
    print(format_distributions(added))
    violations = find_violations(evidence)
    for name, messages in violations.items():
        print(f"{name}: {len(messages)} violations", *messages[:20], sep="\n  ")
    print(f"{sum(map(len, violations.values()))} violations")
    raise typer.Exit(1 if violations else 0)


app()
