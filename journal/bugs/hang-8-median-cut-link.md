# HANG-8: under median, one cut link stopped the run

**Found by** the tester of the core. No round committed, and `status` showed every server and worker as connected.

**Cause.** Under a coordinate-wise rule, workers upload to owners in other sites. Owners moved only after a failed
attempt, and without a quorum there is no attempt.

**Fix.** A worker whose upload has failed for 4 s reports that to the leader. After reports from more than f workers,
the owners move to the leader's site. Fewer reports move nothing, or faulty workers could steer all
uploads to one site; `status` names those workers.

**Cost.** One round waits for the reports. Since [HANG-136](hang-136-unreachable-aggregator.md), workers repeat them for as long as the cut lasts.

**Test.** `tests/server/test_aggregator_faults.py`.
