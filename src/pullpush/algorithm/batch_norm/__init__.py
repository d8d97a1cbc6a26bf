"""The parts of `FleetStatistics`, and the calibration of a warm start: see journal/fleet-batch-norm.md.

Arrays are [2, channel], over all layers. Buffers and moments hold means and variances. Statistics hold means and
logarithmic standard deviations, in which offsets and extrapolation are additive, and NaN where nothing was measured.
"""
