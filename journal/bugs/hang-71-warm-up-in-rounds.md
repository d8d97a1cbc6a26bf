# HANG-71: a checkpoint from round 1 of a warm-up in rounds was refused

**Found by** the retester of training. A worker that was killed in round 1 loaded its optimizer's checkpoint, then created its `LinearLR`, and `run` exited with 2.

**Cause.** The optimizer has the warm-up's first rate. A script that assigns that rate on purpose gives the same state, and accepting it would silently
train at another rate than the script set ([WRONG-41](wrong-41-lowered-rate.md)).

**Fix.** A script that assigns the rate is refused at its first start. So a worker that has begun round 1 before must hold a checkpoint, and
`worker/torch/start_marker.py` remembers that in a file.

**Cost.** Two empty files per worker during round 1. A worker without them, as on a replaced host, is refused as before.

**Test.** `test_rate_of_round_1_is_a_checkpoint_only_after_an_earlier_start` in tests/pytorch/test_schedule_oracle.py.
