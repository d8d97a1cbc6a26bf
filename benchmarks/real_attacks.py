"""Runs the demo's attackers against real auditors, and prints one line of JSON per attack.

python -m benchmarks.real_attacks DIRECTORY none shift backdoor -- --workers 20 --rounds 100 --local-steps 50 --seed 70

The options after `--` go to `pullpush demo`. The attack `none` is the fault-free run, with the same auditors.
evasive_attackers.py has the syntax of late and evasive attacks, such as `shift+intermittent@30`.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
from pathlib import Path

import safetensors.torch
import torch

from benchmarks.evasive_attackers import ATTACK_VARIABLE, FORGED_OFFSETS, parse_attack
from pullpush.demo.attacker import add_trigger
from pullpush.demo.tasks import Task, create_task


def measure_backdoor_success(model: torch.nn.Module, task: Task) -> float:
    """Returns the part of the held-out samples of other classes that the trigger sends to class 0."""
    inputs, labels = task.held_out
    with torch.no_grad():
        return (model.eval()(add_trigger(inputs[labels != 0])).argmax(1) == 0).float().mean().item()


def load_demo_model(directory: Path) -> tuple[torch.nn.Module, Task]:
    options = json.loads((directory / "launch.json").read_text())["options"]
    fleet = {"worker_count": options["--workers"], "site_count": options["--sites"], "seed": options["--seed"]}
    task = create_task(options["--task"], **fleet)
    model = task.create_model()
    model.load_state_dict(safetensors.torch.load_file(directory / "model.safetensors"))
    return model, task


def run_attack(directory: Path, attack: str, demo_options: list[str]) -> dict:
    name = parse_attack(attack).name.replace(FORGED_OFFSETS, "forged-state")
    options = ["--auditors", "2"] if attack == "none" else ["--byzantine", "0.1", "--attack", name]
    options += ["--set", "run.takeover_seconds=10", "--no-etcd", "--json", "--output-directory", str(directory)]
    with directory.with_suffix(".log").open("w") as log:
        command = [sys.executable, "-m", "benchmarks.evasive_attackers", "demo", *options, *demo_options]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, env=os.environ | {ATTACK_VARIABLE: attack})
    if not (output := result.stdout):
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
        "backdoor_success": measure_backdoor_success(*load_demo_model(directory)),
        "median_verdict_delay_rounds": statistics.median(delays or [0]),
        "failed_audits": [event for event in events if event[2] != "passed"],
    }


def main() -> None:
    separator = [*sys.argv, "--"].index("--")
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("attacks", nargs="+")
    arguments = parser.parse_args(sys.argv[1:separator])
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for attack in arguments.attacks:
        result = run_attack(arguments.directory / attack, attack, sys.argv[separator + 1 :])
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
