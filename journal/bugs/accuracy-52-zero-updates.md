# ACCURACY-52: a dominant shard that sent zero updates kept its weight

**Found by** the tester of the rule, on real processes. A worker with 30% of the data returned its start from round 20 on. The run ended at 67.7%, against 75.4% without that worker, and no warning named it.

**Cause.** The tests of a shard's exemption from the cap look at directions, and a zero update has none. It shortens the aggregate by its weight, which the other workers' drift corrections amplify.

**Fix.** An update of under 5% to 10% of the median norm per step loses the exemption for that round. The case gives 73.8%, and the warning names the worker.
Simulations on the unused seeds 9101 to 9103 rose from 73.8 to 77.3, against 77.5 for absence. The worst seed ends 0.3 points below absence.

**What remains** belongs to ACCURACY-8: an attacker avoids this test with a slightly longer update, or by claiming few steps. A worker below the cap that sends zero updates keeps its weight, and is not named.

**Test.** `test_update_near_zero_falls_to_the_cap_unless_it_has_few_steps`.
