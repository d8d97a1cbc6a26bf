"""The long fault suite: `python -m benchmarks.faults`. Needs Linux with user namespaces, iproute2 and etcd.

Each seed is one run in network namespaces of its own. Prints the violations and the time that each kind of fault added.
"""

import functools
import json
import math
import random
import re
import shutil
import subprocess
import sys
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import typer

from harness.faults.catalog import ADDED_WORKERS, HOSTILE_PREFIX, KINDS, RELAY_PREFIX, can_combine
from harness.faults.checker import find_violations
from harness.faults.cluster import UNEQUAL_SHARD_SIZES, FaultCluster, StallError, set_benchmark_environment
from harness.faults.cluster_processes import SITES
from harness.faults.ending import finish_run_under_power_loss, revoke_worker_before_fault
from harness.faults.history import Answered, Crashed, Fault
from harness.faults.injector import OVERLAP_PREFIX, inject_fault, inject_overlapping_faults
from harness.faults.marks import COORDINATE_WISE_RULES
from harness.faults.network import NAMESPACE_COMMAND, Network
from harness.faults.round_times import format_distributions, get_added_seconds

HOSTILE_FAULTS_PER_SEED = 3
LONG_FAULT_PROBABILITY = 0.1
LONG_FAULT_SECONDS = 17
"""Beyond the timeouts of TCP and of the WebSockets, and more than one snapshot interval."""


def _choose_group(generator, first_name, names):
    """Returns `first_name` and three faults that can overlap with it. One of them is from `names`, if any can be."""
    group = [first_name]
    for pool in (names, KINDS, KINDS):
        allowed = [name for name, kind in KINDS.items() if kind.can_overlap and name not in group]
        allowed = [name for name in allowed if all(can_combine(KINDS[name], KINDS[other]) for other in group)]
        group.append(generator.choice([name for name in allowed if name in pool] or allowed))
    return [first_name, *generator.sample(group[1:], 3)]


