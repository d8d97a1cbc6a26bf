# SECURITY-15: a bundle as a template readmitted a revoked worker

**Found by** the retester of the operator's tools, with a stopped server's directory as the template.

**Cause.** A bundle has no summary, revocation files or operator's certificate. `init` took the lack of a source for a run without revocations.

**Fix.** `init --template` refuses a file whose credentials have `host.name` and no `ca.key` ([HANG-131](hang-131-operator-on-a-host.md)). Bundles of release 0.1.0 lack that file, and are recognized by their credentials:
the authority's certificate without its key, and either no operator's certificate, or an etcd member's without `log-client.pem`. A missing key alone
would also refuse an operator who keeps the signing keys elsewhere.

**Cost.** None.

**Test.** `test_bundle_is_no_template` and `test_bundle_without_a_host_file_is_no_template`.
