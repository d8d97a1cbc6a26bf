"""Forward pass, backward pass and optimizer steps of a small network, on a flat parameter vector.

A layer is a linear map or a convolution, then a bias or BatchNorm, then optionally a shortcut's sum and a ReLU.
Activations are [channel, position, sample], so every loop vectorizes over the samples of a batch.
"""

import numpy as np

from benchmarks.simulation.matmul import add_and_clamp, compile_function, copy_row, multiply, sum_row, transpose
from pullpush.worker.torch.preconditioner import RANK
from pullpush.worker.torch.second_moment import MAX_STEP_SIZE, get_averaging_interval

LAYER = np.dtype(
    [
        (name, np.int64)
        for name in (
            *("weight", "bias", "gain"),  # offsets into the parameters; gain is -1 without BatchNorm
            "statistics",  # offset of the running means, which the running variances follow
            *("channel_count", "fan_in", "position_count"),
            "patches",  # offset into the table of input indices of a convolution; -1 for a linear layer
            *("source", "shortcut"),  # indices of the workspaces whose INPUT it reads and adds; -1 for no shortcut
            "has_relu",
            "shares_source",  # whether a later layer has written a gradient of the source, to which this one adds
        )
    ]
)
# Rows of a layer's workspace
INPUT, _COLUMNS, _NORMALIZED, _CHANNELS, _GRADIENT, _SCRATCH = range(6)
WORKSPACE_ROW_COUNT = 6
EPSILON = 1e-5
_ZERO = np.float32(0)
_ONE = np.float32(1)
_AVERAGING_INTERVAL = get_averaging_interval(0.999)


