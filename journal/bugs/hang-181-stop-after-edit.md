# HANG-181: `stop` left the servers running after an edit of `data_directory` or the host's name

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
It reported that nothing was running and exited with 0, or refused the former name in `--host`.

**Cause.** The path of the lock file, which names the process, was derived from the edited cluster file.

**Fix.** `server` and `workers` write a reference to their lock beside the cluster file. `stop` follows the references of its host and, without `--host`,
of hosts that the file no longer lists. A reference counts only for the cluster file, machine and lock holder that wrote it, so `stop` on a backup leaves the original running.
A second lock there was rejected, because a copy of a bundle that deletes other files would end the launcher.

**Cost.** One small file for each running command. [HANG-220](hang-220-stop-without-reference-file.md) covers a read-only directory and a deleted reference.

**Test.** `test_stop_finds_the_server_after_an_edit_but_not_from_a_copy`.
