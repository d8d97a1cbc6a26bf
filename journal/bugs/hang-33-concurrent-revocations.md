# HANG-33: concurrent revocations went below the quorum

The testers of the operator's tools and of the core called `revoke` twice at once, and the run paused for good. The check read a set that changed only after the write to the log. It now also counts requests in flight and failed ones, which a lock would miss although the log may hold them. The write is fenced by the epoch. Cost: a failed request counts until the leader changes.

Test: tests/server/test_operator_changes.py.
