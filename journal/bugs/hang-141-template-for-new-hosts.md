# HANG-141: a template for new server hosts waited for an operator

**Found by** the retester of the core. No release has it. `init --template`, an edit of every server's host and a second `init` gave a run that waited for `resume --round 0`.

**Cause.** The fix of LOSS-30 cannot tell that edit from the move of a run that has started, and `--template` refused `--servers`, so the edit was the only way.

**Fix.** `--template` accepts `--servers`, so that the run's first file has the new hosts.

**Cost.** A nightly job that edits the servers' hosts must pass that option instead. Until then its run waits, and `init` and `check` say why.

**Test.** `test_template_for_new_server_hosts_gives_a_run_without_former_hosts` in `tests/cli/test_run_identity.py`.
