"""Samples this machine's CPU, network and disk counters, for `benchmarks.timeline`, until it gets SIGTERM.

python -m benchmarks.host_samples OUTPUT_DIRECTORY/HOST.npz --interface eth0 --disk vda
"""

import argparse
import contextlib
import signal
import sys
import time
from pathlib import Path

import numpy as np
import psutil

COLUMNS = ("time", "busy", "own", "disk", "received", "sent")
"""Milliseconds of the wall clock, of all cores' work, of that of the run's processes and of disk work; kilobytes."""
_INTERVAL_SECONDS = 0.025
_SCAN_SAMPLE_COUNT = 400


def find_run_processes():
    """Returns the servers, auditors, workers and etcd members on this machine."""
    names = ("pullpush", "benchmarks.sync_", "etcd")
    processes = psutil.process_iter(["cmdline"])
    return [entry for entry in processes if any(name in " ".join(entry.info["cmdline"] or []) for name in names)]


def read_counters(options, processes, seconds_by_process):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            seconds_by_process[process.pid] = sum(process.cpu_times()[:2])
    cpu = psutil.cpu_times()
    busy_seconds = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq
    network = psutil.net_io_counters(pernic=True)[options.interface]
    disk_milliseconds = int(Path("/sys/block", options.disk, "stat").read_text().split()[9])
    seconds = time.time(), busy_seconds, sum(seconds_by_process.values())
    return *(1000 * value for value in seconds), disk_milliseconds, network.bytes_recv / 1000, network.bytes_sent / 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output", type=Path)
    parser.add_argument("--interface", required=True)
    parser.add_argument("--disk", required=True, help="a name under /sys/block")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    rows, seconds_by_process = [], {}
    try:
        while True:
            processes = find_run_processes()
            for _ in range(_SCAN_SAMPLE_COUNT):
                rows.append(read_counters(options, processes, seconds_by_process))
                time.sleep(_INTERVAL_SECONDS)
    finally:
        increments = np.diff(np.array(rows, np.int64), axis=0, prepend=0)
        np.savez_compressed(options.output, increments=increments.T.copy(), core_count=psutil.cpu_count())


if __name__ == "__main__":
    main()
