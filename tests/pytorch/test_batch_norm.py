"""BatchNorm layers that train on the fleet's statistics, in one process."""

import contextlib
import copy
import io
import pickle

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from pullpush.worker.torch.batch_norm import FleetBatchNorm
from tests.pytorch.batch_norm_rounds import calibrate_on_batch, create_round, run_round

pytestmark = pytest.mark.filterwarnings("ignore:.*torch.jit")


class BatchNormActivation(nn.BatchNorm2d):
    """Like timm's BatchNormAct2d, it calls the function itself and then applies an activation."""

    def forward(self, inputs):
        statistics = self.running_mean, self.running_var
        return nn.functional.batch_norm(
            inputs, *statistics, self.weight, self.bias, self.training, 0.1, self.eps
        ).relu()


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.body = nn.Sequential(nn.Conv2d(2, 3, 1), BatchNormActivation(3), nn.Conv2d(3, 3, 1), nn.BatchNorm2d(3))

    def forward(self, inputs, factor: float = 1.0, offset: float = 0.0):
        return factor * self.body(inputs) + offset


def create_network():
    """Returns a network whose buffers fit standard normal inputs."""
    torch.manual_seed(0)
    network = Network()
    for _ in range(30):
        network(torch.randn(64, 2, 4, 4))
    return network


def create_batches(count=6):
    """Returns one worker's batches, whose mean and variance are not those of the fleet."""
    return 1 + 0.5 * torch.randn(count, 8, 2, 4, 4, generator=torch.Generator().manual_seed(1))


@pytest.fixture(params=["calibration", "reset", "restart"])
def train_round(request):
    """Returns a function that gives a worker's contribution to the first round of a warm start, or after a restart."""

    def train_model(model, run_model=None, *, learning_rate=0.05):
        optimizer = torch.optim.SGD(model.parameters(), learning_rate)
        batch_norm = FleetBatchNorm(model, local_steps=10)
        run_model = model if run_model is None else run_model
        batches = create_batches(10)

        def take_step(index):
            optimizer.zero_grad()
            (run_model(batches[index]).float() - batches[index][:, :1]).square().mean().backward()
            optimizer.step()

        state = {"unmeasured_layers": () if request.param == "restart" else (0, 1)}
        state["start"] = "reset" if request.param == "reset" else None
        current = create_round(1 + (request.param == "restart"), 10, outer_momentum=0.9, **state)
        report = run_round(batch_norm, model, current, take_step, learning_rate)
        batch_norm.close()
        if report.is_calibration:  # Each way of calling the model must show that its layers can be rebased.
            assert report.epsilons[0][1][0] & report.callers[0] == report.callers[0] > 0
        assert report.is_calibration == (request.param == "calibration")
        return {name: tensor for name, tensor in model.state_dict().items() if tensor.is_floating_point()}

    return train_model


@pytest.fixture
def calibrate():
    """Returns a function that starts a round on a model and measures its offsets on one batch."""
    head = nn.Linear(1, 1)  # A model needs a trainable parameter.
    with contextlib.ExitStack() as stack:

        def calibrate_model(model, batch):
            batch_norm = stack.enter_context(contextlib.closing(FleetBatchNorm(nn.ModuleList([model, head]), 10)))
            calibrate_on_batch(batch_norm, lambda: model(batch))
            return batch_norm

        yield calibrate_model


@pytest.mark.parametrize("affine", [True, False])
@pytest.mark.parametrize(
    ("layer_class", "shape"),
    [
        (nn.BatchNorm1d, (2000, 3)),
        (nn.BatchNorm1d, (200, 3, 10)),
        (nn.BatchNorm2d, (20, 3, 10, 10)),
        (nn.BatchNorm3d, (20, 3, 4, 5, 5)),
        (nn.SyncBatchNorm, (20, 3, 10, 10)),
        (BatchNormActivation, (20, 3, 10, 10)),
    ],
)
def test_training_mode_computes_the_committed_function_on_skewed_data(calibrate, layer_class, shape, affine):
    torch.manual_seed(0)
    layer = layer_class(3, affine=affine)
    for tensor in (*layer.parameters(), layer.running_mean, layer.running_var):
        nn.init.uniform_(tensor, 0.5, 2)
    batch = 2 + 0.3 * torch.randn(shape)
    expected_layer = copy.deepcopy(layer).eval()
    calibrate(layer, batch)
    torch.testing.assert_close(layer(batch), expected_layer(batch), rtol=0, atol=2e-3)
    torch.testing.assert_close(layer.running_mean, expected_layer.running_mean)
    torch.testing.assert_close(layer.running_var, expected_layer.running_var)


def test_first_and_second_derivatives_are_exact(calibrate):
    network = create_network().double()
    batch = create_batches()[0, :2].double()
    calibrate(network, batch)
    names = ["body.1.weight", "body.1.bias", "body.3.weight"]

    def run_network(inputs, *parameters):
        return torch.func.functional_call(network, dict(zip(names, parameters, strict=True)), inputs)

    arguments = [tensor.detach().clone().requires_grad_() for tensor in (batch, *map(network.get_parameter, names))]
    assert torch.autograd.gradcheck(run_network, arguments)
    assert torch.autograd.gradgradcheck(run_network, arguments)


def reload_script(model):
    file = io.BytesIO()
    torch.jit.save(model, file)
    return torch.jit.load(io.BytesIO(file.getvalue()))


