# WRONG-173: a new run's `wait` exported the previous run's model

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
The new bundle was copied over the directory of a running `server`, whose children then died. They restarted with the new credentials and the old rounds,
and the new run's `wait` exported the old model with exit code 0.

**Cause.** Only the launcher compared the bundle's `run.id` with the data directory's, once.

**Fix.** Every server and etcd member compares them when it starts. In the same case the servers now refuse to start, with the cause, and nothing is exported.

**Cost.** None.

**Test.** `test_restarted_server_refuses_the_data_of_an_earlier_run`.
