"""What the workers report through a TCPStore on the first host, and the checks and figures computed from it."""

import datetime
import statistics
import time

import msgspec
import numpy as np
from torch.distributed import TCPStore

from benchmarks.run_figures import print_figures

TRIMMED_FRACTION = 0.1
_SAMPLE_COUNT = 1024
_TOLERANCES = {"none": 1e-5, "fp16": 1e-2, "8bit": 1e-1}
"""The largest accepted ratio of an average's RMS error to the updates' RMS, by compression."""
_HIVEMIND_TOLERANCE = 0.25
"""A hivemind peer keeps its own values where a stream was reset. This admits about 10% of all values."""


class Contribution(msgspec.Struct):
    step_count: int
    compute_seconds: float
    sample: bytes


class Result(msgspec.Struct):
    finish_time: float
    sample: bytes
    weights: bytes


def connect_store(options, is_server=False):
    timeout = datetime.timedelta(seconds=options.timeout_seconds)
    return TCPStore(options.hosts[0], options.first_port, is_master=is_server, timeout=timeout, wait_for_workers=False)


def wait_for_all_workers(options, store):
    """Starts the clock of round 1 once every worker has called this."""
    if store.add("ready_count", 1) == options.workers:
        start_clock(store)
    store.wait(["start_time"])


def start_clock(store):
    store.set("start_time", str(time.time()))


def sample_values(vector, divisor=1):
    return (vector[np.linspace(0, len(vector) - 1, _SAMPLE_COUNT, dtype=int)] / divisor).tobytes()


def publish_report(store, round_number, index, report):
    store.set(f"{type(report).__name__}/{round_number}/{index}", msgspec.msgpack.encode(report))


def stack_samples(reports):
    return np.array([np.frombuffer(report.sample, np.float32) for report in reports], np.float64)


def compute_errors(options, contributions, results):
    """Returns each result's relative error against an average computed from the contributions' samples."""
    updates = stack_samples(contributions)
    averages = stack_samples(results)
    trimmed_count = int(TRIMMED_FRACTION * len(updates)) if options.system == "flower-trimmed" else 0
    expected = np.sort(updates, axis=0)[trimmed_count : len(updates) - trimmed_count].mean(axis=0)
    return np.sqrt(((averages - expected) ** 2).mean(axis=1) / (updates**2).mean())


class Collector:
    """Checks and prints each round. A round ends when all `result_count` holders of its average have applied it."""

    def __init__(self, options, workload, store, result_count):
        self._options = options
        self._workload = workload
        self._store = store
        self._counts = {Contribution: options.workers, Result: result_count}
        self._rounds = []
        self._created_at = time.time()
        self._is_started = False

    def _get_keys(self, report_type):
        return [f"{report_type.__name__}/{len(self._rounds) + 1}/{index}" for index in range(self._counts[report_type])]

    def _pop_reports(self, report_type):
        keys = self._get_keys(report_type)
        reports = [msgspec.msgpack.decode(value, type=report_type) for value in self._store.multi_get(keys)]
        for key in keys:
            self._store.delete_key(key)
        return reports

    def collect_rounds(self):
        """Returns the run's outcome, or None while it is in progress."""
        if not self._is_started and self._store.check(["start_time"]):
            self._is_started = True
            print(f"startup_seconds {time.time() - self._created_at:.3g}", flush=True)
        while self._store.check(self._get_keys(Contribution) + self._get_keys(Result)):
            contributions = self._pop_reports(Contribution)
            results = self._pop_reports(Result)
            wall_seconds = max(result.finish_time for result in results) - float(self._store.get("start_time"))
            previous_wall_seconds = self._rounds[-1]["wall_seconds"] if self._rounds else 0
            errors = compute_errors(self._options, contributions, results)
            is_wrong = np.isnan(errors) | (errors > _TOLERANCES[self._options.compression])
            figures = {
                "round": len(self._rounds) + 1,
                "seconds": wall_seconds - previous_wall_seconds,
                "wall_seconds": wall_seconds,
                "steps_mean": statistics.fmean(contribution.step_count for contribution in contributions),
                "compute_seconds_mean": statistics.fmean(
                    contribution.compute_seconds for contribution in contributions
                ),
                "error": np.sqrt(np.mean(errors**2)),
                "wrong_averages": int(np.count_nonzero(is_wrong)),
            }
            if self._options.train:
                figures["accuracy"] = self._workload.compute_accuracy(np.frombuffer(results[0].weights, np.float32))
            print(*(f"{name} {value:.5g}" for name, value in figures.items()), flush=True)
            is_tolerated = self._options.system == "hivemind" and figures["error"] <= _HIVEMIND_TOLERANCE
            if figures["wrong_averages"] and not is_tolerated:
                return f"round {figures['round']} has {figures['wrong_averages']} wrong averages"
            self._rounds.append(figures)
            if figures.get("accuracy", 0) >= self._options.target_accuracy:
                return "finished"
        return "finished" if len(self._rounds) == self._options.round_count else None

    def print_summary(self):
        """Prints the figures of the completed rounds after the warm-up."""
        options = self._options
        rounds = self._rounds[self._options.warmup_rounds :]
        figures = {"system": options.system, "compression": options.compression, "workers": options.workers}
        if options.system in ("gloo", "torchft"):
            figures["collective"] = options.collective
        figures["rounds"] = len(rounds)
        if rounds:
            seconds = [round_figures["seconds"] for round_figures in rounds]
            step_count = sum(round_figures["steps_mean"] for round_figures in rounds)
            figures |= {
                "round_seconds": [round(duration, 2) for duration in seconds[:30]],
                "round_seconds_median": statistics.median(seconds),
                "rounds_per_hour": 3600 * len(rounds) / sum(seconds),
                "steps_mean": step_count / len(rounds),
                "committed_steps_per_second": options.workers * step_count / sum(seconds),
                "wrong_averages": sum(round_figures["wrong_averages"] for round_figures in rounds),
                "utilization": sum(round_figures["compute_seconds_mean"] for round_figures in rounds) / sum(seconds),
            }
        print_figures(figures)
