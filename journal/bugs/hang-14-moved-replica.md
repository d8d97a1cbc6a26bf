# HANG-14: `server` and `stop` failed on a host that a replica had left

**Found by** the tester of recovery. After a replica was moved and the bundles were copied as documented, both commands exited with 2
on the old host: "its credentials serve several hosts".

**Cause.** The host was inferred from the certificates present, and copying a bundle deletes nothing.

**Fix.** `init` writes `credentials/host.name` into each bundle, and it decides among several candidates. That also covers a moved
`[[workers]]` entry.

**Test.** `tests/cli/test_host_selection.py`.
