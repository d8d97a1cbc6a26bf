# SECURITY-9: `init --template` ignored servers of an earlier release

**Found by** the tester of the operator's tools, who followed the upgrade step to keep the old servers up. The revoked worker got a certificate.

**Cause.** The step was wrong, since those servers speak another protocol, and their refusal counted as no answer.

**Fix.** `init` refuses the template, names the protocols, and says to start the servers with this release. The upgrade step says so too.

**Test.** `test_template_whose_servers_speak_another_protocol_is_refused` in `tests/cli/test_first_release_inputs.py`.
