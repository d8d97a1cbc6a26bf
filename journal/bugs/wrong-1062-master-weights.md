# WRONG-1062: master weights undid every commit, and a transposed tie was averaged twice

A test of ordinary scripts found both.

## Master weights that are restored before the step

BinaryConnect's loop keeps the real weights in `parameter.org`, and copies them back before `optimizer.step()`. No worker ever trained from a commit, and the model had 67% in place of 82%.
`WriteBackDetector` compares one tensor between a step and the end of its batch, so it saw nothing.

The worker cannot reach the script's copy, so it refuses the loop. It samples every parameter at a round's end, at the next round's start, and before that round's first step. If a tensor is then back at exactly its local values, the error names it.
That is at the first step of round 2, since round 1 replaces no weights. Values that did not change in the last round are ignored, because a mask or a clamp restores those too.

Sampling only the last large tensor would miss the usual loop, which leaves the last layer alone.

The three samples take 5 ms a round for 161 tensors (CPU time, measured on one machine), and a step tests one flag.

## A loop that leaves the binary weights in the parameter

The samples at a round's end then hold no master weights, so the first fix missed this loop. Any copy that outlives its batch also outlives a commit. The worker therefore samples the parameters after a first step, after its batch, and before
the next batch's steps. If the loop has changed at least eight distinct values after the step, and most of the changed values are then back exactly, it is refused. That is in step 2 of round 1.

The three further samples are taken in a process's first round. A later round takes them only if the loop has changed a parameter before its first step, which finds a loop that binarizes from a later epoch on. A step tests three more flags.
`test_master_weights_that_leave_binary_weights_in_the_parameter_are_refused` shows both.

## A transposed tie

Only views with equal strides were tied, so the two views were sent and rounded separately, and differed by 2.6% of their norm in the final model.

| Option | Verdict |
|---|---|
| Store the permutation in the tensor's spec | The replicas hash a tensor in pieces of its flat range, and five other readers assume that tied entries are equal. Not built. |
| Refuse tensors whose address ranges overlap | Column slices of one matrix overlap in their ranges, but share no value. |
| **Refuse a parameter that starts at the address of another view** | They certainly share a value. Views that overlap but start elsewhere are not found. |

A run that has a commit is not checked, so one of an earlier release still resumes.

`test_master_weights_that_are_restored_before_the_step_are_refused` and `test_transposed_tie_is_refused` show them.
