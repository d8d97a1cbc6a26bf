# SECURITY-15: a bundle as a template readmitted a revoked worker

**Found by** the retester of the operator's tools, with a stopped server's directory as the template.

**Cause.** A bundle has no summary, revocation files or operator's certificate. `init` took the lack of a source for a run without revocations.

**Fix.** `init --template` refuses a file whose credentials have `host.name`. Bundles of release 0.1.0 lack that file.

**Cost.** None.

**Test.** `test_bundle_is_no_template`.
