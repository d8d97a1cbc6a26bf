# WRONG-1104: a parameter that the loop clamps is committed outside its range

A test of ordinary scripts found it. The loop clamps a scale to 0.001 or more after each step, and its forward pass needs a positive scale. Round 3 committed -0.011, and every restart crashed on that commit.

## The cause

A commit is no convex combination of the local models: the 4-bit rounding, the workers' offsets and the outer momentum each cross a bound. A round's first forward pass runs before the loop's next clamp, and nothing clamps the final commit.

## Options

| Option | Verdict |
|---|---|
| Send small tensors without rounding | The offsets and the momentum still cross the bound. |
| Limit a round's start to the range of the worker's last local tensor | That would also limit tensors without a bound. |
| Infer the bound from values that are equal after a batch | It guesses, fails for a scalar, and misses a bound that only the momentum crosses. |
| Refuse a loop that changes weights after its step | That ends scripts which work, such as those that clamp a temperature or a critic's weights. |
| A callback that projects each loaded model | A script that does not pass it fails as before. |
| **Read the bounds from the loop's own call** | Chosen. |

## The fix

From a round's first step to the end of that batch, a torch function mode sees the loop's calls. A `clamp`, `clip` or `relu` with scalar bounds counts if its result becomes a whole parameter, in place or by assignment, and the parameter still satisfies it after the batch and after [the round's last step](wrong-1263-stale-clamp-bounds.md).
The worker repeats it on each model that it loads: a round's start, the module between epochs, and the final model. At a round's start the clamp joins the update, as the loop's own would one step later.

The bounds are a part of the carried state, so a replay repeats them, and of the loop record, for a restart.

**What failed.** I first inserted the mode above any device context, since `set_default_device` needs to be lowest. But `with torch.device(...)` pops whatever is on top, so it removed the mode and stayed active itself.

## Cost

Each torch call between the first step and the end of its batch passes through Python, once a round. A compiled function that the loop calls there is compiled once more. Other steps test two flags.

## The commit itself

That left the commit outside the range, and with it an export, an evaluator's model and the first step on a new host.

| Option | Verdict |
|---|---|
| Clamp a model when a client reads it | An export would no longer have its round's model hash. |
| Make the last outer step convex | The rounding still crosses a bound, and evaluators read every round. |
| **Clamp the result of the outer step** | Chosen. It is a projected step, and every replay repeats it from the commit. |

Each upload reports its bounds, and a commit stores those that most sealed workers, and more than f, have reported. So attackers cannot set a bound, and a bound ends in the round in which the loop drops it.
The clamp assigns the bound where a comparison holds, because `np.clip` leaves the sign of a zero to the processor.

A run without clamps pays one empty field per header and commit. Otherwise each clamped tensor costs about 25 bytes there, and two passes in each outer step. Earlier releases could not replay a round with bounds, so the format is now 7, and a resumed run of an earlier format gets none.

## Limits

A bound that differs between workers, or lies beyond the 512th clamped tensor, applies only to each worker's module. Other projections, such as a normalization or the clamp of a slice, are not repeated.

Tests: tests/pytorch/test_parameter_bounds.py and tests/server/test_parameter_bounds.py.
