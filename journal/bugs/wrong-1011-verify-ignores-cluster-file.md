# WRONG-1011: `verify` passed an archive without its cluster file, and `export` dropped the gate's floor

**Found** by a test of the operator's commands. Without `cluster.toml`, `verify` and the export of a rejected night both exited with 0.

**Cause.** The index covered the rounds and the evaluations, and a missing `[gate]` table means the default gate.

**Fix.** The index has a hash of each top-level table. `verify` and a copy of the archive check all, and the gate checks `[gate]`. A hash of the bytes was rejected, since `init --template` appends revoked hosts to that file, and a comment is harmless.
One hash could not be replaced together with its file, so the index accepts both versions while the file is replaced. A follower at a URL uploads the file again if it disappears.
An edit of an archived cluster file now looks like damage, so edit a copy. Archives of earlier releases have no hashes until `archive` is repeated.

**Tests.** `test_archive_without_its_cluster_file_is_neither_verified_nor_exported` in `tests/inspection/test_archive_destination.py`.
