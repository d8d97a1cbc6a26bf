# WRONG-131: `resume` reported success although no round could commit

**Found by** a reader of [LOSS-27](loss-27-majority-on-the-first-host.md)'s fix, and reproduced on real processes. With two of three replicas on one host and the other host down,
`resume` gave up that host's later rounds and said that the run resumes. The run still needed the second host.

**Cause.** The command counted a majority of the replicas, and not the hosts that a commit needs.

**Fix.** It refuses, before it holds any head, if all answering replicas are on one of several replica hosts. The error says to start the other, if need be with an empty disk.

**Test.** `test_resume_gives_up_nothing_while_no_round_could_reach_a_second_host`.
