"""Hugging Face's Trainer, with accumulation, clipping, evaluation and checkpoints.

pullpush run --workers 2 --rounds 16 --local-steps 63 -- python train_transformers.py
"""

import tempfile

import torch
from torch import nn
from toy_task import create_model, load_test_set, load_train_set, print_accuracy
from transformers import Trainer, TrainingArguments

import pullpush


class Classifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.network = create_model()

    def forward(self, inputs, labels):
        logits = self.network(inputs)
        return {"loss": nn.functional.cross_entropy(logits, labels), "logits": logits}


def collate_samples(samples):
    inputs, labels = torch.utils.data.default_collate(samples)
    return {"inputs": inputs, "labels": labels}


arguments = TrainingArguments(
    tempfile.mkdtemp(),
    num_train_epochs=8,
    learning_rate=0.02,
    warmup_steps=20,
    per_device_train_batch_size=16,
    per_device_eval_batch_size=2000,
    gradient_accumulation_steps=2,
    eval_strategy="epoch",
    save_strategy="epoch",
    disable_tqdm=True,
    report_to="none",
)
model = Classifier()
trainer = Trainer(model, arguments, collate_samples, train_dataset=load_train_set(), eval_dataset=load_test_set())
trainer.add_callback(pullpush.TrainerCallback(trainer))
trainer.train()
print_accuracy(model.network)
