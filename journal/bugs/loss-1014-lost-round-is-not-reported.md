# LOSS-1014: `archive --follow` and `wait` succeeded after the only copy of a round was lost

**Found** by a test of the operator's commands. An aggregate in the archive was truncated after the replicas had deleted it. Both commands exited with 0, and every later `archive` stopped at that round.

**Cause.** Later passes compared only names, `check_copies` counted a deleted round as held, and the first failed read ended a copy.

**Fix.** Each pass checks every aggregate's size, and rereads as many earlier rounds as it adds, the least recently read first. With `--keep-rounds`, the last pass rereads all, and a round that was kept for an audit is reread just before its deletion.
A damaged round that the replicas still have is copied again. A lost one stops all deletion, is logged, and gives exit code 5 once the other rounds are copied. Exiting at once would leave the rest of the night without a backup.
At first, `wait` and `verify` checked only the names and sizes of the deleted rounds. Snapshots need no such check, since replay rebuilds them. If the archive could not be opened from that host, they logged it: that is also what a path on another host, or missing credentials, look like.
A follower reads each round once more, and with `--keep-rounds` twice more (computed).

**Tests.** `test_follower_copies_the_later_rounds_and_reports_a_lost_one` in `tests/inspection/test_archive_destination.py`.

A test of that fix deleted the whole `rounds` directory, which `wait` took for an archive that this host cannot read. An archive with an index now counts as readable.

## `wait` still succeeded over a damaged or missing archive

The first fix kept two exceptions for their cost: a changed byte, and an archive that cannot be opened. In both, exit code 0 told the operator that every round is safe, which `wait` had not checked.

| Option | Verdict |
|---|---|
| Compare the checksums that an object store lists | A directory has none, and an ETag is what was uploaded, not what the disk holds now. |
| Trust the follower's last pass | A single `archive` has none, and damage can follow it. |
| Store the archive's host name, to tell a missing archive from one on another host | It changes what replicas store, and the other host's archive is still unchecked. |
| **Read and hash each deleted aggregate, and fail if the archive cannot be read** | Chosen. |

**Cost.** After `--keep-rounds`, `wait` and `check_copies` read the deleted aggregates once: up to 73 GB for a night, or ten minutes at 1 Gbit/s (computed). The model and the summary are written before. On a host that cannot read the archive, they now fail and name the remedy. `verify` reads nothing twice.

**Test.** `test_wait_fails_unless_it_has_read_the_only_copy` in `tests/inspection/test_archive_destination.py`.

## A URL that another run takes during a pass

A pass checked its destination at its start and its end, so it could write into another run's archive for hours in between. Now every upload first reads the record of round 0, or the index while that record is missing. That is one more request per file, and a third operation on the ordered path of a round.

An upload that had passed its check could still land after the other run had taken the URL: after two first copies began together, or if the URL was emptied and refilled while a process was paused. It replaced a record, the index or the cluster file there.

| Option | Verdict |
|---|---|
| `If-None-Match` or `If-Match` on each upload | A precondition names only the object itself. It cannot stop a record that the other archive does not have yet, and fsspec offers no `If-Match`. |
| A lease object | A paused process resumes its upload after the lease has expired, and the store checks no fencing token. |
| A prefix per run under the URL | It is exact, but changes the released layout, in which a URL is a copy of a directory. |
| Begin a multipart upload before the check, and let a new owner abort all others | Exact, but only on S3. |
| **Stage the file, check the owner, and copy it on the server** | Chosen. A copy does have a precondition on another object: its source must exist. |

An earlier attempt had stopped after the first three, and called the bug unfixable.

**Fix.** Records and the small files, whose names all runs share, go to `.pullpush-staging/<random name>` first. Before its first write, a process deletes every other staged file, and only then checks the owner.
Of two processes that both stage before they list, at least one deletes the other's file, unless that was already copied, which its check then sees. A process whose copy finds no source starts again, and its next check names the other run.
Aggregates and snapshots have the attempt's random id in their names, so they are written directly. One that is in flight can remain in the other archive, where nothing reads it.

**Cost.** A record or a small file takes five requests instead of two (computed; s3fs reads the source's size before a copy). A bucket that denies deletions keeps the staged files, and two first copies can then still overlap.
The server's copy is assumed to be atomic with respect to the deletion of its source. Only SeaweedFS and a mock were tested.

**Two regressions** were found by a test of this fix before its release. The directory was first named `staging`, and all of its files were deleted, including a model that the user had exported there; only names of 32 hex digits under a name of our own are now.
SeaweedFS answers a copy from a deleted source with "invalid argument", which ended a follower when a second `archive` of its run started; after any failed copy, the source is now read.

**Tests.** `test_delayed_request_does_not_change_the_archive_of_another_run` and `test_only_one_of_two_first_copies_writes_to_a_url` in `tests/cli/test_remote_faults.py`; five of their six cases fail without the fix.
