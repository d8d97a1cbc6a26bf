# SECURITY-13: two more edits moved a revocation to another machine

**Found by** the retester of the operator's tools. In both cases the revoked machine got another worker's certificate.

1. The operator deleted a `[[workers]]` entry, ran `init`, and then `revoke`. `init --template` accepted that file and, as a regression from
   [SECURITY-12](security-12-edited-template.md), refused the restored one.
2. One edit removed an index from `run.revoked_workers` and deleted an entry.

**Cause.** The newest bundle was taken for the run's numbering, although the run ignored it. Any change of the key skipped the check.

**Fix.** If the newest bundle has fewer workers than the run's archive, summary or servers, the comparison uses an older bundle with the run's count;
the deleted host usually keeps one. Without one, a template with revocations and too few workers is refused. An edit that shifts the key's
indices must keep every remaining revoked machine in the key.

**Not taken.** Refusing the first `init`: with stopped servers it cannot know whether the run has started.

**Cost.** Without a summary or an archive, up to two more queries to the servers. Readmitting a worker and shifting indices take two edits.

With no summary, no archive and stopped servers, the run's worker count is unknown, and case 1 remained. Nor does a known count show which bundles the workers used.
`init --template` now finds every machine that had a revoked index in a kept version since the revision of round 0, or in any version if that revision is unknown.
It refuses until `run.revoked_workers` lists them all. That can exclude an honest worker, until the operator readmits it in the new file.

**Tests.** `test_bundles_that_the_run_ignored_*` and the tests after it in `tests/cli/test_revoked_hosts.py`.
