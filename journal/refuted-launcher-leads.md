# Suspected bugs of the commands that did not occur

| Suspicion | Result |
|---|---|
| A live `verify` reports a pending snapshot as damage. | A replica finishes the snapshot of round r before it prepares round r + 2. `verify` skips a missing part of the last two rounds, and a server waits for the write. 44 verifications during two runs with a snapshot every one or two rounds all passed, 25 from the directories and 19 from the servers. |
| `status` gives a traceback against servers of 0.1.0. | Against both revisions, `status` and `metrics` end with `version: coordinator-0 speaks protocol 2, not 4` (or 3), and `check` reports the same. |
| An incomplete archive as a template drops its revocations. | It is refused: `test_incomplete_archive_is_refused_as_a_template`. |
| `init` wrongly refuses a directory whose `cluster.toml` was deleted. | The refusal is [WRONG-4](bugs/wrong-4-second-cluster-file.md)'s fix: the same options may mean the old run or the next night. It did not say how to go on, and now does: `test_deleted_cluster_file_is_restored_*`. |
| A copy or a hard link of a cluster file, as a template, drops the revocations. | Only in another directory, as the manual says: a copy beside the original kept them. Elsewhere, nothing leads from the file to its run, and it equals a template that was written by hand. |
| After the operator deletes `credentials/` and `bundles/`, rsync leaves the old `former-hosts.json` on the hosts. | By reading, only if the bundles of that new run go to the old directories, against the manual, which now repeats that rule there. `check` then names the cause and the remedy. |
