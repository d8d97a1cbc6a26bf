"""`Worker(input_shape=...)` shrinks gradients along each layer's strongest input directions."""

import copy
import random

import numpy as np
import pytest
import torch
from torch import nn

from harness.audited_runs import create_config
from harness.torch_training import PLAIN_AVERAGE, create_batches, create_classifier, start_cluster, take_step
from pullpush import ConfigError, Worker
from pullpush.auditor.self_test import check_replay
from pullpush.worker.torch.preconditioner import RANK, Preconditioner

pytestmark = pytest.mark.skipif(torch.__version__ < "2.6", reason="input_shape needs torch.compiler.set_stance")


class Scale(nn.Module):
    def __init__(self, scales):
        super().__init__()
        self.scales = scales

    def forward(self, inputs):
        return inputs * self.scales


class CallCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(()))

    def forward(self, inputs):
        self.count += 1
        return inputs


class PaddedConvolution(nn.Conv2d):
    def forward(self, inputs):
        return super().forward(nn.functional.pad(inputs, (2, 2, 2, 2)))


class Caller(nn.Module):
    def __init__(self, call_layer):
        super().__init__()
        self.layer = nn.Linear(8, 2)
        self.call_layer = call_layer

    def forward(self, inputs):
        return self.call_layer(self.layer, inputs)


def transform_gradient(model, input_shape, gradient):
    weight = model[-1].weight
    weight.grad = gradient.clone()
    Preconditioner(model, input_shape).transform_gradients(torch.optim.SGD([weight]))
    return weight.grad


@pytest.mark.parametrize("memory_format", [torch.contiguous_format, torch.channels_last], ids=str)
@pytest.mark.parametrize("padding", [0, "same"])
def test_gradient_is_multiplied_by_the_clipped_inverse_of_the_input_covariance(memory_format, padding):
    """The first channel has 25 times the variance of the others, so its 9 weights get about a 25th of the gradient."""
    scales = torch.tensor([5.0] + [1.0] * 7).view(8, 1, 1)
    model = nn.Sequential(Scale(scales), nn.Conv2d(8, 2, 3, padding=padding)).to(memory_format=memory_format)
    result = transform_gradient(model, (8, 20, 20), torch.ones_like(model[1].weight))
    assert result[:, 0].mean().item() == pytest.approx(1.2 / 25, rel=0.2)  # The noise's RANK-th eigenvalue is 1.2.
    assert result[:, 1:].mean().item() == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize(("active_count", "expected"), [(0, 1), (1, 0.01)])
def test_layer_with_few_active_inputs_still_trains(active_count, expected):
    model = nn.Sequential(
        nn.Linear(4 * RANK, 4 * RANK), Scale(torch.arange(4 * RANK) < active_count), nn.Linear(4 * RANK, 2)
    )
    result = transform_gradient(model, (4 * RANK,), torch.ones(2, 4 * RANK))
    assert result[0].tolist() == pytest.approx([expected] + [1] * (4 * RANK - 1), rel=1e-3)


@pytest.mark.parametrize(
    ("model", "input_shape"),
    [
        (nn.Conv2d(2, 2, (1, 5), padding="same"), (2, 4, 4)),
        (nn.Conv2d(2, 2, 3, padding="same", dilation=3), (2, 2, 2)),
        (PaddedConvolution(2, 2, 5), (2, 2, 2)),
        (Caller(lambda layer, inputs: layer(input=inputs)), (np.int64(8),)),
    ],
)
def test_unusual_layer_gets_a_basis(model, input_shape):
    assert len(Preconditioner(model, input_shape).bases) == 1


def test_measurement_changes_no_buffer_mode_or_generator():
    model = nn.Sequential(create_classifier(), nn.Dropout(), CallCounter(), nn.Linear(4, 4).eval())
    state, random_state = copy.deepcopy(model.state_dict()), torch.get_rng_state()
    modes = [module.training for module in model.modules()]
    assert len(Preconditioner(model, (8,)).bases) == 3
    torch.testing.assert_close(model.state_dict(), state, rtol=0, atol=0)
    assert [module.training for module in model.modules()] == modes
    assert torch.equal(torch.get_rng_state(), random_state)


