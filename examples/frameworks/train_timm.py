"""A scheduler of timm, stepped as in its train.py.

pullpush run --workers 2 --rounds 16 --local-steps 63 -- python train_timm.py
"""

import torch
from timm.scheduler import create_scheduler_v2
from torch import nn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

import pullpush

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = create_model()
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
scheduler, epoch_count = create_scheduler_v2(optimizer, "cosine", num_epochs=8, warmup_epochs=1)

worker = pullpush.Worker(model, optimizer, scheduler=scheduler, epochs=epoch_count)
for epoch, batches in worker.iterate_epochs(loader):
    for batch_index, (inputs, labels) in enumerate(batches):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
        scheduler.step_update(epoch * len(loader) + batch_index + 1)
    scheduler.step(epoch + 1)

print_accuracy(model)
