"""Prints where the time of a round goes, from what `sync_round workers --trace` and `host_samples` have written.

    python -m benchmarks.timeline DIRECTORY

It reads every HOST.json and HOST.npz below the directory. A machine's activity is that of a worker only if it has one
worker. The hosts' clocks must agree, and times count from the median worker's last step of each round.
"""

import argparse
import collections
import itertools
import json
from pathlib import Path

import numpy as np

from benchmarks.host_samples import COLUMNS

PHASES = {
    "stopped": "Last step",
    "encoded": "Update encoded",
    "delivered": "Upload acknowledged",
    "sealed": "Seal announced",
    "committed": "Commit announced",
    "verified": "Model verified",
    "idle": "Next step",
}
_ACTIVITIES = ("computing", "kernel and network stack", "disk", "transferring", "waiting")
_TRANSFER_KILOBYTES_PER_MILLISECOND = 2
"""Pings and announcements stay far below this rate, and any transfer of a model's slice is far above it."""


class HostSamples:
    """Divides each sampled interval of a machine among `_ACTIVITIES`, in that order of precedence."""

    def __init__(self, path):
        with np.load(path) as data:
            self._increments = dict(zip(COLUMNS, data["increments"][:, 1:].astype(float), strict=True))
            self._times = data["increments"][0].cumsum() / 1000
            self._core_count = int(data["core_count"])

    def sum_column(self, increments, start, end):
        first, last = np.interp([start, end], self._times, np.append(0, increments.cumsum()))
        return last - first

    def count_megabytes(self, start, end):
        return [self.sum_column(self._increments[name], start, end) / 1000 for name in ("received", "sent")]

    def measure_activities(self, start, end):
        """Returns the seconds of each activity. CPU time is the mean over the machine's cores."""
        columns = self._increments
        busy, own = columns["busy"] / self._core_count, columns["own"] / self._core_count
        idle = columns["time"] - busy
        disk = np.clip(columns["disk"], 0, np.maximum(idle, 0))
        has_traffic = columns["received"] + columns["sent"] > _TRANSFER_KILOBYTES_PER_MILLISECOND * columns["time"]
        parts = own, busy - own, disk, (idle - disk) * has_traffic, (idle - disk) * ~has_traffic
        return np.array([self.sum_column(part, start, end) / 1000 for part in parts])


def print_table(header, rows):
    for row in (header, ["---"] + ["--:"] * (len(header) - 1), *rows):
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def get_phase_times(row):
    """Returns the wall-clock end of each phase. With a seal before the acknowledgement, the later one counts."""
    return row["stopped_at"] + np.maximum.accumulate([0.0] + [row[name] for name in list(PHASES)[1:]])


def print_phases(rounds, samples):
    quantiles, activities = [], []
    for rows in rounds:
        times = np.array([get_phase_times(row) for row in rows])
        quantiles.append(np.quantile(times, [0.5, 0.9, 1], axis=0).T - np.median(times[:, 0]))
        clipped = np.minimum(times, np.quantile(times[:, -1], 0.9))
        activities += [
            [samples[row["host"]].measure_activities(*pair) for pair in itertools.pairwise(ends)]
            for row, ends in zip(rows, clipped, strict=True)
            if row["host"] in samples
        ]
    quantiles = np.median(quantiles, axis=0).tolist()
    activities = np.mean(activities, axis=0) if activities else np.full((len(PHASES) - 1, len(_ACTIVITIES)), np.nan)
    cells = [[""] * len(_ACTIVITIES), *activities.tolist()]
    table = [[name, *ends, *parts] for name, ends, parts in zip(PHASES.values(), quantiles, cells, strict=True)]
    table.append(["All phases", "", "", "", *activities.sum(axis=0).tolist()])
    print_table(["Phase, s", "50%", "90%", "last", *_ACTIVITIES], table)


def print_servers(rounds, samples):
    """Prints the other hosts' activity from the first worker's last step until 90% have begun the next round."""
    worker_hosts = {row["host"] for rows in rounds for row in rows}
    times = [np.array([get_phase_times(row) for row in rows]) for rows in rounds]
    intervals = [(np.quantile(ends[:, 0], 0.1), np.quantile(ends[:, -1], 0.9)) for ends in times]
    table = [
        [
            host,
            *np.mean([[*entry.measure_activities(*pair), *entry.count_megabytes(*pair)] for pair in intervals], axis=0),
        ]
        for host, entry in sorted(samples.items())
        if host not in worker_hosts
    ]
    print_table(["Host, s", *_ACTIVITIES, "MB in", "MB out"], table)


def print_last_workers(rounds):
    """Compares the tenth of the workers that end a phase last with the others, to show why they were last."""
    table = []
    for phase in ("delivered", "idle"):
        groups, counts = collections.defaultdict(list), collections.Counter()
        for rows in rounds:
            times = np.array([get_phase_times(row) for row in rows])
            ends = times[:, list(PHASES).index(phase)]
            for row, row_times, is_last in zip(rows, times, ends > np.quantile(ends, 0.9), strict=True):
                groups[bool(is_last)].append([row_times[0] - np.median(times[:, 0]), *np.diff(row_times), row["cpu"]])
                counts[row["site"]] += int(is_last)
        table.append([f"{PHASES[phase]}: first 90%", *np.mean(groups[False], axis=0), ""])
        table.append(["last 10%", *np.mean(groups[True], axis=0), dict(sorted(counts.items()))])
    print_table(["Mean duration, s", *PHASES.values(), "CPU", "Sites of the last"], table)


def print_requests(rounds):
    durations = collections.defaultdict(list)
    for row in itertools.chain(*rounds):
        for route, seconds in row["requests"]:
            durations[route].append(seconds)
    table = [[route, len(values), *np.quantile(values, [0.5, 0.99])] for route, values in sorted(durations.items())]
    print_table(["Request, s", "count", "median", "p99"], table)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    rows_by_round = collections.defaultdict(list)
    for path in directory.rglob("*.json"):
        for row in json.loads(path.read_text()):
            rows_by_round[row["round"]].append(row | {"host": path.stem})
    rounds = [rows for _, rows in sorted(rows_by_round.items())]
    samples = {path.stem: HostSamples(path) for path in directory.rglob("*.npz")}
    print("Mean idle seconds by round:", [round(float(np.mean([row["idle"] for row in rows])), 2) for rows in rounds])
    idle_seconds = [row["idle"] for rows in rounds for row in rows]
    print("A worker's idle seconds, median and p99:", np.quantile(idle_seconds, [0.5, 0.99]).round(2).tolist())
    print("A worker's mean CPU seconds:", np.mean([row["cpu"] for rows in rounds for row in rows]).round(3), "\n")
    print_phases(rounds, samples)
    print_last_workers(rounds)
    print_requests(rounds)
    print_servers(rounds, samples)


if __name__ == "__main__":
    main()
