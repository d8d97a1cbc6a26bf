"""On IID data, the fleet's statistics train a network as well as plain BatchNorm does, or the script is refused."""

import copy
import itertools
import math
import shutil

import msgspec
import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, start_cluster, take_step
from pullpush import Worker
from pullpush.errors import ConfigError, RunFailedError

pytestmark = pytest.mark.filterwarnings("ignore:.*torch.jit")

ALGORITHM = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet")
PROTOTYPES = torch.randn(10, 3, 8, 8, generator=torch.Generator().manual_seed(0))


class ResidualBlock(nn.Module):
    def __init__(self):
        super().__init__()
        first, second = ([nn.Conv2d(16, 16, 3, padding=1, bias=False), nn.BatchNorm2d(16)] for _ in range(2))
        self.branch = nn.Sequential(*first, nn.ReLU(), *second)

    def forward(self, inputs):
        return (inputs + self.branch(inputs)).relu()


class FunctionalBatchNorm(nn.BatchNorm2d):
    def forward(self, inputs):
        tensors = self.running_mean, self.running_var, self.weight, self.bias
        return nn.functional.batch_norm(inputs, *tensors, self.training, self.momentum, self.eps)


def create_resnet(block_count, first_layer_class=nn.BatchNorm2d):
    torch.manual_seed(1)
    stem = nn.Conv2d(3, 16, 3, 2, 1, bias=False), first_layer_class(16), nn.ReLU()
    blocks = [ResidualBlock() for _ in range(block_count)]
    return nn.Sequential(*stem, *blocks, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(16, 10))


def create_batches(count, transform=torch.clone, batch_size=32, seed=1):
    generator = torch.Generator().manual_seed(seed)
    labels = torch.randint(10, (count * batch_size,), generator=generator)
    images = transform(0.5 * PROTOTYPES[labels] + torch.randn(len(labels), 3, 8, 8, generator=generator))
    return list(zip(images.split(batch_size), labels.split(batch_size), strict=True))


@torch.no_grad()
def measure_accuracy(model, transform=torch.clone):
    ((images, labels),) = create_batches(1, transform, batch_size=2000, seed=2)
    return (model.eval()(images).argmax(1) == labels).float().mean().item()


def create_cosine(period):
    return lambda step: (1 + math.cos(math.pi * (step % period) / period)) / 2


def train_plainly(model, batches, learning_rate, get_factor):
    model = copy.deepcopy(model).train()
    optimizer = torch.optim.SGD(model.parameters(), momentum=0.9, foreach=True)
    for step, batch in enumerate(batches):
        optimizer.param_groups[0]["lr"] = learning_rate * get_factor(step)
        take_step(model, optimizer, batch)
    return model


def train_in_worker(
    directory, model, batches, learning_rate, get_factor=None, *, local_steps=50, step=take_step, **run_settings
):
    optimizer = torch.optim.SGD(model.parameters(), learning_rate, momentum=0.9, foreach=True)
    options = {"rounds": len(batches) // local_steps, "local_steps": local_steps, "algorithm": ALGORITHM}
    with (
        start_cluster(directory, model, deadline_seconds=600, **options, **run_settings) as cluster,
        Worker(model, optimizer, cluster.config.path, scheduler=get_factor, scheduler_unit="step", index=0) as worker,
    ):
        for batch in itertools.islice(worker.iterate(batches), 3 * len(batches)):
            step(model, optimizer, batch)
    assert worker.round is None
    return model


@pytest.fixture(scope="module")
def pretrained_resnet():
    return train_plainly(create_resnet(16), create_batches(200), 0.05, lambda step: min(step / 60, (200 - step) / 140))


@pytest.mark.parametrize(
    "get_factor",
    [
        lambda step: min((step + 1) / 30, create_cosine(100.5)(step)),
        lambda step: min(step % 100 / 10, 1.001 - step % 100 / 100) + 1e-4,
    ],
    ids=["warm-restarts", "cyclic"],
)
def test_rate_that_rises_inside_a_round(tmp_path, get_factor):
    arguments = create_resnet(8), create_batches(300), 0.15, get_factor
    expected = measure_accuracy(train_plainly(*arguments))
    assert measure_accuracy(train_in_worker(tmp_path, *arguments)) > expected - 0.05 > 0.85


def test_warm_start_on_other_images(tmp_path, pretrained_resnet):
    def transform(images):
        return images.transpose(2, 3)

    arguments = copy.deepcopy(pretrained_resnet), create_batches(200, transform), 0.1, create_cosine(200)
    expected = measure_accuracy(train_plainly(*arguments), transform)
    assert measure_accuracy(train_in_worker(tmp_path, *arguments, local_steps=100), transform) > expected - 0.05 > 0.85


@torch.no_grad()
def create_shift(model, mean_error):
    """Moves the first layer's median channel by `mean_error` deviations, since the weights depend on the CPU."""
    errors = model[0](torch.ones(1, 3, 8, 8)).mean((0, 2, 3)) / model[1].running_var.sqrt()
    shift = mean_error / errors.abs().quantile(0.5)
    return lambda images: images + shift


SMALL_SHIFT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="ACCURACY-500: it looks like other classes")


