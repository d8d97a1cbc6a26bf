"""The parts of `FleetStatistics`, and the calibration of a warm start: see journal/fleet-batch-norm.md.

Before its gain and bias, a layer in training mode computes `a * (s * n + t) + (1 - a) * f`. `n` is the input normalized
by its batch, and `f` the input normalized by the committed buffers. `t` and `s` are the worker's mean and deviation in
units of the fleet's, so both terms equal `f` on average. `a` is the weight of the batch's statistics.

A worker's buffers are its estimate of the fleet's statistics at the next commit: it removes `t` and `s` from its own
statistics, and extrapolates the result in the way that the outer step extrapolates the parameters. Honest workers thus
send nearly equal values to the median.

Arrays are [2, channel], over all layers. Buffers and moments hold means and variances. Statistics hold means and
logarithmic standard deviations, in which offsets and extrapolation are additive, and NaN where nothing was measured.
"""
