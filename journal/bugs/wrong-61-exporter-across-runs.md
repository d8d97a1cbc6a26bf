# WRONG-61: an exporter reported `no-leader` for the next night's run

**Found by** the tester of the operator's tools, whose exporter read its cluster file through a link that moved each night.

**Cause.** Its client adopted the new cluster file, but kept the earlier run's certificates.

**Fix.** The exporter opens a new client when `ca.pem` changes.

**Test.** `test_exporter_follows_its_path_to_the_next_run` in `tests/inspection/test_overview.py`.
