# HANG-71 (open): a checkpoint from round 1 of a warm-up in rounds is refused

**Found by** the retester of training. A worker that was killed in round 1 loaded its optimizer's checkpoint, then created its `LinearLR`, and `run` exited with 2.

**Cause.** The optimizer has the warm-up's first rate. A script that assigns that rate on purpose gives the same state, and accepting it would silently
train at another rate than the script set ([WRONG-41](wrong-41-lowered-rate.md)). No fix was tried; the refusal is the safer of the two errors.

**Test.** `test_checkpoint_from_round_1_of_a_warm_up_in_rounds_is_accepted` in tests/pytorch/test_schedule_oracle.py is expected to fail.
