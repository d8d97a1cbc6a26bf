"""A module that holds a moving average of its weights, without pullpush.

python train_moving_average_plain.py
"""

import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = nn.ModuleDict({"online": create_model()})
model.average = AveragedModel(model.online, multi_avg_fn=get_ema_multi_avg_fn(0.98)).requires_grad_(False)
optimizer = torch.optim.SGD(model.online.parameters(), lr=0.05, momentum=0.9)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=8 * len(loader))

for epoch in range(8):
    for inputs, labels in loader:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model.online(inputs), labels).backward()
        optimizer.step()
        scheduler.step()
        model.average.update_parameters(model.online)
    print(f"epoch {epoch}")

print_accuracy(model.average)
