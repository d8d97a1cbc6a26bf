# WRONG-1105: the clip's limit decayed to zero

A test of ordinary scripts found it. A second head had its own optimizer and a masked loss, so 94% of its gradients were zero. It stopped training.

Each zero lowered the running average of the norm by 5%, and a clipped step raised it by only 45%. The limit, ten times that average, thus fell without end.

A zero norm now leaves the average as it is. That costs one more comparison of a scalar per step; the clip's whole cost is in [WRONG-1051](wrong-1051-bad-batches.md#cost). `test_zero_gradients_do_not_lower_the_limit_of_the_clip` shows it.

If an optimizer's gradients are tiny but not zero in most steps, its rare large ones are still clipped. By their norms they are the outliers that the clip is for, so only `run.clip_gradients = false` helps there.
