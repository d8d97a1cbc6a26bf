# HANG-241: a loop that skips `scheduler.step()` when the scale changes was refused mid-run

**Found by** reading, and reproduced by the fixer of training.

**Cause.** [WRONG-35](wrong-35-missing-scheduler-calls.md) refused eight missing calls in all. A `GradScaler` also changes its scale when it grows, by default every 2,000 steps, so such a loop reached that count.

**Fix.** The count falls by one for every 50 steps.

**Test.** `test_scheduler_call_may_be_left_out_whenever_the_scale_changes` in tests/pytorch/test_schedule_oracle.py.
