"""Recipes from the documentation and the tutorials of PyTorch, timm and Accelerate. Each takes a `Job`."""

import copy
from functools import partial

import torch
from torch import nn
from torch.optim import SGD, AdamW, lr_scheduler, swa_utils
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DistributedSampler, WeightedRandomSampler

from benchmarks.recipes.job import (
    EPOCH_COUNT,
    EPOCH_STEPS,
    TOTAL_STEPS,
    CurriculumSampler,
    create_model,
    measure_accuracy,
)


def _create_training(norm_class=nn.BatchNorm1d):
    model = create_model(norm_class)
    return model, SGD(model.parameters(), 0.05, momentum=0.9, weight_decay=1e-4)


def _train(job, model, optimizer, loader=None, *, begin_epoch=None, take_step=None, unit="epoch", **options):
    """The loop of the tutorials, which validates after each epoch. `unit` says when it steps the scheduler."""
    scheduler = options.get("scheduler")
    for epoch, batches in job.iterate_epochs(model, optimizer, loader or job.create_loader(), **options):
        model.train()
        if begin_epoch:
            begin_epoch(epoch)
        losses = []
        for batch in batches:
            losses.append(take_step(batch, epoch) if take_step else job.take_step(model, optimizer, batch, epoch=epoch))
            if scheduler and unit == "step":
                scheduler.step()
        if scheduler and unit == "epoch":
            scheduler.step()
        print(epoch, (sum(losses) / len(losses)).item(), measure_accuracy(model))
    job.finish(model=model)


def _train_with_scheduler(create_scheduler, unit, job):
    model, optimizer = _create_training()
    _train(job, model, optimizer, scheduler=create_scheduler(optimizer), unit=unit)


def _create_warm_up(optimizer):
    parts = lr_scheduler.LinearLR(optimizer, 0.01, total_iters=30), lr_scheduler.CosineAnnealingLR(optimizer, 130)
    return lr_scheduler.SequentialLR(optimizer, list(parts), [30])


train_step_decay = partial(_train_with_scheduler, partial(lr_scheduler.StepLR, step_size=2, gamma=0.2), "epoch")
train_exponential_decay = partial(_train_with_scheduler, partial(lr_scheduler.ExponentialLR, gamma=0.5), "epoch")
train_warm_up = partial(_train_with_scheduler, _create_warm_up, "step")
train_one_cycle = partial(
    _train_with_scheduler, partial(lr_scheduler.OneCycleLR, max_lr=0.1, total_steps=TOTAL_STEPS), "step"
)
train_warm_restarts = partial(_train_with_scheduler, partial(lr_scheduler.CosineAnnealingWarmRestarts, T_0=80), "step")


def train_layer_wise_rates(job):
    model = create_model(nn.LayerNorm)
    groups = [{"params": model[:2].parameters(), "weight_decay": 0.0}, {"params": model[4].parameters(), "lr": 0.02}]
    optimizer = AdamW(groups, 0.01)
    functions = [lambda step: 1 - step / TOTAL_STEPS, lambda step: 0.99**step]
    _train(job, model, optimizer, scheduler=lr_scheduler.LambdaLR(optimizer, functions), unit="step")


def train_two_optimizers(job):
    model = create_model()
    optimizers = [SGD(model[:2].parameters(), 0.05, momentum=0.9), AdamW(model[4].parameters(), 0.01)]
    schedulers = [lr_scheduler.CosineAnnealingLR(optimizer, EPOCH_COUNT) for optimizer in optimizers]
    for epoch, batches in job.iterate_epochs(model, optimizers, job.create_loader(), scheduler=schedulers):
        for batch in batches:
            model.zero_grad()
            job.compute_loss(model, batch, epoch=epoch).backward()
            for optimizer in optimizers:
                optimizer.step()
        for scheduler in schedulers:
            scheduler.step()
    job.finish(model=model)


