# WRONG-1032: workers with the weight 1e-12 counted toward Q

**Found** by a test of audits on real processes. With 15 of 20 workers up and Q = 14, up to 11 rounds committed with one or two contributors at 1e-12.

**Cause.** The quarantine depends on the round's scores, which exist only after the seal. It therefore left a token weight, so that the seal's count stayed true.

**Options.** Pausing would deadlock, since a quarantine ends only through later rounds. Deciding it from the previous round's scores would give an attacker one more round.

**Fix.** The rule takes the quorum as an input. A contribution has no weight or at least 2% of it, as under the filter. If fewer than Q remain, the least suspicious get their weight back: first the held ones, at 2%, and then the quarantined ones.

**Cost.** At a bare quorum, a quarantined attacker has its held weight until its audit.

**Tests.** `test_quorum_consists_of_contributions_with_real_weight` in `tests/algorithm/test_audit_weights.py`, and the two random tests of invariants.
