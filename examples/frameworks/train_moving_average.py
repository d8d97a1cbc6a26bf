"""A module that holds a moving average of its weights.

pullpush run --workers 2 --rounds 20 --local-steps 50 -- python train_moving_average.py
"""

import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

import pullpush

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = nn.ModuleDict({"online": create_model()})
model.average = AveragedModel(model.online, multi_avg_fn=get_ema_multi_avg_fn(0.98)).requires_grad_(False)
optimizer = torch.optim.SGD(model.online.parameters(), lr=0.05, momentum=0.9)
run = pullpush.load_worker_config().run
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=run.rounds * run.local_steps)

worker = pullpush.Worker(model, optimizer, scheduler=scheduler, moving_averages={model.average: model.online})
for epoch, batches in worker.iterate_epochs(loader):
    for inputs, labels in batches:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model.online(inputs), labels).backward()
        optimizer.step()
        scheduler.step()
        model.average.update_parameters(model.online)
    print(f"epoch {epoch}")
worker.close()

print_accuracy(model.average)
