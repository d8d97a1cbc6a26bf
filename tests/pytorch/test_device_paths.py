"""The code for tensors on a device, run on CPU tensors that deny being there. test_cuda.py needs a real one."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    read_records,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.errors import RunFailedError


class OperationLog(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.calls = []

    def __torch_dispatch__(self, function, types, arguments=(), keywords=None):
        self.calls.append((function.overloadpacket.__name__, arguments))
        return function(*arguments, **keywords or {})


def simulate_device(monkeypatch):
    monkeypatch.setattr(torch.Tensor, "is_cpu", False, raising=False)


def take_scaled_step(model, optimizer, scaler, batch):
    optimizer.zero_grad()
    scaler.scale(nn.functional.cross_entropy(model(batch[0]), batch[1])).backward()
    scaler.step(optimizer)
    scaler.update()


def test_staging_buffers_give_the_same_model(tmp_path, monkeypatch):
    def train_workers(directory):
        def train_worker(index):
            model = create_classifier()
            optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
            with Worker(model, optimizer, cluster.config.path, index=index) as worker:
                for batch in worker.iterate(create_batches(index)):
                    take_step(model, optimizer, batch)
            return model.state_dict()

        options = {
            "worker_count": 2,
            "rounds": 3,
            "local_steps": 5,
            "algorithm": replace(PLAIN_AVERAGE, drift_gain=0.5),
        }
        with start_cluster(directory, create_classifier(), **options) as cluster:
            return run_workers(train_worker, 2)

    expected = train_workers(tmp_path / "host")
    simulate_device(monkeypatch)
    torch.testing.assert_close(train_workers(tmp_path / "device"), expected, atol=0, rtol=0)


def test_no_value_is_read_during_a_round_and_skipped_steps_do_not_count(tmp_path, monkeypatch):
    simulate_device(monkeypatch)
    model = create_classifier()
    optimizer = torch.optim.AdamW(model.parameters(), lr=torch.tensor(0.02), fused=True)
    scaler = torch.amp.GradScaler("cpu", init_scale=2.0**127)
    batch = create_batches(0, count=1)[0]
    with start_cluster(tmp_path, model, rounds=2, local_steps=20) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            worker.prepare_batch()
            with OperationLog() as log:
                for _ in range(19):
                    take_scaled_step(model, optimizer, scaler, (batch[0] * torch.inf, batch[1]))
                    worker.prepare_batch()
            assert "_local_scalar_dense" not in {name for name, _ in log.calls}
            for _ in worker.iterate([None]):
                take_scaled_step(model, optimizer, scaler, batch)
        assert [record.sealed[0].steps for record in read_records(cluster)] == [20, 20]
    assert optimizer.state[model[0].weight]["step"] == 40


def test_scaler_that_skips_every_step_fails_instead_of_hanging(tmp_path, monkeypatch):
    simulate_device(monkeypatch)
    model = nn.Linear(2, 2)
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)
    optimizer.found_inf = torch.ones(())
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=100) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        pytest.raises(RunFailedError, match="no optimizer step"),
    ):
        for _ in worker.iterate([None]):
            optimizer.step()


def test_frozen_tensor_is_only_summed_after_the_first_round_has_begun(tmp_path):
    model = create_classifier()
    model.frozen = nn.Parameter(torch.randn(12_345), requires_grad=False)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    with start_cluster(tmp_path, model, rounds=3, local_steps=1) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            worker.prepare_batch()
            with OperationLog() as log:
                for batch in worker.iterate(create_batches(0)):
                    take_step(model, optimizer, batch)
        assert torch.equal(read_state_dict(cluster)["frozen"], model.frozen)
    names = {name for name, arguments in log.calls if getattr(arguments[0], "shape", None) == (12_345,)}
    assert names == {"detach", "view", "sum"}
