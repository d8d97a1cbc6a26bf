# SECURITY-1: a worker could switch its frame budget off

**Found by** the tester of hostile input. Ten of 100 workers got over 300,000 pongs each, and left the run 3 rounds in
41 s.

**Cause.** The server computed a request head's size from the parsed headers, with a space after each colon. A head
without those spaces hid the first bytes of a frame, so the frame counter started inside it and read a length of 2^63.

**Fix.** The connection keeps the received bytes that belong to no request yet, and finds the head's end in them. An
upgrade with a body, which hides frame bytes in the same way, is refused too. A revoked worker still reaches the
standbys, but within the same budget.

**Cost.** At most 256 KiB of each worker request is copied before its dispatch.

**Test.** `test_frame_that_starts_with_the_upgrade_closes_the_connection` in `tests/server/test_worker_budget.py`.
