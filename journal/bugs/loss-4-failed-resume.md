# LOSS-4: a `resume` that failed had given the rounds up

**Found by** the tester of recovery. One replica's disk was full, so `resume` exited with 3. The operator brought the missing host back instead, and
ten committed rounds were replaced.

**Cause.** The first phase, the hold, was a promise in memory for 10 s. It succeeded on a full disk. One replica then stored the decision, and the others
copied it. The expiry had two more effects: a decision that reached one replica gave up rounds that the others committed after their holds ended, and a
decision could be stored after a later round, because the expiry was checked outside the chain's lock.

**Fix.** `resume` is a two-phase commit without a timer. The hold is written to `decisions`, so a full disk fails in the first phase. The command then
releases the other holds, and says that no round was given up. The decision follows only when a majority hold their heads. If no majority confirms it, the
error says where it is stored and that it is final. A hold that is left on a minority ends once ready replicas that intersect every majority have passed it.
`ReplicaView.is_resumed` now means a majority.

**Rejected.** Counting a decision only once a majority has copied it: an emptied replica would copy it long after the run had gone on.

**Cost.** A command that is killed between its phases leaves the run paused until it is repeated. `status` says so.

**Tests.** In tests/faults/test_resume.py: `test_resume_that_fails_on_a_full_disk_gives_up_nothing`,
`test_resume_that_reaches_one_replica_says_so_and_stops_the_others_from_committing` and `test_hold_that_is_left_on_a_minority_ends_by_itself`.
