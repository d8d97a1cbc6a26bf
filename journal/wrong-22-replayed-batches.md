# WRONG-22: a restarted worker replays its first batches

Found by the tester of the worker.

## Symptom and cause

All 30 batches were replayed. An unknown sampler was taken to shuffle, streams were never skipped, and `set_epoch` did not
reach persistent loader workers.

## Fix

A loader skips unless it is known to shuffle. A stream skips if two epochs start with the same batch. Persistent workers
restart if the dataset has `set_epoch`.

Random augmentation made such a stream look shuffled. It now also skips if both first batches share an array that varies over the
samples, as labels do.

## What stays open

An augmented stream whose first batch has no such array is still replayed. Skipping every stream would close that, but would discard
the data of a stream that consumes a queue, whose first batches look the same.

## Cost

Skipping loads the batches, so a pass over a stream ends after 30 s, possibly before the worker's position.

## Test

tests/pytorch/test_batches.py.
