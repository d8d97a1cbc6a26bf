# Checking the committed membership

## Problem

The [history checker](fault-checker.md) knew one rule about the membership: a value changes only if a majority of the replicas' cluster files have it. The
[committed membership](committed-membership.md) removes that rule, and adds changes that no file asks for: takeovers, the promotion of replicas, and the growth of the quorum.
It also changes between rounds, so the records alone do not show it. A change that is confirmed during a pause and then lost leaves no trace in any record.

## Decision

**The evidence is what operators and readers saw.** Each `init`, `drain` and `revoke` is recorded with its start, its end, the settings that it asks for, and one of three outcomes. Readers poll
`get_membership`. A record counts as one more read, which began when its last update was sent and ended when the round was first seen. That one rule gives "no update from a replaced or drained host
after the command returned", with the exception for a sealed round, and needs no knowledge of the seal's time.

**Each setting is a register.** The parser flattens a membership, and the operator's file, into keys such as `server replica-0` or `drain of worker 3`. A value must come from a request that was not refused, and that no later
confirmed request had replaced when the read began. A request with an unknown outcome may apply until a later one for that key is confirmed. Versions must have one content and one order.

| Option | Why not |
|---|---|
| Replay the product's pure functions on the requests, and compare | It would repeat their errors. |
| Search for a linearization, as Porcupine does | The versions already give the order, and the leader's own changes are requests that no client sees. |
| Have the leader log the reason of each version | The checker does not rely on the leader's claims. |

**The leader's own changes are checked against bounds, not recomputed.** Q may rise no higher than the contributors of the last rounds, and a takeover needs `takeover_seconds` since the former host was last
known to be present. The exact default is checked by the injector, which waits after every fault until Q is that of a new run with the operator's file.

**Each process has its own directory.** Until now all processes shared one, with links to the operator's file. They would have read each other's learned addresses and the operator's pending edits from it, and
"no action on any other host" would have passed trivially.

## What the reviews of the designs found

Counterexamples on paper were the cheapest. These changed the design, or added a condition to it, before any of it ran:

| Design | Execution | Now |
|---|---|---|
| Values rank by version, then ballot | An unconfirmed version on one replica beats a later leader's confirmed one, or appears hours later. | Ballot first, and each leader writes its value back. |
| Values rank by `resume`'s generation first | Generations have no total order, and a `resume` can be overtaken. | Only the generation that the replicas follow ranks first. |
| A change needs a majority of the head's replicas | {a, b, c} becomes {b, c, d} with a sealed round, while a drain is confirmed on {a, b}. Then {c, d} lacks it. | The round that changes the replicas must have the newest version. |
| A new address needs no majority | The old a with b, and the new a with c, are both majorities. A typing error moves two live replicas. | The new process counts once its peers know of it; that move is refused. |
| A pending edit applies from any bundle | A host returns with an edit that the operator has since replaced. | Skipped versions count as applied. |
| Uploads are keyed by index | The former host's upload is sealed under its successor's name. | Receipts name the host. |
| Revocations are sets of indices | After a takeover, a failover revokes the spare's index. | They name hosts. |
| f follows the counted indices | 90 added workers with 9 hostile ones contribute for two rounds under f = 1. | The rule's f includes pending indices. |
| A drain recomputes the default Q | With 12 of 24 workers lost, draining one raises Q from 7 to 13. | A drain never raises it. |
| A former host exits | A partition of 61 s uses up the spares, and the healthy hosts can never return. | The listed host gets its index back if the spare is lost. |

## What running found

No run lost or replaced a round or a confirmed change. These were found and fixed:

| Found by | Defect |
|---|---|
| Seeds 8007 and 8009 | The leader kept its link to a replaced aggregator that still ran. One run paused for good, and in the other a site was left out of every later round. |
| A test from reading the code | After an `init` that was killed between the leader's answer and its own record, restoring the file and repeating `init` reported success and changed nothing. |
| Reading the code | With ready replicas but no leader, `init` accepted a move of most of them. |
| The real commands | `init` reported an edit of `rounds` or of `[algorithm]` as applied, and wrote it into the bundles. |
| Comparing a changed test with its predecessor | `init` reported an addition to `run.revoked_workers` as applied, and the worker went on. The old test had asserted a warning. |

The first defect passed every single fault, and two attempts at a test. The old aggregator usually owns a slice, so the next attempt fails and the leader drops the link by chance. It stays only if the
replacement falls into a pause or a failover, which is what overlapping faults gave.

Two defects from the last seeds are open, with expected failures in tests/faults/test_membership_limits.py:

- **Seed 8013.** The default Q is not monotone: 12 for 19 workers in four sites, and 11 for 20. If three of four added workers contribute first, Q stays at 12. A cap at the default of the counted and the pending indices together fixed it.
- **Seed 8016.** Standbys refuse a replaced or drained worker's subscription, which is how workers learn addresses. If the leader has moved, that worker never gets its reason, and waits. It contributes nothing.

## Wrong guesses

- The check of replica changes required the set that the same record lists. In seed 8014 the operator withdrew a removal while its round was open, and it counted for that one round. Any set listed since the parent now passes.
- The first register check reported a drain as lost when the operator repeated it. Only a request for another value replaces one.
- The harness read the replicas' revocations from a file `revoked`, which has been `decisions` for several releases. So its rule of keeping one disk with every revocation did nothing.
- The broken server without fencing stopped being broken, because ballots now fence too. The defect has to disable both.
- A test of a revocation that only an absent replica holds failed after the port, since the emptied replica restored the membership from its launcher's memory. The test now clears that too.

## Limits

The checker does not count a change's copies at the moment of its confirmation; the faults of power and disks test that instead. It does not recompute `finish_by`, a server's site, or the choice among several spares. A change that `resume` gives up would be
reported as lost, so no fault makes one. No fault cuts a former host off together with a majority that has not heard of its replacement; tests/server/test_replaced_replica.py covers that with stand-ins.
