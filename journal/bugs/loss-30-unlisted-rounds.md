# LOSS-30: an edit that replaced every replica started the run again

**Found by** the tester of recovery. One edit added three hosts to a one-host run, and removed the first host's replicas. With no fault, `get_head` went from round 10 to round 0, and the
rounds committed again with other hashes. A growth that moved two of the three replicas lost the rounds that the third lacked.

**Cause.** Only a leader checked a change of replicas, against the head. The edit ended the old replicas and replaced SQLite by an empty etcd cluster, so no process had a head.

**Fix.** Before a replica takes "every replica has answered" as its proof, it asks a server on every host for the heads in that host's data directory. It waits while a directory whose replica is not
listed there has later rounds, and remembers that answer while the host restarts. Until the run has used etcd, every host with a coordinator must answer, since that is where a one-host run
was. `status` names the host and the replicas to list again, and `resume` gives the rounds up. `init` also refuses an edit that keeps none of the replicas of the last bundles.
The retester of the core then lost rounds by leaving the first host only its aggregator, and starting it last. `init`, which every growth needs for its certificates, refuses that edit too.
The retester of the servers passed that refusal by renaming the host, or with two edits. So a file of any later revision than the first also waits for every host with an aggregator.

**An attempt that failed.** The leader made this check before it created round 0. It created that round while the first host was restarting, and readers, which need no leader, could still get an old head.

**Rejected.** Waiting for every host with an aggregator in a first revision too would stall each new run on one dead host that it does not need. Refusing every edit that lacks a majority of the earlier names or hosts would also refuse to undo a growth that never committed, and to change the hosts of a run that has not started.

**Cost.** One new request, `/stored-replicas`, which delays a start of all hosts by up to 2 s if a host is silent. A new run waits for a host that has a coordinator but no replica; `init` places
none. If its file was edited after the first `init`, it waits for every aggregator's host.

**The remainder.** A file could list no server that answers for the host with the rounds, or be the first revision of a run that `run` had started. The new hosts then have the same
bundles as a new run, so only `init` can add what tells them apart. It writes `former-hosts.json`: the replica hosts of each earlier version that shares none with the new file.
Empty replicas wait until a server on one host of each entry has answered, or for `resume --round 0`. `init` says so, and `check` fails. Copied data directories need no step.

[LOSS-33](loss-33-moved-replicas.md) closed two gaps in this.

**Its cost.** `init`'s directory is the same whether or not its bundles were ever started. A run that never started, and whose replica hosts all change, therefore waits too,
unless its credentials and bundles are deleted first. Refusing the edit in `init` instead would also have refused to move a run with its data.

**Test.** tests/cli/test_unlisted_rounds.py.

**Since 0.3.0** `/stored-replicas` and the former-host files are gone. A count of each replica's moves covers this bug and LOSS-32 to 34 and 60 to 63; see [committed-membership.md](../committed-membership.md).
