"""Counts the verdicts on honest workers under faults, with real processes. Any `repeat` or `convicted` is a defect.

python -m benchmarks.honest_audits DIRECTORY --seconds 600 --recipe sgd

`pullpush run` starts and restarts every process. This script kills and pauses them, and prints one line of JSON.
Any other option, such as --finish-by, goes to `run`.
"""

import argparse
import contextlib
import json
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import psutil
from msgspec.structs import replace

from harness.faults.auditor_links import cut_links, kill_replays
from pullpush import Client, UnavailableError
from pullpush.config import Config
from pullpush.inspection.audits import describe_audit_event

FAULTS = ("kill-worker", "pause-worker", "kill-auditor", "pause-auditor", "kill-leader", "kill-aggregator")
FAULTS += ("pause-leader", "kill-replay", "cut-worker", "cut-site")
"""A cut lasts until the next one. It separates a worker from all auditors, or a site from one."""
OTHER_FAULTS = ("wipe-worker", "edit-shards")
"""The first deletes a killed worker's stored states, which leads to suspensions."""
_LOCAL_STEPS = 10


def find_child(launcher: psutil.Process, log_name: str) -> psutil.Process | None:
    """Returns the launcher's child that writes to logs/`log_name`.log."""
    for child in launcher.children():
        with contextlib.suppress(psutil.Error, OSError):
            if Path(f"/proc/{child.pid}/fd/2").readlink().name == f"{log_name}.log":
                return child
    return None


def inject_fault(fault: str, launcher: psutil.Process, client: Client, generator: random.Random) -> bool:
    """Returns whether the target was running."""
    action, role = fault.split("-")
    config = client.config
    if action == "edit":
        workers = tuple(
            replace(group, shard_sizes=tuple(generator.lognormvariate(0, 1) for _ in range(group.count)))
            for group in config.document.workers
        )
        replace(Config.load(config.path).document, workers=workers).save(config.path)
        return True
    if action == "cut":
        cut_links(config, generator, is_site=role == "site")
        return True
    names = {
        "worker": config.worker_hosts,
        "auditor": list(config.auditors),
        "replay": list(config.auditors),
        "aggregator": [server.name for server in config.get_servers("aggregator")],
    }
    with contextlib.suppress(UnavailableError, psutil.NoSuchProcess):
        name = client.get_status().leader if role == "leader" else generator.choice(names[role])
        if process := find_child(launcher, name):
            if role == "replay":
                kill_replays(process.pid, generator, generator.uniform(0, 10))
            elif action == "wipe":
                process.kill()
                shutil.rmtree(config.resolve_path("data", "states", name), ignore_errors=True)
            elif action == "kill":
                process.kill()
            else:
                process.suspend()
                time.sleep(generator.uniform(0.5, 6))
                process.resume()
            return True
    return False


def count_verdicts(client: Client) -> dict:
    records = client.get_records()
    events = [event for record in records for event in record.audit_events]
    sealed = [member for record in records for member in record.sealed]
    return {
        "rounds": records[-1].round,
        "verdicts": Counter(event.verdict for event in events),
        "replayed_rounds": sum(len(event.rounds) for event in events),
        "contributions": len(sealed),
        "short_contributions": sum(member.steps < _LOCAL_STEPS for member in sealed),
        "weightless_contributions": sum(member.trust == 0 for member in sealed),
        "contributions_under_half_weight": Counter(member.worker for member in sealed if member.trust < 0.5),
        "failed_audits": [describe_audit_event(event) for event in events if event.verdict != "passed"][:50],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--recipe", choices=("sgd", "adam", "scaler"), default="sgd")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--auditors", type=int, default=2)
    parser.add_argument("--faults", nargs="*", choices=FAULTS + OTHER_FAULTS, default=FAULTS)
    parser.add_argument("--mean-gap-seconds", type=float, default=10)
    parser.add_argument("--step-seconds", type=float, default=0, help="a sleep that leaves the cores to the auditors")
    parser.add_argument("--seed", type=int, default=70)
    arguments, run_options = parser.parse_known_args()
    deadline_seconds = 0.4 + 1.3 * _LOCAL_STEPS * arguments.step_seconds
    round_count = int(3 * arguments.seconds / deadline_seconds) + 100  # Each replay previews the whole schedule.
    options = ["--workers", arguments.workers, "--auditors", arguments.auditors, "--quorum", arguments.workers // 2]
    options += [
        "--sites",
        2,
        "--rounds",
        round_count,
        "--local-steps",
        _LOCAL_STEPS,
        "--seed",
        arguments.seed,
        "--etcd",
    ]
    options += ["--set", f"run.deadline_seconds={deadline_seconds}", "--output-directory", arguments.directory]
    script = [sys.executable, "-m", "benchmarks.audited_script", arguments.recipe, arguments.step_seconds]
    command = list(map(str, [sys.executable, "-m", "pullpush.cli", "run", *options, *run_options, "--", *script]))
    arguments.directory.mkdir(parents=True)
    generator, fault_counts = random.Random(arguments.seed), Counter()
    with (arguments.directory / "launcher.log").open("w") as log, psutil.Popen(command, stderr=log) as launcher:
        try:
            while "round 1/" not in Path(log.name).read_text():
                if launcher.poll() is not None:
                    raise subprocess.CalledProcessError(launcher.returncode, command)
                time.sleep(0.5)
            with Client(arguments.directory / "cluster.toml", timeout_seconds=120) as client:
                if "edit-shards" in arguments.faults:
                    inject_fault("edit-shards", launcher, client, generator)
                deadline = time.monotonic() + arguments.seconds
                while time.monotonic() < deadline and launcher.poll() is None:
                    time.sleep(generator.uniform(0, 2 * arguments.mean_gap_seconds))
                    if arguments.faults:
                        fault = generator.choice(arguments.faults)
                        fault_counts[fault] += inject_fault(fault, launcher, client, generator)
                        print(f"{time.time():.0f} {fault}", file=sys.stderr)
                result = count_verdicts(client)
        finally:
            launcher.terminate()
    logs = arguments.directory.glob("logs/worker-*.log")
    fault_counts["nan-batch"] = sum(path.read_text().count("NaN batch\n") for path in logs)
    print(json.dumps({"recipe": arguments.recipe, "seed": arguments.seed, "faults": fault_counts} | result))


if __name__ == "__main__":
    main()
