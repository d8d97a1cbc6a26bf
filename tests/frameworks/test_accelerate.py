"""Accelerate's prepared optimizer and scheduler. The example covers several processes."""

import itertools

import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, create_batches, create_classifier, read_state_dict, start_cluster
from pullpush import Worker

accelerate = pytest.importorskip("accelerate")


def prepare_training():
    accelerator = accelerate.Accelerator(cpu=True, gradient_accumulation_steps=3)
    # Accelerate creates a scaler only for an accelerator. At this scale, the first steps overflow.
    accelerator.scaler = torch.amp.GradScaler("cpu", init_scale=2.0**127)
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.002, momentum=0.9)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 0.9**step)
    return accelerator, *accelerator.prepare(model, optimizer, scheduler)


def train_model(accelerator, model, optimizer, scheduler, batches):
    batch_count = 0
    for inputs, labels in batches:
        with accelerator.accumulate(model):
            accelerator.backward(20 * nn.functional.cross_entropy(model(inputs), labels))
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        batch_count += 1
    return batch_count


def test_one_worker_equals_plain_accelerate_with_accumulation_and_skipped_steps(tmp_path):
    accelerator, model, optimizer, scheduler = prepare_training()
    with start_cluster(tmp_path, model, rounds=4, local_steps=5, algorithm=PLAIN_AVERAGE) as cluster:
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=0) as worker:
            batch_count = train_model(accelerator, model, optimizer, scheduler, worker.iterate(create_batches(0)))
        committed = read_state_dict(cluster)
    accelerator, reference, optimizer, scheduler = prepare_training()
    batches = itertools.islice(itertools.cycle(create_batches(0)), batch_count)
    train_model(accelerator, reference, optimizer, scheduler, batches)
    assert batch_count > 3 * scheduler.scheduler.last_epoch == 60
    torch.testing.assert_close(committed, reference.state_dict(), atol=1e-5, rtol=1e-4)
