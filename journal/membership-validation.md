# One validation of a change of the membership

**Problem.** Four paths each had their own list of checks: the leader for `init`, `drain` and `change_membership`, the leader for a coordinator's file, `revoke`, and `init` without a leader. Two of them skipped the connected workers, and none looked at the roster.

| Option | Why not |
|---|---|
| Let `change_membership` take only what a command offers | It breaks documented programs, and leaves the other three lists. |
| Validate in `Term._commit_change` | The leader's own changes pass there too. A conviction must commit even if it pauses the run, and a refusal would end the term. |
| Restate each key's range on `Membership` | Stored records would be decoded by it, so one bad value from an earlier release would make a run unreadable. |
| **`validate_change(committed, changed, config, state)`** | Chosen. The callers differ only in what they have observed, which is the `ClusterState`. |

It checks the sizes, the indices, that no revocation, dismissal or handover is undone, the servers, the copies and the quorum. For the values it builds the cluster file that the membership stands for and parses that, so each range exists once.
Moves that are already in force are applied to both sides first, since a refusal cannot undo them.

`tests/protocol/test_membership_validation.py` makes 2,000 seeded changes: half by the commands' own functions, which must never be called malformed, and half by mutating one field. After each accepted one it runs what a leader computes, and counts the connected workers independently.

**Cost.** A change that needs the validation parses two cluster files with one entry per worker. The leader reads the replicas after it has confirmed its leadership, and no longer at the same time.
