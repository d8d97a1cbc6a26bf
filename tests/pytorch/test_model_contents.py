"""Every kind of tensor in a state dict survives a run."""

import copy
import subprocess
import sys

import pytest
import safetensors.torch
import torch
from torch import nn

from harness import torch_training as training
from harness.resnet import create_resnet50
from harness.torch_training import (
    create_batches,
    create_classifier,
    measure_accuracy,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Client, Worker, evaluate_commits
from pullpush.errors import ConfigError
from pullpush.worker.torch.tensors import describe_tensors, get_tensors


class MixedModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(12, 8)
        self.head = nn.Linear(8, 12, bias=False)
        self.head.weight = self.embedding.weight
        self.frozen = nn.Linear(8, 8).requires_grad_(False)
        self.convolution = nn.Conv2d(2, 2, 3, padding=1).to(memory_format=torch.channels_last)
        self.norm = nn.BatchNorm1d(8)
        self.layers = nn.ModuleList(
            nn.Linear(8, 8, dtype=dtype) for dtype in (torch.bfloat16, torch.half, torch.double)
        )
        self.scale = nn.Parameter(torch.tensor(1.0))
        self.unused = nn.Parameter(torch.randn(3))
        self.register_buffer("call_count", torch.tensor(2**60 + 1))
        self.register_buffer("mask", torch.tensor([True, False, True]))
        self.register_buffer("average", torch.zeros(8, dtype=torch.bfloat16))
        self.register_buffer("empty", torch.zeros(0))
        self.register_buffer("cache", torch.tensor(float("-inf")), persistent=False)

    def forward(self, tokens):
        hidden = self.convolution(self.embedding(tokens).view(-1, 2, 2, 2)).flatten(1)
        # Without a nonlinearity, BatchNorm would cancel the convolution's bias, whose gradient would be zero.
        hidden = self.norm(self.frozen(hidden.tanh()))
        for layer in self.layers:
            hidden = hidden + layer(hidden.to(layer.weight.dtype)).float()
        self.call_count = self.call_count + 1  # a new tensor, not an update in place
        self.average.lerp_(hidden.detach().mean(0).bfloat16(), 0.1)
        return self.scale * self.head(hidden)


def test_tied_frozen_low_precision_and_integer_tensors_survive_sync_restart_and_export(tmp_path):
    initial = MixedModel()
    tokens = torch.arange(12)
    models = [MixedModel() for _ in range(4)]  # each with its own initial values, which the run replaces

    def train_worker(index, model, last_round):
        optimizer = torch.optim.SGD(set(model.parameters()), lr=0.02)
        with Worker(model, optimizer, cluster.config.path, index=index) as worker:
            for batch in worker.iterate([(tokens, tokens.roll(1))]):
                if worker.round.number > last_round:
                    break
                take_step(model, optimizer, batch)

    with start_cluster(tmp_path, initial, worker_count=2, rounds=4, local_steps=5) as cluster:
        run_workers(lambda index: train_worker(index, models[index], last_round=2), 2)
        cluster.stop()
        cluster.start()
        run_workers(lambda index: train_worker(index, models[2 + index], last_round=4), 2)
        with Client(cluster.config.path) as client:
            client.export(tmp_path / "model.safetensors")
            specs = {spec.name: spec for spec in client.get_manifest().tensors}

    exported = safetensors.torch.load_file(tmp_path / "model.safetensors")
    before = initial.state_dict()
    assert specs["head.weight"].tied_to == "embedding.weight"
    assert {name: (tensor.dtype, tensor.shape) for name, tensor in exported.items()} == {
        name: (tensor.dtype, tensor.shape) for name, tensor in before.items()
    }
    unchanged = {name for name in before if torch.equal(before[name], exported[name])}
    assert unchanged == {"frozen.weight", "frozen.bias", "unused", "mask", "empty"}
    assert (exported["call_count"].item(), exported["norm.num_batches_tracked"].item()) == (2**60 + 21, 20)
    MixedModel().load_state_dict(exported, strict=True)
    for model in models[2:]:
        assert model.head.weight is model.embedding.weight
        torch.testing.assert_close(model.state_dict(), exported, atol=0, rtol=0)


def test_rounding_of_the_start_is_not_an_update(tmp_path):
    """The committed float32 values are not representable in bfloat16, and must not change when training stops."""
    initial = create_classifier().bfloat16()
    model = copy.deepcopy(initial)
    updates = []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    options = {
        "scheduler": lambda schedule_round: 1.0 if schedule_round == 0 else 0.0,
        "on_round_end": lambda worker: updates.append(abs(worker.parameters - worker.start).max()),
    }
    with (
        start_cluster(tmp_path, initial, rounds=3, local_steps=4) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0, **options) as worker,
    ):
        for inputs, labels in worker.iterate(create_batches(0)):
            take_step(model, optimizer, (inputs.bfloat16(), labels))
    assert updates[0] > 0
    assert updates[1:] == [0, 0]


