# OTHER-1241: the lead left a slow host, but its aggregator stayed in use

**Found by** a failure of `test_lead_moves_off_a_slow_host_and_the_successor_avoids_its_aggregator` on busy cores. The successor inherited a finding about the coordinator, and none about the aggregator on the same link.

**Cause.** Each server had a comparison of its own, which ends at the first failed probe or the first low rate of the substitute. A log of all probes, with five clusters on four cores, showed healthy servers between 2 and 270 Mbit/s.
In one run the slow aggregator had 4.7 Mbit/s and its substitute once 13.6, then 58.8. That ended the aggregator's comparison, and the coordinator's began. If only the second succeeds, the aggregator's site misses rounds until a later survey.
The same follows if the survey's first probe of the aggregator fails or precedes the slowdown.

**Wrong guess.** The fix of OTHER-1072 was suspected. The rule of the best probe against the worst is older, and in the log it was that rule that ended the comparison.

| Option | Verdict |
|---|---|
| Ignore one outlier in every comparison | Busy leaders have measured 4.7x and 8.5x below a standby, and would yield again. |
| Avoid the whole host with its coordinator | Wrong if only the coordinator's process stalls, or if the link of the whole site is slow. |
| Repeat the same comparison | It can end on an outlier again. |
| After a finding about a coordinator, compare its host's aggregators by the best probe of each side | Chosen. The finding has already ruled out a brief slowdown of that host. |

**Fix.** `_compare_neighbor` does that before the coordinator's finding is published, in up to six pairs of probes. It keeps an aggregator that reaches the rate of the coordinator's substitute. The checks for a busy witness and for a slow link between sites still apply.

**Cost.** If the aggregator was missed, a slow leader yields at least two pairs of probes later, about 5 s at 3 Mbit/s. If it is healthy, the cost is usually one probe.

**Tests.** `test_aggregator_of_a_slow_host_is_found_before_its_coordinator_despite_outliers` in `tests/server/test_server_verdicts.py`. Its five cases fail without the fix.

With three clusters on four cores, the cluster test then passed 12 of 12 times. Three of those runs' logs were read, and in two only the new comparison found the aggregator.

**A lease that expires first** ([solved later](test-1360-lease-of-a-responsive-leader.md)). Among the other tests of its file, the cluster test failed in one of four passes in another way. The leader's lease expired 27 s into the slowdown, before any finding, so the lead moved with no server avoided.
That run has no log of probes, so the cause is not proven. On those cores etcd's replies took up to 1.4 s, and two of six clusters lost a lease before any link was limited, both during their first survey. The longer pauses between surveys since OTHER-1072 may prolong the exposure.

**Workers can delay a finding** ([narrowed later](other-1361-workers-disturb-probes.md)). They cannot cause one. But while they saturate the witness or the substitute, a probe of a healthy server is as slow as that of a moderately slow one, and no rule can tell the two apart.
The servers would have to stop the workers' traffic during a probe, which delays rounds and does not stop a flood toward the host. That was not built.
