"""The model and the workers of `benchmarks.sync_round`, whose local steps are a delay and whose updates are noise."""

import contextlib
import functools
import gc
import json
import multiprocessing
import os
import queue
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import numpy as np

from benchmarks.run_figures import read_peak_megabytes
from pullpush.demo.stragglers import get_relative_slowdown
from pullpush.launcher.topology import get_worker_niceness
from pullpush.protocol.layout import TensorSpec
from pullpush.transport.client import Transport
from pullpush.worker.array_worker import ArrayWorker

_SLOW_SITE_FACTOR = 3
_POLL_INTERVAL_SECONDS = 0.025


class RoundMeter:
    """Measures each interval from a worker's last step of a round to its first step of the next."""

    def __init__(self):
        self.rows = []
        self._stop = None
        self._other_thread_seconds = 0.0
        self._requests = []

    def time_requests(self):
        """Adds the route and duration of each completed request of this process to the rows."""
        send_request = Transport.request

        @contextlib.asynccontextmanager
        async def send_timed_request(transport, server, path, *arguments, **options):
            started_at = time.monotonic()
            async with send_request(transport, server, path, *arguments, **options) as response:
                yield response
            self._requests.append((path.strip("/").split("/")[0], round(time.monotonic() - started_at, 4)))

        Transport.request = send_timed_request

    def record_stop(self):
        self._stop = time.monotonic(), time.thread_time()

    def record_start(self, round_number, milestones):
        """The CPU time includes that of the other threads in the whole round, so no background work is hidden.

        With OMP_NUM_THREADS above 1, those include torch's threads during the steps.
        """
        other_thread_seconds = time.process_time() - time.thread_time()
        if self._stop:
            stopped_at, thread_seconds = self._stop
            cpu_seconds = time.thread_time() - thread_seconds + other_thread_seconds - self._other_thread_seconds
            phases = {name: reached_at - stopped_at for name, reached_at in milestones.items()}
            idle_seconds = time.monotonic() - stopped_at
            row = {"round": round_number - 1, "idle": idle_seconds, "cpu": cpu_seconds, "requests": self._requests}
            self.rows.append(row | phases | {"stopped_at": time.time() - idle_seconds})
            self._requests = []
        self._other_thread_seconds = other_thread_seconds


def _import_resnet():
    from benchmarks import sync_resnet  # Hosts without --resnet need no torch.

    return sync_resnet


