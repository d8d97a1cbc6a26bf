# ACCURACY-17: a restart near the end exported a worse model

**Found by** the tester of the operator's tools. With skewed labels and a constant rate, a stop after round 39 of 40
cost 5 to 41 points. A cosine schedule held.

**Cause.** Every worker lost its drift correction. In a simulation of 20 workers with five classes each, that took the next commits from 70 down to 54,
and they needed ten rounds to recover. Losing only the inner momentum cost nothing.

**Fix.** `worker/correction_files.py` stores the correction at 8 bits after each included round, and a worker loads it when it joins. The files carry the run's id
and a digest, so a torn or foreign one is ignored. If they cannot be written, the worker warns once and goes on.

**Rejected, on paper.** Scaling down a restarted worker's first updates, or the outer rate, discards progress in short runs and on IID shards, and
makes the committed bytes depend on restarts. Repeating a round locally to learn the correction makes the worker miss deadlines.

**Failed attempt.** Relearning a lost correction faster, with a gain of `1 / k` or `2 / k` in the k-th round. On three simulated seeds the worst of the next nine commits
went from 57, 47 and 57% to 59, 47 and 61%, and to 63, 47 and 61%. The first commit precedes any gain, and the higher one added a later fall to 49% on one seed.
`1 / k` did not reduce the fall of a warm start either (ACCURACY-12): 8.8 points against 8.6.

**Cost.** 30 ms of CPU per round for a 100 MB model, and 50 MB of disk per worker until the run ends. Nothing is synced.

**Later.** A replaced host gets [a copy from an aggregator](../correction-copies.md). The first round after a stop
often has only `min_local_steps`, because its deadline runs while the workers start. That is harmless if it cuts all workers alike. With rounds of 0.1 s on a loaded machine it cut them
unevenly, and three real runs ended 4.0, 1.6 and 0.0 points behind an uninterrupted one.

**Test.** tests/server/test_correction_files.py.
