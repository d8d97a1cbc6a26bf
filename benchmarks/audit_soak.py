"""Audits honest workers while they, their auditors and the servers fail, and counts the verdicts.

Usage: python -m benchmarks.audit_soak DIRECTORY SCENARIO AUDIT_COUNT. The scenarios are those of audited_script.py.
"""

import contextlib
import json
import os
import random
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from harness.audited_runs import AUDITED_SETTINGS, AuditedRun
from harness.audited_script import create_model
from harness.torch_training import save_module
from pullpush import Client
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster

BEHAVIOR = {"step_seconds": 0.01, "pause_rate": 0.01, "pause_seconds": 0.8, "divergence_rate": 0.002}
RUN = RunSettings(rounds=20_000, local_steps=8, min_local_steps=2, quorum=3, deadline_seconds=0.3)
FAULT_WEIGHTS = {"kill worker": 8, "pause worker": 4, "kill leader": 1, "kill server": 1, "kill auditor": 0.5}
FAULT_INTERVAL_SECONDS = 2


def inject_fault(run: AuditedRun, fault: str) -> None:
    kind = "auditor" if fault == "kill auditor" else "worker"
    process = random.choice([process for name, process in run.processes.items() if name.startswith(kind)])
    if fault in ("kill worker", "kill auditor"):
        process.kill()
    elif fault == "pause worker":
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, signal.SIGSTOP)
            time.sleep(random.uniform(0.2, 2))
            os.kill(process.pid, signal.SIGCONT)
    else:
        servers = (*run.config.get_servers("aggregator"), *run.config.get_servers("replica"))
        name = run.client.get_status().leader if fault == "kill leader" else random.choice(servers).name
        run.cluster.processes[name].kill()
        run.cluster.start()


def main(directory: Path, scenario: str, audit_count: int) -> None:
    options = {"worker_count": 5, "site_count": 2, "auditor_count": 2, "use_etcd": True}
    faults: Counter[str] = Counter()
    with LocalCluster.create(directory, RUN, algorithm=AUDITED_SETTINGS, **options) as cluster:  # type: ignore[arg-type]
        save_module(cluster.config.initial_model_path, create_model())
        cluster.start()
        client = Client(cluster.config.path)
        with client, contextlib.closing(AuditedRun(cluster, client, scenario, {"all": BEHAVIOR})) as run:
            run.wait_until(lambda: run.events)
            while len(run.events) < audit_count and not run.count_verdicts()["convicted"]:
                deadline = time.monotonic() + random.expovariate(1 / FAULT_INTERVAL_SECONDS)
                run.wait_until(lambda: time.monotonic() > deadline)  # noqa: B023 - called at once
                (fault,) = random.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
                inject_fault(run, fault)
                faults[fault] += 1
                summary = {"rounds": len(run.records) - 1, "verdicts": run.count_verdicts(), "faults": faults}
                (directory / "summary.json").write_text(json.dumps(summary))
    print(json.dumps(summary), *(event for event in run.events if event.verdict != "passed"), sep="\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
