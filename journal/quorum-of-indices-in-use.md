# The quorum follows the indices in use

**Problem.** The default quorum followed the cluster file, so appending replacements for lost workers raised it above the live workers. The table is computed for nine workers in three sites, where each step loses one site and appends
three workers in a new one. Nine workers are live after each step.

| Indices | 9 | 12 | 15 | 18 |
|---|--:|--:|--:|--:|
| The default for the file, as up to 0.2.3 | 6 | 7 | **10** | **12** |
| The default for the indices that have contributed | 6 | 7 | **10** | **12** |
| That, but at most the default for one round's contributors | 6 | 6 | 6 | 6 |

The second row was the plan, and gains nothing here: the new workers do contribute, and the lost ones must go on counting, since absence never lowers Q (P4). It only helps while appended workers have not started.

**Decision.** Q is a ratchet. The leader raises it to the smaller of two defaults: that of the indices in use, and that of the head's contributors that are still connected. It thus reaches the full default as soon as the lost workers return, and each value leaves the slack
of the formula among workers that were live. Hostile workers can influence it only by contributing.

Measured on one machine, with a network namespace per host, the three steps of the table committed all 72 rounds with Q = 6, and nine workers contributed after each step.

**The floor.** f grows with the indices in use, and the robust rules need 2f + 1 contributions. After enough appended replacements, that exceeds the live workers. Raising Q would pause the run, and keeping it would break the floor, so such
indices stay pending: they contribute, but do not count. The rules' own f includes pending indices, or 90 workers appended to 10 would meet f = 1 in their first round.

**Lowering.** `drain` takes the smaller of the current Q and the default of the remaining indices. The formula is not monotone, and the ratchet may be below it, so the default alone could raise Q.

**Replacing live hosts.** An edit moves an index at once, so replacing most hosts would pause the run until the new ones start. Deferring each handover until the new host connects avoids that, but the former host would then be admitted after
`init` has returned. The change is refused instead. For its first 10 s a new leader also takes the head's contributors for live, or the check would pass right after a failover.

**Tests.** `tests/protocol/test_roster.py` and `tests/cli/test_spares.py`.
