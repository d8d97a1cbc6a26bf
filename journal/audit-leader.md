# The leader's side of audits

[The rule](audit-rule.md) is a set of pure functions that a simulator drove in lockstep, with auditors that never failed by themselves. A leader also has attempts that are abandoned, successors, a quorum,
and auditors that can be wrong. Two requirements decided most of what follows: an honest worker never pays for a server's or an auditor's fault, and the run never deadlocks. The code is in `server/coordinator/audits/`.

## A conviction is not a revocation

The design said that a conviction revokes the host, and that a pardon undoes it. Revocations are a grow-only set. The commit log, each replica, each record and the operator's cluster file hold copies, and every reader takes their union.

| Option | Problem |
|---|---|
| Revoke, and store pardons as a second grow-only set | Six stores and their merges change. A host that is convicted, pardoned and convicted again needs counters. A client that reads a revocation writes it into the cluster file for good. |
| Keep convictions in the rule's state | They are lost with it, and aggregators and standbys do not see them. |
| **`Roster.dismissals`, in the committed membership** | None found. It is ordered, needs no round to commit, and already reaches every server that admits workers. |

No round is sealed while a conviction is uncommitted. A record's `convicted`, `replaced` and `pardoned` events are the difference between its roster and its parent's, so a failover can neither lose nor repeat one.
One trap: `Record.get_revocations` fell back on the indices in `revoked` for old records, which would have turned the first conviction into a revocation by index.

The same list holds the hosts that lost an index for missing states, resets, absence or few steps. The listed host is otherwise a fallback for a failed spare, and would return with cleared counts.
A pardon resets the index like a handover. The rule's own `pardon_worker`, which suspended until the next audit, is deleted: in a paused run it would have left too few workers with weight.
Above max(f, 1) convictions no spare is spent and no audit starts, since a wrong environment would go on to convict everyone from the same round.

## A missing state

The rule counts a missing state at once, and retires at the second. An auditor behind a firewall would retire the whole fleet, and from the auditor that looks exactly like workers that withhold.

| Option | Problem |
|---|---|
| Count it only if the worker contributed after the request | An attacker is silent while it is picked, and is never counted. |
| Count it only if the auditor's previous audit received a state | Each outage still costs one worker a count. |
| Take any success that is reported after the miss as proof | That audit may have received its state before the outage. |
| Proof per site | Attackers that hold a whole site are never counted, and keep a shared auditor busy. |
| **Defer the audit, give that auditor an active worker, and retry once an audit that started after the miss has received its state** | A withholding attacker keeps its weight for one more audit and one more timeout. |

The retry also gives a restarting worker a second chance. An auditor whose newest audit failed does not count as present, so one that polls and never finishes an audit degrades the run like a dead one.
Left open: a link that fails for exactly both tries, twice; and an auditor all of whose workers withhold, which ends as a degraded run.

## The quorum

The checklist said that contributions without weight do not count toward Q. That alone deadlocks. A suspension ends through the audit of a later round, which needs two more commits, so one crash in a fleet with
exactly Q live workers would stop the run for good. So as many suspended workers keep their weight as Q needs. An attacker gains little: it is audited first, and a mismatch or a second missing state ends the exemption.
A mismatched worker is never exempt, because its second replay needs no further round.

A contribution that no audit could verify is not sealed at all: one that ignores the order to reset, or claims an environment that no auditor has. The first version sealed them without weight. That had two holes. Such a worker was never
absent, so no spare came. And tasks follow a worker's newest environment, so an attacker could hide round r by claiming an unknown one in round r + 1. More than f unknown environments, or an auditor's environment that no worker claims, put the fault on the auditor.

## What a successor may ask for

A successor restores the state of the last seal, and with it audits that its predecessor has finished since. If the workers had been told to delete those states, the successor would find them missing. So the retained rounds
are those of the current state and of the stored one. Any other stored state, from an earlier round or from before a `resume`, names no round at all, and the rule treats it as a gap.

## Smaller decisions

| Case | Decision |
|---|---|
| A calibration round | `skip_round` advances the state without a gap. As a gap, round 1 of every BatchNorm run would have widened the check of the corrections a thousandfold, for 200 rounds. No audit includes or spans the round, and contributions without weight do not vote in it. |
| The last rounds | At the final commit all audits end, since workers exit and no record could hold a verdict. The last two rounds are never audited. |
| `finish_by` | The first guess was that it needs nothing, since it skips positions of the schedule and not round numbers. But it also shortens rounds, and a worker's drift gain follows the shortened round. In a real run with 120 of 400 steps, 40 of 42 audits of honest workers failed the check of the correction. The leader now scales the rate sums to match. |
| A host with several indices | It loses all of them, and counts as one convicted index. |
| The gain factor | The leader cannot compute its bits: a worker's depend on the fleet at its last join. So the worker claims it. A false claim is replaced by the true value, and fails its replay. In the round of an edit of the cluster file, any factor up to the maximum is accepted. |
| Resets, absence and few steps | The rule counts rounds, and 18 short rounds are less than one restart. A worker must also stay listed for `run.takeover_seconds`. |
| Wrong corrections of more than f workers | No spare, since that check has a tolerance and is then the likelier fault. |
| A paused run | A verified round is not picked again, or auditors would replay it for as long as the pause lasts. |
| Orders | Only the worker whose order has changed gets an announcement. A broadcast per audit would be 120 x 4,096 messages a round in the largest fleet (computed). |
| The header | 20,000 rate sums are 107 kB in base64, and aiohttp's default limit is 8 kB. Servers now allow 128 kB, within the existing limit on a request's head. |

`tests/faults/test_audits.py` kills the servers around commits, while mock workers delete every state that the protocol lets them delete.
With 10 workers, two attackers and ten kills, eight seeds gave no violation, no request for a deleted state and no failed audit of an honest worker.

## The state stays in `/prepare`

It has since become [a delta](rule-state-delta.md), which neither option below considered.

The plan was to take the rule's state off the commit path. It is 15.8 MB at 256 workers and 161 tensors, with the headers and hashes. Its cost was measured on four cores of one loaded machine, with `benchmarks.sync_round`, 4 workers,
25M parameters and `/prepare` padded to the state's size. The figures are the median sync time in seconds, of three alternating runs:

| Padding | Loopback | 1 Gbit/s between sites |
|---|---|---|
| None | 1.08, 0.80, 0.89 | 1.08, 1.02, 0.96 |
| 15 MB, as at 256 workers | 0.87, 0.82, 0.88 | 1.36, 1.09, 1.18 |
| 57 MB, as at 1,000 workers | 1.23, 1.22, 1.19 | 1.83, 1.60, 1.86 |

So it costs about 0.15 s at 256 workers and 0.8 s at 1,000 across sites. It already travels while the aggregators sum, and is written while the replica derives the model. Nothing was changed:

| Option | Why not |
|---|---|
| Store it after the commit | A leader that dies in between leaves a committed round without its state. The guarantees promise the same bytes whichever servers restart. For audits it would also drop every pin, and loosen the check of the corrections for 200 rounds. |
| Send the round's sketches before the commit, and the state after it | It is exact, but the sketches are still 6.6 MB at 256 workers (computed), and a successor would have to run the rule again with the same verdicts. |

The rule and the encoding run in a thread. With 256 mock workers and 161 tensors they took 116 to 171 ms a round there. Only picks and verdicts run on the event loop that renews the lease.
