"""Writes the archive in stored_run/. Add an archive for each new format version; never replace a released one.

python -m tests.inspection.create_stored_run DIRECTORY
"""

import sys
import tempfile
from pathlib import Path

import torch

from harness.torch_training import create_batches, create_classifier, run_workers, start_cluster, take_step
from pullpush import Worker, evaluate_commits
from pullpush.cli.inspect_commands import archive

ATTACKER = 0
ABSENT_WORKER = 11


def create_model():
    """Has float32, bfloat16, tied and frozen parameters, and floating-point and integer buffers."""
    model = create_classifier()
    model[0].bias.requires_grad_(False)
    model.alias = model[3].weight
    model.gain = torch.nn.Parameter(torch.ones(4, dtype=torch.bfloat16))
    model.register_forward_hook(lambda module, _, logits: logits * module.gain)
    return model


def reverse_update(worker):
    worker.parameters[:] = worker.start - 50 * (worker.parameters - worker.start)


def main():
    def train_worker(index):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
        on_round_end = reverse_update if index == ATTACKER else None
        with Worker(model, optimizer, cluster.config.path, index=index, on_round_end=on_round_end) as worker:
            for batch in worker.iterate(create_batches(index)):
                take_step(model, optimizer, batch)

    options = {"worker_count": 12, "site_count": 2, "quorum": 9, "rounds": 6, "local_steps": 10, "snapshot_interval": 4}
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), create_model(), **options) as cluster,
    ):
        run_workers(train_worker, ABSENT_WORKER)
        list(evaluate_commits(create_model(), create_batches(1000), directory))
        archive(cluster.config.path, Path(sys.argv[1]))


if __name__ == "__main__":
    main()
