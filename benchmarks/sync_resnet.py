"""The worker of `benchmarks.sync_round --resnet`: ResNet-50 under `pullpush.Worker`, on tiny batches of noise."""

import os
import time

import torch

import pullpush
from harness.resnet import create_resnet50
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors

LOCAL_STEPS = 3
"""The work between rounds does not depend on it. Each step is padded to its share of the round's compute time."""


def create_model():
    torch.set_num_threads(1)
    torch.manual_seed(0)
    return create_resnet50()


def create_tensors():
    tensors = get_tensors(create_model())
    return convert_to_arrays(tensors), describe_tensors(tensors)


def create_training(index):
    """Returns the model, its optimizer, the batches, and the function that takes a step."""
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-4, momentum=0.9, foreach=True)
    torch.manual_seed(1 + index)
    batches = [(torch.randn(4, 3, 32, 32), torch.randint(1000, (4,))) for _ in range(4 * LOCAL_STEPS)]

    def take_step(images, labels):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(images), labels).backward()
        optimizer.step()

    return model, optimizer, batches, take_step


def train_alone():
    """Takes the same steps without a worker, as the reference for its memory."""
    *_, batches, take_step = create_training(0)
    for batch in batches[:LOCAL_STEPS]:
        take_step(*batch)


def run_worker(config, index, meter, get_round_seconds):
    model, optimizer, batches, take_step = create_training(index)
    number = None
    with pullpush.Worker(model, optimizer, config.path, index=index) as worker:
        for batch in worker.iterate(batches):
            if worker.round.number != number:
                number = worker.round.number
                meter.record_start(number, worker.array_worker.milestones)
                started_at, step_seconds = time.monotonic(), get_round_seconds(number) / LOCAL_STEPS
            take_step(*batch)
            time.sleep(max(started_at + worker.step_count * step_seconds - time.monotonic(), 0))
            meter.record_stop()


def replay_rounds():
    """The script that an auditor runs."""
    model, optimizer, batches, take_step = create_training(int(os.environ["PULLPUSH_WORKER_INDEX"]))
    with pullpush.Worker(model, optimizer) as worker:
        for batch in worker.iterate(batches):
            take_step(*batch)


if __name__ == "__main__":
    replay_rounds()
