# WRONG-65: a checkpoint from a warm-up's first position is taken for an assigned rate

Found by the retester of training.

The fix of WRONG-41 searched the schedule for the optimizer's rate from position 1, so a restarted worker trained at a hundredth of the others'
rate. Position 0 now counts too. In round 1 of a schedule in rounds, such a checkpoint is refused, since it equals a rate that the script lowered
by the warm-up's first factor. `test_checkpoint_from_the_first_position_of_a_warm_up_is_no_assigned_rate` in tests/pytorch/test_schedule_oracle.py shows it.
