"""Runs the demo's attackers against real auditors, and prints one line of JSON per attack.

python -m benchmarks.real_attacks DIRECTORY none shift backdoor -- --workers 20 --rounds 100 --local-steps 50 --seed 70

The options after `--` go to `pullpush demo`. The attack `none` is the fault-free run, with the same auditors.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import safetensors.torch
import torch

from pullpush.demo.attacker import add_trigger
from pullpush.demo.tasks import create_task


def measure_backdoor_success(directory: Path) -> float:
    """Returns the part of the held-out samples of other classes that the trigger sends to class 0."""
    options = json.loads((directory / "launch.json").read_text())["options"]
    fleet = {"worker_count": options["--workers"], "site_count": options["--sites"], "seed": options["--seed"]}
    task = create_task(options["--task"], **fleet)
    model, (inputs, labels) = task.create_model().eval(), task.held_out
    model.load_state_dict(safetensors.torch.load_file(directory / "model.safetensors"))
    with torch.no_grad():
        return (model(add_trigger(inputs[labels != 0])).argmax(1) == 0).float().mean().item()


def run_attack(directory: Path, attack: str, demo_options: list[str]) -> dict:
    options = ["--auditors", "2"] if attack == "none" else ["--byzantine", "0.1", "--attack", attack]
    options += ["--set", "run.takeover_seconds=10", "--no-etcd", "--json", "--output-directory", str(directory)]
    with directory.with_suffix(".log").open("w") as log:
        command = [sys.executable, "-m", "pullpush.cli", "demo", *options, *demo_options]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=log)
    if not result.stdout:
        return {"attack": attack, "exit_code": result.returncode}
    summary = json.loads(result.stdout)
    lines = map(json.loads, (directory / "rounds.jsonl").read_text().splitlines())
    events = [(line["round"], event["worker"], event["verdict"]) for line in lines for event in line["audits"]]
    shutil.rmtree(directory / "data")
    fields = "accuracy", "attackers", "convicted_workers", "audit_verdicts", "wall_seconds"
    return {
        "attack": attack,
        "exit_code": result.returncode,
        **{field: summary[field] for field in fields},
        "backdoor_success": measure_backdoor_success(directory),
        "failed_audits": [event for event in events if event[2] not in ("passed", "repeat")],
    }


def main() -> None:
    separator = [*sys.argv, "--"].index("--")
    directory, *attacks = sys.argv[1:separator]
    Path(directory).mkdir(parents=True, exist_ok=True)
    for attack in attacks:
        print(json.dumps(run_attack(Path(directory, attack), attack, sys.argv[separator + 1 :])), flush=True)


if __name__ == "__main__":
    main()
