"""A training script for tests of audits. Usage: SCENARIO, under a launcher's variables.

A behavior is a worker's own, so an auditor has none. No generator of the script is seeded.
"""

import os
import random
import sys
import time

import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader, Dataset

from pullpush import Worker


class AugmentedImages(Dataset):
    """With `has_nan`, about one batch in ten has a NaN."""

    def __init__(self, worker_index, has_nan=False):
        generator = np.random.default_rng(worker_index)
        self.labels = generator.choice(4, 170, p=np.roll([0.4, 0.3, 0.2, 0.1], worker_index))
        prototypes = np.random.default_rng(9).standard_normal((4, 3, 6, 6))
        self.images = (prototypes[self.labels] + generator.standard_normal((170, 3, 6, 6))).astype(np.float32)
        self.images[:has_nan] = np.nan

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        image = np.roll(self.images[index], np.random.randint(-1, 2, 2), (1, 2)) * np.float32(random.uniform(0.8, 1.2))
        return torch.from_numpy(image) + 0.1 * torch.randn(image.shape), self.labels[index]


def create_model():
    return nn.Sequential(
        *(nn.Conv2d(3, 8, 3, bias=False), nn.BatchNorm2d(8), nn.ReLU()),
        *(nn.Conv2d(8, 8, 3, bias=False), nn.BatchNorm2d(8), nn.ReLU()),
        *(nn.Flatten(), nn.Dropout(0.3), nn.Linear(32, 4)),
    )


def create_optimizer(scenario, model):
    """Returns the optimizer and the scheduler."""
    if scenario == "adam":
        model.to(memory_format=torch.channels_last)
        optimizer = torch.optim.AdamW(model.parameters(), 0.01)
        return optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99999)  # Only the loop shows its unit.
    if scenario == "added-group":
        return torch.optim.SGD(model[:5].parameters(), 0.05, momentum=0.9), lambda round_count: 0.99**round_count
    return torch.optim.SGD(model.parameters(), 0.03, momentum=0.9, weight_decay=1e-3), None


def create_loader(scenario, index):
    dataset = AugmentedImages(index, has_nan=scenario == "adam")
    if scenario == "function":
        return lambda start_step: DataLoader(dataset, 16, shuffle=True)
    return DataLoader(dataset, 16, shuffle=True, num_workers=2 if scenario == "loader-workers" else 0)


def disturb_step(worker, behavior):
    """An honest worker's faults. They never happen in a replay."""
    draw = random.SystemRandom().random
    time.sleep(behavior.get("step_seconds", 0))
    if draw() < behavior.get("pause_rate", 0):
        time.sleep(draw() * behavior["pause_seconds"])
    if draw() < behavior.get("divergence_rate", 0):
        worker.array_worker.start[0] = np.nan


def train(scenario, behavior, index):
    if prepare_process := behavior.get("prepare_process"):
        prepare_process(index)
    model = create_model()
    optimizer, scheduler = create_optimizer(scenario, model)
    scaler = torch.amp.GradScaler("cpu", growth_interval=3, enabled=scenario == "adam")
    accumulation_count = 3 if scenario == "adam" else 1

    def shift_update(array_worker):
        array_worker.parameters[:8] += behavior.get("shift", 0)

    def add_group(current, state):
        if scenario == "added-group" and len(optimizer.param_groups) == 1 and current.number >= 2:
            optimizer.add_param_group({"params": model[8].parameters(), "lr": 0.02})

    options = {"on_round_start": add_group, "on_round_end": shift_update}
    if scenario == "sgd" and torch.__version__ >= "2.6":
        options["input_shape"] = (3, 6, 6)
    with Worker(model, optimizer, scheduler=scheduler, **options) as worker:
        batches = worker.iterate(create_loader(scenario, index), batches_per_step=accumulation_count)
        for batch_index, (images, labels) in enumerate(batches):
            scaler.scale(nn.functional.cross_entropy(model(images), labels)).backward()
            if (batch_index + 1) % accumulation_count == 0:
                scaler.step(optimizer)
                scaler.update()
                model.zero_grad()
                if hasattr(scheduler, "step"):
                    scheduler.step()
                disturb_step(worker, behavior)


if __name__ == "__main__":
    train(sys.argv[1], {}, int(os.environ["RANK"]))
