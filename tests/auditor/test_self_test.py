"""The self-test accepts a script that replays, and names the cause for one that does not."""

import contextlib
import os
import random
import sys
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from harness.audited_runs import create_config
from harness.audited_script import AugmentedImages, create_model, train
from pullpush import ArrayWorker, ConfigError, Worker
from pullpush.auditor.self_test import check_replay


class Stream(IterableDataset):
    def set_epoch(self, epoch):
        pass

    def __iter__(self):
        return iter(AugmentedImages(0))


class CountingSampler:
    """A missed round opens its epoch again, which it counts as another."""

    epoch = 0

    def __len__(self):
        return 64

    def __iter__(self):
        self.epoch += 1
        return iter(np.random.default_rng(self.epoch).permutation(64).tolist())


def train_with_flaw(flaw, index):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    dataset = AugmentedImages(int(os.environ["LOCAL_RANK"]) if flaw == "local rank" else index)
    if flaw == "shard order":
        dataset.labels = np.random.default_rng().permutation(dataset.labels)
    loader = DataLoader(Stream() if flaw == "stream" else dataset, 16)
    if flaw == "counting sampler":
        loader = DataLoader(dataset, 16, sampler=CountingSampler())
    scaler = torch.amp.GradScaler("cpu", enabled=False)
    worker = Worker(model, optimizer)
    for batch_index, (images, labels) in enumerate(worker.iterate(loader, allow_repeats=flaw == "allow_repeats")):
        loss = nn.functional.cross_entropy(model(images), labels)
        if flaw == "counter" and batch_index % 4 == 0:
            loss = loss + model[0].weight.square().sum()
        if flaw == "generator":
            loss = loss * random.SystemRandom().uniform(0.9, 1)
        if flaw == "late scaler" and not scaler.is_enabled():
            scaler = torch.amp.GradScaler("cpu")
        scaler.scale(loss).backward()
        if flaw != "accumulation" or batch_index % 2:
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()
        if flaw == "second loader":
            next(worker.iterate(DataLoader(dataset, 8)))
        if flaw == "frozen layer":
            model[1].eval()
        if flaw == "early exit":
            break


@pytest.mark.parametrize(
    ("flaw", "cause"),
    [
        ("counter", "round 3 differs in: update.*a counter"),
        ("generator", "round 3 differs in: update"),
        ("shard order", "round 3 differs in: update.*first batch"),
        ("local rank", "first batch was not the auditor's.*LOCAL_RANK"),
        ("counting sampler", "first batch was not the auditor's"),
        ("allow_repeats", "allow_repeats=True"),
        ("stream", r"create_batches\(start_step\)"),
        ("accumulation", "batches_per_step=2"),
        ("second loader", "changed its loader"),
        ("late scaler", "create each GradScaler before the loop"),
        ("frozen layer", "changed a BatchNorm layer's training mode"),
        ("early exit", "exited with code 0 before its last round"),
    ],
)
def test_script_that_does_not_replay_is_refused(tmp_path, flaw, cause):
    with pytest.raises(ConfigError, match=cause):
        check_replay(create_config(tmp_path), partial(train_with_flaw, flaw))


class NoisyImages(AugmentedImages):
    noise_scale = 1.0

    def __len__(self):
        return 4000

    def __getitem__(self, index):
        image, label = super().__getitem__(index % super().__len__())
        return image + self.noise_scale * torch.randn(image.shape), label


def train_with_epochs(change, index):
    model, dataset = create_model(), NoisyImages(index)
    optimizer = torch.optim.SGD(model.parameters(), 0.03)
    loader = DataLoader(dataset, 6, num_workers=1, persistent_workers=True)
    loss_scale = 1
    for epoch, batches in Worker(model, optimizer, epochs=6).iterate_epochs(loader):
        if {"from an epoch on": epoch >= 3, "in one epoch": epoch == 3}.get(change):
            dataset.noise_scale = 0.1
        for images, labels in batches:
            optimizer.zero_grad()
            (loss_scale * nn.functional.cross_entropy(model(images), labels)).backward()
            optimizer.step()
            if change == "after a pass" and len(labels) < loader.batch_size:
                loss_scale = 0.5


@pytest.mark.parametrize("change", ["from an epoch on", "in one epoch", "after a pass"])
def test_recording_passes_through_all_epochs_and_the_end_of_the_shard(tmp_path, change):
    """HANG-1032"""
    config = create_config(tmp_path, rounds=100, local_steps=10)
    with contextlib.nullcontext() if change == "from an epoch on" else pytest.raises(ConfigError, match="round 3 diff"):
        check_replay(config, partial(train_with_epochs, change))


def test_array_worker_is_refused(tmp_path):
    config = create_config(tmp_path)
    tensors = {"weight": np.zeros(3, np.float32)}
    with pytest.raises(ConfigError, match="cannot replay the rounds of an ArrayWorker"):
        ArrayWorker(tensors, config.path, index=0)
    with pytest.raises(ConfigError, match="cannot replay the rounds of an ArrayWorker"):
        check_replay(config, lambda _: ArrayWorker(tensors))


def test_loop_cannot_continue_after_its_loader_failed(tmp_path):
    def create_batches(start_step):
        raise OSError("the shard's server is down")

    def retry_loader(index):
        model = create_model()
        worker = Worker(model, torch.optim.SGD(model.parameters(), 0.03))
        with pytest.raises(OSError):
            next(worker.iterate(create_batches))
        next(worker.iterate(create_batches))

    with pytest.raises(ConfigError, match="continued after its loader raised"):
        check_replay(create_config(tmp_path), retry_loader)


@pytest.mark.parametrize("local_steps", [1, 30])
@pytest.mark.parametrize("scenario", ["sgd", "adam", "added-group", "function"])
def test_script_that_replays_is_accepted(tmp_path, scenario, local_steps):
    environment = check_replay(create_config(tmp_path, local_steps=local_steps), partial(train, scenario, {}))
    assert environment["torch"] == torch.__version__


def test_replay_has_the_workers_variables_and_skips_the_code_after_the_loop(tmp_path):
    script = tmp_path / "train.py"
    (tmp_path / "own_module.py").write_text("import os\nRANK = os.environ['RANK']\n")
    script.write_text(
        "import os, sys, own_module\n"
        "from harness.audited_script import train\n"
        "names = 'WORLD_SIZE', 'PULLPUSH_WORKER_INDEX'\n"
        "print(own_module.RANK, *map(os.environ.get, names), file=open(sys.argv[1], 'a'), flush=True)\n"
        "train('sgd', {}, int(own_module.RANK))\n"
        "print('after the loop', file=open(sys.argv[1], 'a'), flush=True)\n"
    )
    config = create_config(tmp_path / "run")
    files = set(config.path.parent.rglob("*"))
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", os.pathsep.join(sys.path))
        check_replay(config, [sys.executable, str(script), str(tmp_path / "starts")], worker_index=1)
    assert (tmp_path / "starts").read_text().splitlines() == ["1 3 1"] * 3
    assert set(config.path.parent.rglob("*")) == files