def create_tensors(options):
    """Returns a ResNet-50, or parameters in tensors of unequal sizes and 0.2% as many buffer values."""
    if options.resnet:
        return _import_resnet().create_tensors()
    generator = np.random.default_rng(0)
    shares = generator.dirichlet(np.full(options.tensors, 0.3))
    sizes = np.maximum((shares * options.parameters).astype(int), 1)
    tensors = {f"weight{index}": generator.standard_normal(size, np.float32) for index, size in enumerate(sizes)}
    specs = [TensorSpec(name, "float32", array.shape) for name, array in tensors.items()]
    if options.parameters >= 1_000_000:
        tensors["statistics"] = np.ones(options.parameters // 500, np.float32)
        specs.append(TensorSpec("statistics", "float32", tensors["statistics"].shape, "buffer"))
    return tensors, specs


def _get_round_seconds(options, config, index, round_number):
    seconds = options.compute_seconds
    if config.worker_sites[index] == options.slow_site:
        seconds *= _SLOW_SITE_FACTOR
    elif options.stragglers and round_number > 2:  # The first rounds have no deadline, and are not measured.
        seconds *= get_relative_slowdown(config.worker_count, round_number, options.seed, index)
    if options.together:  # All workers stop at one instant of the wall clock, which hosts share closely enough.
        seconds -= time.time() % seconds
    return seconds


def _simulate_steps(worker, started_at, seconds, poll_seconds):
    """Sleeps until the round is over, at a rate of all local steps per `seconds`. Returns the step count."""
    local_steps = worker.config.run.local_steps
    step_count = 0
    while not worker.is_round_over(step_count):
        remaining_seconds = max(started_at + seconds - time.monotonic(), 0)
        time.sleep(min(remaining_seconds, poll_seconds))
        elapsed_seconds = time.monotonic() - started_at
        step_count = min(int(local_steps * elapsed_seconds / max(seconds, 1e-9)), local_steps)
    return step_count


def _run_array_worker(options, tensors, specs, noise, poll_seconds, config, index, meter, get_round_seconds):
    generator = np.random.default_rng(index)
    is_joiner = options.join_after_seconds is not None and index % 4 == 0
    if is_joiner:
        time.sleep(options.join_after_seconds)
        tensors = {name: np.zeros_like(array) for name, array in tensors.items()}  # So it needs the snapshot.
    joining_at = time.monotonic()
    with ArrayWorker(tensors, config.path, specs=specs, index=index) as worker:
        if is_joiner:
            seconds = round(time.monotonic() - joining_at, 2)
            print(json.dumps({"worker": index, "joined": worker.verified_commit.round, "seconds": seconds}), flush=True)
        while current := worker.begin_round():
            meter.record_start(current.number, worker.milestones)
            started_at, seconds = time.monotonic(), get_round_seconds(current.number)
            offset = generator.integers(len(noise) - len(worker.parameters))
            worker.parameters += noise[offset : offset + len(worker.parameters)]
            step_count = _simulate_steps(worker, started_at, seconds, poll_seconds)
            meter.record_stop()
            # A delay does not react to drift correction, so the learning rate is given as one per step.
            worker.finish_round(step_count, float(step_count))
        time.sleep(options.compute_seconds)  # An exit would take the cores from those that still apply the last round.


class WorkerProcesses:
    """Forks the workers. `enter_host(index)` is a context in which that of worker `index` starts.

    The `workers_per_process` workers of a process are threads, and their CPU time and memory are the whole process's.
    Such a process has the niceness that `pullpush run` would give the workers.
    """

    def __init__(self, options, config, indices, enter_host=contextlib.nullcontext, workers_per_process=1):
        self._context = multiprocessing.get_context("fork")
        self._results = self._context.Queue()
        self._processes = []
        self._trace_path = options.trace
        self._training_megabytes = None
        if options.resnet:
            run_worker = _import_resnet().run_worker
            self._start_process([(lambda _: _import_resnet().train_alone(), None)])
            self._training_megabytes = self._collect_results()[0][1]
        else:
            noise_size = options.parameters + 256 * options.tensors + 2**22
            noise = np.random.default_rng(1).standard_normal(noise_size, np.float32) * np.float32(1e-3)
            poll_seconds = _POLL_INTERVAL_SECONDS * workers_per_process
            run_worker = functools.partial(_run_array_worker, options, *create_tensors(options), noise, poll_seconds)
        gc.freeze()
        workers = []
        for index in (indices := list(indices)):
            get_round_seconds = functools.partial(_get_round_seconds, options, config, index)
            function = functools.partial(run_worker, config, index, get_round_seconds=get_round_seconds)
            workers.append((function, config.worker_sites[index]))
        for first in range(0, len(workers), workers_per_process):
            with enter_host(indices[first]):
                self._start_process(workers[first : first + workers_per_process], len(workers))

    def wait_for_figures(self, first_round):
        """Returns the workers' figures for the rounds after `first_round`, once all workers have ended."""
        results = self._collect_results()
        rows = [row for worker_rows, _ in results for row in worker_rows if row["round"] > first_round]
        if self._trace_path:
            self._trace_path.write_text(json.dumps(rows))
        numbers = sorted({row["round"] for row in rows})
        idle_seconds = [statistics.mean(row["idle"] for row in rows if row["round"] == number) for number in numbers]
        phases = ("encoded", "delivered", "sealed", "committed", "verified", "idle")
        return {
            "seconds_since_last_step": {name: round(statistics.mean(row[name] for row in rows), 3) for name in phases},
            "worker_peak_megabytes": max(megabytes for _, megabytes in results),
            "training_peak_megabytes": self._training_megabytes,
            "worker_cpu_milliseconds": round(1000 * statistics.mean(row["cpu"] for row in rows), 1),
            "idle_seconds": [round(seconds, 2) for seconds in idle_seconds[:100]],
            "idle_seconds_median": statistics.median(idle_seconds),
        }

    def _start_process(self, workers, worker_count=1):
        """Runs `workers`, pairs of a function and its site, in one process, as part of `worker_count` workers."""

        def run_worker(function, site):
            meter = RoundMeter()
            if self._trace_path:
                meter.time_requests()
            function(meter)
            return [row | {"site": site} for row in meter.rows]

        def run():
            if len(workers) == 1:
                rows = run_worker(*workers[0])
            else:
                os.nice(get_worker_niceness(worker_count))
                sys.setswitchinterval(1)  # Each thread that waits for the GIL wakes once per interval.
                executor = ThreadPoolExecutor(len(workers))
                futures = [executor.submit(run_worker, *worker) for worker in workers]
                rows = [row for future in as_completed(futures) for row in future.result()]
            self._results.put((rows, read_peak_megabytes(os.getpid())))

        self._processes.append(self._context.Process(target=run, daemon=True))
        self._processes[-1].start()

    def _collect_results(self):
        results = []
        while len(results) < len(self._processes):
            with contextlib.suppress(queue.Empty):
                results.append(self._results.get(timeout=1))
                continue
            if failed := [process for process in self._processes if process.exitcode]:
                raise SystemExit(f"{len(failed)} of {len(self._processes)} worker processes failed")
        while self._processes:
            self._processes.pop().join()
        return results
