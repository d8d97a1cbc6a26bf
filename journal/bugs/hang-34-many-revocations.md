# HANG-34: revoking many workers failed half applied

The tester of the core revoked 64 workers with 40 ms between the etcd members, and 41 were revoked. Each took one write, and the client's timeout cancelled the loop. The set is now one write, which a disconnect does not cancel. Cost: an etcd value may list several workers, which earlier releases cannot read.

Test: tests/server/test_operator_changes.py.
