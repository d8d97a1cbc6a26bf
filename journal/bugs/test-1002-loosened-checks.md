# TEST-1002: checks that were loosened after failing runs

**Found by** a review of the commits up to release 0.5.0. A second reader, who wrote none of the changes, has now judged each by reading. The spares' niceness is not restored yet.

| Change | Judgment | What restores it |
|---|---|---|
| The quorum's range, after seed 8318 | A default quorum that should rise and did not passed. Requiring the file's value would be wrong, since Q rightly follows the contributing workers. | Done: `check_quorum_changes` reports a Q that stays below `min(default(contributing), default(counted))` for 20 rounds, by its own formula, and a planted defect shows that. No record says in which round a rise was due, so a shorter delay passes. That seed's faults were not repeated. |
| The spares' niceness | Still loose. The suite runs a patched `pullpush workers`. | Start the real command, and give the other workers and the readers the same niceness. A timeout is then the product's bug. |
| The pardon test | Its assertions are as strict, but one interleaving is lost. | Done: a second test has the worker return while the paused round cannot commit. |
| The audit's tolerance | Restored by [the exact check](wrong-501-site-sum-rounding.md). | It lacks a test of honest 4-bit uploads with site sums on several seeds, and its real runs precede [the dither](wrong-1002-small-site-rounded-away.md). After a lost sketch, a forgery at 12 workers passes. |

The long suite draws its faults from the catalog, which has gained a kind. So an earlier seed must be repeated with its recorded faults; the same number now runs others.

## Tests that the fixes of release 0.7.0 changed

Second readers judged these by reading, and ran no mutation.

| Change | Judgment |
|---|---|
| [The reverted correction](test-1001-reverted-correction.md) | Accepted, and stricter on the whole. It does not check that the newest stored correction is the one loaded, as it did not before. |
| `seed=0` in the audited fault runs | As strict. They never use the derived seed. |
| A host that is replaced under its name | No checker changed. Only the long suite draws that fault. |
| The residuals' reference, and the gate's margin | As strict, and stricter. |
| The shuffle's order limit | Accepted. The new test no longer covers charging a failed delivery. |
| A two-class case of the gate | Not accepted: it hid [a regression](wrong-1025-evaluator-classes.md), which was then narrowed to two classes without a baseline. |
| The audited rule's property "weight if and only if no verdict" | Weaker for the quorums 7 and 9, where a worker may now be left out. With the quorum 100 it is the old property. |
| The fairness test of a successor | Weaker: nothing now shows that a successor repeats an audit from its stored history. Not restored. |
| The test of a worker that waits for its auditor | Narrower: it no longer restarts the servers. Not restored. |
| ACCURACY-624's expected failure, moved to seed 2 | Accepted, since the bug stays visible, and its comment has all three seeds. |
| The deployment test's quorum, now raised in a second edit | Accepted. The single edit is refused on every path, and the changelog says so. |
| The schedule tests, the transposed tie and the replaced replica's fixture | As strict, except that one schedule test accepts either of two refusals, and the resumed tie is tested through a patch. |
| The checker's replay of `gated_nesterov`, the catch-up's copies, the majority host's read and the planted defect of handovers | As strict, or stricter. The manifest's test no longer fixes the order of its fields. |
| The audit faults' wait for a spare, and the revocations after a conviction | Races of the harness. No test now covers a seal while a conviction is being committed. |
| A stream with `allow_repeats` | Exact, but it expects the stale setting of WRONG-1054's open part. |
