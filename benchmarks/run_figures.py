"""Computes and prints the figures that the benchmarks report for a run."""

import json
import re
import statistics
import time
from pathlib import Path

import psutil

import pullpush
from pullpush.inspection.run_statistics import RunStatistics


def _compute_steps_by_site(members, worker_sites):
    steps_by_site = {}
    for site in dict.fromkeys(worker_sites):
        step_counts = [member.steps for member in members if worker_sites[member.worker] == site]
        steps_by_site[site] = round(statistics.mean(step_counts)) if step_counts else 0
    return steps_by_site


def summarize_run(config, first_round):
    """Waits for the run to end, and returns its figures for the rounds after `first_round`."""
    with pullpush.Client(config.path, timeout_seconds=120) as client:
        for _ in client.follow_commits():
            pass
        while client.get_status().state != "finished":
            time.sleep(0.1)
        records = client.get_records(first_round)
        timings = [timing for timing in client.get_timings() if timing.round > first_round]
    run_summary = RunStatistics(records, timings, config.worker_sites)
    sealed = [member for record in run_summary.rounds for member in record.sealed if member.trust]
    phases = ("collect_seconds", "weigh_seconds", "reduce_seconds", "commit_seconds")
    return {
        "workers": config.worker_count,
        "aggregators": len(config.get_servers("aggregator")),
        "quorum": config.quorum,
        "rounds": len(run_summary.rounds),
        "round_seconds": [round(seconds, 2) for seconds in run_summary.round_seconds[:100]],
        "round_seconds_median": statistics.median(run_summary.round_seconds),
        **{phase: statistics.median(getattr(timing, phase) for timing in timings) for phase in phases},
        "steps_mean": statistics.mean(member.steps for member in sealed),
        "committed_steps_per_second": sum(member.steps for member in sealed) / sum(run_summary.round_seconds),
        "discarded_seconds": run_summary.machine_seconds["discarded"],
        "acceptance": {site: round(totals["acceptance"], 3) for site, totals in run_summary.site_totals.items()},
        "steps_by_site": _compute_steps_by_site(sealed, config.worker_sites),
        "site_megabytes_max": max(max(timing.site_bytes.values()) for timing in timings) / 1e6,
        "utilization": run_summary.utilization,
        "sync_seconds": [timing.sync_seconds and round(timing.sync_seconds, 2) for timing in timings[:100]],
        "sync_seconds_median": run_summary.get_sync_seconds(0.5),
        "sync_seconds_p99": run_summary.get_sync_seconds(0.99),
    }


def print_figures(figures):
    for name, value in figures.items():
        print(name, f"{value:.4g}" if isinstance(value, float) else json.dumps(value))


def read_peak_megabytes(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 // 10**6


def measure_servers(config):
    """Returns the CPU seconds and the peak resident megabytes of each of the run's servers on this machine."""
    usage = {}
    for process in psutil.process_iter(["cmdline"]):
        arguments = process.info["cmdline"] or []
        if arguments[-3:-1] != ["pullpush.server", str(config.path)]:
            continue
        server_name = arguments[-1]
        cpu_times = process.cpu_times()
        usage[server_name] = round(cpu_times.user + cpu_times.system, 1), read_peak_megabytes(process.pid)
    return {"server_cpu_seconds_and_peak_megabytes": usage}
