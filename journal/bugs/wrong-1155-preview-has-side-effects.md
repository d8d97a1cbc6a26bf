# WRONG-1155: the preview of a schedule causes the side effects of later steps

Found by a test that compared ordinary scripts before and after the fix of WRONG-1061.

A scheduler's own `step` also turned the augmentation off from epoch 10, and it was off from epoch 1. `Schedule._preview_rates` steps the scheduler through the run, and can undo only its attributes and the optimizer's options.

| Option | Verdict |
|---|---|
| Preview a deep copy | It still reaches closures and global variables, as in this script. |
| Do not preview a class with its own `step` | Common warm-up classes have one, and would get WRONG-1061 back: 67 to 86% in place of 93.9%. |
| Preview only while the rate rises | The result would depend on the process's first round, so a replay would differ. |

The first decision was to keep the preview and state a rule in the manual. But that script was right in release 0.5.0, and a rule is no fix, so the second option was built.
Such a class was later previewed on [a copy whose code sees stand-ins](wrong-1058-schedule-length-and-unit.md#schedulers-that-cannot-be-sampled). `tests/pytorch/test_rising_rate.py` has the tests.
