"""Measures what audits cost a worker and an auditor of ResNet-50, on one machine.

Usage: python -m benchmarks.audit_cost DIRECTORY. The steps are small, since no measured cost depends on them.
"""

import functools
import os
import re
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import torch

from harness.audited_runs import start_audited_run
from harness.resnet import create_resnet50
from pullpush import Worker
from pullpush.worker.torch.audited_driver import AuditedDriver

LOCAL_STEPS = 8
AUDIT_COUNT = 10


def time_method(owner: Any, name: str, durations: dict[str, list[float]], clock: Any = time.perf_counter) -> None:
    method = getattr(owner, name)

    @functools.wraps(method)
    def call_and_time(*arguments: Any, **options: Any) -> Any:
        started_at = clock()
        result = method(*arguments, **options)
        durations[name].append(clock() - started_at)
        return result

    setattr(owner, name, call_and_time)


def train() -> None:
    """Prints median seconds. `stage_arrays` overlaps the upload, and `save_state` the steps."""
    durations: dict[str, list[float]] = defaultdict(list)
    torch.manual_seed(int(os.environ["RANK"]))
    batches = [(torch.randn(4, 3, 64, 64), torch.randint(1000, (4,))) for _ in range(50)]
    model = create_resnet50()
    optimizer = torch.optim.SGD(model.parameters(), 1e-4, momentum=0.9)
    with Worker(model, optimizer) as worker:
        if link := worker.array_worker.audit:
            time_method(AuditedDriver, "_select_state", durations, time.thread_time)
            time_method(link.store, "stage_arrays", durations, time.thread_time)
            time_method(link.store, "save_state", durations, time.thread_time)
            time_method(worker._local_round, "describe_environment", durations)
            time_method(worker._local_round, "_describe_modes", durations)
        for images, labels in worker.iterate(batches):
            started_at = time.perf_counter()
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(images), labels).backward()
            optimizer.step()
            durations["step"].append(time.perf_counter() - started_at)
            if worker.step_count == LOCAL_STEPS and not worker.is_replay:
                print({name: round(statistics.median(values), 4) for name, values in durations.items()}, flush=True)


def main(directory: Path) -> None:
    command = [sys.executable, "-m", "benchmarks.audit_cost"]
    with start_audited_run(directory, command, model=create_resnet50(), local_steps=LOCAL_STEPS) as run:
        run.wait_until(lambda: len(run.events) >= AUDIT_COUNT, timeout_seconds=1800)
    print("worker:", run.read_log("worker-0").splitlines()[-1])
    print(*re.findall(r'"message": "(.*)"', run.read_log("auditor-0")), sep="\n")


if __name__ == "__main__":
    main(Path(sys.argv[1])) if len(sys.argv) > 1 else train()
