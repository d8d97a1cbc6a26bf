# OTHER-26: `get_head` raised IndexError when a record vanished

**Found by** the fault plan `lost record`, in two full runs of the suite.

**Cause.** With no replica answering, the reader lists the directories twice. The newest record was removed in between.

**Fix.** That raises UnavailableError, so the reader tries again. A directory that vanishes has no round. It costs nothing.

**Failed attempt.** Checking only the second listing left a removal just before the read, which raised IntegrityError.

**Test.** tests/inspection/test_vanished_record.py.
