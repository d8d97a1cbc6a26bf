"""Trains a task of `benchmarks.accuracy` with PyTorch worker processes, and checks P1 to P4 on the recorded run.

On one machine:

    python -m benchmarks.training_run local --task mixture --workers 256 --seed 10 --compute-seconds 5

A worker needs about 0.4 s of CPU per round, or 1 s for `cnn`. Set --compute-seconds high enough for the cores, so that
`steps_mean` is near 455; otherwise waiting for a core makes more stragglers than the simulator has.

docs/whole-job.md has the steps for separate machines, which use `prepare`, `workers` and `report`.
"""

import argparse
import collections
import math
import multiprocessing.connection
import shutil
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import torch
from msgspec.structs import replace

import pullpush
from benchmarks.evasive_attackers import parse_attack
from benchmarks.real_attacks import measure_backdoor_success
from benchmarks.run_figures import print_figures, summarize_run
from benchmarks.sync_round import load_config
from benchmarks.training_worker import SHIFT_ATTACK, SHIFT_STRENGTH, Job, add_marks, load_job, run_worker
from harness.faults.audit_checks import find_audit_violations
from harness.faults.checker import Evidence, find_violations
from harness.faults.disk import summarize_disk
from harness.faults.history import Fault, HistoryReader, Recorder
from harness.faults.workload import run_reader
from harness.torch_training import save_module
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.demo.attacks import ATTACK_NAMES
from pullpush.demo.tasks import TASKS
from pullpush.launcher.auditors import AuditorProcesses, create_auditor_process
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.topology import get_worker_indices

_READER_COUNT = 2
_READER_INTERVAL_SECONDS = 0.2


def load_run(options):
    config = load_config(options)
    return config, *load_job(config, options.directory)


def prepare_run(options):
    """Saves the job and the initial model, and sets the cluster file's rounds, steps and shard sizes."""
    job = msgspec.convert(vars(options), Job)
    (options.directory / "job.json").write_bytes(msgspec.json.encode(job))
    config, _, data = load_run(options)
    shard_sizes = iter(data.task.shard_sizes)
    groups = []
    for group in config.document.workers:
        group_shard_sizes = [float(next(shard_sizes)) for _ in range(group.count)]
        groups.append(replace(group, shard_sizes=group_shard_sizes))
    run = replace(config.run, rounds=options.rounds, local_steps=options.local_steps)
    replace(config.document, run=run, workers=groups).save(config.path)
    model = add_marks(config, job, data.task.create_model())
    save_module(config.resolve_path(run.initial_model), model)


def start_process(name, target, *arguments):
    process = multiprocessing.get_context("fork").Process(target=target, name=name, args=arguments, daemon=True)
    process.start()
    return process


def start_workers(config, job, data, host):
    if not (indices := get_worker_indices(config).get(host)):
        sys.exit(f"{config.path} has no workers on --host {host}")
    directory = config.path.parent
    return [start_process(f"worker-{index}", run_worker, config, job, data, index, directory) for index in indices]


def wait_for_processes(processes):
    """Exits at the first failure, since the run could otherwise wait for its quorum without end."""
    while processes := [process for process in processes if process.exitcode != 0]:
        if failed := [process for process in processes if process.exitcode]:
            sys.exit(f"{failed[0].name} exited with {failed[0].exitcode}")
        multiprocessing.connection.wait([process.sentinel for process in processes])


def summarize_audits(records, attacker_count):
    """Separates the verdicts on the attackers' hosts from the others, which include the spares."""
    attacker_hosts = set(records[0].membership.roster.hosts[:attacker_count])
    verdicts = {"attacker": [], "honest": []}
    for record in records:
        for event in record.audit_events:
            verdicts["attacker" if event.host in attacker_hosts else "honest"].append((record.round, event))
    figures = {"audit_violations": find_audit_violations(records)}
    for kind, entries in verdicts.items():
        figures[f"{kind}_verdict_counts"] = collections.Counter(event.verdict for _, event in entries)
        figures[f"{kind}_failed_audits"] = [
            (number, event.worker, event.verdict) for number, event in entries if event.verdict != "passed"
        ]
    return figures


def report_run(config, job, data):
    """Waits for the run to end, and verifies its chain. Prints the accuracy at each tenth, and then the figures."""
    figures = summarize_run(config, first_round=0)
    model = data.task.create_model()
    figures = {name: value for name, value in figures.items() if not isinstance(value, list)}
    with pullpush.Client(config.path, timeout_seconds=120) as client:
        records = list(client.verify())
        round_numbers = {math.ceil(tenth * config.run.rounds / 10) for tenth in range(1, 11)}
        for number in sorted(round_numbers):
            arrays = client.get_model(number)
            model.load_state_dict({name: torch.tensor(arrays[name]) for name in model.state_dict()})
            scores = data.evaluate_model(model)
            seconds = records[number].committed_at - records[0].committed_at
            print(f"round {number} wall_seconds {seconds:.1f} accuracy {scores['accuracy']:.2f}", flush=True)
    sealed = [member for record in records for member in record.sealed]
    attacker_count = job.count_attackers(config)
    figures["contributors_min"] = min(len(record.contributors) for record in records[1:])
    figures["honest_trust"] = statistics.fmean(member.trust for member in sealed if member.worker >= attacker_count)
    if attacker_trusts := [member.trust for member in sealed if member.worker < attacker_count]:
        figures["attacker_trust"] = statistics.fmean(attacker_trusts)
    figures["backdoor_success"] = measure_backdoor_success(model, data.task)
    if config.auditors:
        figures |= summarize_audits(records, attacker_count)
    print_figures(msgspec.structs.asdict(job) | figures | scores)


