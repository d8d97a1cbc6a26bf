# WRONG-1314: spares replaced honest stragglers

**Found** by a run of 256 workers on separate machines. Two workers on a machine that had slowed down took 20 to 35 of 100 steps, passed every audit, and were replaced for `few_steps`. Their spare took as few. In [an earlier run](../whole-job.md), nine such replacements left eight convicted shards without a spare.

**Cause.** The rule listed a worker that kept taking under a quarter of the median's steps, against attackers that starve their shards. A slow machine sends the same messages.

**Fix.** The reason is deleted. The operator already states how few steps are acceptable, in `run.min_local_steps`. A worker below that misses its rounds, and is replaced as absent.

**Cost.** An attacker can keep its index with a tenth of the steps, where it needed a quarter. I expected little harm, which was wrong: attackers on the four largest of 40 shards cost 3.8 points, where the worst case was 2.6 ([ACCURACY-1320](accuracy-1320-attackers-with-few-steps.md), simulated). The fix stays, since the old rule did its harm in two real runs without any attacker, and missed P5 too.

**Test.** `test_stragglers_drained_workers_and_random_absences_use_no_spare` in tests/algorithm/test_audit_verdicts.py.
