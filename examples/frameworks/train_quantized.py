"""Quantization-aware training, whose observers start as infinity or empty.

pullpush run --workers 2 --rounds 20 --local-steps 50 -- python train_quantized.py
"""

import torch
from torch import nn
from torch.ao import quantization
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

import pullpush

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = quantization.QuantWrapper(create_model())
model.qconfig = quantization.get_default_qat_qconfig("x86")
quantization.prepare_qat(model, inplace=True)
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
run = pullpush.load_worker_config().run
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=run.rounds * run.local_steps)

worker = pullpush.Worker(model, optimizer, scheduler=scheduler)
for epoch, batches in worker.iterate_epochs(loader):
    for inputs, labels in batches:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
        scheduler.step()
    print(f"epoch {epoch}")
worker.close()

print_accuracy(model.apply(quantization.disable_observer))
