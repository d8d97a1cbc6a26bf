# LOSS-1011: `shuffle` deleted source files that were linked into its output

**Found by** a test of the operator's commands. The next night's class directories were links to the shards, and 90 to 120 of 122 files were deleted with no other copy.

**Cause.** Only the two top directories were compared.

**Fix.** Before it changes anything, `shuffle` walks the source, and refuses a directory, or a linked file's directory, whose inode is one of the output's. Inodes also cover bind mounts, which resolved paths would miss.
The same review found that `shuffle` deleted any file of the user's in a shard. It now deletes only file managers' metadata and the files that the shard's previous index names, and refuses a shard with another file.
My first fix recognized its own files by the form of their names. That was a guess, and a test of it lost 30 annotations that were named after their images. The previous index is now kept until the pruning has ended.

**Cost.** One listing of the source and of the output, with a `stat` for each link, on every shuffle but the first.

**Limit.** If several machines share one output directory, each checks only its own source.

**Tests.** `test_source_may_not_be_linked_into_the_output` and `test_only_samples_of_the_previous_index_are_deleted` in `tests/shuffle/test_index.py`.
