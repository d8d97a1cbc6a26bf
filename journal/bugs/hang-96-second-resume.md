# HANG-96: rounds that one `resume` gave up overtook the next

**Found by** the retester of the core. After a second `resume`, a replica lost its disk before any round followed, and the host whose rounds the first had given up returned.
The replicas dropped the second decision, and nothing committed until a third `resume`. No round was lost.

**Cause.** `_is_overtaken` counted the returning head, although a round followed the first decision and had made it final. The leader then stayed, and wrote a round of the
dropped generation to the commit log. No replica knew that generation, so all waited for one that might hold the round.

**Fix.**

- A head from before the generation that a decision kept cannot overtake that decision.
- A decision can still be dropped [for a good reason](loss-25-overtaken-resume-and-empty-disk.md). Each replica therefore stores the generations that it dropped, and a leader steps down once a majority has dropped its own.
- The log's head is ignored if it is in such a generation, every replica answers, and none has that decision or a round after it. Nobody has seen that round, and no replica would store it.

**A related lead.** Beside a host that drops all packets, the first commit after `resume` takes 45 s. That is no stall: etcd's members need 16 s to found a cluster and 22 s to join
it, and the leader 6 s to register it, because each step waits for the silent host's timeout several times.
A second measurement, in network namespaces, gave 47 s with the same steps and no retry. The timeouts stay, since no promise bounds this time and the waits keep a reset from missing a quorum.

**Cost.** One optional field in `decisions` and in a replica's status. Earlier releases ignore it.

**Tests.** `test_rounds_that_an_earlier_resume_gave_up_do_not_overtake_a_later_one`, and `tests/server/test_dropped_resume.py`.