@pytest.mark.parametrize("variant", ["compiled", "autocast", "seeded"])
def test_bases_depend_only_on_the_weights(variant):
    model = create_classifier().eval()
    expected = list(Preconditioner(model, (8,)).bases.values())
    if variant == "compiled":
        model.compile(backend="eager")
        with torch.no_grad():
            model(torch.zeros(128, 8))
    torch.manual_seed(1)
    with torch.autocast("cpu", enabled=variant == "autocast"):
        actual = list(Preconditioner(model, (8,)).bases.values())
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    ("model", "input_shape", "message"),
    [
        (nn.Linear(8, 2), 8, "the shape of one sample"),
        (nn.Linear(8, 2), (), "the shape of one sample"),
        (nn.Linear(8, 2), (-1, 8), "the shape of one sample"),
        (nn.Linear(8, 2), (7,), r"input_shape=\(7,\) does not fit.*\(128, 7\).*cannot be multiplied"),
        (nn.Sequential(nn.Embedding(3, 8), nn.Linear(8, 2)), (5,), "one floating-point tensor"),
        (nn.Conv1d(8, 2, 1), (8, 3), "no effect"),
        (Caller(lambda layer, inputs: inputs @ layer.weight.T), (8,), "no effect"),
    ],
)
def test_shape_that_does_not_fit_is_refused_before_joining(model, input_shape, message):
    with pytest.raises(ConfigError, match=message):
        Worker(model, torch.optim.SGD(model.parameters()), input_shape=input_shape)
    assert model.training


@pytest.mark.parametrize("has_closure", [False, True])
def test_worker_takes_the_bases_from_an_earlier_committed_model(tmp_path, has_closure):
    models = [model := create_classifier(), copy.deepcopy(model)]
    optimizers = [torch.optim.SGD(model.parameters(), 0.1) for model in models]
    batches = create_batches(0, count=4)
    preconditioner = Preconditioner(models[0], (8,))
    preconditioner.masks.unmasked_weights = set(preconditioner.bases)
    optimizers[0].register_step_pre_hook(lambda optimizer, *_: preconditioner.transform_gradients(optimizer, 1.3))
    commits = []
    for source_round in 0, 0, 1, 2, 3, 4, 4, 4, 4, 8:
        commits.append({tensor: tensor.detach().clone() for tensor in model.state_dict(keep_vars=True).values()})
        preconditioner.measure_inputs(values=commits[source_round])
        for batch in batches:
            take_step(models[0], optimizers[0], batch)

    def compute_gradients():
        optimizers[1].zero_grad()
        nn.functional.cross_entropy(models[1](batch[0]), batch[1]).backward()

    with (
        start_cluster(tmp_path, models[1], rounds=10, local_steps=4, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(models[1], optimizers[1], cluster.config.path, index=0, input_shape=(8,)) as worker,
    ):
        for batch in worker.iterate(batches):
            optimizers[1].step(compute_gradients) if has_closure else take_step(models[1], optimizers[1], batch)
    torch.testing.assert_close(models[1].state_dict(), models[0].state_dict(), rtol=0, atol=1e-4)


@pytest.mark.parametrize("method", ["in place", "data", "assignment", "hook", "compiled", "zero gradient"])
def test_weights_whose_gradients_the_script_masks_do_not_move(tmp_path, method):
    """WRONG-1330"""
    model = create_classifier()
    weight, initial = model[3].weight, model[3].weight.detach().clone()
    mask = torch.rand(weight.shape, generator=torch.Generator().manual_seed(0)) < 0.5
    mask[:, 0] = False
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    step = torch.compile(optimizer.step, backend="eager") if method == "compiled" else None
    if method == "hook":
        weight.register_hook(lambda gradient: gradient * mask)
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=3, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0, input_shape=(8,)) as worker,
    ):
        for inputs, labels in worker.iterate(create_batches(0)):
            optimizer.zero_grad()
            loss_factor = float(method != "zero gradient" or worker.step_count > 0)
            (loss_factor * nn.functional.cross_entropy(model(inputs), labels)).backward()
            if method == "assignment":
                weight.grad = weight.grad * mask
            elif method != "hook":
                (weight.grad.data if method == "data" else weight.grad).mul_(mask)
            (step or optimizer.step)()
    assert torch.equal(weight[~mask], initial[~mask]) and (weight != initial)[mask].any()
    assert not model[0].weight._backward_hooks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1330: masks are detected at the start of a round")
