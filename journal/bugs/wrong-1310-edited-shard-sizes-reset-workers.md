# WRONG-1310: an edit of `shard_sizes` suspended honest workers for a wrong correction

**Found** by `benchmarks/honest_audits.py` with 32 workers. The sizes were edited during round 2, and two workers got the verdict `reset`, with errors of 1.6 and 1.7 tolerances. A second such verdict costs a worker its index.

**Cause.** A shard above the cap has a smaller drift gain. A worker takes its factor when its round starts, and the leader accepted that claim for the replay. But it computed the expected correction from the sizes at the seal. Earlier runs of that benchmark had six workers, so f was 0, no shard was capped, and every factor was 1.

**Fix.** The replay and the expected correction use one factor, the accepted claim.

**Cost.** None. An attacker could already claim any factor up to 2 in the round of an edit, and now keeps the result.

**Test.** `test_leader_expects_the_drift_gain_of_a_worker_in_a_shortened_round_or_after_an_edit` in `tests/server/test_audit_decisions.py`.
