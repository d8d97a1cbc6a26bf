# ACCURACY-45: above 64 workers, the buffers' median was biased downward

**Found by** the fixer of training, from a lead. The aggregators' reduction of normal values was 0.02 deviations too low for 256 workers in 4 sites, and 0.16 for 128 in 16.
BatchNorm's offsets accumulate such an error up to twentyfold, as in WRONG-77. No loss of accuracy was measured, and the bias was not shown on real processes.

**Cause.** A site sends every s-th rank of its sorted columns. For most sizes those ranks are not symmetric, and every site counted from the lowest value.

**Fix.** For floating-point buffers, the parity of the sum of a site's bytes decides from which end it counts. That does not depend on the order of arrival, and it varies from round to round.
The number of rows is the same, so the protocol is unchanged.

**Rejected, on paper.** Averaging neighboring ranks would mix an attacker's value into one more row, and an abstention with a vote.

**Cost.** One more pass over a site's buffers.

**Test.** `test_median_of_the_sites_summaries_has_no_bias` in tests/server/test_reduction.py.
