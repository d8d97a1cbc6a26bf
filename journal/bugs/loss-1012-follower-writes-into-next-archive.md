# LOSS-1012: a forgotten `archive --follow` wrote into the next run's archive

**Found** by a test of the operator's commands. Night 1's follower outlived a rename of `latest`. It appended its rounds to night 2's only archive, which went from round 50 to 75, and `export` gave night 1's model with exit code 0.

**Cause.** The lock was on the inode, the writes went by path, and only the first pass checked the destination. At a URL, the small files were compared with the process's own cache.

**Fix.** Each pass reads the destination again, and compares its index and the last record that this process copied with the run. A directory is also pinned, as a replica's is, so that a rename in the middle of a pass fails the next write.
A pin alone would miss a URL, and a directory whose contents are replaced. A destination that has become empty ends the command, since its name may be meant for another run. The replicas store the archive's resolved path, so a link such as `latest` can move.
Going through the other writes found four more: `archive` deleted any `rounds/*.tmp`, replaced a user's `cluster-file.baseline`, wrote into a replica's directory, and took over another run's archive that had an index and no round yet.
A pass at a URL now also downloads the small files. A URL has no lock, so [each upload checks it](loss-1014-lost-round-is-not-reported.md#a-url-that-another-run-takes-during-a-pass). See [the design](../archive-destination.md).

**Tests.** `test_follower_does_not_write_to_a_replaced_destination` and `test_archive_replaces_and_deletes_no_file_of_the_user_or_of_a_replica` in `tests/inspection/test_archive_destination.py`; `test_follower_does_not_write_to_another_archive_at_its_url` in `tests/cli/test_remote_faults.py`.
