# LOSS-60: one wiped former host let a moved run start again

**Found by** the retester of the servers, by reading, and reproduced by the fixer of recovery on release 0.2.2. All replicas moved from three hosts to three others, with no directory copied.
One former host kept an aggregator and had lost its disk. The empty replicas became ready, although the other two hosts still had the rounds.

**Cause.** One answer of "no rounds" from any former host ended the wait of [LOSS-30](loss-30-unlisted-rounds.md).

**Fix.** Every former replica host must answer, as every replica must at a start of all hosts. `status` names those that have not.

**Rejected.** Answers from a majority prove nothing either: one of them may be wiped, and the other may have missed the rounds.

**Cost.** A run that never started, and keeps a server on only some of its former replica hosts, needs `resume --round 0`.

**Test.** `test_one_wiped_former_host_*` in `tests/cli/test_former_hosts.py`.
