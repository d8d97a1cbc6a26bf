# SECURITY-35: dropping a host after an incomplete `init` readmitted the revoked machine

**Found by** the tester of the operator's tools. `init --template` wrote the cluster file, and exited with 2 because it had no model. After the deletion of an earlier `[[workers]]` entry, the next `init` gave the revoked machine a bundle, and an honest one none.

**Cause.** A shift is found by comparison with the last version, and the first version was saved only with the bundles.

**Fix.** If the new file has revocations, `init` saves it at once as `credentials/cluster-file.baseline`, which only that comparison reads.
An ordinary version would make the replicas wait for former hosts on which the run never started.

**Cost.** One small file. A file that the operator copies and edits before any `init` has no earlier version, so its indices count as written. The manual now says to run `init` first.

**Test.** `test_shift_after_an_incomplete_init_is_refused`.
