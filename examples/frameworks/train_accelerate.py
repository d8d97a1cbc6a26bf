"""Accelerate, with accumulation and clipping, on one device or under torchrun.

pullpush run --workers 2 --rounds 16 --local-steps 63 -- python train_accelerate.py
"""

import torch
from accelerate import Accelerator
from torch import nn
from torch.utils.data import DataLoader
from toy_task import create_model, load_train_set, print_accuracy

import pullpush

accelerator = Accelerator(gradient_accumulation_steps=2, cpu=not torch.cuda.is_available())
loader = DataLoader(load_train_set(), batch_size=16, shuffle=True)
model = create_model()
optimizer = torch.optim.AdamW(model.parameters(), lr=0.02)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=pullpush.load_worker_config().run.total_steps)
model, optimizer, loader, scheduler = accelerator.prepare(model, optimizer, loader, scheduler)

worker = pullpush.Worker(model, optimizer, scheduler=scheduler, epochs=8)
for epoch, batches in worker.iterate_epochs(loader, batches_per_step=2):
    for inputs, labels in batches:
        with accelerator.accumulate(model):
            accelerator.backward(nn.functional.cross_entropy(model(inputs), labels))
            if accelerator.sync_gradients:
                accelerator.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
    accelerator.print(f"epoch {epoch}")

if accelerator.is_main_process:
    print_accuracy(accelerator.unwrap_model(model))
accelerator.end_training()
