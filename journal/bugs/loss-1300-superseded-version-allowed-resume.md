# LOSS-1300: a superseded version of the cluster file let one host resume

**Found by** the full test suite, in one of three runs, as a regression of HANG-1251's fix before its release. `resume` succeeded on the host with two of three replicas, while the other host was down.

**Cause.** That fix lets one host suffice if the operator's pending edit removes the others. A version counts as pending until the client has learned the servers' list, so an old version with one host could count, although the file listed two.

**Fix.** The version counts only if it equals the operator's current file.

**Test.** `test_version_that_the_file_has_superseded_does_not_let_one_host_resume`. A first version with real servers passed without the fix, probably since its client had learned the list in time.
