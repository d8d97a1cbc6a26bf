# SECURITY-12: an edited template gave the revoked machine a certificate

**Found by** the tester of the operator's tools. After `revoke 3`, the operator deleted an earlier `[[workers]]` entry and ran
`init --template`. The revoked machine trained as worker 2, and an honest one got no bundle.

**Cause.** The check of [SECURITY-11](security-11-shifted-revocations.md) covered only `run.revoked_workers`, and no template.

**Fix.** It also covers templates, and the revocations that the run stored. Those are permanent, so the remedy is to undo the edit and make it
in the next run's file. `init` of the run's own file refuses too: it would give the machine another worker's key, and overwrite the bundles that
show the edit. A template without bundles is refused if it has revocations and fewer workers than its archive or summary.
[SECURITY-13](security-13-ignored-bundles.md) covers bundles that the run ignored, and edits that also change the key.

**Not taken.** Translating the indices, because an operator who has already corrected `run.revoked_workers` mixes two numberings.

**Cost.** After an edit of `[[workers]]` other than an append, `init` asks the servers once. Without bundles, deleting a harmless last entry is refused too.

Records name no hosts, so without bundles an edit that kept the worker count passed. `init` now keeps each version of the file with the credentials,
and `archive` copies them. Host names in the records were not taken: they would change the protocol, and make every renamed host a membership change.

An archive that an earlier release wrote holds nothing to compare with. If it has revocations and its cluster file is newer than its timings, it is refused until the
operator confirms the indices. A copy that loses modification times can cause that refusal. `archive` of a modified archive hid the edit, and now keeps the time of the timings.
Revision 0028d99 wrote the cluster file last, so its archives get 2 s of tolerance; the retester of the operator's tools found them refused.
Such an archive is also refused if an index has another site or shard size than in its last record, which needs no modification times.

**Open.** Two executions leave the same files. In one, a run of release 0.2.0 has the hosts a and b in one site, revokes worker 1 and is archived; the operator swaps the two entries in the
archive, and copies it with a tool that resets modification times. In the other, the run has the hosts b and a from the start, and nothing is edited. Worker 1 is b in the
first and a in the second, and no record names a host. Refusing both would refuse every such archive with a revocation, which the manual names as the template to use.

**Tests.** `tests/cli/test_revoked_hosts.py`.

**Closed in 0.3.0.** Revocations name hosts, and the checks above are deleted; see [host-principal](../host-principal.md). For an earlier archive that names no host, the two executions still leave the same files, so
`init --template` asks the operator for the host. The tests are in `tests/cli/test_revoked_hosts.py`.
