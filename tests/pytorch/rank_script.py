"""A DDP script for test_ranks.py, which logs each step. Usage: torchrun ... rank_script.py OUTPUT_DIRECTORY."""

import json
import os
import signal
import sys
from pathlib import Path

import torch
from torch import distributed, nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset

import pullpush
from harness.torch_training import create_classifier, create_samples

KILLED_ROUND, DIVERGED_ROUND, OUTLIER_ROUND = 3, 5, 6


def compute_checksum(module):
    return sum(parameter.double().abs().sum().item() for parameter in module.parameters())


def train(directory):
    distributed.init_process_group("gloo")
    rank, index = distributed.get_rank(), int(os.environ["PULLPUSH_WORKER_INDEX"])
    inputs, labels = create_samples(0, 4096)  # All workers have the same samples.
    dataset = TensorDataset(inputs - 10 + 0.5 * (2 * rank - 1), labels, torch.arange(len(labels)))
    loader = DataLoader(dataset, 8, sampler=DistributedSampler(dataset))
    model = nn.parallel.DistributedDataParallel(create_classifier())
    average = AveragedModel(model.module, multi_avg_fn=get_ema_multi_avg_fn(0.9)) if rank == 0 else None
    optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)

    def is_first_time(event):
        marker = directory / event
        return (index, rank) == (1, 1) and not marker.exists() and not marker.touch()

    with (
        pullpush.Worker(model, optimizer, scheduler=lambda completed_rounds: 1 - completed_rounds / 8) as worker,
        open(directory / f"steps-{index}-{rank}", "a", buffering=1) as log,
    ):
        for inputs, labels, samples in worker.iterate(loader):
            position = worker.round.number, worker.step_count
            if position == (KILLED_ROUND, 5) and is_first_time("killed"):
                os.kill(os.getpid(), signal.SIGKILL)
            if position == (DIVERGED_ROUND, 5) and is_first_time("diverged"):
                inputs *= torch.nan
            if position == (OUTLIER_ROUND, 5) and is_first_time("outlier"):
                inputs *= 1000
            step = {"position": position, "pid": os.getpid(), "samples": samples.tolist(), "draw": torch.rand(1).item()}
            print(json.dumps(step | {"checksum": str(compute_checksum(model))}), file=log)
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            optimizer.step()
            if average:
                average.update_parameters(model.module)
    torch.save(model.module.state_dict(), directory / f"final-{index}-{rank}")
    distributed.destroy_process_group()


if __name__ == "__main__":
    train(Path(sys.argv[1]))
