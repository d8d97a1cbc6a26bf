# OTHER-45: concurrent `archive` commands exited with 2

**Found by** the tester of the operator's tools, as a lead, and reproduced by the fixer of the launcher. Of 12 commands, three at a time to one directory, three
said "cannot be written: No such file or directory".

**Cause.** Each command began by deleting temporary files, including those of the other. A command that another had overtaken also refused the archive as longer than the run.

**Fix.** `archive` holds `flock` on the directory, and reads the head again once it has the lock.

**Cost.** The second command waits, and says so. Where the file system has no lock that both see, they run as before.

**Tests.** `test_second_archive_command_*` and `test_archive_command_that_was_overtaken_*` in `tests/cli/test_archive_copies.py`.
