# WRONG-1050: BatchNorm's momentum was read between batches

A test of ordinary training scripts found it. The usual SAM loop sets `momentum` to 0 for its second pass, and restores it before the next first pass. It committed a model at 12.7% with initial buffers.
A loop that restored the momentum at once had its second, strongly augmented pass measured, and ended at 72%.

## The cause

The redirected calls dropped their `momentum` argument. Instead the worker read each layer's attribute between batches, and treated a layer with 0 as frozen for all calls.

## The fix

Each call passes on whether its `momentum` is 0, in eager, compiled and TorchScript code. Such a call computes the same function as any other, and writes its moments to tensors that are never read.
The mask of frozen layers is deleted. A layer without a measured call is like one in evaluation mode: its worker abstains, and the buffers stay.

| Two workers, 10 x 60 steps, one run each, measured on one machine | Before | Now | Plain PyTorch |
|---|--:|--:|--:|
| SAM | 12.7 | 95.1 | 94.1 |
| A second pass on `3 x + 3` with `momentum=0` | 72 | 94.3 | 94.6 |

I expected the augmented pass to need its own batch's statistics. It does not, so I did not build that: SAM's gradient comes from the second pass, and would have lost the fleet's statistics under label skew.
A rate of 0 in place of the unread tensors would have let an overflow of that pass turn the averages into NaN.

## What changes besides

An untrained layer with `momentum=0` now normalizes by its batch, as in plain PyTorch, and no longer by 0 and 1. A layer that gets `momentum=0` in mid-run keeps its blend of both kinds of statistics.
A call costs one more comparison of a float, and each batch one list and two NumPy calls less.

`tests/pytorch/test_batch_norm_momentum.py` shows it.

## A pass after which the loop restores the buffers

That pass was still measured, which cost 22 points on strongly augmented inputs. A redirected call does not write the buffers, so the restoration changed nothing that the worker could see.

| Option | Verdict |
|---|---|
| Read the buffers' version counter | It misses writes through `data`, and also counts DDP's broadcasts. |
| Compare `num_batches_tracked` with the calls | Many loops restore only the mean and the variance. |
| Mark the buffers in every call | It waits for the device in every step. |
| **Mark them only in some batches** | Chosen. |

In a watched batch, each call saves the layer's averages and raises its first variance by the last bit. If that value returns to an earlier one, the averages return too. The worker watches a round's first batch, and the whole round once it has seen a restoration.
After a batch with another number of calls, it watches until that number occurs again, so a periodic pass is measured only once a round.

With 53 layers, a watched batch costs 0.6 ms and three waits for the device per layer, and any other 2 µs (CPU time, measured on one machine). tests/pytorch/test_batch_norm_restoration.py shows it.

## A compiled pass

A compiled call runs no Python and sets no marker.

| Option | Verdict |
|---|---|
| Set the marker inside the graph | Every step would write the variance, which an earlier call in evaluation mode has saved for its backward pass. |
| Run the watched batch uncompiled | It needs more device memory than the script does. |
| Refuse any write to the buffers | It also refuses a loop that only swaps in an average for an evaluation. |
| **Refuse if `num_batches_tracked` has gained less than the measured calls** | Chosen. That is exact, and covers `load_state_dict` and loops over all buffers. |

It cannot be followed, because the counter does not say which call was undone. The test runs after a round's first batch, and waits for the device once if that batch had a compiled call.

**What stays open.** A loop that restores only the mean and the variance, or not in a round's first batch, is still missed. That is the expected failure of `test_compiled_pass_after_which_the_loop_restores_the_buffers_is_refused`.
