# HANG-55: a damaged initial model on the leader stopped a new run

**Found by** the tester of the core. One byte of the leader's copy was flipped, and copying the bundle again did not help.

**Cause.** The leader built round 0 once, and took the replicas' refusal for a transient error.

**Fix.** Once no majority can accept the record, that is an error of this coordinator's files. It leaves the lead to another, as in [HANG-4](hang-4-ineligible-coordinator.md), or reads the file again.

**Cost.** None.

**Test.** `test_coordinator_with_a_damaged_initial_model_leaves_the_lead` in `tests/faults/test_leader_state.py`.
