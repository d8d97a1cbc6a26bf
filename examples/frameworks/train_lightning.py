"""Lightning, with accumulation, clipping, validation and checkpoints.

pullpush run --workers 2 --rounds 16 --local-steps 63 -- python train_lightning.py
"""

import tempfile

import lightning
import torch
from lightning.pytorch.callbacks import LearningRateMonitor
from torch import nn
from torch.utils.data import DataLoader
from toy_task import create_model, load_test_set, load_train_set, print_accuracy

import pullpush


class Classifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = create_model()

    def training_step(self, batch):
        inputs, labels = batch
        return nn.functional.cross_entropy(self.network(inputs), labels)

    def validation_step(self, batch):
        inputs, labels = batch
        self.log("accuracy", (self.network(inputs).argmax(1) == labels).float().mean())

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters())
        step_count = self.trainer.estimated_stepping_batches
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.02, total_steps=step_count)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


model = Classifier()
trainer = lightning.Trainer(
    default_root_dir=tempfile.mkdtemp(),
    max_epochs=8,
    accumulate_grad_batches=2,
    gradient_clip_val=1.0,
    callbacks=[pullpush.LightningCallback(), LearningRateMonitor()],
)
trainer.fit(model, DataLoader(load_train_set(), batch_size=16, shuffle=True), DataLoader(load_test_set(), 2000))
print_accuracy(model.network)
