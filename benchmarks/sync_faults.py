"""Freezes hosts of a `benchmarks.sync_round` run at the peak of a round's traffic.

Run it on every host, with the same faults and the ids of the host's `pullpush server` or `sync_round workers`:

    python -m benchmarks.sync_faults run/cluster.toml 4:aggregator:upload 8:leader:download --host HOST --pids PID

A frozen process keeps its connections open, so only timeouts reveal the loss. `sync_round report` prints each round's
duration, from which the time that a loss adds can be read.
"""

import argparse
import contextlib
import time
from pathlib import Path
from typing import NamedTuple

import psutil

import pullpush
from pullpush.config import Config

_POLL_SECONDS = 0.04
_UPLOAD_PEAK_FRACTION = 0.1
"""The fraction of the workers that have delivered when the upload counts as at its peak."""


class Fault(NamedTuple):
    """`target` is the last "aggregator" host, the "leader" host or its whole "site". `phase` is upload or download."""

    round: int
    target: str
    phase: str


def parse_fault(text):
    round_number, target, phase = text.split(":")
    if target not in ("aggregator", "leader", "site") or phase not in ("upload", "download"):
        raise argparse.ArgumentTypeError(f"{text}: use ROUND:aggregator|leader|site:upload|download")
    return Fault(int(round_number), target, phase)


def list_target_hosts(config, target, leader_name):
    leader = config.servers[leader_name]
    if target == "aggregator":
        return [config.get_servers("aggregator")[-1].host]
    if target == "leader":
        return [leader.host]
    return [entry.host for entry in (*config.document.servers, *config.document.workers) if entry.site == leader.site]


def wait_for_status(client, predicate, poll_seconds):
    while True:
        with contextlib.suppress(pullpush.UnavailableError):
            status = client.get_status()
            if status.head and predicate(status):
                return status
        time.sleep(poll_seconds)


def freeze_processes(pids, seconds):
    roots = [psutil.Process(pid) for pid in pids]
    processes = [process for root in roots for process in (root, *root.children(recursive=True))]
    for process in processes:
        process.suspend()
    time.sleep(seconds)
    for process in processes:
        process.resume()


def inject_fault(options, config, client, fault):
    def is_at_peak(status):
        is_uploading = status.contribution_count >= _UPLOAD_PEAK_FRACTION * status.worker_count
        is_sealed = status.state == "committing" or status.head.round >= fault.round
        return is_sealed or (fault.phase == "upload" and is_uploading)

    status = wait_for_status(client, lambda status: status.head.round >= fault.round - 1, 1.0)
    if options.host in list_target_hosts(config, fault.target, status.leader):
        status = wait_for_status(client, is_at_peak, _POLL_SECONDS)
        print(f"{fault}: froze after round {status.head.round}, {status.state}: {status.reason}", flush=True)
        freeze_processes(options.pids, options.seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("faults", nargs="+", type=parse_fault, metavar="ROUND:TARGET:PHASE")
    parser.add_argument("--host", required=True, help="this host's name in the cluster file")
    parser.add_argument("--pids", nargs="+", type=int, required=True, help="frozen with their descendants")
    parser.add_argument("--seconds", type=float, default=9.0, help="how long a host stays frozen")
    options = parser.parse_args()
    config = Config.load(options.cluster_file)
    with pullpush.Client(options.cluster_file, timeout_seconds=0) as client:
        for fault in options.faults:
            inject_fault(options, config, client, fault)


if __name__ == "__main__":
    main()
