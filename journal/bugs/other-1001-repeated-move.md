# OTHER-1001: a repeated `init` refused a move that was in force

**Found by** a test of the commits from outside. The operator repeated `init` after the new replica was ready and before there was a leader. It exited with 2, and the move took effect anyway (2 of 2 runs).

**Cause.** The check compared the file with a membership that lacked the announced moves, and so took the new replica for the one to be moved.

**Fix.** `init` and the leader apply the moves that are in force to the membership before [the validation](../membership-validation.md).

**Cost.** None.

**Test.** `test_repeated_init_accepts_a_move_that_is_in_force` in `tests/cli/test_committed_membership.py`.
