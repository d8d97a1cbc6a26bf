# HANG-96: rounds that one `resume` gave up overtook the next

**Found by** the retester of the core. After a second `resume`, a replica lost its disk before any round followed, and the host whose rounds the first had given up returned.
The replicas dropped the second decision, and nothing committed until a third `resume`. No round was lost.

**Cause, by reading.** `_is_overtaken` counts the returning head until its replica marks itself diverged. The leader stays, and writes a round of the dropped generation to the log.

**Open.** No fix was tried. The proposal is to ignore heads that an earlier decision with a successor gave up, and to depose a leader whose generation was dropped.

**Test.** `test_rounds_that_an_earlier_resume_gave_up_do_not_overtake_a_later_one` is expected to fail.
