# SECURITY-1300: the next run gave a revoked host the servers' keys

**Found by** a test of the operator's commands. It revoked a host that had workers and servers. `init --template` printed that the host gets no certificate, and wrote it a bundle with three servers' keys and the sketch's seed.

**Cause.** Revocations filtered only workers and spares.

**Fix.** `init` refuses a new run that has a server or an auditor on a revoked host, whether it comes from a template, an option or a file, and writes nothing. Dropping those servers by itself would change the run's redundancy unasked. A running cluster is not refused, since revoking such a host's workers must not block the edit that moves its servers.

**Test.** `test_template_gives_a_revoked_host_no_key_of_a_server_or_an_auditor`.