@pytest.mark.parametrize("form", ["model", "loaded", "layer", "child-call", "keywords"])
def test_scripted_model_trains_like_the_original(train_round, form):
    model = create_network()
    if form == "layer":
        model.body[3] = torch.jit.script(model.body[3])
    else:
        model = torch.jit.script(model)
    if form == "loaded":
        model = reload_script(model)
    calls = {"child-call": model.body, "keywords": lambda batch: model(offset=0.0, inputs=batch)}
    torch.testing.assert_close(train_round(model, calls.get(form)), train_round(create_network()))


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_model_that_was_compiled_before_the_round_trains_like_the_original(train_round, has_checkpoint):
    def create_call(model):
        return (lambda batch: checkpoint(model, batch, use_reentrant=False)) if has_checkpoint else model

    torch.compiler.reset()
    model = create_network()
    expected = create_network()
    compiled = torch.compile(create_call(model), backend="aot_eager", fullgraph=True)
    compiled(create_batches()[0])
    expected(create_batches()[0])
    # HANG-140: up to torch 2.8, a compiled recomputation counts the batch again, as an eager one always does.
    run_expected = create_call(expected) if torch.__version__ < "2.9" else None
    torch.testing.assert_close(train_round(model, compiled), train_round(expected, run_expected))


@pytest.mark.parametrize("is_reentrant", [False, True])
def test_checkpointing_gives_the_same_gradient(calibrate, is_reentrant):
    model = create_network()
    batch = create_batches()[1].requires_grad_()
    calibrate(model, create_batches()[0])
    expected = torch.autograd.grad(model(batch).square().sum(), list(model.parameters()))
    checkpoint(model, batch, use_reentrant=is_reentrant).square().sum().backward()
    torch.testing.assert_close([parameter.grad for parameter in model.parameters()], list(expected))


@pytest.mark.parametrize("is_autocast", [True, False])
def test_bfloat16_trains_like_float32(train_round, is_autocast):
    model = create_network() if is_autocast else create_network().bfloat16()

    def run_model(batch):
        with torch.autocast("cpu", enabled=is_autocast):
            outputs = model(batch if is_autocast else batch.bfloat16())
        assert outputs.dtype == torch.bfloat16
        return outputs

    expected = train_round(create_network())
    torch.testing.assert_close(train_round(model, run_model), expected, rtol=0.03, atol=0.03, check_dtype=False)


def test_layer_in_evaluation_mode_keeps_its_buffers(train_round):
    model = create_network()
    initial = create_network().state_dict()
    model.body[1].eval()
    contribution = train_round(model)
    assert torch.equal(contribution["body.1.running_var"], initial["body.1.running_var"])
    assert not torch.equal(contribution["body.3.running_var"], initial["body.3.running_var"])


def test_validation_between_steps_sees_the_buffers_and_does_not_change_training(train_round):
    model = create_network()

    def validate_and_run(batch):
        with torch.no_grad():
            assert torch.equal(model.eval()(9 * batch), copy.deepcopy(model)(9 * batch))
        return model.train()(batch)

    torch.testing.assert_close(train_round(model, validate_and_run), train_round(create_network()), rtol=0, atol=0)


def test_buffers_follow_the_local_model_within_a_round(calibrate):
    layer = nn.BatchNorm1d(1)
    batch = torch.randn(1000, 1)
    layer.running_var.fill_(1.1)
    batch_norm = calibrate(layer, batch)
    for step_count in range(5, 15):
        layer(batch + (5 if step_count > 6 else 0))
        batch_norm.review_batch(step_count)
    assert layer.running_mean.item() == pytest.approx(5, abs=0.2)


@pytest.mark.parametrize(
    ("prepare", "create_copy"),
    [
        (nn.Module.train, copy.deepcopy),
        (nn.Module.train, lambda model: pickle.loads(pickle.dumps(model))),
        (torch.jit.script, copy.deepcopy),
        (torch.jit.script, reload_script),
    ],
)
def test_copies_and_the_closed_model_have_plain_batch_norm(calibrate, prepare, create_copy):
    model = prepare(create_network())
    batch = create_batches()[0]
    expected = create_network()(batch)
    batch_norm = calibrate(model, batch)
    assert not torch.allclose(model(batch), expected, atol=0.1)
    torch.testing.assert_close(create_copy(model)(batch), expected)
    batch_norm.close()
    torch.testing.assert_close(model(batch), expected)


@pytest.mark.parametrize("trial_count", [0, 1])
def test_untrained_layer_normalizes_like_plain_batch_norm(calibrate, trial_count):
    layer = nn.BatchNorm1d(2)
    batch = 5 + 100 * torch.randn(64, 2)
    for _ in range(trial_count):
        layer(torch.zeros(4, 2))
    calibrate(layer, batch)
    torch.testing.assert_close(layer(batch), nn.BatchNorm1d(2)(batch))


def test_model_can_be_scripted_and_exported_during_a_round(calibrate):
    model = create_network()
    batch = create_batches()[0]
    calibrate(model, batch)
    expected = model.eval()(batch)
    torch.testing.assert_close(torch.jit.script(model)(batch), expected)
    torch.testing.assert_close(torch.export.export(model, (batch,)).module()(batch), expected)


@pytest.mark.parametrize("prepare", [nn.Module.train, torch.jit.script])
def test_model_that_was_cast_is_handled_in_the_next_round(calibrate, prepare):
    model = prepare(create_network())
    batch = create_batches()[0]
    batch_norm = calibrate(model, batch)
    batch_norm.finish_round(4)
    model.double()
    batch_norm.begin_round(create_round(3, 10), 0.1)
    torch.testing.assert_close(model(batch.double()), model.eval()(batch.double()), rtol=0, atol=0.02)


def test_batch_of_one_value_raises_the_usual_error(calibrate):
    layer = nn.BatchNorm1d(2)
    calibrate(layer, torch.randn(4, 2))
    with pytest.raises(ValueError, match="more than 1 value per channel"):
        layer(torch.randn(1, 2))
