"""A scheduler of timm, stepped as in its train.py.

pullpush run --workers 2 --rounds 20 --local-steps 50 -- python train_timm.py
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
scheduler, _ = create_scheduler_v2(optimizer, "cosine", pullpush.load_worker_config().run.rounds, warmup_epochs=2)

worker = pullpush.Worker(model, optimizer, scheduler=scheduler)
for epoch, batches in worker.iterate_epochs(loader):
    for batch_index, (inputs, labels) in enumerate(batches):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
        scheduler.step_update(epoch * len(loader) + batch_index + 1)
    scheduler.step(epoch + 1)
worker.close()

print_accuracy(model)