def test_mask_that_begins_in_the_middle_of_a_round_takes_effect_at_once(tmp_path):
    model = create_classifier()
    weight, optimizer = model[3].weight, torch.optim.SGD(model.parameters(), 0.1)
    mask = torch.rand(weight.shape, generator=torch.Generator().manual_seed(0)) < 0.5
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=4, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0, input_shape=(8,)) as worker,
    ):
        for inputs, labels in worker.iterate(create_batches(0)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            if worker.step_count == 3:
                weight.grad *= mask
            before = weight.detach().clone()
            optimizer.step()
            has_moved = not torch.equal(weight[~mask], before[~mask])
    assert not has_moved


def test_values_that_a_model_caches_in_evaluation_mode_are_dropped():
    """WRONG-1102"""

    class CachingLinear(nn.Linear):
        def __init__(self):
            super().__init__(4, 4)
            self.cache, self.last_shape = {}, None

        def forward(self, inputs):
            self.last_shape = inputs.shape
            return super().forward(inputs) + self.cache.setdefault("bias", self.bias.clone())

    Preconditioner(model := CachingLinear(), (4,))
    assert (model.cache, model.last_shape, model.training) == ({}, None, True)


def test_only_the_first_round_of_a_process_waits_for_a_measurement(tmp_path, caplog):
    """Each later measurement precedes the commit of its round, and cannot change the committed model."""
    calls = []

    def call_layer(layer, inputs):
        if worker and worker.round and not layer.training:
            calls.append((worker.round.number, worker.step_count))
            layer.weight.data.zero_()
        return layer(inputs)

    worker, model = None, Caller(call_layer)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with start_cluster(tmp_path, model, rounds=9, local_steps=2, algorithm=PLAIN_AVERAGE) as cluster:
        for last_round in 6, 9:
            with Worker(model, optimizer, cluster.config.path, index=0, input_shape=(8,)) as worker:
                for inputs in worker.iterate([torch.ones(1, 8)]):
                    if worker.round.number > last_round:
                        break
                    assert model.layer.weight.any()
                    optimizer.zero_grad()
                    model(inputs).square().sum().backward()
                    optimizer.step()
            worker = None
    assert calls == [(1, 0), (2, 2), (3, 2), (4, 2), (5, 2), (7, 0)]
    assert "downloads the whole state again" not in caplog.text


def train_with_draws_in_evaluation_mode(index):
    def call_layer(layer, inputs):
        if not layer.training:
            inputs = inputs * (torch.rand(8) + torch.tensor(np.random.rand(8)).float() + random.random())
        return layer(inputs)

    torch.manual_seed(0)
    model, batches = Caller(call_layer), list(torch.randn(4, 3, 8))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with Worker(model, optimizer, input_shape=(8,)) as worker:
        for batch in worker.iterate(batches):
            optimizer.zero_grad()
            model(batch).square().mean().backward()
            optimizer.step()
            np.random.seed()  # As logging code might, after the last draw that matters to the step.


def test_replay_repeats_the_bases_of_a_model_that_draws_random_numbers(tmp_path):
    check_replay(create_config(tmp_path), train_with_draws_in_evaluation_mode)


@pytest.mark.parametrize(
    ("name", "factor"),
    [("directions", 1.1), ("directions", np.nan), ("factors", 1.5), ("factors", -1), ("factors", 0), ("other", 1)],
)
def test_forged_state_can_only_shrink_gradients(name, factor):
    preconditioner = Preconditioner(nn.Linear(64, 2), (64,))
    assert preconditioner.export_state() == {}
    preconditioner.measure_inputs(0)
    preconditioner.import_state(state := preconditioner.export_state())
    with pytest.raises(ValueError, match=r"orthonormal|unknown"):
        preconditioner.import_state(state | {f"0.{name}": state.get(f"0.{name}", np.ones(1)) * factor})
    with pytest.raises(TypeError):  # `CarriedState.load_into` would not catch an OverflowError.
        preconditioner.import_state(state | {"round": np.array(np.inf)})


@pytest.mark.parametrize(("measured_round", "last_round"), [(8, 13), (60, 65), (64, 73), (128, 145)])
def test_bases_of_a_state_expire_whatever_round_it_claims(measured_round, last_round):
    preconditioner = Preconditioner(nn.Linear(8, 2), (8,))
    preconditioner.measure_inputs(measured_round)
    assert list(filter(preconditioner.has_bases_for, range(1, 200))) == list(range(measured_round + 1, last_round + 1))
