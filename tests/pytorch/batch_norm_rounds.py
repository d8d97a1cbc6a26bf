"""Drives `FleetBatchNorm` without a network, as `LocalRound` does."""

import copy

from pullpush.protocol.batch_norm import BatchNormState
from pullpush.worker.round_arrays import Round


def create_round(number, local_steps, *, outer_momentum=0.0, is_last=False, **state):
    """`state` has the fields of the parent commit's BatchNormState. By default every layer has been measured."""
    options = {"is_last": is_last, "batch_norm": BatchNormState(**state)}
    return Round(number, number - 1, "", local_steps, outer_momentum, **options)


def run_round(batch_norm, model, current, take_step, learning_rate=0.1):
    """Calls `take_step(step_index)` for each step, undoes those of a calibration, and returns the report."""
    start = copy.deepcopy(model.state_dict())
    batch_norm.begin_round(current, learning_rate)
    step_count = 0
    while step_count < current.local_steps and not batch_norm.has_ended_round:
        take_step(step_count)
        step_count += 1
        if batch_norm.review_batch(step_count):
            model.load_state_dict(start)
    return batch_norm.finish_round(step_count)


def calibrate_on_batch(batch_norm, forward, round_number=2, local_steps=10):
    """Begins a round, and calls `forward()` until no more steps are undone. Returns the step count."""
    batch_norm.begin_round(create_round(round_number, local_steps), 0.1)
    step_count = 0
    while step_count == 0 or batch_norm.is_calibrating:
        forward()
        step_count += 1
        batch_norm.review_batch(step_count)
    return step_count
