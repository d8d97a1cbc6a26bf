# LOSS-1011: `shuffle` deleted source files that were linked into its output

**Found by** a test of the operator's commands. The next night's class directories were links to the shards, and 90 to 120 of 122 files were deleted with no other copy.

**Cause.** Only the two top directories were compared.

**Fix.** Before it changes anything, `shuffle` walks the source, and refuses a directory, or a linked file's directory, whose inode is one of the output's. Inodes also cover bind mounts, which resolved paths would miss.
The same review found that `shuffle` deleted any file of the user's in a shard. It now deletes only names that it writes and file managers' metadata, and refuses a shard with another file.

**Cost.** One listing of the source and of the output, with a `stat` for each link, on every shuffle but the first.

**Limit.** If several machines share one output directory, each checks only its own source.

**Tests.** `test_source_may_not_be_linked_into_the_output` and `test_shard_with_a_file_of_the_user_is_refused` in `tests/shuffle/test_index.py`.
