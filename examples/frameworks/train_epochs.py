"""A loop that computes its rate, and validates and saves after each epoch.

pullpush run --workers 2 --rounds 20 --local-steps 50 -- python train_epochs.py
"""

import math
import tempfile

import torch
from torch import nn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

import pullpush

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = create_model()
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
checkpoint_directory = tempfile.mkdtemp()

worker = pullpush.Worker(model, optimizer)
for epoch, batches in worker.iterate_epochs(loader):
    model.train()
    for inputs, labels in batches:
        progress = worker.global_step / worker.total_steps
        for group in optimizer.param_groups:
            group["lr"] = 0.05 * (1 + math.cos(math.pi * progress)) / 2
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
    print_accuracy(model)
    torch.save(model.state_dict(), f"{checkpoint_directory}/epoch-{epoch}.pt")
worker.close()
