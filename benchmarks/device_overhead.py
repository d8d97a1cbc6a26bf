"""Measures what `Worker` adds to ResNet-50 on a GPU, with bfloat16 autocast, channels-last and one local worker.

    python -m benchmarks.device_overhead [--batch-size 128] [--compile]

Plain steps and a run with each BatchNorm mode alternate. Times are wall-clock, between two waits for the device.
"""

import argparse
import json
import statistics
import tempfile
import time
import warnings
from collections.abc import Callable
from pathlib import Path

import torch
from torch import nn

from harness.resnet import create_resnet50
from harness.torch_training import start_cluster
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.worker.torch.tensors import get_tensors
from pullpush.worker.torch.transfer import Transfer

LOCAL_STEPS = 200
ROUND_COUNT = 3


def measure_milliseconds(function: Callable[[], object], call_count: int = 1) -> float:
    torch.cuda.synchronize()
    started_at = time.perf_counter()
    for _ in range(call_count):
        function()
    torch.cuda.synchronize()
    return round(1000 * (time.perf_counter() - started_at) / call_count, 2)


def count_synchronizing_calls(function: Callable[[], object], call_count: int) -> int:
    """Returns the number of calls of `function` in which the host waits for the device."""
    count = 0
    torch.cuda.set_sync_debug_mode("warn")
    for _ in range(call_count):
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            function()
        if any("synchronizing" in str(warning.message) for warning in caught):
            count += 1
    torch.cuda.set_sync_debug_mode("default")
    return count


class Training:
    def __init__(self, batch_size: int, is_compiled: bool) -> None:
        torch.compiler.reset()
        self.model = create_resnet50().cuda().to(memory_format=torch.channels_last)
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=1e-3, momentum=0.9, weight_decay=1e-4)
        self._forward = torch.compile(self.model) if is_compiled else self.model
        self._inputs = torch.randn(batch_size, 3, 224, 224, device="cuda").to(memory_format=torch.channels_last)
        self._labels = torch.randint(1000, (batch_size,), device="cuda")

    def take_step(self) -> None:
        self.optimizer.zero_grad()
        with torch.autocast("cuda", torch.bfloat16):
            loss = nn.functional.cross_entropy(self._forward(self._inputs), self._labels)
        loss.backward()
        self.optimizer.step()


def measure_plain(training: Training) -> dict[str, float]:
    measure_milliseconds(training.take_step, 20)
    return {"step_ms": measure_milliseconds(training.take_step, LOCAL_STEPS - 1)}


def measure_worker(training: Training, batch_norm: str) -> dict[str, float]:
    algorithm = AlgorithmSettings(batch_norm=batch_norm, step_damping=0.8)  # as for 256 workers
    options = {"rounds": ROUND_COUNT, "local_steps": LOCAL_STEPS, "algorithm": algorithm}
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), training.model, **options) as cluster,
        Worker(training.model, training.optimizer, cluster.config.path, index=0) as worker,
    ):

        def take_step() -> None:
            training.take_step()
            worker.prepare_batch()

        worker.prepare_batch()
        while worker.round.number == 1:
            take_step()
        result = {"step_ms": measure_milliseconds(take_step, LOCAL_STEPS - 1)}
        training.take_step()
        result["round_end_ms"] = measure_milliseconds(worker.prepare_batch)
        result["synchronizing_steps"] = count_synchronizing_calls(take_step, LOCAL_STEPS - 1)

        transfer = Transfer(worker.array_worker)
        tensors = get_tensors(training.model)
        copies = {
            "load_ms": lambda: (transfer.load_model(tensors), transfer.load_correction(tensors["fc.bias"])),
            "store_ms": lambda: transfer.store_model(tensors),
        }
        for name, copy_tensors in copies.items():
            result[name] = statistics.median(measure_milliseconds(copy_tensors) for _ in range(5))
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--batch-size", type=int, default=128)
    parser.add_argument("--compile", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--modes", nargs="+", choices=["plain", "local", "fleet"], default=["plain", "local", "fleet"])
    arguments = parser.parse_args()
    torch.backends.cudnn.benchmark = True
    for mode in arguments.modes * arguments.repeats:
        training = Training(arguments.batch_size, arguments.compile)
        result = measure_plain(training) if mode == "plain" else measure_worker(training, mode)
        print(json.dumps({"mode": mode, "batch_size": arguments.batch_size, "compile": arguments.compile, **result}))


if __name__ == "__main__":
    main()
