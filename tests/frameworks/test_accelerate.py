"""A loop with Accelerate's prepared objects as a worker."""

import pytest
import torch
from accelerate import Accelerator
from accelerate.state import AcceleratorState, GradientState
from torch.utils.data import DataLoader, IterableDataset

from pullpush import Worker
from pullpush.config import RunSettings
from pullpush.worker import alone


class Stream(IterableDataset):
    def set_epoch(self, epoch):
        pass

    def __iter__(self):
        return iter(torch.ones(100, 2))


@pytest.mark.parametrize("dataset", [torch.ones(8, 2), Stream()], ids=["map-style", "stream"])
def test_validation_that_leaves_its_loader_at_the_end_keeps_the_accumulation(monkeypatch, request, dataset):
    """WRONG-1059 and WRONG-1355"""
    monkeypatch.setattr(alone, "_RUN", RunSettings(rounds=2, local_steps=2))
    request.addfinalizer(GradientState._reset_state)
    request.addfinalizer(lambda: AcceleratorState._reset_state(reset_partial_state=True))
    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=4)
    model = torch.nn.Linear(2, 1)
    loaders = DataLoader(dataset, 1), DataLoader(torch.ones(8, 2), 8)
    model, optimizer, loader, validation = accelerator.prepare(model, torch.optim.SGD(model.parameters()), *loaders)
    has_stepped = []
    for _, batches in Worker(model, optimizer, epochs=2).iterate_epochs(loader, batches_per_step=4):
        for inputs in batches:
            with accelerator.accumulate(model):
                accelerator.backward(model(inputs).sum())
                optimizer.step()
                has_stepped.append(accelerator.sync_gradients)
        next(iter(validation))
    assert has_stepped == [False, False, False, True] * 4
