# WRONG-1030: the smaller shards got no random audit

**Found** by a test of audits on real processes. With four shards of 2,400 samples and six of 1,800, all 513 audits went to the large ones. An attacker on a small one cost 3.7 points, and `wait` exited with 0.

**Cause.** Every random pick went to the workers with over 10% of the weight until their newest round was under audit. An auditor finishes less than one audit in a round, so that never happened.

**Options.** Half of the picks for all workers fixes this case, but picks follow the shard sizes, so a tiny shard beside a dominant one would still wait without bound. A share that grows with the age gives no bound either. A strict rotation is predictable.

**Fix.** The large shards get half of the random picks. In addition, a worker is picked once 4N audits have gone to others, which bounds its wait to 5N audits and takes at most a quarter of the picks. Audits of workers without weight still go first.

On real processes, the attacker was then convicted within 71 audits, and the run ended at 64.0 against the 64.4 of the earlier fault-free run (one run, measured on one machine).

**Cost.** A dominant shard is audited less often. The simulator's tests of dominant attackers still pass. The bound is in audits and not in rounds, since the auditors' speed is not the leader's to decide: live auditors that are far too slow cause no degraded exit.

**Test.** `test_every_worker_is_picked_within_five_audits_per_worker_whatever_the_shard_sizes` in `tests/algorithm/test_audit_verdicts.py`.