@pytest.mark.parametrize("mean_error", [0.42, pytest.param(0.2, marks=SMALL_SHIFT)])
def test_warm_start_on_slightly_shifted_inputs_resets_the_buffers(tmp_path, pretrained_resnet, mean_error):
    """ACCURACY-500"""
    transform = create_shift(pretrained_resnet, mean_error)
    arguments = copy.deepcopy(pretrained_resnet), create_batches(150, transform), 1e-5, create_cosine(150)
    expected = measure_accuracy(train_plainly(*arguments), transform)
    model = train_in_worker(tmp_path, *arguments)
    assert torch.allclose(model[1].bias, pretrained_resnet[1].bias, rtol=0, atol=0.01)  # A rebase adds the shift to it.
    assert measure_accuracy(model, transform) > expected - 0.05


@pytest.mark.parametrize(("mean_error", "local_steps"), list(itertools.product([None, 0.6], [50, 100])))
def test_warm_start_on_another_input_range_needs_a_reset(tmp_path, pretrained_resnet, mean_error, local_steps):
    transform = create_shift(pretrained_resnet, mean_error) if mean_error else lambda images: 0.225 * images + 0.45
    arguments = copy.deepcopy(pretrained_resnet), create_batches(100, transform), 1e-5, create_cosine(100)
    expected = measure_accuracy(train_plainly(*arguments), transform)
    with pytest.raises(RunFailedError, match=r"round 1: .* do not fit .*-start reset.*-start keep"):
        train_in_worker(tmp_path / "refused", copy.deepcopy(arguments[0]), *arguments[1:], local_steps=local_steps)
    model = train_in_worker(tmp_path / "reset", *arguments, local_steps=local_steps, batch_norm_start="reset")
    assert measure_accuracy(model, transform) > expected - 0.05 > 0.85


def test_warm_start_whose_buffers_overflow_float16_is_refused_or_takes_steps_after_a_reset(tmp_path):
    model = train_plainly(create_resnet(0), create_batches(300, lambda images: images / 100), 0.001, lambda step: 1)
    scaler = torch.amp.GradScaler("cpu", init_scale=1)

    def take_scaled_step(model, optimizer, batch):
        optimizer.zero_grad()
        with torch.autocast("cpu", torch.float16):
            loss = nn.functional.cross_entropy(model(batch[0]), batch[1])
        scaler.scale(loss).backward()
        scaler.step(optimizer)
        scaler.update()

    arguments = create_batches(30, lambda images: 1000 * images), 0.001
    options = {"local_steps": 10, "step": take_scaled_step}
    with pytest.raises(RunFailedError, match="do not fit its inputs"):
        train_in_worker(tmp_path / "refused", copy.deepcopy(model), *arguments, **options)
    scaler = torch.amp.GradScaler("cpu", init_scale=1)
    train_in_worker(tmp_path / "reset", model, *arguments, batch_norm_start="reset", **options)
    assert model[1].running_var.min() > 1e4


