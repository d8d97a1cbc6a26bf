# HANG-1073: on overloaded cores, leaders deposed each other and no round committed

**Found by** the long fault suite: seeds 9300, 9900, 9904 and 9920 failed their liveness checks, and 6300 took over 90 s for a change. Overload had been assumed, and not shown.

**Reproduced** on one machine, by running the five seeds at once on four cores with release 0.7.0. All five failed `check_liveness`. The logs of the original failures are gone, so the runs agree with them only in their symptom, the lost leases.

| Seed | Release 0.7.0 | With the growing lease, beside seed 9300 of 0.7.0 |
|---|---|---|
| 9300 | After 36 faults, ten terms in 84 s and no commit | Not run |
| 9900 | Eight terms and one round, then the timeout before the first fault | 33 rounds and no timeout |
| 9904 | Six terms and one round; the same | 51 rounds and no timeout |
| 9920 | Seven terms and one round; the same | 49 rounds and no timeout |
| 6300, with five replicas and `median` | Six terms and no round; the same | Still a timeout before the first fault; etcd was founded only after 37 s |

The three runs that continued were stopped after nine minutes, with rounds of 4 to 10 s, so their histories were not checked.

**Causes.**

1. The lease, and the standbys' timeout, stayed at 2 s however often a live leader lost it.
2. The timeout of an aggregator's link did not grow either. An aggregator that stalls for 2 s in each attempt failed every attempt.
3. A read of the replicas' statuses was cancelled after 2 s, which closed its connection. The next read began with a new handshake, so it needed longer than the one that had failed.
4. One late exchange pinned all owners to the leader's site for five minutes, although nothing was cut.

**Fix.**

1. [The lease doubles](../lease-backoff.md) when a live leader loses it before its first commit, and halves every minute.
2. A link's timeout has that factor, and doubles each time that one round loses the link to the same process.
3. The read still returns after 2 s, but its request continues for up to 10 s, and the connection stays in the pool.
4. The pin ends after three checks, 5 s apart, in which the last exchange was in time and all sites' aggregators reach each other. Each relapse doubles that count.

**Afterwards,** on commit a8ccad5d, the five seeds ran one after another on four cores, much of the time beside other tests. None had a violation. The logged plan of 6300 is lost, so its options are those of its series.

| Seed | 9300 | 9900 | 9904 | 9920 | 6300 |
|---|--:|--:|--:|--:|--:|
| Faults | 45 | 19 | 19 | 25 | 21 |
| Rounds | 273 | 137 | 181 | 212 | 178 |

A further load had 22 workers in three unequal sites, the largest behind saturated aggregators, and cut a site off five times at peak traffic, four times with the leader. The history checker found no violation in its 41 rounds.
The longest round took 14.6 s instead of about 5, and the saturated site missed nine rounds after a cut of 20 s.

**Wrong guesses.** The first reproduction failed in all five seeds for another reason: a fresh checkout has no compiled kernels, and over a hundred processes compiled them at once. Seed 9900 had also failed before its first fault, so that may have been its cause.
The repeated requests to etcd looked like retries that add load. But a caller sends at most one every 0.4 s, which is less than its polling sends without load, so they were left alone.

**Cost.** [The design's page](../lease-backoff.md#what-it-costs) has it. The fixes were not measured apart, except that the table has only the first and the fourth.

**What remains.** An etcd member's supervisor opens new connections for each read of the replicas, so the third fix does not help it. It needs a handshake within 2 s to found a cluster.

**Tests.** `tests/faults/test_overload.py` stalls every leader, or every aggregator, for 3.5 s in each attempt of one round. Also `test_lease_backoff.py`, `test_slow_handshake.py`, `test_server_watch.py` and
`test_long_lease_of_an_overload_ends_early_once_the_backoff_has_decayed` in `tests/server/`.
