# WRONG-105: a BatchNorm layer of a minority never got statistics

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_layer_has_the_statistics_of_its_callers_or_only_they_stop` tests that.

**Found by** the tester of the worker. A second task on one of three workers, with its own stem on raw inputs, ended at 34% against 88%.

**Cause.** Workers that do not call a layer send its committed buffers back, so the median stayed at the initial zeros and ones. The others' offsets then
reproduced a layer without any normalization.

**Fix.** If at least half of the rows have those initial values throughout a `running_mean` or `running_var`, the other rows decide, provided that they are more than 2f.
Their median is then within the honest range. Summaries of more than 64 workers add a margin of two rows per site. The buffers move only that once, and the offsets
make up for later changes. The tester's three cases end at 86.6, 87.0 and 89.4%.

**Rejected, on paper.** Treating every value that a majority repeats as an abstention would hand a counter, or a frozen pretrained layer, to a minority, and to a single
worker where f is 0. The aggregator does not hold the previous buffers, and a marker for abstentions would change the stored format.

**Cost.** Where f is 0, one worker can set the buffers of a layer that the others have never trained.

**Open.** A layer on at most 2f workers gets no statistics. If f of them send one value and f another, the aggregator cannot tell which half is honest.
The retester of the servers measured the margin in four sites: it takes 30 of 68 workers, or 58 of 132.
That margin follows from the summaries: at each site a single attacker can occupy a row that stands for a whole stride, and the owner cannot see how many workers are behind a row.
Removing it needs a count per column from each site, which would change the protocol between aggregators.

**Test.** `test_unused_batch_norm_layer_gets_the_statistics_of_more_than_2f_workers` in tests/server/test_reduction.py, whose last case is expected to fail.
