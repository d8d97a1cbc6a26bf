# HANG-26: damage in the commit log stopped the run

**Found by** the tester of recovery. With one flipped byte in a member's copy of the head's id, that member reported every swap as
failed, and the coordinator of its site was deposed and elected again twice a second.

**Cause.** etcd's database has no checksums, and each member evaluates a transaction on its own copy.

**Fix.** Every 2 s a member's monitor checks the checksums of the head and of the log's id, and that the head's id matches the head.
On damage it stops etcd and never resumes that disk. It rejoins as a learner, or the members found a new cluster. Damage in another
key is not detected.

**Open.** A damaged `log.sqlite` still pauses the run until the operator deletes it, as `status` says. Four processes have the file and
its write-ahead log open, so replacing it needs a protocol among them, which was not attempted.

**Tests.** `test_member_with_a_damaged_head_id_replaces_its_database`, and `test_damaged_sqlite_file_is_replaced`, which is expected to fail.
