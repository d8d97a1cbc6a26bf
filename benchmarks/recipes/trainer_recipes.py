"""Recipes from the documentation of Lightning and of Hugging Face's Trainer. Each takes a `Job`.

Without a launcher's variables, pullpush's callbacks leave the trainers unchanged.
"""

import lightning
import torch
import transformers
from lightning.pytorch import callbacks
from torch import nn
from torch.optim import AdamW, lr_scheduler, swa_utils

import pullpush
from benchmarks.recipes.job import BATCH_SIZE, EPOCH_COUNT, CurriculumSampler, Samples, create_model


class _Classifier(lightning.LightningModule):
    def __init__(self, job):
        super().__init__()
        self.job, self.network = job, create_model()

    def train_dataloader(self):
        return self.job.create_loader(BATCH_SIZE // self.trainer.accumulate_grad_batches)

    def val_dataloader(self):
        return torch.utils.data.DataLoader(Samples(2, slice(64)), 64)

    def training_step(self, batch):
        return self.job.compute_loss(self.network, batch, epoch=self.current_epoch, global_step=self.global_step)

    def validation_step(self, batch):
        self.log("loss", nn.functional.cross_entropy(self.network(batch[0]), batch[1]))

    def configure_optimizers(self):
        optimizer = AdamW(self.parameters(), 0.01)
        return [optimizer], [lr_scheduler.CosineAnnealingLR(optimizer, self.trainer.max_epochs)]


def _fit(module, *other_callbacks, result="model", **options):
    callback = pullpush.LightningCallback()
    attach = callbacks.LambdaCallback(
        on_train_start=lambda trainer, _: module.job.attach(trainer.optimizers, lambda: callback.worker)
    )
    options |= {"max_epochs": EPOCH_COUNT, "logger": False, "enable_progress_bar": False, "accelerator": "cpu"}
    lightning.Trainer(callbacks=[callback, attach, *other_callbacks], **options).fit(module)
    module.job.finish(**{result: module.network})


def train_lightning_one_cycle(job):
    class Module(_Classifier):
        def configure_optimizers(self):
            optimizer = AdamW(self.parameters())
            scheduler = lr_scheduler.OneCycleLR(optimizer, 0.02, self.trainer.estimated_stepping_batches)
            return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

    checkpoint = callbacks.ModelCheckpoint(monitor="loss", save_last=True)
    _fit(Module(job), checkpoint, accumulate_grad_batches=2, gradient_clip_val=1.0, val_check_interval=0.5)


def train_lightning_manual_optimization(job):
    class Module(_Classifier):
        def training_step(self, batch):
            self.optimizers().zero_grad()
            self.manual_backward(super().training_step(batch))
            self.optimizers().step()

        def on_train_epoch_end(self):
            self.lr_schedulers().step()

    module = Module(job)
    module.automatic_optimization = False
    _fit(module)


def train_lightning_reloaded_loader(job):
    class Module(_Classifier):
        def train_dataloader(self):
            job.dataset.noise = 0.1 * self.current_epoch
            return super().train_dataloader()

    _fit(Module(job), reload_dataloaders_every_n_epochs=2)


def train_lightning_weight_averaging(job):
    averaging = callbacks.WeightAveraging(multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.95))
    _fit(_Classifier(job), averaging, result="average")


def train_lightning_hook_in_one_epoch(job):
    class Module(_Classifier):
        def on_train_epoch_start(self):
            if self.current_epoch == 1:
                job.dataset.noise = 0.0

    _fit(Module(job))


def _train_transformers(job, *other_callbacks, accumulation_count=1, sampler=None, **options):
    class Module(nn.Module):
        def __init__(self):
            super().__init__()
            self.network = create_model(nn.LayerNorm)

        def forward(self, batch):
            counters = {"global_step": trainer.state.global_step, "epoch": int(trainer.state.epoch)}
            return {"loss": job.compute_loss(self.network, batch, **counters)}

    class Attach(transformers.TrainerCallback):
        def on_train_begin(self, *_, optimizer, **__):
            job.attach([optimizer], lambda: callback.worker)

    arguments = transformers.TrainingArguments(
        ".",
        num_train_epochs=EPOCH_COUNT,
        learning_rate=0.02,
        per_device_train_batch_size=BATCH_SIZE // accumulation_count,
        gradient_accumulation_steps=accumulation_count,
        disable_tqdm=True,
        report_to="none",
        use_cpu=True,
        **options,
    )
    model, collate = Module(), lambda samples: {"batch": torch.utils.data.default_collate(samples)}
    trainer = transformers.Trainer(model, arguments, collate, job.dataset, callbacks=[Attach, *other_callbacks])
    if sampler:
        trainer._get_train_sampler = lambda *_: sampler
    trainer.add_callback(callback := pullpush.TrainerCallback(trainer))
    trainer.train()
    job.finish(model=model.network)


def train_transformers_cosine(job):
    options = {"lr_scheduler_type": "cosine", "warmup_steps": 10, "weight_decay": 0.01, "save_steps": 50}
    _train_transformers(job, accumulation_count=2, **options)


def train_transformers_epoch_callback(job):
    class Curriculum(transformers.TrainerCallback):
        def on_epoch_begin(self, arguments, state, control, **_):
            job.dataset.noise = 0.1 * int(state.epoch)

    _train_transformers(job, Curriculum, save_strategy="epoch")


def train_transformers_sampler_curriculum(job):
    _train_transformers(job, sampler=CurriculumSampler(job.dataset, num_replicas=1, rank=0), save_strategy="no")
