# HANG-70: a worker that loads its checkpoint in round 1 is refused

Found by the retester of training.

The fix of WRONG-41 accepted a rate from within round 1 only if the scheduler was known to count steps, which the loop's first call may yet show.
The refusal now waits for the unit. A rate that a script assigns, and that a schedule in steps has within round 1, is still taken for a checkpoint.
`test_checkpoint_from_inside_round_1_is_accepted_if_the_loop_steps_the_scheduler` in tests/pytorch/test_schedule_oracle.py shows it.
