# HANG-26: damage in the commit log stopped the run

**Found by** the tester of recovery. With one flipped byte in a member's copy of the head's id, that member reported every swap as
failed, and the coordinator of its site was deposed and elected again twice a second.

**Cause.** etcd's database has no checksums, and each member evaluates a transaction on its own copy.

**Fix.** Every 2 s a member's monitor checks the checksums of the head and of the log's id, and that the head's id matches the head.
On damage it stops etcd and never resumes that disk. It rejoins as a learner, or the members found a new cluster. Damage in another
key is not detected.

**SQLite.** A damaged `log.sqlite` paused the run until the operator deleted it. Four processes have the file and its write-ahead log open, so renaming
or deleting it would need a protocol among them. Instead, whoever finds damage creates `log.sqlite.1`, and every process checks for a successor before and
after each statement. The new file's epochs start above the old one's, which fences its leader. This is a rollback of the log, which the replicas already handle.
It costs two `stat` calls per statement. Of 2,805 copies with one changed byte, each then elected a leader and took a commit.

**Tests.** `test_member_with_a_damaged_head_id_replaces_its_database`, and the tests of damaged SQLite files in tests/server/test_commit_log.py.
