"""The script of honest_audits.py. Usage: python -m benchmarks.audited_script RECIPE STEP_SECONDS"""

import gc
import os
import random
import sys
import time

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import pullpush
from harness.faults.auditor_links import install_link_cuts

SAMPLE_COUNT = 20_000


def create_loader(index: int) -> DataLoader:
    """Skewed labels. Every third worker has a sample with a NaN, which it meets about once in 120 rounds."""
    generator = torch.Generator().manual_seed(1 + index)
    centers = torch.randn(4, 8, generator=torch.Generator().manual_seed(0))
    labels = torch.multinomial(torch.tensor([1.0, 2, 4, 8]).roll(index), SAMPLE_COUNT, True, generator=generator)
    inputs = centers[labels] + torch.randn(SAMPLE_COUNT, 8, generator=generator)
    if index % 3 == 2:
        inputs[0, 0] = torch.nan
    return DataLoader(TensorDataset(inputs, labels), batch_size=16, shuffle=True)


def main(recipe: str, step_seconds: float) -> None:
    gc.unfreeze = lambda: None  # Searching the objects of the preloaded libraries would triple a replay's time.
    torch.manual_seed(0)
    normalization = nn.Identity() if recipe == "scaler" else nn.BatchNorm1d(16)
    model = nn.Sequential(nn.Linear(8, 16), normalization, nn.ReLU(), nn.Dropout(0.1), nn.Linear(16, 4))
    if recipe == "sgd":
        optimizer = torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.9, weight_decay=1e-4)
    else:
        optimizer = torch.optim.AdamW(model.parameters(), lr=0.003)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, pullpush.load_worker_config().run.rounds)
    scaler = torch.amp.GradScaler("cpu", growth_interval=7, enabled=recipe == "scaler")
    delays = random.SystemRandom()
    install_link_cuts(pullpush.load_worker_config(), os.environ.get("RANK"))
    with pullpush.Worker(model, optimizer, scheduler=scheduler) as worker:
        for inputs, labels in worker.iterate(create_loader(int(os.environ["RANK"]))):
            optimizer.zero_grad()
            loss = nn.functional.cross_entropy(model(inputs + 0.1 * torch.randn_like(inputs)), labels)
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()
            worker.log_metrics({"loss": loss})
            if not worker.is_replay:
                time.sleep(step_seconds)
            if not worker.is_replay and inputs.isnan().any():
                print("NaN batch")
            if not worker.is_replay and delays.random() < 0.01:  # The deadline then cuts the round, or it is missed.
                time.sleep(delays.uniform(0, 1 + 20 * step_seconds))


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
