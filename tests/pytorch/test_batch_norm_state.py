"""A new process that imports the BatchNorm state computes the next round bit for bit."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from pullpush.worker.torch.batch_norm_control import BatchNormControl
from tests.pytorch.batch_norm_rounds import create_round
from tests.server.builders import create_config


def create_model(is_pretrained):
    torch.manual_seed(0)
    model = nn.Sequential(nn.BatchNorm1d(6), nn.Linear(6, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 3))
    if is_pretrained:
        torch.optim.swa_utils.update_bn(5 + torch.randn(20, 64, 6), model)
    return model


def run_control_round(control, model, optimizer, current, batch_size):
    """Trains on one class, with one outlying batch. Returns the contribution."""
    generator = torch.Generator().manual_seed(current.number)
    optimizer.state.clear()
    optimizer.param_groups[0]["lr"] = 0.01 / current.number
    start = copy.deepcopy(model.state_dict())
    control.begin_round(current, [0.01])
    step_count = 0
    while step_count == 0 or not control.is_round_over(current, step_count, current.local_steps.__le__):
        inputs = (5 + torch.randn(batch_size, 6, generator=generator)) * (
            100 if step_count == 1 < current.number else 1
        )
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), torch.zeros(batch_size, dtype=torch.int64)).backward()
        control.begin_step()
        optimizer.step()
        step_count += 1
        if control.review_batch(step_count, has_stepped=True):
            model.load_state_dict(start)
    return control.finish_round(step_count), copy.deepcopy(model.state_dict())


@pytest.mark.parametrize("is_pretrained", [False, True])
@pytest.mark.parametrize(
    ("optimizer_class", "local_steps", "batch_size"),
    [(torch.optim.SGD, 20, 16), (torch.optim.AdamW, 20, 16), (torch.optim.SGD, 5, 8)],
)
def test_imported_state_gives_the_same_round(optimizer_class, local_steps, batch_size, is_pretrained):
    def create_worker():
        model = create_model(is_pretrained)
        optimizer = optimizer_class(model.parameters(), 0.01)
        return BatchNormControl(model, optimizer, create_config(local_steps=local_steps)), model, optimizer

    control, model, optimizer = create_worker()
    unmeasured_layers = (0, 1)
    for round_number in (1, 2, 3, 4, 6, 7):
        current = create_round(round_number, local_steps, outer_momentum=0.5, unmeasured_layers=unmeasured_layers)
        new_control, new_model, new_optimizer = create_worker()
        new_model.load_state_dict(model.state_dict())
        new_control.import_state(control.export_state())
        expected_work, expected = run_control_round(control, model, optimizer, current, batch_size)
        work, actual = run_control_round(new_control, new_model, new_optimizer, current, batch_size)
        new_control.close()
        assert work == expected_work
        torch.testing.assert_close(actual, expected, rtol=0, atol=0)
        np.testing.assert_equal(new_control.export_state(), control.export_state())
        unmeasured_layers = () if any(work[0].callers) else unmeasured_layers
    control.close()
    assert not unmeasured_layers


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda state: state.pop("offsets.values"), "lacks 'offsets.values'"),
        (lambda state: state.update(other=np.zeros(1)), "unknown 'other'"),
        (
            lambda state: state.update({"offsets.values": np.zeros((2, 3))}),
            r"float64 \(2, 3\), expected float64 \(2, 22\)",
        ),
    ],
)
def test_state_that_does_not_fit_is_refused(change, message):
    model = create_model(is_pretrained=False)
    control = BatchNormControl(model, torch.optim.SGD(model.parameters(), 0.01), create_config())
    state = control.export_state()
    change(state)
    with pytest.raises(ValueError, match=message):
        control.import_state(state)
