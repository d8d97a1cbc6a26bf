"""Two optimizers, and a backbone that is unfrozen after two epochs.

pullpush run --workers 2 --rounds 16 --local-steps 63 -- python train_fine_tuning.py
"""

import torch
from torch import nn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

import pullpush

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = create_model()
backbone, head = model[:-1].requires_grad_(False), model[-1]
optimizers = [torch.optim.AdamW(head.parameters(), lr=0.02), torch.optim.SGD(backbone.parameters(), 0.1, momentum=0.9)]
schedulers = [torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=8) for optimizer in optimizers]

worker = pullpush.Worker(model, optimizers, scheduler=schedulers, epochs=8, unfreeze={backbone: 2})
for epoch, batches in worker.iterate_epochs(loader):
    if epoch == 2:
        backbone.requires_grad_(True)
    for inputs, labels in batches:
        model.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        for optimizer in optimizers:
            optimizer.step()
    for scheduler in schedulers:
        scheduler.step()

print_accuracy(model)
