# WRONG-1031: the only holder of a new class lost its weight and its index

**Found** by a test of audits on real processes. After a warm start with a loss near zero, the holder's update was over 30 spreads long. It passed 24 audits, was replaced, and its class ended at 0%.

**Cause.** Such an update makes a worker reset. The rule counted those resets as hostile: they lowered the weight, kept passed audits from raising an allowance, and listed the host for a spare.

**Options.** The worker could claim that a reset was forced, and a replay could verify that. It is exact, but adds a way to be convicted. Without the reset, a worker that has really diverged would keep its correction. Neither was built.

**Fix.** The rule stores whether each worker's last update was over 10 spreads from the aggregate, and does not count a reset after one. A forced reset needs about 27 spreads at the default pull. A false update of that length is the top suspect.

I expected that `MAX_CLIP_RATIO` = 4 would have to rise too. It did not: the class ended at 100.0%, and nobody was replaced (one run, measured on one machine).

**Cost.** A worker whose honest updates are that long can reset at will. The clip limits it to five times an ordinary update, as before.

**Test.** `test_verified_worker_whose_long_updates_force_resets_keeps_its_weight_and_its_index` in `tests/algorithm/test_audit_weights.py`.
