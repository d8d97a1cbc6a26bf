"""DistributedDataParallel over the devices of a machine, without pullpush.

torchrun --standalone --nproc-per-node 2 train_ddp_plain.py
"""

import os

import torch
from torch import distributed, nn
from torch.utils.data import DataLoader, DistributedSampler
from toy_task import create_model, load_train_set, print_accuracy

device = torch.device(f"cuda:{os.environ['LOCAL_RANK']}" if torch.cuda.is_available() else "cpu")
distributed.init_process_group("nccl" if device.type == "cuda" else "gloo")
dataset = load_train_set()
loader = DataLoader(dataset, batch_size=16, sampler=DistributedSampler(dataset))
model = nn.parallel.DistributedDataParallel(create_model().to(device))
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=8)

for epoch in range(8):
    loader.sampler.set_epoch(epoch)
    for inputs, labels in loader:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs.to(device)), labels.to(device)).backward()
        optimizer.step()
    scheduler.step()

if distributed.get_rank() == 0:
    print_accuracy(model.module)
distributed.destroy_process_group()