def inject_storage_outage(cluster, seconds):
    """Pauses a majority of the replicas for `seconds` once round 1 is committed, and records the fault."""
    config = cluster.config
    with pullpush.Client(config.path, timeout_seconds=120) as client:
        next(record for record in client.follow_commits() if record.round >= 1)
    names = [server.name for server in config.get_servers("replica")[: config.replica_majority]]
    for name in names:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    fault = Fault(kind="pause", target=",".join(names), started_at=time.time(), outage="storage")
    time.sleep(seconds)
    Recorder(config.resolve_path("history"), "injector-0").record(fault)
    for name in names:
        cluster.processes[name].send_signal(signal.SIGCONT)


def collect_evidence(config):
    """Reads the checker's history and the replicas' directories of a stopped run on this machine."""
    directories = [config.get_data_directory(server.name) for server in config.get_servers("replica")]
    disks = [summarize_disk(directory, config.worker_count) for directory in directories]
    return Evidence(config, HistoryReader(config.resolve_path("history")).read_new_events(), disks)


def run_local(options):
    with tempfile.TemporaryDirectory() as temporary_directory:
        options.directory = options.directory or Path(temporary_directory)
        cluster_options = {
            "worker_count": options.workers,
            "site_count": options.sites,
            "use_etcd": bool(shutil.which("etcd")),
            "auditor_count": options.auditors,
            "algorithm": AlgorithmSettings(rule="audited") if options.auditors else None,
        }
        with LocalCluster.create(options.directory, RunSettings(rounds=options.rounds), **cluster_options) as cluster:
            prepare_run(options)
            config, job, data = load_run(options)
            cluster.start()
            processes = start_workers(config, job, data, options.host)
            checker_history_directory = config.resolve_path("history")
            for index in range(_READER_COUNT):
                name = f"reader-{index}"
                arguments = config, checker_history_directory, name, _READER_INTERVAL_SECONDS
                processes.append(start_process(name, run_reader, *arguments))
            if options.outage_seconds:
                processes.append(start_process("injector-0", inject_storage_outage, cluster, options.outage_seconds))
            command = [sys.executable, "-m", "benchmarks.training_worker", str(options.directory), "--honest"]
            auditors = [create_auditor_process(config, name, command, options.directory) for name in config.auditors]
            with AuditorProcesses(auditors, print):
                wait_for_processes(processes)
            report_run(config, job, data)
        violations = find_violations(collect_evidence(config))
    print_figures({"violations": {name: messages[:20] for name, messages in violations.items()}})
    sys.exit(1 if violations else 0)


def check_attack(text):
    """Accepts the attacks that leave the marks readable. evasive_attackers.py has the syntax of a backdoor."""
    if text not in (SHIFT_ATTACK, *ATTACK_NAMES) and parse_attack(text).name != "backdoor":
        raise argparse.ArgumentTypeError(f"expected backdoor, {SHIFT_ATTACK} or one of {', '.join(ATTACK_NAMES)}")
    return text


def main():
    commands = {
        "local": run_local,
        "prepare": prepare_run,
        "workers": lambda options: wait_for_processes(start_workers(*load_run(options), options.host)),
        "report": lambda options: report_run(*load_run(options)),
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--directory", type=Path, help="holds the cluster file and the data; optional for `local`")
    parser.add_argument("--host", default="127.0.0.1", help="for `workers`: this host's name in the cluster file")
    parser.add_argument("--workers", type=int, default=256, help="for `local`")
    parser.add_argument("--auditors", type=int, default=0, help="for `local`")
    parser.add_argument("--sites", type=int, default=4, help="for `local`")
    parser.add_argument(
        "--outage-seconds", type=float, help="for `local`: pauses a majority of the replicas after round 1"
    )
    parser.add_argument("--task", choices=TASKS, default="mixture")
    parser.add_argument("--seed", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--local-steps", type=int, default=500)
    parser.add_argument(
        "--attack", type=check_attack, help="by a tenth of the workers; `backdoor+cautious@1350` needs auditors"
    )
    parser.add_argument(
        "--strength", type=float, help=f"of the attack; shift-constant's is in spreads, by default {SHIFT_STRENGTH}"
    )
    parser.add_argument(
        "--compute-seconds", type=float, default=0.0, help="the median worker's least time for a round's steps"
    )
    parser.add_argument("--parameters", type=int, default=0, help="pads the model to about this count")
    parser.add_argument("--learning-rate", type=float, help="by default the task's")
    parser.add_argument("--weight-decay", type=float, help="by default the task's")
    options = parser.parse_args()
    if options.command != "local" and options.directory is None:
        parser.error(f"{options.command} needs --directory")
    commands[options.command](options)


if __name__ == "__main__":
    main()
