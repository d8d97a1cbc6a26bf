# SECURITY-10: a new server's keys reached the workers of its host

**Found by** the tester of the operator's tools, who added a replica to a worker host and copied the bundles as the manual says.

**Cause.** `bundles/<host>` turned from the workers' bundle into the servers', and its copy went to the running workers' directory.

**Fix.** A bundle that held only workers' keys stays theirs. That host's servers get `server-bundles/<host>`, which `init` names.

**Test.** `test_host_that_gains_a_server_*` in `tests/cli/test_host_selection.py`.
