# WRONG-83: timings of given-up rounds replaced those of the committed ones

**Found by** the tester of recovery. After `resume`, the host with the given-up rounds returned. `get_timings` then had that history's values for 17 rounds.

**Cause.** Timings named only their round, a diverged replica served its file, and the reader kept the last duplicate. Archives and replaced replicas could copy those entries too.

**Fix.** Timings store the commit's attempt, and the reader of a resumed run keeps only those that match its records. A replica that has diverged serves no timings, which also covers
entries from earlier releases.

**Cost.** One optional field in `timings.jsonl`. A client of a resumed run reads every record once before its first timings.

**Test.** tests/inspection/test_given_up_timings.py.
