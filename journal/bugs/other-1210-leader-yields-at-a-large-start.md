# OTHER-1210: the leader yielded while a large fleet was still connecting

**Found by** the first run of 4,096 workers on one machine (`sync_round local --workers 4096 --workers-per-process 16`). 32 s after its election, the leader logged that a quorum of the workers reaches another coordinator, and gave up its term. No link was cut.

**Cause.** The check of [HANG-193](hang-193-unreachable-leader.md) yields once a standby has had a quorum of subscribers for 20 s and the leader has not. A worker subscribes to every coordinator, and then joins the leader on a second connection.
So the leader has twice the handshakes, at 4.6 ms each on that machine, and takes the newest first. The standbys had their quorum over 20 s earlier.

**Options.**

| Option | Verdict |
|---|---|
| A timeout that grows with the fleet | It would guess the cost of a handshake, and delay a real yield by minutes. |
| Any new subscriber restarts the timer | f hostile workers could keep an unreachable leader for f x 20 s. |
| **More than f new subscribers restart it** | Chosen. One of them is honest, so honest workers do reach the leader. |

**Cost.** A leader that more than f further workers reach in each 20 s yields later, by at most Q / (f + 1) such periods.

**Test.** `test_leader_that_gains_more_than_f_workers_is_not_isolated` in `tests/server/test_worker_isolation.py`.