@compile_function
def _normalize(layer, parameters, normalization, channel, values, workspace):
    averages, averaging_rate, coefficients = normalization
    count = np.float32(len(values))
    mean = _ZERO
    variance = _ZERO
    for j in range(len(values)):
        mean += values[j]
    mean /= count
    for j in range(len(values)):
        variance += (values[j] - mean) * (values[j] - mean)
    mean_index = layer.statistics + channel
    variance_index = mean_index + layer.channel_count
    averages[mean_index] += averaging_rate * (mean - averages[mean_index])
    averages[variance_index] += averaging_rate * (variance / (count - 1) - averages[variance_index])
    inverse = _ONE / np.sqrt(variance / count + np.float32(EPSILON))
    normalized = workspace[_NORMALIZED, channel * len(values) :]
    for j in range(len(values)):
        normalized[j] = (values[j] - mean) * inverse
    # The input is `normalized / inverse + mean`, so the whole map is affine in `normalized`.
    batch_scale, input_scale, shift = coefficients[layer.statistics // 2 + channel]
    scale = batch_scale + input_scale / inverse
    shift += input_scale * mean
    workspace[_CHANNELS, 4 * channel] = scale
    workspace[_CHANNELS, 4 * channel + 1] = shift
    workspace[_CHANNELS, 4 * channel + 2] = batch_scale * inverse
    workspace[_CHANNELS, 4 * channel + 3] = input_scale
    gain = parameters[layer.gain + channel]
    for j in range(len(values)):
        values[j] = gain * (scale * normalized[j] + shift)


@compile_function
def _backpropagate_normalization(layer, parameters, gradient, channel, errors, workspace):
    normalized = workspace[_NORMALIZED, channel * len(errors) :]
    total = _ZERO
    for j in range(len(errors)):
        total += errors[j] * normalized[j]
    scale, shift, batch_slope, input_slope = workspace[_CHANNELS, 4 * channel : 4 * channel + 4]
    gradient[layer.gain + channel] = scale * total + shift * gradient[layer.bias + channel]
    gain = parameters[layer.gain + channel]
    mean = gradient[layer.bias + channel] / np.float32(len(errors))
    slope = total / np.float32(len(errors))
    for j in range(len(errors)):
        errors[j] = gain * (batch_slope * (errors[j] - mean - slope * normalized[j]) + input_slope * errors[j])


@compile_function
def _run_forward(layers, patches, workspaces, parameters, normalization, batch_size):
    for index in range(len(layers)):
        layer = layers[index]
        workspace = workspaces[index]
        output = workspaces[index + 1, INPUT]
        columns = inputs = workspaces[layer.source, INPUT]
        width = layer.position_count * batch_size
        if layer.patches >= 0:
            columns = workspace[_COLUMNS]
            for k in range(layer.fan_in * layer.position_count):
                source = patches[layer.patches + k]
                if source >= 0:  # padding stays zero
                    copy_row(columns[k * batch_size :], inputs[source * batch_size :], batch_size, False)
        multiply(output, parameters[layer.weight :], columns, layer.channel_count, layer.fan_in, width, False)
        floor = _ZERO if layer.has_relu else np.float32(-np.inf)
        for channel in range(layer.channel_count):
            values = output[channel * width : (channel + 1) * width]
            if layer.gain >= 0:
                _normalize(layer, parameters, normalization, channel, values, workspace)
            if layer.shortcut >= 0:
                copy_row(values, workspaces[layer.shortcut, INPUT, channel * width :], width, True)
            add_and_clamp(values, parameters[layer.bias + channel], floor, width)


@compile_function
def _precondition_rows(rows, row_count, fan_in, basis, workspace):
    multiply(workspace[_SCRATCH], rows, basis[0], row_count, fan_in, RANK, False)
    multiply(workspace[_COLUMNS], workspace[_SCRATCH], basis[1], row_count, RANK, fan_in, False)
    copy_row(rows, workspace[_COLUMNS], row_count * fan_in, True)
    scale = basis[2, 0]
    if scale != 1:
        for j in range(row_count * fan_in):
            rows[j] *= scale


@compile_function
def _run_backward(layers, patches, workspaces, bases, parameters, gradient, batch_size):
    for index in range(len(layers) - 1, -1, -1):
        layer = layers[index]
        workspace = workspaces[index]
        errors = workspaces[index + 1, _GRADIENT]
        width = layer.position_count * batch_size
        scratch = workspace[_SCRATCH]
        if layer.has_relu:
            outputs = workspaces[index + 1, INPUT]
            for j in range(layer.channel_count * width):
                errors[j] *= np.float32(outputs[j] > 0)
        if layer.shortcut >= 0:
            copy_row(workspaces[layer.shortcut, _GRADIENT], errors, layer.channel_count * width, False)
        for channel in range(layer.channel_count):
            row = errors[channel * width : (channel + 1) * width]
            gradient[layer.bias + channel] = sum_row(row, width)
            if layer.gain >= 0:
                _backpropagate_normalization(layer, parameters, gradient, channel, row, workspace)
        transpose(scratch, workspace[_COLUMNS if layer.patches >= 0 else INPUT], layer.fan_in, width)
        # The preconditioner is linear, so it applies to the inputs or to the gradient, whichever has fewer rows.
        if len(bases) and width < layer.channel_count:
            _precondition_rows(scratch, width, layer.fan_in, bases[index], workspaces[-1])
        multiply(gradient[layer.weight :], errors, scratch, layer.channel_count, width, layer.fan_in, False)
        if len(bases) and width >= layer.channel_count:
            _precondition_rows(
                gradient[layer.weight :], layer.channel_count, layer.fan_in, bases[index], workspaces[-1]
            )
        if index == 0:
            return
        source_errors = workspaces[layer.source, _GRADIENT]
        target = scratch if layer.patches >= 0 else source_errors
        multiply(target, parameters[layer.weight :], errors, layer.fan_in, layer.channel_count, width, True)
        if layer.patches >= 0:
            previous = layers[layer.source - 1]
            if not layer.shares_source:
                source_errors[: previous.channel_count * previous.position_count * batch_size] = 0
            for k in range(layer.fan_in * layer.position_count):
                source = patches[layer.patches + k]
                if source >= 0:
                    copy_row(source_errors[source * batch_size :], scratch[k * batch_size :], batch_size, True)


@compile_function
def _differentiate_loss(workspace, labels, samples, logit_offsets, margin):
    """Writes the gradient of the mean cross-entropy with respect to the logits."""
    size = len(samples)
    logits = workspace[INPUT]
    errors = workspace[_GRADIENT]
    largest = workspace[_SCRATCH, :size]
    total = workspace[_COLUMNS, :size]
    largest[:] = -np.inf
    total[:] = 0
    for j in range(size):
        logits[labels[samples[j]] * size + j] -= margin
    for k in range(len(logit_offsets)):
        row = logits[k * size :]
        offset = logit_offsets[k]
        for j in range(size):
            largest[j] = max(largest[j], row[j] + offset)
    for k in range(len(logit_offsets)):
        row = logits[k * size :]
        target = errors[k * size :]
        offset = logit_offsets[k]
        for j in range(size):
            target[j] = max(row[j] + offset - largest[j], np.float32(-32)) * np.float32(1 / 64)
    for j in range(len(logit_offsets) * size):  # exp(64 x) as a polynomial, which vectorizes
        x = errors[j]
        value = np.float32(1 / 720)
        for coefficient in (1 / 120, 1 / 24, 1 / 6, 1 / 2, 1.0, 1.0):
            value = value * x + np.float32(coefficient)
        for _ in range(6):
            value *= value
        errors[j] = value
    for k in range(len(logit_offsets)):
        copy_row(total, errors[k * size :], size, True)
    for j in range(size):
        total[j] = _ONE / (total[j] * np.float32(size))
    for k in range(len(logit_offsets)):
        target = errors[k * size :]
        for j in range(size):
            target[j] *= total[j]
    for j in range(size):
        errors[labels[samples[j]] * size + j] -= _ONE / np.float32(size)


@compile_function
def _step_sgd(parameters, gradient, share, correction, rate, decay, velocities):
    for j in range(len(parameters)):
        velocity = np.float32(0.9) * velocities[j] + share * gradient[j] + decay * parameters[j]
        parameters[j] += rate * (correction[j] - velocity)
        velocities[j] = velocity


@compile_function
def _step_adamw(parameters, gradient, share, correction, rate, decay, moments, step_number):
    means = moments[0]
    squares = moments[1]
    mean_scale = np.float32(1 / (1 - 0.9**step_number))
    square_scale = np.float32(1 / (1 - 0.999**step_number))
    for j in range(len(parameters)):
        value = share * gradient[j]
        mean = np.float32(0.9) * means[j] + np.float32(0.1) * value
        square = np.float32(0.999) * squares[j] + np.float32(0.001) * value * value
        direction = mean_scale * mean / (np.sqrt(square_scale * square) + np.float32(1e-8))
        parameters[j] += rate * (correction[j] - direction - decay * parameters[j])
        means[j] = mean
        squares[j] = square


@compile_function
def train(network, inputs, labels, samples, adjustment, parameters, normalization, correction, optimizer):
    """Takes one step for each `samples[step, batch, :]`, on the mean gradient of that step's batches.

    `optimizer` is (learning rate, weight decay, earlier steps, earlier steps of this round, moments, ranges): one row
    of moments means SGD with momentum 0.9, and two rows mean AdamW, whose second moment is averaged within each range.
    Each step also adds the learning rate times `correction`. `adjustment` is (logit offsets, margin). `normalization`
    is (moving averages of the batch statistics, their rate, each channel's coefficients from `FleetStatistics`).
    """
    layers, patches, workspaces, gradients, bases = network
    rate, decay, earlier_step_count, first_step, moments, averaged_ranges = optimizer
    step_count, batch_count, batch_size = samples.shape
    gradient = gradients[0]
    share = np.float32(1 / batch_count)
    input_size = inputs.shape[1]
    for step in range(step_count):
        for batch in range(batch_count):
            for j in range(batch_size):
                copy_row(workspaces[0, _SCRATCH, j * input_size :], inputs[samples[step, batch, j]], input_size, False)
            transpose(workspaces[0, INPUT], workspaces[0, _SCRATCH], batch_size, input_size)
            _run_forward(layers, patches, workspaces, parameters, normalization, batch_size)
            _differentiate_loss(workspaces[-1], labels, samples[step, batch], *adjustment)
            _run_backward(layers, patches, workspaces, bases, parameters, gradients[min(batch, 1)], batch_size)
            if batch:
                copy_row(gradient, gradients[1], len(gradient), True)
        if len(moments) == 1:
            _step_sgd(parameters, gradient, share, correction, rate, decay, moments[0])
        else:
            _step_adamw(parameters, gradient, share, correction, rate, decay, moments, earlier_step_count + step + 1)
            if (first_step + step) % _AVERAGING_INTERVAL == 0:
                step_number = earlier_step_count + step + 1
                factor = np.float32((1 - 0.999**step_number) / (MAX_STEP_SIZE * (1 - 0.9**step_number)) ** 2)
                for first, last in averaged_ranges:
                    mean = np.float32(moments[1, first:last].mean())
                    for j in range(first, last):
                        moments[1, j] = max(mean, factor * moments[0, j] * moments[0, j])
