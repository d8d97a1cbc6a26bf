"""Measures the audited rule's time and state on synthetic sketches. It uses up to four cores.

python -m benchmarks.audit_timing
"""

import argparse
import time

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.sweep import format_table
from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit.state import encode_state
from pullpush.algorithm.audit.verdicts import Outcome
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE

_ROUND_COUNT = 5


def measure_rule(worker_count: int, tensor_count: int) -> list:
    """Returns a row of the table. A tenth of the workers send a shift, and the state has a signature."""
    fleet = AuditFleet(worker_count, tensor_count)
    shifts = dict.fromkeys(range(worker_count // 10), 0.5)
    fleet.run_rounds(2)
    fleet.audit_worker(0, Outcome.MISMATCH)
    spectral_rule, spectral_state = create_rule(fleet.settings), EMPTY_RULE_STATE
    rows = []
    for _ in range(_ROUND_COUNT):
        inputs = fleet.create_inputs(shifts)
        times = [time.monotonic()]
        fleet.weigh_inputs(inputs)
        times.append(time.monotonic())
        fleet.finish_audit(fleet.assign_audit())
        times.append(time.monotonic())
        state_bytes = encode_state(fleet.state)
        times.append(time.monotonic())
        spectral_state = spectral_rule.compute_weights(inputs.sealed, spectral_state).state
        rows.append(1000 * np.diff([*times, time.monotonic()]))
    return [worker_count, tensor_count, *np.median(rows, axis=0), len(state_bytes) / 1e6, spectral_state.nbytes / 1e6]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, nargs="+", default=[256, 1000, 4096])
    parser.add_argument("--tensors", type=int, nargs="+", default=[6, 161], help="ResNet-50 has 161")
    arguments = parser.parse_args()
    threadpool_limits(1)
    rows = [measure_rule(count, tensor_count) for tensor_count in arguments.tensors for count in arguments.workers]
    times = ["weigh_round, ms", "one audit, ms", "encode_state, ms", "spectral, ms"]
    print(format_table(["workers", "tensors", *times, "state, MB", "spectral, MB"], rows))


if __name__ == "__main__":
    main()
