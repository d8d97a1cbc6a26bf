# LOSS-6: a clock ordered two uses of `resume`

**Found by** a reader of the code. With the operator's clock ahead at a first `resume`, its replica returned and displaced the rounds that a majority had
committed after a second one, which had been made on disks that knew nothing of the first.

**Cause.** A decision's generation was the operator's time, and the larger generation won. Likewise, of two records of one round the later `committed_at`
won: a third replica copied it, and that majority made the other record's holder abandon it.

**Fix.** A decision lists the generations that the answering replicas and the commit log knew, and its own exceeds them by a random amount. It gives up
only records of the generations that it lists. Of two decisions that do not list each other, the one that a majority of ready replicas follow wins, and from then
on lists the other. Without such a majority no replica counts, and `status` names both histories. A replica refuses a record of a generation that it does not
know, and a commit log with such a head is no proof. Two records of one round are decided by a majority, then by the commit log, and otherwise by the operator.

**Rejected.** The longer history: the operator may have given up exactly that one. A majority of disks: an empty replica copies whichever peer answers first.

**Cost.** If both histories meet in a restart of all hosts, the run waits until the operator moves one aside.

**Tests.** `test_unrelated_resume_does_not_displace_a_running_majority` and `test_unrelated_resumes_pause_a_restarted_run_until_the_operator_chooses` in
tests/faults/test_resume.py, and tests/server/test_history_order.py.
