# OTHER-60: a truncated sketch seed was accepted

**Found by** a tester, by reading, and confirmed by the fixer of recovery with a unit test. An aggregator accepted the first 38 or fewer digits of its seed, with the effect of ACCURACY-41.

**Cause.** Such a number looks like a seed of releases up to 0.2.1, which has no checksum.

**Fix.** A new `sketch.seed` starts with a tab, which every release ignores. A file with that prefix must have the checksum.

**Cost.** None. Seeds that earlier releases wrote have no prefix, and are read as before.

**Test.** `test_every_truncation_of_a_new_seed_is_refused`.
