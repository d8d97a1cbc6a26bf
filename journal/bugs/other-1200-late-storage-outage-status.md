# OTHER-1200: `status` named a storage outage only 3 s after the seal

**Found** by the history checker in `benchmarks/tests/test_training_run.py`, once, on three busy cores. Most replicas had been frozen for 8 s, and `status` still said "committing: summing and storing 10 contributions".

**Cause.** By the message, the round had been sealed over 5 s into the outage; the run's logs were not kept. The leader reported a pause only 3 s after the seal, although its poll of the replicas had failed long before.

**Fix.** A sealed round that waits for the replicas is reported as paused at once if the last poll found no ready majority. A round that is still collecting is not: its workers train, and nothing waits yet.

**Cost.** For up to 3 s after an outage, the short wait of a commit can still be shown as a pause.

**Test.** `tests/server/test_sealed_status.py`.
