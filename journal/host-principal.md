# The host is the security principal

**Problem.** A worker's identity was its position in the cluster file: the certificate said `worker:3`, and a revocation said 3. Three things followed.

- The workers of one host shared a directory, so revoking one index left the attacker the keys of its siblings (SECURITY-6).
- Every edit of `[[workers]]` could move a revocation to another machine. SECURITY-11 to 14 and 35 each added a detector: stored versions of the file, a baseline, the revision of round 0, and
  modification times. They came to about 230 lines, and SECURITY-12 stayed open, because two executions left the same files.
- Replacing a host gave the new one the same key, so the former one could never be shut out, and a spare was impossible.

**Decision.** The certificate names the host, a request names its index in a header, and the committed `Roster` says which host has which index. A replacement by an edit, a takeover after an absence and a takeover
after a revocation all call `hand_over_index`. All decisions are pure functions in `protocol/roster_changes.py`.

## Options

| Question | Taken | Not taken |
|---|---|---|
| What a certificate names | The host, in a URI, since a common name is limited to 64 bytes. | One certificate per host and index. It leaves the budgets alone, but a spare needs one for every index of its site, and a new bundle whenever workers are added. |
| Whose budget | The certificate's, multiplied by its indices. | One per index. A budget is charged from the handshake on, before a header has named an index, and an unchecked index would let a host spend another's. |
| Workers on 127.0.0.1 | Each is a host, with the certificate that names only its index. | A flag in `[[workers]]`. Stored local runs lack it, and revoking one worker of those would revoke all. |
| Bundles of earlier releases | A certificate that names an index belongs to that index's first host. It is the same rule as on 127.0.0.1, so it costs one line in `find_worker_identity`. | A new `init` and a copy to every host before a stored run can resume. |
| A reordered or shortened file | Refused, by comparison with `listed_hosts`. A launcher follows the leader's assignment, so bundles that were written while the servers were stopped do no harm. | Matching entries by name. The file would then no longer tell a host its indices, and every start would wait for a leader. |
| Where revocations live | In the set that the commit log and the replicas already merge by union, now of names. The leader copies it into the roster. | Only in the membership. `resume` can give up a version of that, and a revoked host would contribute until the operator's machine had submitted it again. |
| Copies of the cluster file | `revoke` appends `[[revoked]]` to the file. | Rewriting the file, which loses comments, breaks hard links and can undo a concurrent edit. |
| An index that an earlier release revoked | It stays an index in its own run, and becomes a host in a template. | Revoking the whole host at the upgrade, which can take a stored run below its quorum. |

## Counterexamples to the first drafts

- **A former host's upload.** An aggregator that has not heard of a handover accepts it, and reports it again to every new leader. Receipts now name their host, and the leader assembles a contribution only from the current host's.
  The first plan dropped the others on arrival. That deadlocks a paused round: the aggregator still holds the slice, and answers the spare with `duplicate`. So the new host's slice displaces the former's, and the leader keeps all
  receipts and filters them, which also makes a return to the former host within one round work.
- **`revoke 3`, retried.** If the first attempt was stored and a spare took the index, the retry revoked the spare. The client resolves indices to names once.
- **`Record.revoked` is no longer monotone.** Recovery merged it into the stored set, which would have revoked an index's first host for its spare's fault. Records have `revocations` for that.
- **A standby's outdated roster** must not end a worker, so only a confirmed leader refuses `/join`, and two hosts never report each other as duplicates.

## Spares

**What absence is.** With "not subscribed for 60 s", a script that loads its data for five minutes loses its index to a spare, which loses it to the next, until all are used up. No timeout separates that from a lost host,
but the launcher knows. It reports every few seconds which scripts have yet to construct their `Worker`. A first version reported every running script, so a frozen one kept its index until the step timeout of 30 minutes. The timeout that remains is inherent, since silence cannot be told from a slow network; it is a setting. The leader counts only
time in which it ran itself, and a new leader starts at zero.

**Who may take an index.** Returning a former host to the pool of spares lets one hostile host cycle through all of them. Retiring it for good leaves healthy machines idle after a partition of 61 s, and the run pauses when a spare is then preempted.
So it is the last candidate for its own indices only. Takeovers are by index, not by host, so that one bad device does not retire a machine; spares that are in use are filled first, so that giving up indices one at a time uses no more machines.

**Measured on one machine**, once: with 4 of 10 workers killed, Q = 7, `takeover_seconds` = 5 and scripts without torch, all ten contributed again after 7.7 s.

**Not done.** A host that stays connected, or whose launcher keeps reporting a start, and never delivers keeps its index; `status` names it. The filter's history of an index passes to its new host.

**Tests.** `tests/protocol/test_roster.py`, `tests/server/test_host_admission.py`, `tests/cli/test_spares.py` and `tests/cli/test_revoked_hosts.py`.
