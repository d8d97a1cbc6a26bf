# HANG-1301: after a revocation, `wait` ignored an edited deadline

**Found by** the full test suite, as a regression of [SECURITY-8](security-8-resume-forgets-revocation.md)'s fix before its release.

**Cause.** That fix made every process store its server list once the list has a revocation. A stored list's `finish_by` takes precedence over the file's, so the operator's `wait` no longer saw an edit that `init` had not submitted.

**A wrong first fix** stored nothing on the operator's machine, since I believed that its cluster file records each revocation. `status` does not, and a test of that fix resumed a run with a host that `status` had shown as revoked.

**Fix.** Unless it needs the list for another reason, the operator stores only the revocations.

**Tests.** `tests/cli/test_known_revocations.py` and `test_revoked_worker_is_not_restarted_and_wait_follows_a_new_deadline`.
