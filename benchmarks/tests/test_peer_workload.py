"""The parts of the peer benchmarks that need none of the peers' packages."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest

from pullpush.launcher.local.ports import PortReservations

ROOT = Path(__file__).parents[2]

# A separate process, because Workload freezes the garbage collector and sets torch's thread count.
SCRIPT = """
from benchmarks.peers.__main__ import parse_options
from benchmarks.peers.workload import Trainer, Workload

options = parse_options()
workload = Workload(options)
trainer = Trainer(options, workload.data, index=0)
next(trainer.iterate_steps(1, workload.initial_weights))
print(abs(trainer.get_weights() - workload.initial_weights).max())
"""


def test_step_with_the_adjusted_loss_changes_the_weights():
    command = [sys.executable, "-c", SCRIPT, "gloo", "--train", "--parameters", "0"]
    largest_change = float(subprocess.check_output(command, cwd=ROOT))
    assert 0 < largest_change < 1


@pytest.mark.parametrize("collective", ["flat", "by-site", "pipelined"])
def test_collective_gives_every_worker_the_average(collective):
    options = ["--workers=6", "--sites=2", "--parameters=10001", "--compute-seconds=0", "--rounds=2"]
    with contextlib.closing(PortReservations()) as ports:
        first_port = ports.allocate_port()
        command = ["benchmarks.peers", "gloo", "--collective", collective, "--first-port", str(first_port), *options]
        output = subprocess.check_output([sys.executable, "-m", *command], cwd=ROOT, text=True)
    assert {"rounds 2", "wrong_averages 0"} <= set(output.splitlines())
