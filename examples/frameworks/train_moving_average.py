"""A moving average of the weights.

pullpush run --workers 2 --rounds 16 --local-steps 63 -- python train_moving_average.py
"""

import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

import pullpush

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = create_model()
average = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.99))
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=8)

worker = pullpush.Worker(model, optimizer, scheduler=scheduler, epochs=8)
for epoch, batches in worker.iterate_epochs(loader):
    for inputs, labels in batches:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
        average.update_parameters(model)
    scheduler.step()
    print(f"epoch {epoch}")

print_accuracy(average)
