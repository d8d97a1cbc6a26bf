# WRONG-1105: the clip's limit decayed to zero

A test of ordinary scripts found it. A second head had its own optimizer and a masked loss, so 94% of its gradients were zero. It stopped training.

Each zero lowered the running average of the norm by 5%, and a clipped step raised it by only 45%. The limit, ten times that average, thus fell without end.

A zero norm now leaves the average as it is. That costs one more comparison of a scalar per step; the clip's whole cost is in [WRONG-1051](wrong-1051-bad-batches.md#cost). `test_zero_gradients_do_not_lower_the_limit_of_the_clip` shows it.

## Gradients that are tiny but not zero

With a small penalty on that head, its rare large gradients were still clipped, and it stopped training. By their norms, they are the outliers that the clip is for.

| Option | Verdict |
|---|---|
| Ignore tiny norms, or use a high quantile | A worker that starts among tiny norms never escapes, or recurring corrupt batches raise the limit. |
| One norm for all optimizers | It misses a single optimizer with a hinge loss. |
| Clip only if the batch is an outlier to BatchNorm | Batches are judged after their step, and judging earlier adds operators to each step. |
| **Use that judgment at the round's end** | Chosen: 77.9% in place of 57.9%, where plain PyTorch has 74.8% (measured on one machine, one run each). |

The clip exists because the committed statistics pass on a batch's scale. If a large gradient's batch and the six before it were no outliers, and the previous step was not large, the loss caused it, and plain PyTorch would take that step too.
From the next round on, the limit is then at least ten times that norm, which decays by 0.1% a step. It is a part of the carried state. A run in which nothing is clipped does not change.

A step appends two tuples and runs no further operator, or two while such a norm is in force. A round reads the norms and the judgments from the device once. Rare large gradients are still clipped in the first round that has them, also after a restart.

`test_rare_large_gradients_are_clipped_in_later_rounds_only_if_their_batches_are_outliers` shows it.
