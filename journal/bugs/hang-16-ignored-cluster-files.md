# HANG-16: a reverted edit, or a tie among the files, kept a replacement waiting

**Found by** the tester of recovery.

**Cause.** A process ignored any file with fewer workers than its previous one, even if the run had never adopted those. And a replacement waited while
one of the two other hosts had the old file, since nothing said which file was newer.

**Fix.** A process follows every valid file; the leader alone keeps the committed workers. A server whose file has a higher `run.revision` than every file that
disputes its address wins a tie. The replaced host loses the same tie.

**Tests.** `test_running_process_follows_a_file_that_takes_an_added_worker_back` and
`test_newer_file_breaks_a_tie_between_a_replacement_and_the_replaced_host` in tests/server/test_file_revisions.py.

**A failed read.** A process noted the file's modification time before it read the file, so one failed read, such as at the descriptor limit, made it ignore
that edit for good. It now reads the file at every poll until it has loaded it. The test is `test_edit_is_read_again_after_a_failed_read`.

**A leader on the host with the old file** could not reach the replacement, which therefore got no rounds from it and no slices. A coordinator now leaves the lead to
another once at least half of the answering replicas have had a higher `run.revision` for 10 s. It leads on if no other can. This costs the leader one more status
query a second. The test is `test_leader_with_an_outdated_cluster_file_gives_up_the_lead`.
