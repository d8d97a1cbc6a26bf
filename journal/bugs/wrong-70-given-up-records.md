# WRONG-70: a cut-off replica made `export` report damage after `resume`

**Found by** the tester of recovery. A host was cut off, and the operator resumed the run from an earlier round. The host then answered the operator, but not its peers.
`export --round` of a round after the resumption exited with code 5, although both other replicas held that round.

**Cause.** The replica was still ready, and first in the reader's order. Its given-up records link with each other, and only a replica's own `ReplicaSource` rejected given-up records.
The reader's parent chain then failed, with no other replica tried.

**Fix.** Every `ReplicaSource`, also a leader's, rejects the records that the resumption of its head's generation gave up, and tries the next replica. That resumption does not describe what an earlier one
gave up, so the reader of a resumed run also tries first the replicas that confirmed the head.

That ordering left a read that fell back to a replica which had missed two uses of `resume`. It still raised `IntegrityError`, and a replica that was catching up could have stored
those records. So records of a generation that the resumption does not describe now count only if the sender's own head is in one that it does.

**Cost.** In a run that was resumed twice, one status request for each batch of older records. A replica that has not caught up since the earlier `resume` serves none of them.

**Test.** tests/server/test_reads_after_resume.py.
