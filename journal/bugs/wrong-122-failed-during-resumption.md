# WRONG-122: a run counted as failed while its repeated command compared the initial model

**Found by** the tester of the operator's tools.
`status` said `failed` and `log --follow` exited with 4, although the run then finished.

**Cause.** The launcher removed `failure.txt` only after it had checked its inputs, which runs the script up to four times.

**Fix.** It removes the file before that check, and restores it if the check refuses the run or is interrupted.
Readers that test `launch.lock` instead would have to take it briefly, which can make a starting launcher fail.

**Cost.** None.

**Test.** `test_run_is_not_failed_while_its_inputs_are_compared_but_is_after_a_refusal`.
