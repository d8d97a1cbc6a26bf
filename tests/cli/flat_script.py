"""A training script without torch, for the launcher's tests. Worker i pulls the weights toward i."""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import pullpush

parser = argparse.ArgumentParser()
parser.add_argument("--gate", type=Path, help="round 3 waits until this file exists")
parser.add_argument("--fault", choices=["crash", "crash-once", "hang-once", "exit", "diverge", "config-error"])
parser.add_argument("--with-child", action="store_true")
arguments = parser.parse_args()
rank = int(os.environ["RANK"])

with pullpush.ArrayWorker({"weight": np.zeros(300, np.float32)}, "cluster.toml") as worker:
    worker_count = os.environ["PULLPUSH_WORKER_COUNT"]
    print(f"rank {rank} of {worker_count}, seed {os.environ.get('PULLPUSH_SEED')}, niceness {os.nice(0)}")
    if arguments.with_child:
        subprocess.Popen(["sleep", "600"])
    while current := worker.begin_round():
        is_failing = arguments.fault == "config-error" and rank == 1 and current.number >= 2
        while current.number == 3 and not is_failing and arguments.gate and not arguments.gate.exists():
            time.sleep(0.05)
        marker = worker.config.resolve_path(f"crashed-{rank}")
        if arguments.fault == "crash" or (arguments.fault == "crash-once" and not marker.exists()):
            marker.touch()
            raise RuntimeError("the data set is missing")
        if arguments.fault == "hang-once" and rank == 1 and current.number == 3 and not marker.exists():
            marker.touch()
            time.sleep(3600)
        if is_failing:
            raise pullpush.ConfigError("the loop assigns the learning rate")
        if arguments.fault == "exit":
            sys.exit(0)
        weight = worker.tensors["weight"]
        weight += np.nan if arguments.fault == "diverge" else 0.1 * (rank - weight)
        worker.finish_round(worker.config.run.local_steps, 0.1)
time.sleep(0.5)
print("finished")
