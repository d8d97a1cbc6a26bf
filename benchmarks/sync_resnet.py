"""The worker of `benchmarks.sync_round --resnet`: ResNet-50 under `pullpush.Worker`, on tiny batches of noise.

A CPU cannot take 500 steps of it in 13 s. So only the first steps of a round train the whole model. The others update
one bias through an optimizer of its own, and are padded to their share of the round's compute time.
"""

import os
import time

import torch

import pullpush
from harness.resnet import create_resnet50
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors

_FULL_STEP_COUNT = 3
_IMAGE_SHAPE = 3, 32, 32


def create_model():
    torch.set_num_threads(1)
    torch.manual_seed(0)
    return create_resnet50()


def create_tensors():
    tensors = get_tensors(create_model())
    return convert_to_arrays(tensors), describe_tensors(tensors)


def create_training(index):
    """Returns the model, its optimizers, the batches, and the function that takes a step."""
    model = create_model()
    *parameters, bias = model.parameters()
    optimizers = [torch.optim.SGD(group, lr=1e-4, momentum=0.9, foreach=True) for group in ([bias], parameters)]
    torch.manual_seed(1 + index)
    batches = [(torch.randn(4, *_IMAGE_SHAPE), torch.randint(1000, (4,))) for _ in range(12)]

    def take_step(step_index, images, labels):
        if step_index < _FULL_STEP_COUNT:
            model.zero_grad()
            torch.nn.functional.cross_entropy(model(images), labels).backward()
            optimizers[1].step()
        optimizers[0].step()

    return model, optimizers, batches, take_step


def train_alone():
    """Takes the same steps without a worker, as the reference for its memory."""
    *_, batches, take_step = create_training(0)
    for step_index, batch in enumerate(batches):
        take_step(step_index, *batch)


def run_worker(config, index, meter, get_round_seconds):
    model, optimizers, batches, take_step = create_training(index)
    number = None
    with pullpush.Worker(model, optimizers, config.path, index=index, input_shape=_IMAGE_SHAPE) as worker:
        for batch in worker.iterate(batches):
            if worker.round.number != number:
                number = worker.round.number
                meter.record_start(number, worker.array_worker.milestones)
                started_at, step_seconds = time.monotonic(), get_round_seconds(number) / config.run.local_steps
            take_step(worker.step_count, *batch)
            time.sleep(max(started_at + worker.step_count * step_seconds - time.monotonic(), 0))
            meter.record_stop()


def replay_rounds():
    """The script that an auditor runs."""
    model, optimizers, batches, take_step = create_training(int(os.environ["PULLPUSH_WORKER_INDEX"]))
    with pullpush.Worker(model, optimizers, input_shape=_IMAGE_SHAPE) as worker:
        for batch in worker.iterate(batches):
            take_step(worker.step_count, *batch)


if __name__ == "__main__":
    replay_rounds()
