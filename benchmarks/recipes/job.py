"""What a recipe calls in place of pullpush, so that one function is both the plain script and the adapted one."""

import json
import os
import signal
import time

import torch
from torch import nn
from torch.utils.data import DataLoader, Dataset, DistributedSampler

import pullpush
from pullpush.worker.integrations.run_steps import count_run_steps

EPOCH_COUNT = 4
ROUND_COUNT = 8
LOCAL_STEPS = 20
TOTAL_STEPS = ROUND_COUNT * LOCAL_STEPS
EPOCH_STEPS = TOTAL_STEPS // EPOCH_COUNT
BATCH_SIZE = 32


class Samples(Dataset):
    """Eight Gaussians. A shard has half of an epoch's samples, and each sample reports its `noise`."""

    def __init__(self, seed, indices=slice(None)):
        centers = torch.randn(8, 16, generator=torch.Generator().manual_seed(0))
        generator = torch.Generator().manual_seed(seed)
        labels = torch.randint(8, (EPOCH_STEPS * BATCH_SIZE,), generator=generator)
        inputs = centers[labels] + torch.randn(len(labels), 16, generator=generator)
        self.inputs, self.labels = inputs[indices], labels[indices]
        self.noise = 0.25

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        return self.inputs[index] + self.noise * torch.randn(16), self.labels[index], self.noise


class CurriculumSampler(DistributedSampler):
    def set_epoch(self, epoch):
        super().set_epoch(epoch)
        self.dataset.noise = 0.1 * epoch


def create_model(norm_class=nn.BatchNorm1d):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(16, 32), norm_class(32), nn.ReLU(), nn.Dropout(0.1), nn.Linear(32, 8))


@torch.no_grad()
def measure_accuracy(model):
    samples = Samples(2)
    return 100 * (model.eval()(samples.inputs).argmax(1) == samples.labels).float().mean().item()


def _wait_for_audit(auditor_log_path):
    """Training does not wait for audits, so on a loaded machine a short run could end before the first."""
    while auditor_log_path.exists() and ", rounds " not in auditor_log_path.read_text():
        time.sleep(0.1)


class Job:
    """One process of a recipe. It logs to `log_path`, and kills itself once before each of `kill_steps`.

    `index` is None for plain PyTorch. An auditor's replay has no `log_path`.
    """

    def __init__(self, index, log_path=None, kill_steps=()):
        self.is_plain = index is None
        self.dataset = Samples(1, slice(None) if self.is_plain else slice(index, None, 2))
        self._log_path, self._kill_steps = log_path, kill_steps
        self._step_count = 0

    def create_loader(self, batch_size=BATCH_SIZE, **options):
        return DataLoader(self.dataset, batch_size, shuffle="sampler" not in options, **options)

    def iterate_epochs(self, model, optimizer, loader, batches_per_step=1, **options):
        """Like `Worker.iterate_epochs`. `options` are those of `Worker`."""
        worker = None if self.is_plain else pullpush.Worker(model, optimizer, epochs=EPOCH_COUNT, **options)
        self.attach(optimizer if isinstance(optimizer, list) else [optimizer], lambda: worker)
        if worker:
            return worker.iterate_epochs(loader, batches_per_step=batches_per_step)
        return enumerate([loader] * EPOCH_COUNT)

    def attach(self, optimizers, get_worker):
        self._optimizers, self._get_worker = optimizers, get_worker
        getattr(optimizers[0], "optimizer", optimizers[0]).register_step_post_hook(self._count_step)

    def compute_loss(self, model, batch, criterion=nn.functional.cross_entropy, **values):
        """Logs `values` and all settings of this step, which must equal those of the same step in plain PyTorch."""
        inputs, labels, noise = batch
        groups = [group for optimizer in self._optimizers for group in optimizer.param_groups]
        for name in "lr", "momentum", "betas", "weight_decay":
            values[name] = [group.get(name) for group in groups]
        values["requires_grad"] = [parameter.requires_grad for parameter in model.parameters()]
        values["training"] = [module.training for module in model.modules()]
        values["dropout"] = [module.p for module in model.modules() if isinstance(module, nn.Dropout)]
        step = self._step_count if self.is_plain else count_run_steps(self._get_worker())
        self._write_entry(step=step, noise=noise.unique().tolist(), batch_size=len(labels), **values)
        if self._log_path and step == TOTAL_STEPS - 2 * LOCAL_STEPS:
            _wait_for_audit(self._log_path.parents[1] / "auditor-0" / "output.log")
        if step in self._kill_steps and not (marker := self._log_path.with_suffix(f".killed-{step}")).exists():
            marker.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return criterion(model(inputs), labels)

    def take_step(self, model, optimizer, batch, **values):
        optimizer.zero_grad()
        (loss := self.compute_loss(model, batch, **values)).backward()
        optimizer.step()
        return loss

    def finish(self, **models):
        """Logs the accuracy and a checksum of the final model and of its averages."""
        for name, model in models.items():
            checksum = sum(parameter.double().sum().item() for parameter in model.parameters())
            self._write_entry(result=name, accuracy=measure_accuracy(model), checksum=checksum)

    def _count_step(self, *_):
        self._step_count += 1

    def _write_entry(self, **entry):
        if self._log_path:
            with self._log_path.open("a") as file:
                print(json.dumps(entry, default=float), file=file)
