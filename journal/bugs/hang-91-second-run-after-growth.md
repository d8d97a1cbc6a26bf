# HANG-91: the first host started a second run, which stalled the real one

**Found by** the tester of recovery. A run grew from one host to three, and the first host was provisioned again from its first bundle, with no data. It committed another
round 0 through SQLite. The other hosts had a majority and all workers, but stayed at `collecting: 0 of 2`.

**Cause.** Empty replicas with a one-host cluster file skipped the 3 s in which added replicas introduce themselves (loss-5-added-replicas-forgotten.md), although such a run can have grown.
The second run's leader then replaced the manifest of the host's aggregator. The real leader sends its manifest once per connection, so the aggregator refused every slice as `wrong-run`.

**Fix.** Only a cluster file on 127.0.0.1 with no `run.revision` skips the wait: it is no bundle's, and no other host can reach its servers. A host that is cut off for longer
can still start a second run. Its coordinator steps down once it reaches a replica on etcd (loss-26-sqlite-beside-etcd.md). Until then, an aggregator closes the link of another run's leader unless that
is ahead of every connected one. When it changes runs, it reports a new incarnation, so that workers send their slices again.

**Rejected.** Waiting in every new run would add 3 s to `pullpush run`, whose servers share one machine and one cluster file.

**Cost.** A new deployment with one server host starts up to 3 s later.

**Test.** tests/server/test_second_run.py.
