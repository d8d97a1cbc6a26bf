"""A warm start keeps the model's function, and commits buffers that fit the fleet's data."""

import collections
import copy
import itertools

import msgspec
import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, read_records, read_state_dict, run_workers, start_cluster
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import ConfigError
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from tests.pytorch.batch_norm_rounds import create_round, run_round

ALGORITHM = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet")
LOCAL_STEPS = 20
ALL_LAYERS = (0, 1, 2, 3)
IMAGES = torch.randn(64, 3, 8, 8, generator=torch.Generator().manual_seed(0))
UNIT_IMAGES = 0.225 * IMAGES + 0.45


def create_backbone(images=IMAGES):
    torch.manual_seed(0)
    blocks = [
        nn.Sequential(nn.Conv2d(width, 16, 3, padding=1, padding_mode="circular"), nn.BatchNorm2d(16), nn.ReLU())
        for width in (3, 16, 16, 16)
    ]
    backbone = nn.Sequential(*blocks)
    torch.optim.swa_utils.update_bn([images] * 20, backbone)
    return backbone


def train_night(directory, model, shards, *, forward=None, algorithm=ALGORITHM, on_round_end=None, **run_settings):
    """Returns the final model and the records of a run at a negligible rate. Worker i's only batch is `shards[i]`."""

    def train_worker(index):
        local_model = models[index]
        optimizer = torch.optim.SGD(local_model.parameters(), 1e-9, momentum=0.9)
        options = {"index": index, "on_round_end": on_round_end}
        with Worker(local_model, optimizer, cluster.config.path, **options) as worker:
            for inputs in worker.iterate([shards[index]]):
                optimizer.zero_grad()
                (forward(local_model, inputs, worker) if forward else local_model(inputs)).square().mean().backward()
                optimizer.step()

    models = [copy.deepcopy(model) for _ in shards]
    options = {"rounds": 3, "local_steps": 5, "deadline_seconds": 600, "algorithm": algorithm} | run_settings
    with start_cluster(directory, model, worker_count=len(shards), **options) as cluster:
        run_workers(train_worker, len(shards))
        torch.testing.assert_close(read_state_dict(cluster), models[0].state_dict(), rtol=0, atol=0)
        records = read_records(cluster)
        for record in records:
            if record.commit.rebased_layers is not None:
                parent, rebased = copy.deepcopy(model), copy.deepcopy(model)
                parent.load_state_dict(read_state_dict(cluster, record.round - 1))
                rebased.load_state_dict(read_state_dict(cluster, record.round))
                assert_same_function(rebased, parent, shards[0], tolerance=2e-5)
        return models[0], records


@torch.no_grad()
def assert_buffers_fit(model, inputs):
    expected = copy.deepcopy(model).train()(inputs)
    torch.testing.assert_close(copy.deepcopy(model).eval()(inputs), expected, rtol=0.05, atol=0.1)


@torch.no_grad()
def assert_same_function(model, expected_model, inputs, tolerance=0.02):
    actual, expected = (copy.deepcopy(module).eval()(inputs) for module in (model, expected_model))
    torch.testing.assert_close(actual, expected, rtol=tolerance, atol=tolerance)


def test_export_whose_buffers_have_drifted_keeps_its_function_and_loses_the_drift(tmp_path):
    """WRONG-246 and ACCURACY-60, and WRONG-32 for the variance between the shards."""
    shards = [IMAGES + shift for shift in (-1, 0.2, 0.8)]
    backbone = create_backbone(torch.cat(shards))
    for (_, layer, _), output_size in zip(backbone, (1, 1.2, 1.5, 3.2), strict=True):
        layer.running_var /= output_size**2
        layer.running_mean -= (output_size - 1) * layer.running_var.sqrt()
        layer.weight.data /= output_size
    model, records = train_night(tmp_path, backbone, shards, algorithm=AlgorithmSettings(outer_momentum=0.9))
    assert_same_function(model, backbone, torch.cat(shards))
    assert_buffers_fit(model, torch.cat(shards))
    assert [record.commit.rebased_layers for record in records] == [
        tuple((i, 1e-5) for i in ALL_LAYERS),
        None,
        None,
        None,
    ]


@pytest.mark.parametrize(
    ("round_count", "local_steps", "expected_positions", "expected_steps"),
    [(1, 20, [0, 1], [4, 16]), (3, 20, [0, 1, 2, 3], [4, 20, 20, 16]), (4, 1, [0, 1, 3, 4], [1, 1, 1, 1])],
)
def test_calibration_round_takes_its_steps_from_the_end_of_the_schedule(
    tmp_path, round_count, local_steps, expected_positions, expected_steps
):
    step_counts = collections.Counter()

    def forward(model, inputs, worker):
        step_counts[worker.round.number] += 1
        return model(inputs)

    options = {"rounds": round_count, "local_steps": local_steps, "forward": forward}
    _, records = train_night(tmp_path, create_backbone(), [IMAGES[:8]], **options)
    assert [record.commit.schedule_round for record in records] == expected_positions
    assert list(step_counts.values()) == expected_steps


