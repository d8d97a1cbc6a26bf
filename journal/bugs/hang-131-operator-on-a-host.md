# HANG-131: `init --template` refused the operator's own cluster file

**Found by** the tester of the recent changes, as a regression from [SECURITY-15](security-15-bundle-as-template.md). The operator worked on a server host, so the manual's
`rsync` copied that host's bundle into the operator's directory. The next night's `init` exited with 2.

**Cause.** Any directory with `credentials/host.name` counted as a bundle.

**Fix.** A directory with `ca.key` is the operator's.

**Cost.** None.

**Test.** `test_operator_directory_that_received_a_bundle_is_a_template`.