def test_running_statistics_reach_a_fresh_process_and_stay_positive_under_attack(tmp_path):
    def flip_signs(worker):
        for array in worker.tensors.values():
            array *= -1

    def train_worker(index):
        model = create_classifier()
        variances = []
        optimizer = torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.9)
        with Worker(
            model, optimizer, cluster.config.path, index=index, on_round_end=flip_signs if index == 0 else None
        ) as worker:
            for batch in worker.iterate(create_batches(index)):
                variances.append(model[1].running_var.min().item())
                take_step(model, optimizer, batch)
        return min(variances)

    options = {"worker_count": 10, "quorum": 8, "rounds": 50, "local_steps": 3}
    with start_cluster(tmp_path, create_classifier(), **options) as cluster:
        assert min(run_workers(train_worker, 10)) > 0
        with Client(cluster.config.path) as client:
            assert all(client.get_model(round_number)["1.running_var"].min() > 0 for round_number in range(51))
            client.export(tmp_path / "model.safetensors")

    assert safetensors.torch.load_file(tmp_path / "model.safetensors")["1.running_mean"].abs().mean() > 0.5
    script = (
        "import sys, safetensors.torch; from harness.torch_training import measure_accuracy;"
        "print(measure_accuracy(safetensors.torch.load_file(sys.argv[1])))"
    )
    assert float(subprocess.check_output([sys.executable, "-c", script, tmp_path / "model.safetensors"])) > 0.95


def test_resnet50_commits_rounds(tmp_path):
    initial = create_resnet50()
    assert sum(parameter.numel() for parameter in initial.parameters()) == 25_557_032
    model = create_resnet50()
    batches = [(torch.randn(4, 3, 32, 32), torch.arange(4))]
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-3, momentum=0.9)
    with start_cluster(tmp_path, initial, rounds=2, local_steps=1) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(batches):
                take_step(model, optimizer, batch)
        committed = read_state_dict(cluster)
    torch.testing.assert_close(committed, model.state_dict(), atol=0, rtol=0)
    assert committed["bn1.num_batches_tracked"] == 2
    assert not any(torch.equal(committed[name], before) for name, before in initial.state_dict().items())


def test_another_architecture_and_changed_frozen_parameters_are_refused(tmp_path):
    def join_run(model):
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        return Worker(model, optimizer, cluster.config.path, index=0), optimizer

    model = create_classifier()
    model[0].requires_grad_(False)
    with start_cluster(tmp_path, model, rounds=1, local_steps=2) as cluster:
        wider = copy.deepcopy(model)
        wider[3] = nn.Linear(16, 5)
        with pytest.raises(ConfigError, match=r"'3.weight' \(float32 \[5, 16\]\) where the run has .*\[4, 16\]"):
            join_run(wider)
        with pytest.raises(ConfigError, match=r"parameter '0.weight'.* where the run has constant '0.weight'"):
            join_run(create_classifier())
        worker, optimizer = join_run(model)
        with worker, pytest.raises(ConfigError, match=r"frozen parameter '0.weight' changed"):
            for batch in worker.iterate(create_batches(0)):
                model.requires_grad_(True)
                take_step(model, optimizer, batch)
        assert measure_accuracy(read_state_dict(cluster)) == measure_accuracy(create_classifier().state_dict())


class ModelWithExtraState(nn.Linear):
    def get_extra_state(self):
        return {"version": 1}