def plan_faults(seed, pattern, overlap_probability, fault_count, rule, has_relay=False):
    """Returns groups of kinds. Consecutive seeds continue one cycle through all kinds, so that each gets its share."""
    generator = random.Random(seed)
    hostile_names = [] if pattern else [name for name in KINDS if name.startswith(HOSTILE_PREFIX)]
    names = [name for name in KINDS if re.search(pattern, name) and name not in hostile_names]
    names = [name for name in names if has_relay or not name.startswith(RELAY_PREFIX)]
    if rule in COORDINATE_WISE_RULES:  # They filter no worker, so the quorum holds.
        names = [name for name in names if name != "scaled updates at the quorum"]
    random.Random(0).shuffle(names)
    groups = []
    index = seed * (fault_count // 2)
    while (remaining_count := fault_count - sum(map(len, groups))) > 0:
        if remaining_count > 3 and generator.random() < overlap_probability:
            groups.append(_choose_group(generator, generator.choice(names), names))
        else:
            index += 1
            groups.append([names[index % len(names)]])
    groups = generator.sample(groups, len(groups))
    if hostile_names:
        for index in range(seed * HOSTILE_FAULTS_PER_SEED, (seed + 1) * HOSTILE_FAULTS_PER_SEED):
            groups.append([hostile_names[index % len(hostile_names)]])
    return groups


def run_seed(directory, seed, plan, **cluster_options):
    """Writes result.json. The directory keeps the logs and histories, and the disks only if there was a violation."""
    generator = random.Random(seed)
    network = Network(SITES)
    added_worker_count = len(SITES) * sum(group.count(ADDED_WORKERS) for group in plan)
    with FaultCluster(directory, network=network, added_worker_count=added_worker_count, **cluster_options) as cluster:
        group = ["start"]
        try:
            cluster.start_all()
            for group in plan:
                print(f"{time.time():.3f} round {cluster.head_round}: {group}", flush=True)
                if len(group) == 1:
                    extra_seconds = LONG_FAULT_SECONDS if generator.random() < LONG_FAULT_PROBABILITY else 0
                    inject_fault(cluster, generator, group[0], extra_seconds)
                else:
                    inject_overlapping_faults(cluster, generator, group)
            group = ["end"]
            cluster.wait_for_repairs()
            cluster.wait_for_readers()
            revoke_worker_before_fault(cluster, generator)
            finish_run_under_power_loss(cluster, generator)
        except StallError as error:
            cluster.recorder.record(Crashed(error=f"{group}: {error}"))
        except Exception:  # The history up to a failure of the harness is still checked.
            cluster.recorder.record(Crashed(error=f"{group}: {traceback.format_exc()}"))
        evidence = cluster.collect_evidence()
    network.close()
    result = {
        "violations": find_violations(evidence),
        "fault_count": len(evidence.events[Fault]),
        "round_count": evidence.head_round,
        "outcomes": Counter(event.reason or "included" for event in evidence.events[Answered]),
        "added": [(fault.kind, seconds) for fault, seconds in get_added_seconds(evidence)],
    }
    if not result["violations"]:
        for name in ("data", "backups", "diverged"):
            shutil.rmtree(directory / name, ignore_errors=True)
    (directory / "result.json").write_text(json.dumps(result))


def run_in_namespace(output_directory, seed):
    """Repeats this command for one seed in a new network namespace, and returns its result."""
    directory = output_directory / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    command = [*NAMESPACE_COMMAND, sys.executable, "-m", "benchmarks.faults", *sys.argv[1:], f"--seed={seed}"]
    with directory.with_suffix(".log").open("w") as log:
        subprocess.run(command, stdout=log, stderr=log, check=False)
    path = directory / "result.json"
    result = json.loads(path.read_text()) if path.exists() else {"violations": {"harness": [f"see {log.name}"]}}
    print(f"seed {seed}: {result.get('fault_count', 0)} faults", flush=True)
    for name, messages in result["violations"].items():
        print(f"  {name}: {len(messages)} violations", *messages[:3], sep="\n    ", flush=True)
    return result


def main(
    fault_count: int = 1000,
    first_seed: int = 0,
    faults_per_seed: int = 40,
    job_count: int = 4,
    kind: str = typer.Option("", help="Only kinds of fault whose name matches this regular expression."),
    overlap_probability: float = typer.Option(0.25, help="That the next four faults are injected together."),
    parameter_count: int = typer.Option(1_200_000, help="The default gives each site a slice of three segments."),
    replica_count: int = typer.Option(3, help="Also the number of etcd members."),
    aggregator_count: int = 4,
    unequal_shards: bool = typer.Option(False, help="Shard sizes from 1 to 40, so that the shard cap applies."),
    rule: str = "spectral",
    download_bits: int = typer.Option(8, help="8 or 3. At 3, the weights in an aggregate are not checked."),
    relay: bool = typer.Option(False, help="Workers share their downloads, and some are hostile relays."),
    default_settings: bool = typer.Option(False, help="The default outer step and drift gain, not a large run's."),
    local_steps: int = typer.Option(10, help="The default settings have an outer momentum from 21 on."),
    retention: bool = typer.Option(False, help="The replicas delete the rounds that an archive has verified."),
    output_directory: Path = Path("runs/faults"),
    seed: int | None = typer.Option(None, hidden=True),
):
    if seed is not None:
        plan = plan_faults(seed, kind, overlap_probability, faults_per_seed, rule, relay)
        directory = output_directory.absolute() / f"seed-{seed}"
        options = {"replica_count": replica_count, "aggregator_count": aggregator_count, "rule": rule}
        options |= {
            "use_default_settings": default_settings,
            "local_steps": local_steps,
            "download_bits": download_bits,
            "has_retention": retention,
            "relay": relay or None,
        }
        sizes = UNEQUAL_SHARD_SIZES if unequal_shards else ()
        return run_seed(directory, seed, plan, parameter_count=parameter_count, shard_sizes=sizes, **options)
    set_benchmark_environment()
    output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(job_count) as pool:
        seeds = range(first_seed, first_seed + math.ceil(fault_count / faults_per_seed))
        results = list(pool.map(functools.partial(run_in_namespace, output_directory), seeds))
    raise typer.Exit(1 if print_totals(results) else 0)


def print_totals(results):
    """Returns the number of violations."""
    added = defaultdict(list)
    totals = Counter()
    outcomes = Counter()
    for result in results:
        for name, seconds in result.get("added", []):
            if not name.startswith(OVERLAP_PREFIX) and KINDS[name].blocks is None:
                added[name].append(seconds)
        totals.update(faults=result.get("fault_count", 0), rounds=result.get("round_count", 0))
        totals.update(violations=sum(map(len, result["violations"].values())))
        outcomes.update(result.get("outcomes", {}))
    print("Time added to one round by single faults that the run must survive:", format_distributions(added), sep="\n")
    print(f"updates: {dict(outcomes)}")
    print(", ".join(f"{count} {name}" for name, count in totals.items()))
    return totals["violations"]


if __name__ == "__main__":
    typer.run(main)
