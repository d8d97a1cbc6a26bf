# TEST-1360: a leader that answered its peers lost its lease on busy cores

**Found by** a rare failure of `test_lead_moves_off_a_slow_host_and_the_successor_avoids_its_aggregator`: the lead moved before any finding.

**Reproduced** with two such clusters on two cores, and a log of each renewal, each probe and each takeover. All three takeovers that were read found no leader key, and no standby suspected the leader.
The standbys' probes had taken at most 1.7 s, while the leader's renewals were up to 2.5 s apart.

**Cause.** Two detectors had the same 2 s, but not the same path. A probe is one request to the leader. A renewal waits 0.4 s, and then passes through the leader's event loop, the gateway of an etcd member and etcd's own leader. So the lease expired first, and deposed a leader that everybody heard.

**Wrong guess.** The slow link was suspected, since its queue could delay the renewals. Leases were also lost before any link was limited.

| Option | Verdict |
|---|---|
| Renew more often | It adds load, and saves at most the 0.4 s. |
| Raise the backoff once a reply takes over half of its timeout | Any busy moment would delay the detection of a frozen server. |
| A longer lease for all | With two coordinators left, no majority can suspect the leader, and every failover would take that long. |
| **A lease of 6 s, which a standby takes over after 2 s unless the leader answers its probes** | Chosen. Standbys already asked etcd for the remaining time of a long lease. |

With two clusters on two cores, the test then passed 6 of 6 times, and the logs that were read had no takeover but the intended ones. Before, all three clusters whose logs were read had lost a lease, and one of the two finished runs had failed.

**Cost.** A leader that is cut from every etcd member, but not from the other coordinators, is replaced after 6 s instead of 2. It stepped down after 6 s before too. A silent leader is replaced as early as before.
A standby that gets no answer from the leader sends etcd one more request in each campaign.

**Test.** `test_leader_that_answers_probes_keeps_a_lease_whose_renewal_is_late` in `tests/server/test_commit_log.py`, for etcd and SQLite.
