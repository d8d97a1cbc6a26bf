# WRONG-1104: a parameter that the loop clamps is committed outside its range (open)

A test of ordinary scripts found it. The loop clamps a scale to 0.001 or more after each step, and its forward pass needs a positive scale. Round 3 committed -0.011, and every restart crashed on that commit.

## The cause

A commit is no convex combination of the local models: the 4-bit rounding, the workers' offsets and the outer momentum each cross a bound. A round's first forward pass runs before the loop's next clamp, and nothing clamps the final commit.

## Options

None was built.

| Option | Verdict |
|---|---|
| Send small tensors without rounding | The offsets and the momentum still cross the bound. |
| Limit a round's start to the range of the worker's last local tensor | That would also limit tensors without a bound. A restarted worker has no such range, so the crash would remain. |
| Infer the bound from values that are equal after a batch | It guesses, fails for a scalar, and has the same gap after a restart. |
| Refuse a loop that changes weights after its step | That ends scripts which work, such as those that clamp a temperature or a critic's weights. |
| A callback that projects each loaded model | It is exact, but a script that does not pass it fails as before. Clamping before the forward pass has the same effect, and needs no new argument. |

The manual now names that remedy. The expected failure is `test_parameter_that_the_loop_clamps_after_each_step_stays_in_its_range`.
