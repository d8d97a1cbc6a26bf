# ACCURACY-18: faulty workers in many small sites set the buffers

**Found by** the review of f832a16, as a lead. It was confirmed on the channel's code alone, since it takes dozens of sites.

**Cause.** Beyond 64 contributors, each site sends every s-th order statistic of a buffer, and the owner takes their median. A site of
about s / 2 workers sends its maximum, which one worker sets, and a smaller one sends nothing. With 125 sites of 8, a tenth of the workers chose the
committed value. With 256 sites of one worker there was no row at all.

**Fix.** The stride s is at most a quarter of the mean site's contributors. Each site shifts the rank by at most s / 2, so the result is
within an eighth of the contributors of the true median.

**Cost.** None with a few large sites. With more than 16 sites, each sends about four rows instead of 64 in all.

**Test.** `test_tenth_of_the_workers_cannot_set_a_buffer_however_small_the_sites` in `tests/algorithm/test_coordinate_wise.py`.
