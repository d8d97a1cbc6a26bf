# LOSS-34: a moved run went on from a lagging replica

**Found by** the retester of the servers, in the fix of LOSS-33. Host c missed the last rounds, and all replicas moved. Eight committed rounds got other hashes.

| How it showed | Cause | Fix |
|---|---|---|
| The operator listed c's replica again, as `status` advised. | One listed host erased the record of all former hosts. | A recorded entry stays until half of its hosts are listed. |
| Only c's directory was copied, and its last event was a `resume`. | That stored resumption counted as the order to go on. | Only a `resume` that a running replica received counts. |

**Cost.** If all replicas restart after such a `resume`, before the empty ones have copied a round, it must be repeated.

[LOSS-60](loss-60-wiped-former-host.md) closed a further gap.

**Test.** `tests/cli/test_former_hosts.py`.