def train_mixed_precision_with_accumulation(job):
    model, optimizer = _create_training()
    scaler = torch.amp.GradScaler("cpu", init_scale=16)
    for epoch, batches in job.iterate_epochs(model, optimizer, job.create_loader(16), batches_per_step=2):
        for batch_index, batch in enumerate(batches):
            with torch.autocast("cpu", torch.bfloat16):
                loss = job.compute_loss(model, batch, epoch=epoch, phase=batch_index % 2) / 2
            scaler.scale(loss).backward()
            if batch_index % 2:
                scaler.unscale_(optimizer)
                nn.utils.clip_grad_norm_(model.parameters(), 1.0)
                scaler.step(optimizer)
                scaler.update()
                optimizer.zero_grad()
    job.finish(model=model)


def train_with_closure(job):
    model, optimizer = _create_training()

    def compute_gradients(batch, epoch):
        optimizer.zero_grad()
        (loss := job.compute_loss(model, batch, epoch=epoch)).backward()
        return loss

    _train(job, model, optimizer, take_step=lambda *values: optimizer.step(partial(compute_gradients, *values)))


def train_activation_checkpointing(job):
    model, optimizer = _create_training()
    model.forward = partial(checkpoint, model.forward, use_reentrant=False)
    _train(job, model, optimizer)


def train_spectral_norm(job):
    model = create_model(nn.LayerNorm)
    nn.utils.parametrizations.spectral_norm(model[0])
    nn.utils.parametrizations.weight_norm(model[4])
    _train(job, model, AdamW(model.parameters(), 0.01))


def train_clamped_weights(job):
    model, optimizer = _create_training()

    def take_step(batch, epoch):
        is_in_range = bool(model[0].weight.abs().max() <= 0.25)
        loss = job.take_step(model, optimizer, batch, epoch=epoch, is_in_range=is_in_range)
        model[0].weight.data.clamp_(-0.25, 0.25)
        return loss

    _train(job, model, optimizer, take_step=take_step)


def train_mixup_until_an_epoch(job):
    model, optimizer = _create_training()

    def take_step(batch, epoch):
        inputs, labels, noise = batch
        weight = torch.distributions.Beta(0.2, 0.2).sample() if epoch < 3 else 1.0
        targets = nn.functional.one_hot(labels, 8).float()
        inputs, targets = (weight * tensor + (1 - weight) * tensor.roll(1, 0) for tensor in (inputs, targets))
        criterion = nn.CrossEntropyLoss(label_smoothing=0.1)
        return job.take_step(model, optimizer, (inputs, targets, noise), criterion=criterion, epoch=epoch)

    _train(job, model, optimizer, take_step=take_step)


def train_adversarial_examples(job):
    model, optimizer = _create_training()

    def take_step(batch, epoch):
        inputs, labels, noise = batch
        loss = nn.functional.cross_entropy(model.eval()(inputs.requires_grad_()), labels)
        inputs = inputs.detach() + 0.1 * torch.autograd.grad(loss, inputs)[0].sign()
        return job.take_step(model.train(), optimizer, (inputs, labels, noise), epoch=epoch)

    _train(job, model, optimizer, take_step=take_step)


def train_distillation(job):
    """The reference is a copy of the model that is no average, so it must keep its initial weights."""
    model, optimizer = _create_training()
    reference = copy.deepcopy(model).requires_grad_(False).eval()

    def take_step(batch, epoch):
        def compute_loss(logits, labels):
            return nn.functional.cross_entropy(logits, labels) + 0.01 * (logits - reference(batch[0])).square().mean()

        checksum = reference[0].weight.sum().item()
        return job.take_step(model, optimizer, batch, criterion=compute_loss, epoch=epoch, checksum=checksum)

    _train(job, model, optimizer, take_step=take_step)


def _train_with_average(job, model, optimizer, average, update_average):
    def take_step(batch, epoch):
        loss = job.take_step(model, optimizer, batch, epoch=epoch)
        update_average(model)
        return loss

    _train(job, model, optimizer, take_step=take_step)
    job.finish(average=average)


def train_averaged_model(job):
    model, optimizer = _create_training()
    average = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.95), use_buffers=True)
    _train_with_average(job, model, optimizer, average, average.update_parameters)


