# SECURITY-16: a link or a saved version as a template readmitted a revoked worker

**Found by** the tester of the operator's tools. `init --template` issued the revoked worker's certificate if the template was a symbolic link to the run's cluster file,
or `credentials/cluster-file-version-1.toml`.

**Cause.** Revocations are read beside the given path, and finding none there counted as a run without any.

**Fix.** `init` combines the revocations beside every path in the chain of links. Resolving the link was not enough, since a run's own cluster file may be a link too.
The rule for [the next night's deadline](other-6-next-night-deadline.md) follows links in the same way. A version in a credentials directory is refused.

**Cost.** None.

**Tests.** `test_symbolic_link_as_a_template_keeps_the_revocations` and `test_version_in_the_credentials_directory_is_no_template`.
