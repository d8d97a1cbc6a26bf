"""A loop that computes its rate, and validates and saves after each epoch, without pullpush.

python train_epochs_plain.py
"""

import math
import tempfile

import torch
from torch import nn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = create_model()
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
checkpoint_directory = tempfile.mkdtemp()

for epoch in range(8):
    model.train()
    for batch_index, (inputs, labels) in enumerate(loader):
        progress = (epoch * len(loader) + batch_index) / (8 * len(loader))
        for group in optimizer.param_groups:
            group["lr"] = 0.05 * (1 + math.cos(math.pi * progress)) / 2
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
    print_accuracy(model)
    torch.save(model.state_dict(), f"{checkpoint_directory}/epoch-{epoch}.pt")
