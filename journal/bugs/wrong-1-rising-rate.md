# WRONG-1: a rate that rises inside a round destroys a BatchNorm network

Found by the tester of the worker.

## Symptom and cause

Warm restarts gave NaN or 9.7% where plain PyTorch has 96.8%. The weight of the batch statistics came from the round's first
rate, so the network then trained at its peak rate almost without normalization.

## Fix

The weight follows the highest rate of the round so far, with a margin of 1.25 so that few steps recompute the coefficients.
Each parameter group is compared with its own peak, since a sum hides a group that starts late. The case now ends at 96.3%.

## Test

`test_rate_that_rises_inside_a_round` in tests/pytorch/test_batch_norm_properties.py.
