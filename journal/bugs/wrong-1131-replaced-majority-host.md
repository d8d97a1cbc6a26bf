# WRONG-1131: a replaced machine with most replicas served an old head

**Found by** a test of the fix for [WRONG-1001](wrong-1001-same-name-host-serves-old-head.md). Host a had two of three replicas, was cut off, and was replaced under its name. A client that reached only the old machine got round 5 after another had read round 19 (2 of 2 runs).

**Cause.** A new claim reaches one peer of every majority. For the majority on host a, that peer was the new machine's other replica, so the old machine's two never learned of it.

The old machine sees the same in two histories: host b is down, or host b commits with a replacement. So it cannot both name the head in the first and be right in the second.

| Option | Why not |
|---|---|
| A new machine waits for the old one, or for `resume` | The old machine is cut off, and does not learn of `resume` either. |
| Answer if host b refuses the connection | Host b can fail after it has committed with the replacement. |
| Refuse the layout | Release 0.1.0 created it, and a run that grows to three hosts passes through it. |
| **A reader needs a reply from a second host** | Chosen. That host has the newest claims, so its reply invalidates the old machine's. An empty replacement's reply suffices. |

**Fix.** `read_checked_head` asks [the write quorum](../write-quorum.md) whether the replies span two hosts. If they do not, the record is committed but may not be the head, like one from a stopped run's directories. The leader's status has no head then. A final round needs no second host.

**Cost.** While one host has most replicas and the others are down, no round commits, and now `get_head` and `export` without `--round` fail too. Reads by round number still work, and wait up to 2 s for a silent host. Other layouts are unaffected.

**The membership.** At first, such a machine's leader still served its outdated membership, because refusing every read would block the edit that removes a lost second host. The two uses now have two routes. `get_membership`, and a change that changes nothing, need a reply from a second host, like the head. The base of a change or a revocation needs none, since the write that follows needs that host or removes it.
That costs those reads one more round trip, and they fail while the second host is down, in these layouts only.

**A host that was just added.** The reader took the hosts from the head's membership, so it needed no second host between an addition and the next round, in which a replacement could commit with that host. It now takes them from the server list if that is newer. So `get_head` fails from the addition until the added replica has started. This was found by reading; `tests/cli/test_absent_added_replica.py` shows it.

**Limit.** Such a leader still gives its round to a worker, which cannot commit there. Refusing the worker would make `status` report missing workers in place of the missing replica.

**Test.** `test_host_with_most_replicas_does_not_name_the_head_alone` in `tests/cli/test_majority_host.py`.
