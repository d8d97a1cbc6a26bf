"""Runs the workload of `benchmarks.sync_round` on another system. Run the same command on every host.

python -m benchmarks.peers gloo --hosts a1,a2,b1,b2 --host a1 --workers 32
"""

import argparse
import os
import sys

from pullpush.server.coordinator.round_state import DEADLINE_FACTOR

COMPRESSIONS = {
    "flower-fedavg": ["none"],
    "flower-trimmed": ["none"],
    "hivemind": ["none", "fp16", "8bit"],
    "gloo": ["none", "fp16"],
    "torchft": ["none", "fp16"],
}

ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "FLWR_LOG_LEVEL": "ERROR",
    "TORCHFT_USE_OTEL": "false",
    "RUST_LOG": "error",
    "TORCH_CPP_LOG_LEVEL": "ERROR",
    "PYTHONWARNINGS": "ignore::UserWarning",
    "RES_OPTIONS": "attempts:0",  # No DNS: TCPStore blocks on a reverse lookup for each connection.
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    # glibc keeps and reuses freed memory; page faults otherwise take most of the Flower server's CPU time.
    "GLIBC_TUNABLES": "glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=1099511627776"
    ":glibc.malloc.arena_max=1:glibc.malloc.hugetlb=1",
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("system", choices=COMPRESSIONS)
    parser.add_argument(
        "--hosts",
        type=lambda text: text.split(","),
        default=["127.0.0.1"],
        help="IPv4 addresses or /etc/hosts names, by site",
    )
    parser.add_argument("--host", default="127.0.0.1", help="this host's name in --hosts")
    parser.add_argument("--dedicated-first-host", action="store_true", help="run no workers beside the Flower server")
    parser.add_argument(
        "--first-port", type=int, default=7800, help="ports up to this + 1 + the workers per host are used"
    )
    parser.add_argument(
        "--timeout-seconds", type=float, default=540, help="then print the completed rounds' figures and exit with 1"
    )
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--sites", type=int, default=4, help="each has an equal, contiguous range of the workers")
    parser.add_argument("--parameters", type=int, default=25_000_000, help="--train pads its model to this count")
    parser.add_argument(
        "--compute-seconds", type=float, default=13.0, help="the median worker's least time for H steps"
    )
    parser.add_argument("--local-steps", type=int, default=500, help="H")
    parser.add_argument("--stragglers", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument(
        "--deadline",
        action=argparse.BooleanOptionalAction,
        default=True,
        help=f"a worker sends the steps that it has after {DEADLINE_FACTOR} x --compute-seconds",
    )
    parser.add_argument("--rounds", type=int, default=5, help="measured rounds")
    parser.add_argument("--warmup-rounds", type=int, default=2)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--compression", default="none", help="none; fp16, except for Flower; 8bit for hivemind")
    parser.add_argument(
        "--collective", choices=("flat", "by-site", "pipelined"), default="pipelined", help="for gloo and torchft"
    )
    parser.add_argument("--buckets", type=int, default=4, help="the depth of --collective pipelined")
    parser.add_argument("--fragments", type=int, default=1, help="torchft synchronizes this many parts in turn")
    parser.add_argument(
        "--overlap-seconds", type=float, default=0.0, help="torchft trains for this long during a fragment's transfer"
    )
    parser.add_argument(
        "--matchmaking-seconds", type=float, default=15.0, help="hivemind restarts an incomplete group after this"
    )
    parser.add_argument(
        "--chunk-timeout-seconds", type=float, default=60.0, help="hivemind then averages without the silent peer"
    )
    parser.add_argument("--train", action="store_true", help="train the mixture task and print its held-out accuracy")
    parser.add_argument("--target-accuracy", type=float, default=100.0, help="with --train: stop at this percentage")
    parser.add_argument("--learning-rate", type=float, help="with --train: the peak rate; by default the task's")
    parser.add_argument("--outer-rate", type=float, help="with --train; by default pullpush's")
    parser.add_argument("--outer-momentum", type=float, help="with --train; by default pullpush's")
    options = parser.parse_args()
    if options.compression not in COMPRESSIONS[options.system]:
        parser.error(f"--compression for {options.system} must be one of {COMPRESSIONS[options.system]}")
    if options.host not in options.hosts:
        parser.error(f"--host {options.host} is not in --hosts {options.hosts}")
    if options.system in ("gloo", "torchft") and options.workers % options.sites != 0:
        parser.error(f"--workers {options.workers} must be a multiple of --sites {options.sites}")
    if options.system == "torchft" and options.train:
        parser.error("--train is not implemented for torchft")
    if (options.fragments - 1) * options.overlap_seconds > options.compute_seconds:
        parser.error("(--fragments - 1) x --overlap-seconds exceeds --compute-seconds, so transfers would overlap")
    options.deadline_seconds = float("inf")
    if options.deadline and options.compute_seconds:
        options.deadline_seconds = DEADLINE_FACTOR * options.compute_seconds
    options.round_count = options.warmup_rounds + options.rounds
    return options


def main():
    options = parse_options()
    if not ENVIRONMENT.items() <= os.environ.items():  # glibc reads GLIBC_TUNABLES only at process start.
        os.execve(sys.executable, sys.orig_argv, os.environ | ENVIRONMENT)
    from benchmarks.peers.host import run_host

    sys.exit(run_host(options))


if __name__ == "__main__":
    main()
