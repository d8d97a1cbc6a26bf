"""Times `pullpush status`, start-up included, while parts of a local cluster are silent.

    python -m benchmarks.status_time [--round-seconds 13] [--repeats 3]

A process is silenced with SIGSTOP just after a commit, which is the worst moment for noticing a pause. Like one
behind a cut link, it neither answers nor closes its connections.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from harness.clusters import start_array_cluster
from pullpush.client import Client
from pullpush.config import RunSettings
from pullpush.launcher.processes import stop_processes
from pullpush.launcher.topology import create_worker_processes

WORKER_CODE = """
import sys, time, numpy as np, pullpush
with pullpush.ArrayWorker({"weight": np.zeros(300, np.float32)}) as worker:
    while worker.begin_round():
        step_count = 0
        while not worker.is_round_over(step_count):
            time.sleep(float(sys.argv[1]) / 100)
            step_count += 1
        worker.parameters += 1
        worker.finish_round(step_count, 1.0)
"""
WORKER_COUNT = 8
SITE_COUNT = 4


def list_faults(config):
    """Returns, by fault, the processes to silence and the text that names the cause of the pause, if there is one."""

    def list_site(*sites):
        workers = [f"worker-{index}" for index, site in enumerate(config.worker_sites) if site in sites]
        return workers + [server.name for server in config.servers.values() if server.site in sites]

    return {
        "none": ([], None),
        "one site": (list_site("a"), None),
        "two sites, with the quorum of workers": (list_site("c", "d"), "site d has 0 of"),
        "two replicas": (["replica-0", "replica-1"], "replica-1"),
        "all aggregators": ([server.name for server in config.get_servers("aggregator")], "no aggregator"),
        "two sites, with the majority of etcd": (list_site("a", "b"), "no coordinator leads"),
        "all servers": (list(config.servers), "no coordinator leads"),
    }


def time_status(path):
    started_at = time.monotonic()
    output = subprocess.check_output([sys.executable, "-m", "pullpush.cli", "status", path, "--json"])
    return json.loads(output), round(time.monotonic() - started_at, 2)


def measure_fault(path, cause):
    """Returns the duration of each `status`, and the time until one has named `cause`."""
    started_at = time.monotonic()
    durations = []
    while time.monotonic() < started_at + 60:
        status, seconds = time_status(path)
        durations.append(seconds)
        if cause is None and len(durations) == 3:
            break
        if cause and status["state"] in ("paused", "no-leader") and cause in status["reason"]:
            return {"status_seconds": durations, "cause_seconds": round(time.monotonic() - started_at, 1)}
    return {"status_seconds": durations, "cause_seconds": None}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--round-seconds", type=float, default=13)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    run = RunSettings(rounds=10_000, local_steps=100)
    tensors = {"weight": np.zeros(300, np.float32)}
    options = {"worker_count": WORKER_COUNT, "site_count": SITE_COUNT, "use_etcd": True}
    with (
        tempfile.TemporaryDirectory() as directory,
        start_array_cluster(Path(directory), tensors, run, **options) as cluster,
        Client(cluster.config.path) as client,
    ):
        command = [sys.executable, "-c", WORKER_CODE, str(arguments.round_seconds)]
        workers = create_worker_processes(cluster.config, range(WORKER_COUNT), command, cluster.log_directory)
        processes = cluster.processes | {worker.name: worker for worker in workers}
        try:
            for worker in workers:
                worker.start()
            for fault, (names, cause) in list(list_faults(cluster.config).items()) * arguments.repeats:
                for record in client.follow_commits(client.get_head().round + 1):
                    if len(record.sealed) == WORKER_COUNT:
                        break
                for name in names:
                    processes[name].send_signal(signal.SIGSTOP)
                print(json.dumps({"fault": fault} | measure_fault(cluster.config.path, cause)), flush=True)
                for name in names:
                    processes[name].send_signal(signal.SIGCONT)
        finally:
            stop_processes(workers)


if __name__ == "__main__":
    main()
