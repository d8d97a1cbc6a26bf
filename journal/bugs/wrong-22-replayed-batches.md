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

Without labels it was still replayed. Both epochs now start from the same state of torch's, Python's and NumPy's generators. A stream that then
repeats itself consumes nothing, so skipping is safe, whether its random numbers augment it or shuffle it. That also covers a shuffle buffer over a fixed order.
Only a worker's first `iterate` does this, so that a script that calls it per epoch does not wait each time.

## What stays open

Two streams give the worker the same observations, batches that never repeat and labels that are absent or always equal:

1. a fixed order, augmented by a generator that the worker cannot reach, such as `np.random.default_rng()`;
2. a consumer of a queue.

Skipping is right for the first and destroys the data of the second ([WRONG-91](wrong-91-skipped-queue.md)), so the worker does not skip.

Also restoring the generators among the dataset's attributes was undone: an endless stream that samples from an unseeded one then delayed every restart by 30 s.

## Cost

Skipping loads the batches, so a pass over a stream ends after 30 s, possibly before the worker's position. A stream that shuffles with a global generator now pays that too.

## Test

tests/pytorch/test_batches.py.

**Closed in 0.3.0.** The probes are gone: a loader is [positioned exactly or refused](../data-order.md). tests/pytorch/test_data_order.py has the cases.