def test_restarted_worker_keeps_the_committed_function_and_no_step_on_committed_statistics(tmp_path):
    model = train_plainly(create_resnet(0), create_batches(30), 0.01, lambda step: 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with start_cluster(tmp_path, model, rounds=2, local_steps=5, algorithm=ALGORITHM) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in itertools.takewhile(lambda _: worker.round.number == 1, worker.iterate(create_batches(5))):
                take_step(model, optimizer, batch)
        expected = copy.deepcopy(model).eval()
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            batches = worker.iterate(create_batches(1, lambda images: 3 * images))
            for _ in range(2):
                take_step(model, optimizer, next(batches))
            images, _ = next(batches)
            torch.testing.assert_close(list(model.parameters()), list(expected.parameters()), rtol=0, atol=0)
            torch.testing.assert_close(model(images), expected(images), rtol=0, atol=0.01)


def test_empty_batches_leave_the_buffers_unchanged(tmp_path):
    model = train_plainly(create_resnet(0), create_batches(30), 0.01, lambda step: 1)
    expected = copy.deepcopy(model[1])

    def take_empty_step(model, optimizer, batch):
        model(batch[0][:0]).sum().backward()
        optimizer.step()

    train_in_worker(tmp_path, model, create_batches(10), 0.01, local_steps=5, step=take_empty_step)
    assert torch.equal(model[1].running_mean, expected.running_mean)
    assert torch.equal(model[1].running_var, expected.running_var)


@pytest.mark.parametrize("local_steps", [1, 2, 10])
def test_warm_start_takes_no_more_steps_than_the_run_has(tmp_path, local_steps):
    """HANG-61"""
    model = train_plainly(create_resnet(0), create_batches(30), 0.01, lambda step: 1)
    step_counts = itertools.count(1)

    def take_limited_step(*arguments):
        assert next(step_counts) <= 4 * local_steps
        take_step(*arguments)

    batches = create_batches(4 * local_steps, batch_size=2)
    train_in_worker(tmp_path, model, batches, 0.01, local_steps=local_steps, step=take_limited_step)
    assert next(step_counts) == 4 * local_steps + 1


def test_warm_start_of_one_round_takes_no_more_steps_than_the_run_has(tmp_path):
    model = train_plainly(create_resnet(0), create_batches(30), 0.01, lambda step: 1)
    step_counts = itertools.count(1)

    def take_limited_step(*arguments):
        assert next(step_counts) <= 10
        take_step(*arguments)

    train_in_worker(tmp_path, model, create_batches(10, batch_size=2), 0.01, local_steps=10, step=take_limited_step)


def test_repeated_rounds_do_not_shorten_the_last_one(tmp_path):
    """WRONG-64"""
    model = create_resnet(0)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    round_numbers = []
    with (
        start_cluster(tmp_path, model, rounds=4, local_steps=10, algorithm=ALGORITHM) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for loop_count, (images, labels) in enumerate(worker.iterate(create_batches(10))):
            take_step(model, optimizer, (images * (math.nan if loop_count == 15 else 1), labels))
            round_numbers.append(worker.round.number)
    assert round_numbers.count(2) >= 20
    assert round_numbers.count(4) == 10


def test_moving_average_may_be_updated_before_the_step(tmp_path):
    model = nn.ModuleDict({"network": create_resnet(0), "average": create_resnet(0).requires_grad_(False)})

    def update_and_step(model, optimizer, batch):
        model["average"][1].running_mean.data.add_(1)
        take_step(model["network"], optimizer, batch)

    train_in_worker(tmp_path, model, create_batches(4), 0.01, local_steps=2, step=update_and_step)
    assert (model["average"][1].running_mean == 4).all()


def test_layers_that_are_converted_after_the_worker_use_the_fleet_statistics(tmp_path):
    expected = train_in_worker(tmp_path / "original", create_resnet(1), create_batches(6), 0.01, local_steps=3)
    model = create_resnet(1)
    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9, foreach=True)
    with (
        start_cluster(tmp_path / "converted", model, rounds=2, local_steps=3, algorithm=ALGORITHM) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        nn.SyncBatchNorm.convert_sync_batchnorm(model)
        for batch in worker.iterate(create_batches(6)):
            take_step(model, optimizer, batch)
    assert isinstance(model[1], nn.SyncBatchNorm)
    torch.testing.assert_close(model.state_dict(), expected.state_dict())


def test_batches_that_overflow_float16_are_skipped(tmp_path):
    scaler = torch.amp.GradScaler("cpu", init_scale=1)

    def take_scaled_step(model, optimizer, batch):
        optimizer.zero_grad()
        with torch.autocast("cpu", torch.float16):
            loss = nn.functional.cross_entropy(model(batch[0]), batch[1])
        scaler.scale(loss).backward()
        scaler.step(optimizer)
        scaler.update()

    batches = create_batches(60)
    for index in (0, 15, 16, 33):
        batches[index][0].mul_(1e6)
    model = train_in_worker(tmp_path, create_resnet(0), batches, 0.05, local_steps=10, step=take_scaled_step)
    assert measure_accuracy(model) > 0.3


def compile_blocks(model):
    torch.compiler.reset()
    for module in model:
        if isinstance(module, ResidualBlock):
            module.compile(fullgraph=True, backend="eager")
    return model


@pytest.mark.parametrize("create_alias", [torch.jit.script, compile_blocks])
def test_alias_trains_like_the_original(tmp_path, create_alias):
    model = create_resnet(10)
    alias = create_alias(model)
    arguments = create_batches(6), 0.001, create_cosine(6)
    expected = train_in_worker(tmp_path / "original", create_resnet(10), *arguments, local_steps=3)
    train_in_worker(tmp_path / "alias", model, *arguments, local_steps=3, step=lambda _, *rest: take_step(alias, *rest))
    torch.testing.assert_close(model.state_dict(), expected.state_dict(), rtol=1e-2, atol=1e-2)


def export_model(model):
    return torch.export.export(model, (create_batches(1)[0][0],))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("capture", "is_alias"),
    [
        (torch.fx.symbolic_trace, False),
        (torch.fx.symbolic_trace, True),
        (lambda model: torch.export.unflatten(export_model(model)), False),
    ],
    ids=["fx", "fx-alias", "unflattened"],
)
def test_graph_that_bypasses_the_worker_is_refused_by_its_first_step(tmp_path, capture, is_alias):
    model = create_resnet(0, FunctionalBatchNorm)
    graph = capture(model)

    def take_graph_step(_, optimizer, batch):
        take_step(graph, optimizer, batch)
        pytest.fail("the first step was accepted")

    with pytest.raises(ConfigError, match="traced or exported with BatchNorm in training mode"):
        train_in_worker(tmp_path, model if is_alias else graph, create_batches(50), 0.01, step=take_graph_step)


class ManualBatchNorm(nn.BatchNorm2d):
    def forward(self, inputs):
        self.update_mean(inputs.detach().mean((0, 2, 3)))
        return nn.functional.batch_norm(inputs, None, None, self.weight, self.bias, training=True)

    def update_mean(self, mean):
        self.running_mean.lerp_(mean, 0.1)


class AssigningBatchNorm(ManualBatchNorm):
    def update_mean(self, mean):
        self.running_mean = 0.9 * self.running_mean + 0.1 * mean


class IncrementingBatchNorm(ManualBatchNorm):
    def update_mean(self, mean):
        self.running_mean += 0.1 * (mean - self.running_mean)


@pytest.mark.parametrize("layer_class", [ManualBatchNorm, AssigningBatchNorm, IncrementingBatchNorm])
def test_subclass_that_computes_its_own_statistics_keeps_them(tmp_path, layer_class):
    """HANG-103"""
    model = create_resnet(0, layer_class)
    batches = create_batches(20, lambda images: images + 1)
    expected = train_plainly(model, batches, 1e-9, lambda step: 1)
    train_in_worker(tmp_path, model, batches, 1e-9, local_steps=10)
    assert type(model.state_dict()["1.running_mean"]) is torch.Tensor
    torch.testing.assert_close(model[1].running_mean, expected[1].running_mean)


def test_model_may_override_parameters(tmp_path):
    """HANG-106"""

    class TrainableOnly(nn.Sequential):
        def parameters(self):
            return (parameter for parameter in super().parameters() if parameter.requires_grad)

    model = TrainableOnly(*create_resnet(0))
    train_in_worker(tmp_path, model, create_batches(4), 0.01, local_steps=2)
    assert model[1].running_mean.any()


def test_subclass_that_passes_slices_of_its_buffers_is_refused(tmp_path):
    class SlicedBatchNorm(nn.BatchNorm2d):
        def forward(self, inputs):
            tensors = self.running_mean[:16], self.running_var[:16], self.weight, self.bias
            return nn.functional.batch_norm(inputs, *tensors, self.training)

    with pytest.raises(ConfigError, match="passes a slice"):
        train_in_worker(tmp_path, create_resnet(0, SlicedBatchNorm), create_batches(4), 0.01, local_steps=2)


@pytest.mark.parametrize("is_training", [True, False])
def test_layers_that_are_converted_inside_the_loop_are_ordinary_after_the_run(tmp_path, is_training):
    """WRONG-243"""
    step_counts = itertools.count(1)

    def step_and_convert(model, optimizer, batch):
        take_step(model, optimizer, batch)
        if next(step_counts) == 3:
            nn.SyncBatchNorm.convert_sync_batchnorm(model.train(is_training)).train()

    batches = create_batches(6)
    expected = train_in_worker(tmp_path / "original", create_resnet(1), batches, 0.01, local_steps=3)
    model = train_in_worker(tmp_path / "other", create_resnet(1), batches, 0.01, local_steps=3, step=step_and_convert)
    assert isinstance(model[1], nn.SyncBatchNorm)
    torch.testing.assert_close(model(batches[0][0] + 1), expected(batches[0][0] + 1))
    torch.testing.assert_close(model.state_dict(), expected.state_dict())


@pytest.mark.parametrize("round_count", [3, 4])
@pytest.mark.parametrize("start", [None, "reset"])
def test_restart_in_the_round_that_unfreezes_layers_on_another_input_range(tmp_path, start, round_count):
    """WRONG-241"""
    model = train_plainly(create_resnet(0), create_batches(60), 0.01, lambda step: 1)
    expected = 0.3**2 * model[1].running_var
    optimizer = torch.optim.SGD(model.parameters(), 1e-6)

    def train_until(stop_round):
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(create_batches(10, lambda images: 0.3 * images)):
                if worker.round.number == stop_round:
                    break
                take_step(model.train(worker.round.number >= 3), optimizer, batch)

    options = {"rounds": round_count, "local_steps": 10, "algorithm": ALGORITHM, "batch_norm_start": start}
    with start_cluster(tmp_path, model, **options) as cluster:
        train_until(3)
        shutil.rmtree(cluster.config.get_data_directory("corrections"), ignore_errors=True)
        train_until(None)
    torch.testing.assert_close(model[1].running_var, expected, rtol=0.3, atol=0)


def test_order_of_registration_does_not_decide_whether_the_inputs_are_centered(tmp_path):
    """WRONG-242"""
    batches = create_batches(40, lambda images: images + 10)
    first = train_plainly(create_resnet(1), 3 * batches, 0.001, lambda step: 1)
    second = copy.deepcopy(first)
    arguments = batches, 0.05, create_cosine(40)
    train_in_worker(tmp_path / "first", first, *arguments, local_steps=10)
    reversed_model = nn.ModuleList([second[3:], second[:3]])
    train_in_worker(
        tmp_path / "second", reversed_model, *arguments, local_steps=10, step=lambda _, *rest: take_step(second, *rest)
    )
    torch.testing.assert_close(second.state_dict(), first.state_dict())


def test_warm_start_on_another_input_range_behind_a_frozen_layer_is_reset(tmp_path):
    """ACCURACY-500"""
    model = train_plainly(create_resnet(1), create_batches(60), 0.01, lambda step: 1)
    model[1].eval()
    inputs = create_batches(1, lambda images: 60 * images, batch_size=512)[0][0]
    train_in_worker(tmp_path, model, create_batches(30, lambda images: 60 * images), 1e-6, local_steps=10)
    assert model[3].branch[1].eval()(model[3].branch[0](model[:3](inputs))).std() < 2
