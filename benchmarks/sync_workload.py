"""The model and the workers of `benchmarks.sync_round`, whose local steps are a delay and whose updates are noise."""

import functools
import gc
import json
import multiprocessing
import time

import numpy as np

from pullpush.demo.stragglers import get_relative_slowdown
from pullpush.protocol.layout import TensorSpec
from pullpush.worker.array_worker import ArrayWorker

_SLOW_SITE_FACTOR = 3
_POLL_INTERVAL_SECONDS = 0.025


def create_tensors(options):
    """Returns parameters in tensors of unequal sizes, and 0.2% as many buffer values, as in a ResNet-50."""
    generator = np.random.default_rng(0)
    shares = generator.dirichlet(np.full(options.tensors, 0.3))
    sizes = np.maximum((shares * options.parameters).astype(int), 1)
    tensors = {f"weight{index}": generator.standard_normal(size, np.float32) for index, size in enumerate(sizes)}
    specs = [TensorSpec(name, "float32", array.shape) for name, array in tensors.items()]
    if options.parameters >= 1_000_000:
        tensors["statistics"] = np.ones(options.parameters // 500, np.float32)
        specs.append(TensorSpec("statistics", "float32", tensors["statistics"].shape, "buffer"))
    return tensors, specs


def _get_slowdown(options, config, index, round_number):
    if config.worker_sites[index] == options.slow_site:
        return _SLOW_SITE_FACTOR
    if options.stragglers:
        return get_relative_slowdown(config.worker_count, round_number, options.seed, index)
    return 1.0


def _get_round_seconds(options, config, index, round_number):
    """Returns the time for all local steps of a round that starts now."""
    seconds = options.compute_seconds * _get_slowdown(options, config, index, round_number)
    if options.together:  # All workers stop at one instant of the wall clock, which hosts share closely enough.
        seconds -= time.time() % seconds
    return seconds


def _simulate_steps(worker, started_at, seconds):
    """Sleeps until the round is over, at a rate of all local steps per `seconds`. Returns the step count."""
    local_steps = worker.config.run.local_steps
    step_count = 0
    while not worker.is_round_over(step_count):
        remaining_seconds = max(started_at + seconds - time.monotonic(), 0)
        time.sleep(min(remaining_seconds, _POLL_INTERVAL_SECONDS))
        elapsed_seconds = time.monotonic() - started_at
        step_count = min(int(local_steps * elapsed_seconds / max(seconds, 1e-9)), local_steps)
    return step_count


def run_worker(options, config, index, tensors, specs, noise):
    if options.torch:
        from benchmarks.sync_torch_worker import run_torch_worker  # PyTorch adds 200 MB to each worker.

        get_round_seconds = functools.partial(_get_round_seconds, options, config, index)
        return run_torch_worker(config, index, tensors, specs, noise, get_round_seconds)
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
            started_at = time.monotonic()
            seconds = _get_round_seconds(options, config, index, current.number)
            offset = generator.integers(len(noise) - len(worker.parameters))
            worker.parameters += noise[offset : offset + len(worker.parameters)]
            step_count = _simulate_steps(worker, started_at, seconds)
            stopped_at = time.monotonic()
            # A delay does not react to drift correction, so the learning rate is given as one per step.
            worker.finish_round(step_count, float(step_count))
            if options.trace:
                phases = {name: round(reached_at - stopped_at, 3) for name, reached_at in worker.milestones.items()}
                print(json.dumps({"round": current.number, "worker": index, **phases}), flush=True)


def start_workers(options, config, indices):
    tensors, specs = create_tensors(options)
    noise = np.random.default_rng(1).standard_normal(options.parameters + 256 * options.tensors + 2**22, np.float32)
    noise *= 1e-3
    gc.freeze()
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=run_worker, args=(options, config, index, tensors, specs, noise), daemon=True)
        for index in indices
    ]
    for process in processes:
        process.start()
    return processes


def wait_for_workers(processes):
    for process in processes:
        process.join()
    if failed := [process for process in processes if process.exitcode != 0]:
        raise SystemExit(f"{len(failed)} of {len(processes)} workers failed")
