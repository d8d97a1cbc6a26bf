# WRONG-244: a parameter group that the loop added had another rate after a restart

**Found by** the tester of the worker. Under a cosine, a restarted worker's backbone had 2.6 times the other's rate. With a function as the scheduler, every worker crashed in every round.

**Cause.** Most schedulers derive a rate from the last, so the group decayed only from where this process added it. The function's `LambdaLR` was sized once.

**Fix.** The function's factor applies to every group, and an added group's `lr` is its initial rate. The worker stores all rates in `corrections/`, and gives a group that it adds again
its stored ratio to the others. It does not if the script's rate has changed, both absolutely and relative to the current rates, since that is an edit. Nor does it for a group that precedes `iterate`, which the scheduler replays exactly. A repeated round also rewinds a group that it added.

**Rejected, on paper.** Replaying a torch scheduler for the group would change runs without faults, and decay a rate twice that the script derives from the current one. Refusing the group would stop scripts that work.

**Cost.** One small file a round for such scripts. The ratio is approximate if the schedule has a floor and has advanced since the file was written.

**Open.** Without the file, the worker cannot know when the others added the group.

**Test.** tests/pytorch/test_added_groups.py. Its torch scheduler on a replaced host is expected to fail.

**Closed in 0.3.0** by the [comparison of whole schedules, and the refusal of added groups](../schedule-agreement.md).
