# OTHER-26: `get_head` raised IndexError when a record vanished

**Found by** the fault plan `lost record`, once in a full run of the suite.

**Cause.** With no replica answering, the reader lists the directories twice. The newest record was removed in between.

**Fix.** That raises UnavailableError, so the reader tries again. It costs nothing.

**Test.** tests/inspection/test_vanished_record.py.
