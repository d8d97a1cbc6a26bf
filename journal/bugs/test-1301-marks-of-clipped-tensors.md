# TEST-1301: the whole job's checker cannot read a mark with 1% of its weight

**Found by** [the whole job](../whole-job.md#with-unequal-sites-after-the-speed-work). `check_quorum` called 2 of 363,000 updates a mixture in one run, 2 of 375,000 in another, and none in the fault-free run. That would violate P3.

**Probable cause.** All four records say that the tensor filter had cut that worker's weight in one tensor. The exact value was kept for the last two: 0.01, the filter's floor, which 516 of that run's updates came near. If that tensor is the marks', the mark is a hundredth of its usual size.
The 3-bit sums carry their rounding error into later rounds, and the same worker wrote that block four rounds earlier at full weight, so the remainder can flip a sign.

**Open.** A record does not name the tensor, and the replicas' disks were not kept, so this is not proven. The checker is unchanged, since excusing such marks would also excuse a real mixture. Running the job with `download_bits = 8`, which has no such remainder, or decoding the four blocks, would decide it.
