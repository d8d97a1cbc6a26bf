"""Forks one host's workers, and ends them when the run finishes, fails or times out."""

import contextlib
import gc
import importlib
import multiprocessing
import os
import signal
import sys
import time
import traceback

import numpy as np
import torch

from benchmarks.peers.reports import Collector, connect_store
from benchmarks.peers.workload import Workload

_SHUTDOWN_SECONDS = 3


def run_in_process_group(function, *arguments):
    os.setpgid(0, 0)  # hivemind starts processes of its own, which must end with the worker.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    torch.set_num_threads(1)  # Replaces the parent's thread pool now; two threads that do so at once crash torch.
    try:
        function(*arguments)
    except Exception:
        traceback.print_exc()
        os._exit(1)  # An ordinary exit would wait for threads that are blocked in a collective.


def get_worker_indices(options):
    hosts = options.hosts[1:] if options.dedicated_first_host else options.hosts
    ranges = dict(zip(hosts, np.array_split(range(options.workers), len(hosts)), strict=True))
    return [int(index) for index in ranges.get(options.host, [])]


def wait_for_outcome(store, collector, processes, deadline):
    """Returns "finished" or the cause of the failure, which the first host to know it publishes."""
    while not store.check(["outcome"]):
        failures = [f"{process.name} exited with {process.exitcode}" for process in processes if process.exitcode]
        if collector and (outcome := collector.collect_rounds()):
            store.set("outcome", outcome)
        elif failures or time.monotonic() > deadline:
            store.set("outcome", ", ".join(failures) or "--timeout-seconds passed")
        else:
            time.sleep(0.2)
    return store.get("outcome").decode()


def run_host(options):
    """Returns None after a complete and correct run, or else an error message."""
    deadline = time.monotonic() + options.timeout_seconds
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    system = importlib.import_module(f"benchmarks.peers.{options.system.split('-')[0]}_rounds")
    workload = Workload(options)
    indices = get_worker_indices(options)
    is_first_host = options.host == options.hosts[0]
    has_server = hasattr(system, "run_server")
    options.first_index = min(indices, default=0)
    targets = {f"worker {index}": (system.run_worker, options, workload, index) for index in indices}
    if is_first_host and has_server:
        targets["server"] = (system.run_server, options, workload)
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=run_in_process_group, name=name, args=arguments) for name, arguments in targets.items()
    ]
    gc.freeze()
    try:
        for process in processes:
            process.start()
        store = connect_store(options, is_server=is_first_host)
        result_count = 1 if has_server else options.workers
        collector = Collector(options, workload, store, result_count) if is_first_host else None
        outcome = wait_for_outcome(store, collector, processes, deadline)
        if collector:
            collector.print_summary()
        time.sleep(_SHUTDOWN_SECONDS)  # The other hosts read the outcome, and the workers shut down.
    finally:
        for process in processes:
            if process.pid is None:
                continue
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    return None if outcome == "finished" else f"failed: {outcome}"
