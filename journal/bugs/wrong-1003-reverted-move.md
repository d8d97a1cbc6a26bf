# WRONG-1003: `init` reported a reverted move as applied

**Found by** a test of the commits from outside. The operator replaced b by d during an outage, and restored the file when b returned. `init` reported success, and the run kept d, which never ran (3 of 3 runs).

**Cause.** The leader commits announced moves without their version of the file. The restored file had the checksum of the last applied version, so it was taken for no edit. `init` reported success for any reply.

**Fix.** A version with an equal checksum still contributes its moves. `init` compares the membership in the reply with the file, and prints each difference in place of "The run has applied this file". Refusing such a file was the other option, but a value that the file did not edit is meant to keep another operator's change.

**Cost.** None.

**Test.** `test_file_that_reverts_an_announced_move_moves_the_servers_back` in `tests/protocol/test_membership_validation.py`.