class ModelWithExtraTensor(nn.Linear):
    def get_extra_state(self):
        return torch.tensor(1)


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (nn.LazyLinear(3), "'weight' is uninitialized"),
        (nn.Linear(2, 2, device="meta"), "'weight' is not a dense tensor with data"),
        (ModelWithExtraState(2, 2), "'_extra_state' is not a dense tensor"),
        (ModelWithExtraTensor(2, 2), "'_extra_state' is not a parameter or a buffer"),
        (nn.Linear(2, 2, dtype=torch.complex64), "complex64 .* unsupported dtype"),
        (nn.Linear(2, 2).requires_grad_(False), "0 trainable parameters"),
    ],
)
def test_unsupported_model_is_refused_before_joining(model, message):
    with pytest.raises(ConfigError, match=message):
        Worker(model, torch.optim.SGD(model.parameters()), "missing.toml", index=0)


def test_optimized_parameter_outside_the_model_is_refused():
    model = nn.Linear(2, 2)
    with pytest.raises(ConfigError, match=r"shape \[7\] that is not in the model"):
        Worker(model, torch.optim.SGD([*model.parameters(), nn.Parameter(torch.ones(7))]), "missing.toml", index=0)


def test_compiled_model_has_the_names_of_the_original():
    model = create_classifier()
    assert describe_tensors(get_tensors(torch.compile(model, backend="eager"))) == describe_tensors(get_tensors(model))


def create_partly_compiled_model():
    model = create_classifier()
    model[0] = torch.compile(model[0], backend="eager")
    model.register_parameter("unused", nn.Parameter(torch.ones(1)))
    model[3].register_parameter("tied", model[0].bias)
    return model


def test_compiled_submodule_has_the_names_of_the_original():
    specs = describe_tensors(get_tensors(create_partly_compiled_model()))
    assert {spec.name for spec in specs} == {*create_classifier().state_dict(), "unused", "3.tied"}
    assert specs[-1].tied_to == "0.bias"


def test_run_that_was_stored_with_compile_prefixes_trains_and_is_evaluated(tmp_path, monkeypatch):
    monkeypatch.setattr(training, "get_tensors", lambda model: model.state_dict(keep_vars=True))
    model = create_partly_compiled_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with start_cluster(tmp_path, model, rounds=3, local_steps=30, algorithm=training.PLAIN_AVERAGE) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(create_batches(0)):
                take_step(model, optimizer, batch)
        torch.testing.assert_close(read_state_dict(cluster), model.state_dict(), atol=0, rtol=0)
        *_, evaluation = evaluate_commits(create_partly_compiled_model(), create_batches(1), cluster.config.path)
    assert "0._orig_mod.weight" in model.state_dict()
    assert evaluation.accuracy > 0.95


def test_weights_that_are_loaded_after_the_worker_is_created_are_refused(tmp_path):
    model = create_classifier()
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=1) as cluster,
        Worker(model, torch.optim.SGD(model.parameters()), cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match=r"'3.weight' changed between Worker\(\) and iterate\(\)"),
    ):
        model[3].load_state_dict(nn.Linear(16, 4).state_dict())
        next(worker.iterate([None]))


def test_trial_step_and_checkpoint_of_a_restarted_worker_are_discarded(tmp_path):
    with start_cluster(tmp_path, create_classifier(), rounds=2, local_steps=1) as cluster:
        for round_number in (1, 2):
            model = create_classifier()
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            with Worker(model, optimizer, cluster.config.path, index=0) as worker:
                if round_number == 1:
                    take_step(model, optimizer, create_batches(0)[0])
                else:
                    model[3].load_state_dict(nn.Linear(16, 4).state_dict())
                batches = worker.iterate(create_batches(0))
                batch = next(batches)
                torch.testing.assert_close(model.state_dict(), read_state_dict(cluster), atol=0, rtol=0)
                take_step(model, optimizer, batch)
                next(batches, None)


def test_own_checkpoint_is_accepted_after_a_restart_in_the_first_round(tmp_path):
    """HANG-1103"""
    checkpoint = None
    with start_cluster(tmp_path, create_classifier(), rounds=1, local_steps=5) as cluster:
        for _ in range(2):
            model = create_classifier()
            optimizer = torch.optim.SGD(model.parameters(), 0.1)
            with Worker(model, optimizer, cluster.config.path, index=0) as worker:
                model.load_state_dict(checkpoint or model.state_dict())
                for batch in worker.iterate(create_batches(5)):
                    take_step(model, optimizer, batch)
                    if checkpoint is None:
                        checkpoint = {name: tensor.clone() for name, tensor in model.state_dict().items()}
                        break
        torch.testing.assert_close(read_state_dict(cluster), model.state_dict(), atol=0, rtol=0)