@pytest.mark.parametrize("start", [None, "reset"])
def test_linear_layer_with_new_and_smaller_weights_gets_buffers_that_fit(tmp_path, start):
    """WRONG-120"""
    torch.manual_seed(0)
    inputs = torch.randn(512, 16)
    initial = nn.Sequential(*(nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.ReLU()) for _ in range(2)))
    torch.optim.swa_utils.update_bn([inputs] * 20, initial)
    initial[1][0].weight.data *= 0.3
    model, _ = train_night(tmp_path, initial, [inputs], batch_norm_start=start)
    assert_buffers_fit(model, inputs)
    if start is None:
        assert_same_function(model, initial, inputs)
    else:
        torch.testing.assert_close(model.eval()(inputs), initial.train()(inputs), rtol=0.05, atol=0.1)


def test_keep_rebases_inputs_that_do_not_fit(tmp_path):
    model, _ = train_night(tmp_path, create_backbone(), [UNIT_IMAGES], batch_norm_start="keep")
    assert_same_function(model, create_backbone(), UNIT_IMAGES)
    assert_buffers_fit(model, UNIT_IMAGES)


def test_calibration_round_applies_no_update_and_has_a_length_that_no_deadline_changes(tmp_path):
    def corrupt_first_update(arrays):
        arrays.parameters[:] += arrays.verified_commit.round == 0

    options = {"local_steps": 200, "min_local_steps": 1, "deadline_seconds": 1e-3, "rounds": 1}
    model, records = train_night(
        tmp_path, create_backbone(), [IMAGES[:8]], on_round_end=corrupt_first_update, **options
    )
    assert_same_function(model, create_backbone(), IMAGES)
    assert records[0].sealed[0].steps == 32
    assert records[1].sealed[0].steps < 100


class ShiftedGainBatchNorm(nn.BatchNorm2d):
    def forward(self, inputs):
        tensors = self.running_mean, self.running_var, self.weight + 1, self.bias
        return nn.functional.batch_norm(inputs, *tensors, self.training, self.momentum, self.eps)


def test_layers_without_their_own_trainable_weight_and_bias_are_not_rebased(tmp_path):
    backbone = create_backbone()
    backbone[0][1].eps = 0.01
    backbone[1][1].weight.requires_grad_(False)
    backbone[2][1].__class__ = ShiftedGainBatchNorm
    backbone[3][1].eval()
    for block in backbone[1:]:
        block[1].running_var *= 2
    model, records = train_night(tmp_path, backbone, [IMAGES])
    assert records[0].commit.rebased_layers == ((0, 0.01),)
    assert_same_function(model, backbone, IMAGES)
    assert torch.equal(model[3][1].running_var, backbone[3][1].running_var)


def test_round_that_unfreezes_a_backbone_is_a_calibration_round(tmp_path):
    """WRONG-114"""
    backbone = create_backbone()
    backbone[2][1].running_var /= 9
    options = {"rounds": 4, "forward": lambda model, inputs, worker: model.train(worker.round.number > 2)(inputs)}
    model, records = train_night(tmp_path, backbone, [IMAGES], **options)
    assert [bool(record.commit.rebased_layers) for record in records] == [False, False, True, False, False]
    assert_same_function(model, backbone, IMAGES)
    assert_buffers_fit(model, IMAGES)


@pytest.mark.parametrize("first_step", [0, 2])
def test_backbone_that_is_unfrozen_on_another_input_range_is_measured_anew(tmp_path, first_step):
    """WRONG-114. The head's layer has trained from the first step, but is not the first layer."""
    initial = nn.Sequential(create_backbone(), nn.BatchNorm2d(16))

    def forward(model, inputs, worker):
        model[0].train((worker.round.number, worker.step_count) >= (2, first_step))
        return model(inputs)

    model, records = train_night(tmp_path, initial, [UNIT_IMAGES], forward=forward)
    assert [record.commit.batch_norm.start for record in records[:2]] == [None, "reset"]
    torch.testing.assert_close(model[0].eval()(UNIT_IMAGES), initial[0].train()(UNIT_IMAGES), rtol=0.05, atol=0.1)


