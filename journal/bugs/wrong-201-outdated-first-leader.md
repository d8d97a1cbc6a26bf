# WRONG-201: one outdated bundle fixed the settings of a new run

**Found by** the tester of the operator's tools, on release 0.2.2. `rounds` and `rule` were edited before the start, and one of three hosts missed the new bundle. Its coordinator won the first election,
and round 0 got the old values. Every worker with the new file exited with 2.

**Cause.** The leader took the manifest from its own file, and compared only the membership with the replicas' files.

**Fix.** A leader does not create round 0 while a replica has a higher `run.revision`. If half of the replicas do, it leaves the lead to another coordinator after 10 s, as before. Otherwise `status` asks for the newest bundle.
The operator's own file has no revision, and is exempt.

**Rejected.** A `ConfigError` would change the leader at once, but would report the run as failed while no coordinator has received a harmless edit yet.

**Cost.** A new run waits for its leader's bundle, even if the edit changed no fixed setting.

**Test.** `tests/cli/test_outdated_first_leader.py`.
