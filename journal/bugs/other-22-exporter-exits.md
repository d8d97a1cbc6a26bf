# OTHER-22: the exporter exited between two runs and at a renewal of certificates

**Found by** the tester of the operator's tools. `metrics --port` exited with 2, "operator-default.pem is missing". The same script
showed that the exporter of an archive exited with 5 while `archive` extended it.

**Cause.** [WRONG-61](wrong-61-exporter-across-runs.md) suppressed that error for a new client, but each probe of the servers loads the credentials too.
An archive is incomplete from the write of its index to that of its last round.

**Fix.** While a refresh cannot read the files, the exporter serves only the state `no-leader`, and prints the cause once. The last reading is
not kept, since it would hide the outage from the alerts. The first reading still fails the command.

**Cost.** Missing credentials raise the alert for `no-leader`, even if a coordinator leads.

**Test.** `tests/inspection/test_exporter_missing_files.py`.
