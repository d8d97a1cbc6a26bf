# OTHER-21: a worker had less weight than its record says

**Found by** the long fault suite, seed 6501, with five replicas and unequal shards. In round 188, worker 10 had a recorded trust of 1, which
means a weight of 0.0306. Over the 16 tensors, its weight in the aggregate ranged from 0.0155 to 0.0306. Two workers were revoked, and no fault was in force.

**Open.** The cause in that run is not established. The likeliest is the filter of single tensors, which lowers a worker's weight in one
tensor without changing the recorded trust. `check_average` assumes one weight for all tensors, and was left as it is.

**Test.** `test_record_shows_weight_that_is_lost_in_one_tensor` shows that effect of the filter, and is expected to fail.

**A related fix.** A training run's check once found no trace of an honest contributor in the small tensor that holds the marks. The filter could leave such a worker
under a thousandth of its weight by chance, in 0.2 to 0.6% of simulated runs of that length. It now leaves at least a hundredth.
An attacker keeps that much of its clipped update too; the battery was not repeated for this.
tests/algorithm/test_tensor_filter.py shows it.
