"""Measures what `Worker` adds to a training step, with one worker on a local cluster.

    OMP_NUM_THREADS=1 python -m benchmarks.step_overhead [--model mlp] [--batch-size 32]

Times are CPU time of the process. Two copies of the model take steps in turn, one plain and one under `Worker`. Because
the difference of two noisy times is imprecise, the time inside the worker's own code (the optimizer hooks and
`iterate`) is also measured directly.
"""

import argparse
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import torch
from torch import nn

from harness.resnet import create_resnet50
from harness.torch_training import save_module
from pullpush import Worker
from pullpush.config import RunSettings
from pullpush.demo.tasks import TASKS
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.worker.torch.tensors import get_tensors
from pullpush.worker.torch.transfer import Transfer

LOCAL_STEPS = 500
WARMUP_STEP_COUNT = 4


def measure_seconds(function: Callable[[], object]) -> float:
    started_at = time.process_time()
    function()
    return time.process_time() - started_at


def add_timers(optimizer: torch.optim.Optimizer, times: list[float]) -> None:
    for register in (optimizer.register_step_pre_hook, optimizer.register_step_post_hook):
        register(lambda *_: times.append(time.process_time()))


def measure_overhead(create_model: Callable[[], nn.Module], inputs: torch.Tensor, step_count: int) -> dict[str, float]:
    models = [create_model(), create_model()]
    optimizers = [torch.optim.SGD(model.parameters(), lr=1e-3, momentum=0.9, weight_decay=1e-4) for model in models]
    labels = torch.randint(10, (len(inputs),))

    def train_step(index: int) -> None:
        optimizers[index].zero_grad()
        nn.functional.cross_entropy(models[index](inputs), labels).backward()
        optimizers[index].step()

    run = RunSettings(rounds=1, local_steps=LOCAL_STEPS, deadline_seconds=1e5)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(Path(directory), run, worker_count=1) as cluster,
    ):
        save_module(cluster.config.initial_model_path, models[1])
        cluster.start()
        hook_times: list[float] = []
        add_timers(optimizers[1], hook_times)
        with Worker(models[1], optimizers[1], cluster.config.path, index=0) as worker:
            add_timers(optimizers[1], hook_times)
            batches = worker.iterate([None])
            rows = []
            for _ in range(WARMUP_STEP_COUNT + step_count):
                plain_seconds = measure_seconds(lambda: train_step(0))
                iterate_seconds = measure_seconds(lambda: next(batches))
                step_seconds = measure_seconds(lambda: train_step(1))
                # Hooks run in the order of registration, so the two sets of timers enclose the worker's hooks.
                pre_hook_start, pre_hook_end, post_hook_start, post_hook_end = hook_times[-4:]
                hook_seconds = (pre_hook_end - pre_hook_start) + (post_hook_end - post_hook_start)
                rows.append((plain_seconds, iterate_seconds + step_seconds, iterate_seconds + hook_seconds))
            transfer = Transfer(worker.array_worker)
            copy_seconds = measure_seconds(lambda: transfer.load_model(get_tensors(models[1])))
            copy_seconds += measure_seconds(lambda: transfer.store_model(get_tensors(models[1])))
    plain_times, worker_times, own_times = zip(*rows[WARMUP_STEP_COUNT:], strict=True)
    plain_seconds = statistics.median(plain_times)
    own_seconds = statistics.fmean(own_times) + copy_seconds / LOCAL_STEPS
    ratios = [worker_time / plain_time for worker_time, plain_time in zip(worker_times, plain_times, strict=True)]
    return {
        "plain_step_seconds": plain_seconds,
        "worker_step_seconds": statistics.median(worker_times),
        "end_to_end_overhead": statistics.median(ratios) - 1,
        "copy_seconds_per_round": copy_seconds,
        "own_seconds_per_step": own_seconds,
        "overhead": own_seconds / plain_seconds,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", choices=["resnet50", "mlp", "cnn"], default="resnet50")
    parser.add_argument("--batch-size", type=int, default=16)
    parser.add_argument("--steps", type=int, default=24, help=f"at most {LOCAL_STEPS - WARMUP_STEP_COUNT}")
    arguments = parser.parse_args()
    create_model, shape = {
        "resnet50": (create_resnet50, (3, 224, 224)),
        "mlp": (lambda: TASKS["mlp"].create_layers(20), (32,)),
        "cnn": (lambda: TASKS["cnn"].create_layers(10), (3, 8, 8)),
    }[arguments.model]
    result = measure_overhead(create_model, torch.randn(arguments.batch_size, *shape), arguments.steps)
    print(json.dumps(vars(arguments) | {name: float(f"{value:.4g}") for name, value in result.items()}))


if __name__ == "__main__":
    main()