def train_own_moving_average(job):
    model, optimizer = _create_training(nn.LayerNorm)
    average = copy.deepcopy(model)

    def update_average(source):
        for name, tensor in average.state_dict().items():
            tensor.lerp_(source.state_dict()[name], 0.05)

    _train_with_average(job, model, optimizer, average, update_average)


def train_weight_averaging_between_epochs(job):
    model, optimizer = _create_training()
    average = swa_utils.AveragedModel(model)
    for epoch, batches in job.iterate_epochs(model, optimizer, loader := job.create_loader()):
        for batch in batches:
            job.take_step(model, optimizer, batch, epoch=epoch)
        if epoch >= 2:
            average.update_parameters(model)
    swa_utils.update_bn(loader, average)
    job.finish(model=model, average=average)


def train_progressive_augmentation(job):
    model, optimizer = _create_training()

    def begin_epoch(epoch):
        job.dataset.noise, model[3].p = 0.1 * epoch, 0.05 * epoch

    _train(job, model, optimizer, job.create_loader(num_workers=1), begin_epoch=begin_epoch)


def train_weighted_sampler(job):
    sampler = WeightedRandomSampler(1 / job.dataset.labels.bincount()[job.dataset.labels], len(job.dataset))
    _train(job, *_create_training(), job.create_loader(sampler=sampler))


def train_distributed_sampler(job):
    sampler = DistributedSampler(job.dataset, num_replicas=1, rank=0)
    _train(
        job, *_create_training(), job.create_loader(sampler=sampler), begin_epoch=lambda epoch: sampler.set_epoch(epoch)
    )


def train_sampler_curriculum(job):
    sampler = CurriculumSampler(job.dataset, num_replicas=1, rank=0)
    _train(
        job, *_create_training(), job.create_loader(sampler=sampler), begin_epoch=lambda epoch: sampler.set_epoch(epoch)
    )


def train_frozen_batch_norm(job):
    model, optimizer = _create_training()
    _train(job, model, optimizer, begin_epoch=lambda epoch: model[1].train(epoch < 2).requires_grad_(epoch < 2))


def train_unfreezing_in_one_epoch(job):
    model, optimizer = _create_training()

    def begin_epoch(epoch):
        if epoch == 0:
            model[0].requires_grad_(False)
        elif epoch == 1:
            model[0].requires_grad_(True)

    _train(job, model, optimizer, begin_epoch=begin_epoch)


def train_augmentation_off_in_one_epoch(job):
    model, optimizer = _create_training()

    def begin_epoch(epoch):
        if epoch == 1:
            job.dataset.noise = model[3].p = 0.0

    _train(job, model, optimizer, begin_epoch=begin_epoch)


def train_timm_schedule(job):
    from timm.scheduler import CosineLRScheduler

    model, optimizer = _create_training()
    scheduler = CosineLRScheduler(optimizer, TOTAL_STEPS, warmup_t=20, warmup_lr_init=1e-4, t_in_epochs=False)
    for epoch, batches in job.iterate_epochs(model, optimizer, job.create_loader(), scheduler=scheduler):
        for batch_index, batch in enumerate(batches):
            job.take_step(model, optimizer, batch, epoch=epoch)
            scheduler.step_update(epoch * EPOCH_STEPS + batch_index + 1)
        scheduler.step(epoch + 1)
    job.finish(model=model)


def train_accelerate(job):
    from accelerate import Accelerator

    accelerator = Accelerator(gradient_accumulation_steps=2, cpu=True)
    model, optimizer = _create_training()
    scheduler = lr_scheduler.PolynomialLR(optimizer, TOTAL_STEPS)
    model, optimizer, loader, scheduler = accelerator.prepare(model, optimizer, job.create_loader(16), scheduler)
    for epoch, batches in job.iterate_epochs(model, optimizer, loader, batches_per_step=2, scheduler=scheduler):
        for batch in batches:
            with accelerator.accumulate(model):
                accelerator.backward(job.compute_loss(model, batch, epoch=epoch, steps=accelerator.sync_gradients))
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
    job.finish(model=model)
