# SECURITY-1001: a convicted host got a certificate in the next run

**Found by** a test of the operator's commands. It happened after a night with `archive --follow` and no `wait` (2 of 2 runs), and after two convictions had paused a run, also from its archive (3 of 3).

**Cause.** A template took convictions from the last record or from `summary.json`. The conviction that pauses a run is in no record. Convictions had been kept out of the revocations' stores because those only grow, and a pardon must undo one.

| Option | Why not |
|---|---|
| Store the convicted hosts of the newest membership | `resume` can make a membership without the conviction the newest. |
| A second set of files, keys and status fields | Every store and every reader would need a twin, which is how this bug arose. |
| **A conviction is a kind of `Revocation`, and its pardon is a second entry that cancels it** | Chosen. The set still only grows, and merges in any order. |

**Fix.** The leader copies each conviction and pardon to the commit log. From there they reach the replicas' `decisions`, the records, `archive.json` and the credentials directory as revocations do. `resume` restores them, and the leader merges them into the roster. Clients also read the membership that the replicas have accepted, which covers runs of earlier releases.
Unlike a revocation, a conviction is not made on the operator's machine. So `init --template` refuses an audited run whose servers and directories cannot be read, unless a command on that machine has seen the run end.

**Limit.** A convicted host is not appended to the cluster file, where a pardon could not remove it. A bare copy of that file, away from its run or archive, therefore has only the revocations.

**Cost.** Each record repeats its convictions once. An audited file whose run never started needs `run.revoked_workers = []` to serve as a template.

**Tests.** The last two in `tests/cli/test_pardon.py`.
