# LOSS-1014: `archive --follow` and `wait` succeeded after the only copy of a round was lost

**Found** by a test of the operator's commands. An aggregate in the archive was truncated after the replicas had deleted it. Both commands exited with 0, and every later `archive` stopped at that round.

**Cause.** Later passes compared only names, `check_copies` counted a deleted round as held, and the first failed read ended a copy.

**Fix.** Each pass checks every aggregate's size, and rereads as many earlier rounds as it adds, the least recently read first. With `--keep-rounds`, the last pass rereads all, and a round that was kept for an audit is reread just before its deletion.
A damaged round that the replicas still have is copied again. A lost one stops all deletion, is logged, and gives exit code 5 once the other rounds are copied. Exiting at once would leave the rest of the night without a backup.
`wait` and `verify` check the names and sizes of the deleted rounds. Snapshots need no such check, since replay rebuilds them. If the archive cannot be opened from that host, they log it: that is also what a path on another host, or missing credentials, look like.
A follower reads each round once more, and with `--keep-rounds` twice more (computed). `wait` does not read the contents, which would take a night's 73 GB; the follower and `verify` do.

**Tests.** `test_follower_copies_the_later_rounds_and_reports_a_lost_one` in `tests/inspection/test_archive_destination.py`.

**Remainder.** A test of the fix deleted the whole `rounds` directory, which `wait` took for an archive that this host cannot read. An archive with an index now counts as readable. `wait` still reads no content, since that would download the whole run after the servers have deleted their copies; `archive` and `verify` find a changed byte.
