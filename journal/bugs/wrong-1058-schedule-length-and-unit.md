# WRONG-1058: a function's schedule of the wrong length is accepted, and timm's ignores its unit

Found by a test of ordinary training scripts. Transformers' cosine was 16 times longer than the run, so the last step had 99% of the peak rate: 84.5% against 92.3%.
`CosineAnnealingLR` of that length was refused, because the checks read parameters by class and sampled a `LambdaLR` only within the run.
With timm, `t_in_epochs=True` replaced `scheduler_unit="step"`, so no milestone was reached: 79 to 86% against 90.5%.

## Fix

A stated unit wins, and `t_in_epochs` only selects the method to call. Lightning's `interval` is no statement for a timm scheduler, since `lr_scheduler_step` passes the position.
Lightning without `max_epochs` refuses a scheduler with the interval "epoch", whose rate would never change.

The values of a `LambdaLR`, of timm's schedulers and of a script's own class are now sampled up to 10,000 run lengths, and get the limits of torch's classes.
A decay is refused if it begins beyond 1.5 run lengths, if it ends there and is less than half done in the run, or if it is at 1% after a tenth of the run. No exact test exists, since the intent is unknown; a function passed as `scheduler=` is not checked.

| Option | Result |
|---|---|
| Refuse a rate that is still high at the end | It refuses a constant rate after a warm-up. |
| Refuse if most of the decay lies beyond the run | It refuses an inverse square root and a slow exponential, which have no length. |
| **Search for the decay's beginning and end** | Chosen. An exponential reaches zero by underflow, which does not count as an end. |
| Probe a script's class with NaN as the previous rate | `max(min_lr, nan)` hides the NaN, so a recursive formula would look like an early floor. Two different rates are compared instead. |

The check takes 15 ms in `Worker()` (measured on one machine).

## Schedulers that cannot be sampled

A `MultiplicativeLR`, a recursive `get_lr` and a class with its own `step` were unchecked. The worker now steps a copy through 100,000 positions or two run lengths, and judges those values by the same limits. That takes up to about a second for each check, and only such schedulers pay it.

A script's `step` can do anything ([WRONG-1155](wrong-1155-preview-has-side-effects.md)).

| Option | Verdict |
|---|---|
| Step it in a forked process | Shared memory, as of a flag for loader processes, and written files would still change. |
| Step it only if its code reaches nothing but constants and mathematical libraries | Built first. One logger or dataset left it unchecked. |
| Refuse such a `step` | It ends scripts that are right. |
| Step only the base class of torch | That guesses that the subclass changes no rate. |
| **Step a copy whose code sees stand-ins** | Chosen. |

`scheduler_isolation.py` copies the scheduler's classes and functions with their variables. Any other object becomes a stand-in, which copies an attribute when it is read, and keeps what is assigned. So a setting has its true value, and the script's own helpers run.
A call into a library with state is skipped. Using its result raises, which ends the simulation, so no rate comes from an invented value. The earlier test had also let a `step` call the real optimizer's, or `torch.save`.

**Limits.** A rate that a skipped call computes or assigns, as from SciPy or a file, stays unchecked. So does a decay that ends beyond half of the simulated positions.

Tests: `test_schedule_is_judged_by_its_values` and the tests after it in tests/pytorch/test_schedule_fit.py, and `test_stated_unit_overrides_t_in_epochs` in tests/frameworks/test_timm.py.
