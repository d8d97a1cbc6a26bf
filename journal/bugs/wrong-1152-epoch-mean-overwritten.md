# WRONG-1152: a mean of the last epochs' commits is overwritten

Found by a test that compared ordinary scripts before and after the fix of [WRONG-1056](wrong-1056-average-unknown-after-restart.md). No release had it.

## Symptom and cause

A script began with zeros and added `weight / count` between epochs. Its result was 1.71 times the mean, with a loss of 0.319 in place of 0.176.

From zeros, that addition is an interpolation. The worker took the copy for a new moving average, and replaced it by the commit. A running mean lost its first term in the same way.

## Fix

An update between epochs already follows the commits. The worker now replaces the copy only if the update began from the script's initial weights and the process began from other weights, as after a restart.
Samples of both are kept from the first search.

Exempting only a copy of zeros was not enough: the running mean is recognized at its second update, and so is a sum of nearly equal commits.

## Cost and limits

Two samples of 48 values for each copied parameter, once in a process. A mean starts anew after a restart, like every average, so a sum with a fixed divisor is then wrong.

Test: `test_update_between_epochs_stays_unless_it_began_from_replaced_weights` in tests/pytorch/test_average_recognition.py.
