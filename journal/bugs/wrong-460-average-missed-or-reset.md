# WRONG-460: a moving average is missed, or reset in every round

Found by tests of training scripts and of other libraries.

| How it showed | Cause | Fix |
|---|---|---|
| With an unused last layer, Lightning's average had 9.8% in place of 94.5%. | The one sampled tensor never changed, which counted as a decay of 1, so each round restored the average. | All trainable tensors are sampled until a step shows which change. An unchanged average is left alone. One that changed by an unmeasured decay is set to the commit, and the next round selects another tensor. |
| A dict of only the floating-point entries had 43 to 51% in place of 89%. | Only three sequences of shapes matched. | A dict is paired by its keys, in any order and subset. Lists have three more orders. |
| After `gc.freeze()`, 80.5% in place of 86.7%. | `gc.get_referrers` skips frozen objects. | `find_instances` calls `gc.unfreeze`, also for scalers, schedulers and wrappers. |
| An undeclared NumPy array, flat vector or rebuilt container followed one worker. | The heap has no lasting container for them. | The search also lists the script's variables, and reads such a variable again at each access. |

All three scripts that showed the first three rows now hold, with 94.1%, 88.7% on all workers, and equal averages (measured on one machine).

## Tracing the data flow

This was the untried fix for the last row. On a perceptron's step of 330 µs (CPU time, measured twice on one loaded machine), a torch function mode that only passes each call on takes 481 µs, and a dispatch mode 772 µs.
It must stay on, since an update may come at any step. It also misses the main case: the dispatch mode saw no operator in `average = 0.9 * average + 0.1 * view` on a NumPy view of a weight. So it was rejected.

**Wrong guess.** [The design](../moving-averages.md) had rejected a wider search because "a replaced vector is held only by a local variable". The call stack gives exactly those variables.

**What failed.** A first version still took containers only from the referrers of at most 64 tensors of each shape. With many leftover tensors it missed a dict, and then paired its matrices singly, without their biases.
The variables' containers are now always candidates.

## Cost

With 288 tensors, an average and a teacher, selecting the tensors takes about 50 ms of CPU time in the round after a search, and waits for the device once. Later steps take as long as before (0.15 ms).
A variable that happens to have the shape of a weight matrix is a candidate too, which costs two samples of 48 values a step.

The heap stays unfrozen. Freezing it again would also freeze the objects created since, and leak those that later become cyclic garbage. A forked loader process may therefore copy more pages.

## What stays open

An undeclared average outside a module, list or dict of tensors is missed if it is beyond [the search's limits](wrong-1056-average-unknown-after-restart.md#what-stays-open), which no longer include a depth of four, or has another layout, such as transposed or JAX arrays. Any function of the weights can be averaged, so no list of layouts is complete.

## Tests

tests/pytorch/test_average_recognition.py. `test_transposed_average_is_found` is the expected failure.
