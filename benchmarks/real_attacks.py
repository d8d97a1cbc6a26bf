"""Runs the demo's attackers against real auditors, and prints one line of JSON per attack.

python -m benchmarks.real_attacks DIRECTORY none shift backdoor -- --workers 20 --rounds 100 --local-steps 50 --seed 70

The options after `--` go to `pullpush demo`. The attack `none` is the fault-free run, with the same auditors.
evasive_attackers.py has the syntax of late and evasive attacks, such as `shift+intermittent@30`.
The demo's workers share few cores, so its auditors replay far more rounds than a fleet's would. --duty-cycle lets
them run for only that part of the time.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

import psutil
import safetensors.torch
import torch

from benchmarks.evasive_attackers import ATTACK_VARIABLE, FORGED_OFFSETS, parse_attack
from benchmarks.honest_audits import find_child
from pullpush.config import Config
from pullpush.demo.attacker import add_trigger
from pullpush.demo.tasks import create_task

_PERIOD_SECONDS = 1.5


def measure_backdoor_success(directory: Path) -> float:
    """Returns the part of the held-out samples of other classes that the trigger sends to class 0."""
    options = json.loads((directory / "launch.json").read_text())["options"]
    fleet = {"worker_count": options["--workers"], "site_count": options["--sites"], "seed": options["--seed"]}
    task = create_task(options["--task"], **fleet)
    model, (inputs, labels) = task.create_model().eval(), task.held_out
    model.load_state_dict(safetensors.torch.load_file(directory / "model.safetensors"))
    with torch.no_grad():
        return (model(add_trigger(inputs[labels != 0])).argmax(1) == 0).float().mean().item()


def throttle_auditors(launcher: psutil.Popen, directory: Path, duty_cycle: float) -> None:
    """Pauses the auditors for a part of every period, from round 1 until the launcher exits."""
    while "round 1/" not in directory.with_suffix(".log").read_text() and launcher.poll() is None:
        time.sleep(0.1)
    while launcher.poll() is None:
        processes = []
        for name in Config.load(directory / "cluster.toml").auditors:
            with contextlib.suppress(psutil.NoSuchProcess):
                if auditor := find_child(launcher, name):
                    processes += [auditor, *auditor.children(recursive=True)]
        for number, fraction in ((signal.SIGSTOP, 1 - duty_cycle), (signal.SIGCONT, duty_cycle)):
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
            time.sleep(fraction * _PERIOD_SECONDS)


def run_attack(directory: Path, attack: str, demo_options: list[str], duty_cycle: float) -> dict:
    name = parse_attack(attack).name.replace(FORGED_OFFSETS, "forged-state")
    options = ["--auditors", "2"] if attack == "none" else ["--byzantine", "0.1", "--attack", name]
    options += ["--set", "run.takeover_seconds=10", "--no-etcd", "--json", "--output-directory", str(directory)]
    with directory.with_suffix(".log").open("w") as log:
        command = [sys.executable, "-m", "benchmarks.evasive_attackers", "demo", *options, *demo_options]
        with psutil.Popen(
            command, stdout=subprocess.PIPE, stderr=log, env=os.environ | {ATTACK_VARIABLE: attack}
        ) as result:
            if duty_cycle < 1:
                throttle_auditors(result, directory, duty_cycle)
            output, _ = result.communicate()
    if not output:
        return {"attack": attack, "exit_code": result.returncode}
    summary = json.loads(output)
    lines = map(json.loads, (directory / "rounds.jsonl").read_text().splitlines())
    events = [
        (line["round"], event["worker"], event["verdict"], event.get("rounds", []))
        for line in lines
        for event in line["audits"]
    ]
    delays = [number - rounds[-1] for number, _, verdict, rounds in events if verdict == "passed"]
    shutil.rmtree(directory / "data")
    fields = "accuracy", "attackers", "convicted_workers", "audit_verdicts", "wall_seconds"
    return {
        "attack": attack,
        "exit_code": result.returncode,
        **{field: summary[field] for field in fields},
        "backdoor_success": measure_backdoor_success(directory),
        "median_verdict_delay_rounds": statistics.median(delays or [0]),
        "failed_audits": [event for event in events if event[2] != "passed"],
    }


def main() -> None:
    separator = [*sys.argv, "--"].index("--")
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("attacks", nargs="+")
    parser.add_argument("--duty-cycle", type=float, default=1.0)
    arguments = parser.parse_args(sys.argv[1:separator])
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for attack in arguments.attacks:
        result = run_attack(arguments.directory / attack, attack, sys.argv[separator + 1 :], arguments.duty_cycle)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
