# WRONG-1300: no warning for a worker that lost most of its rounds

**Found by** a test of the operator's commands. A worker whose update was NaN in three of four rounds kept 20% of its weight, and neither `status`, the metrics nor the summary said so.

**Cause.** The limit of 70% applied to the mean over the accepted rounds, so late, absent and refused rounds did not count. One good last round also counted as a recovery.

**Fix.** The mean is over all of the worker's rounds, a recovery takes three consecutive rounds, and the reported reason is the one that cost the most weight. No exact test of a recovery exists, since the next round is unknown. Three keeps the earlier behavior after a restart, and a worker that delivers half of its rounds at random is hidden one time in eight.

**Cost.** A warning ends two rounds later.

**Test.** `test_worker_that_loses_many_of_its_rounds_gets_a_warning_after_each`.
