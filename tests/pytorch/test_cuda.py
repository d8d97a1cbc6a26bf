"""The adapter on CUDA tensors. These tests need a GPU."""

import copy
import itertools

import pytest
import torch
from torch import nn

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    measure_accuracy,
    read_records,
    read_state_dict,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import ConfigError

pytestmark = [pytest.mark.skipif(not torch.cuda.is_available(), reason="no GPU"), pytest.mark.filterwarnings("ignore")]


def create_device_batches():
    return [(inputs.cuda(), labels.cuda()) for inputs, labels in create_batches(0)]


def take_scaled_step(model, optimizer, scaler, batch):
    optimizer.zero_grad()
    with torch.autocast("cuda", torch.float16):
        loss = nn.functional.cross_entropy(model(batch[0]), batch[1])
    scaler.scale(loss).backward()
    scaler.step(optimizer)
    scaler.update()


def test_one_worker_equals_ordinary_training_with_channels_last_and_a_frozen_layer(tmp_path):
    model = nn.Sequential(nn.Unflatten(1, (2, 2, 2)), nn.Conv2d(2, 2, 3, padding=1), nn.Flatten(), create_classifier())
    model[3][0].requires_grad_(False)
    reference = copy.deepcopy(model).cuda().to(memory_format=torch.channels_last)
    optimizer = torch.optim.SGD(reference.parameters(), lr=0.01)
    for batch in itertools.islice(itertools.cycle(create_device_batches()), 20):
        take_step(reference, optimizer, batch)
    with start_cluster(tmp_path, model, rounds=4, local_steps=5, algorithm=PLAIN_AVERAGE) as cluster:
        model.cuda().to(memory_format=torch.channels_last)
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(create_device_batches()):
                take_step(model, optimizer, batch)
        torch.testing.assert_close(read_state_dict(cluster), model.state_dict(), atol=0, rtol=0, check_device=False)
    torch.testing.assert_close(model.state_dict(), reference.state_dict(), atol=1e-3, rtol=1e-3)


@pytest.mark.parametrize("has_tensor_rate", [False, True])
def test_steps_do_not_wait_for_the_device_and_skipped_ones_do_not_count(tmp_path, has_tensor_rate):
    model = create_classifier().cuda()
    rate = torch.tensor(0.02, device="cuda") if has_tensor_rate else 0.02
    optimizer = torch.optim.AdamW(model.parameters(), lr=rate, fused=True)
    scaler = torch.amp.GradScaler(init_scale=2.0**24)
    batches = create_device_batches()
    with start_cluster(tmp_path, model, rounds=3, local_steps=40) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            try:
                for batch_count, batch in enumerate(worker.iterate(batches), start=1):
                    torch.cuda.set_sync_debug_mode("error" if batch_count > 1 and worker.step_count < 39 else "default")
                    take_scaled_step(model, optimizer, scaler, batch)
            finally:
                torch.cuda.set_sync_debug_mode("default")
        assert [record.sealed[0].steps for record in read_records(cluster)] == [40] * 3
    assert batch_count > optimizer.state[model[0].weight]["step"] == 120


def test_fleet_batch_norm_trains_under_autocast(tmp_path):
    model = create_classifier().cuda()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.9)
    scaler = torch.amp.GradScaler()
    with start_cluster(tmp_path, model, rounds=6, local_steps=20, algorithm=AlgorithmSettings()) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(create_device_batches()):
                take_scaled_step(model, optimizer, scaler, batch)
        assert measure_accuracy(read_state_dict(cluster)) > 0.95


def test_frozen_tensors_are_checked_without_a_copy(tmp_path):
    model = create_classifier()
    model.frozen = nn.Parameter(torch.randn(2**22), requires_grad=False)
    optimizer = torch.optim.SGD(model.cuda().parameters(), lr=0.02)
    with (
        start_cluster(tmp_path, model, rounds=4, local_steps=1) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match="'frozen' changed"),
    ):
        for batch in worker.iterate(create_device_batches()):
            take_step(model, optimizer, batch)
            if worker.round.number == 1:
                # A comparison with the host's values, or a copy from them, would now fail.
                worker.array_worker.tensors["frozen"] = None
            if worker.round.number == 3:
                model.frozen.data[7] += 1
    assert worker.array_worker.verified_commit.round == 2