@torch.no_grad()
def run_forward_passes(model, forward, start=None):
    """Calls `forward(step_index)` for three rounds, in which a layer counts as measured once it has been called."""
    batch_norm = FleetBatchNorm(model, LOCAL_STEPS)
    step_indices = itertools.count()
    unmeasured_layers = ALL_LAYERS
    for round_number in (1, 2, 3):
        current = create_round(round_number, LOCAL_STEPS, unmeasured_layers=unmeasured_layers, start=start)
        report = run_round(batch_norm, model, current, lambda _: forward(next(step_indices)), learning_rate=1e-9)
        unmeasured_layers = () if any(report.callers) else unmeasured_layers
    batch_norm.close()


@pytest.mark.parametrize("first_step", [0, 3, 10, 19, 20, 50])
@pytest.mark.parametrize("images", [UNIT_IMAGES, 5 * IMAGES], ids=["unit-range", "scaled"])
def test_reset_keeps_frozen_buffers_and_measures_them_anew_once_they_are_unfrozen(first_step, images):
    """WRONG-114"""
    backbone = create_backbone()
    expected = {mode: copy.deepcopy(backbone).train(mode)(images) for mode in (False, True)}

    def forward(step_index):
        outputs = backbone.train(step_index >= first_step)(images)
        torch.testing.assert_close(outputs, expected[backbone.training], rtol=0.05, atol=0.1)

    run_forward_passes(backbone, forward, start="reset")
    assert_buffers_fit(backbone, images)


@pytest.mark.parametrize("first_step", [1, 10, 18])
def test_backbone_that_is_unfrozen_inside_a_round_keeps_its_function_on_a_skewed_shard(first_step):
    backbone = create_backbone()
    images = 0.85 * IMAGES + 0.25
    expected = copy.deepcopy(backbone).eval()(images)

    def forward(step_index):
        torch.testing.assert_close(backbone.train(step_index >= first_step)(images), expected, rtol=0.01, atol=0.01)

    run_forward_passes(backbone, forward)
    torch.testing.assert_close(backbone.eval()(images), expected, rtol=0.01, atol=0.01)


@pytest.mark.parametrize("is_compiled", [False, True])
@torch.no_grad()
def test_first_layer_is_the_one_that_runs_first(is_compiled):
    """WRONG-120"""
    backbone = create_backbone()
    torch.compiler.reset()
    forward = torch.compile(backbone, backend="aot_eager", fullgraph=True) if is_compiled else backbone
    model = nn.Sequential(*reversed(backbone))
    batch_norm = FleetBatchNorm(model, 5)
    report = run_round(
        batch_norm, model, create_round(1, 5, unmeasured_layers=ALL_LAYERS), lambda _: forward(2 * IMAGES)
    )
    batch_norm.close()
    assert report.first_layer.layer == 3
    assert np.frombuffer(report.first_layer.values, "<f4")[16:] == pytest.approx(2, rel=0.01)


def test_momentum_of_zero_freezes_the_buffers(tmp_path):
    backbone = create_backbone()
    backbone[1][1].momentum = 0

    def forward(model, inputs, worker):
        model[1][0].bias.data += 0.01
        return model(inputs)

    model, _ = train_night(tmp_path, backbone, [IMAGES], forward=forward)
    assert torch.equal(model[1][1].running_mean, backbone[1][1].running_mean)
    assert not torch.allclose(model[2][1].running_mean, backbone[2][1].running_mean, atol=0.01)


def test_buffer_that_is_added_after_the_worker_is_refused(tmp_path):
    def forward(model, inputs, worker):
        model.register_buffer("mask", torch.ones(3))
        return model(inputs)

    with pytest.raises(ConfigError, match=r"buffer 'mask' was added after Worker\(\).*persistent=False"):
        train_night(tmp_path, create_backbone(), [IMAGES], forward=forward)


def test_negligible_rate_does_not_move_the_buffers_by_the_batches_noise(tmp_path):
    def forward(model, inputs, worker):
        return model(inputs[torch.randint(len(inputs), (4,))])

    model, _ = train_night(tmp_path, create_backbone(), [IMAGES], forward=forward)
    assert_same_function(model, create_backbone(), IMAGES, tolerance=1e-4)


@pytest.mark.parametrize("start", [None, "keep"])
def test_keep_calibrates_a_layer_with_a_small_batch_count(start):
    """WRONG-1124"""
    layer = nn.BatchNorm2d(IMAGES.shape[1])
    layer(IMAGES)
    batch_norm = FleetBatchNorm(layer, 10)
    current = create_round(1, 10, unmeasured_layers=(0,), start=start)
    report = run_round(batch_norm, layer, current, lambda _: layer(IMAGES))
    batch_norm.close()
    assert report.is_calibration == (start == "keep")
