"""Quantization-aware training, whose observers start as infinity or empty, without pullpush.

python train_quantized_plain.py
"""

import torch
from torch import nn
from torch.ao import quantization
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

loader = DataLoader(load_train_set(), batch_size=32, shuffle=True)
model = quantization.QuantWrapper(create_model())
model.qconfig = quantization.get_default_qat_qconfig("x86")
quantization.prepare_qat(model, inplace=True)
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=8 * len(loader))

for epoch in range(8):
    for inputs, labels in loader:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
        scheduler.step()
    print(f"epoch {epoch}")

print_accuracy(model.apply(quantization.disable_observer))
