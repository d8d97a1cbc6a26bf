# SECURITY-14: replacing a worker host during a run moved a later revocation

**Found by** the tester of the recent changes. The operator deleted a dead host's entry, appended another and ran `init`. Running workers kept their indices,
so `revoke 3` stopped the right one, but its host had been sent worker 2's key, and `init --template` admitted it.

**Cause.** A shift passed while there was no revocation, and overwrote the only record of the run's indices.

**Fix.** `init` refuses to exchange a host's indices once the servers, a summary or stored rounds show that the run has started. A shift during an outage is
caught by `init --template`, as in [SECURITY-13](security-13-ignored-bundles.md).

**Cost.** In a started run, a host is replaced by changing `host` in its entry. After a shift during an outage, hosts hold two keys for the rest of that run.

**Tests.** `test_started_run_keeps_*` and `test_shift_is_ambiguous_*` in `tests/cli/test_revoked_hosts.py`.
