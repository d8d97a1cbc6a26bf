# WRONG-60: a flipped bit in the commit log revoked another worker

**Found by** the fixer of recovery, who flipped bits in every used byte of a `log.sqlite` to test the fix of HANG-26. In 38 of 2,184 copies the log named another worker.

**Cause.** The revoked indices had no checksum, in SQLite or in etcd. Every replica merges what it reads there, and a revocation cannot be undone.

**Fix.** SQLite stores each index with its complement, in a new table that starts as a copy of the old one, and a mismatch replaces the file. In etcd the key has always
repeated the value; a reply in which they differ is discarded, and the next member is asked.

**Tests.** `test_no_flipped_bit_in_the_sqlite_file_revokes_another_worker` and `test_damaged_revocation_in_etcd_revokes_no_other_worker`.
